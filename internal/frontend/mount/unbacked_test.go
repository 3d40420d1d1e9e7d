package mount_test

import (
	"testing"

	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

// withoutBackingFiles runs a test on mounts whose mappings use the pages and the size of the mount's own inode, as they do
// before Linux 6.9, without root, and with --writable-mappings.
func withoutBackingFiles(t *testing.T, test func(*testing.T)) {
	devtest.NeedLinux(t, 6, 9) // or else the test has run so already
	needStores(t)
	test(t)
}

func TestUnbackedALateReplyToALinkClearsNoAppend(t *testing.T) {
	withoutBackingFiles(t, TestALateReplyToALinkClearsNoAppend)
}

func TestUnbackedALateReplyToACreateClearsNoAppend(t *testing.T) {
	withoutBackingFiles(t, TestALateReplyToACreateClearsNoAppend)
}

func TestUnbackedALateReplyToAPunchClearsNoLaterWrite(t *testing.T) {
	withoutBackingFiles(t, TestALateReplyToAPunchClearsNoLaterWrite)
}

func TestUnbackedAMappingReachesWhatStatShowsBesideALateChmod(t *testing.T) {
	withoutBackingFiles(t, TestAMappingReachesWhatStatShowsBesideALateChmod)
}

func TestUnbackedAMappingReachesWhatAReadHasFound(t *testing.T) {
	withoutBackingFiles(t, TestAMappingReachesWhatAReadHasFound)
}

func TestUnbackedALapseHidesNoAppendAndLeavesNoWrongSize(t *testing.T) {
	withoutBackingFiles(t, TestALapseHidesNoAppendAndLeavesNoWrongSize)
}

func TestUnbackedPagesGoBeforeTheirLeaseOnlyByTheRule(t *testing.T) {
	withoutBackingFiles(t, TestPagesGoBeforeTheirLeaseOnlyByTheRule)
}
