package mount_test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

var squashing = creds.Identity{Name: "farm", Role: creds.Client, SquashRoot: true}

func closedToNobody(t *testing.T) folder {
	needRoot(t)
	a, _ := twoMounts(t)
	must(t, os.Chmod(a.root, 0o771))
	return a
}

func TestTheOpenForARestartListsNothingToASquashedRoot(t *testing.T) {
	farm := closedToNobody(t).mountedAs(squashing)
	_, err := farm.open(".", os.O_APPEND).Readdirnames(0)
	wantError(t, err, unix.EACCES)
}

func TestRootRestartsASquashingMountOfThePreviousReleaseWhoseTopOnlyRootMayRead(t *testing.T) {
	knownbug.Open(t, "F40", "name a folder in it that can be read")
	farm := closedToNobody(t).mountedByProgram(t, cluster, devtest.ReleasedBinary(t, level.Four), issue(t, squashing))
	must(t, mount.Restart(t.Context(), farm.root))
}
