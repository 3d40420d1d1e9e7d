package mount

import (
	"testing"

	"github.com/shoal-fs/shoal/internal/mount/fusedev"
)

// The reply to a chmod lands between the start of a dictation and its GETATTR, before anything has raised the size.
func TestNoDictationRaisesTheSize(t *testing.T) {
	const thread, old, appended = 7, 24, 48
	n := new(node)
	n.size, n.tooSmall, n.clear = appended, true, true
	n.landing = &fileChange{op: fusedev.Setattr, setsSize: true, reach: old}
	n.dictation = &dictation{thread: thread, size: appended}
	if n.landed(); n.dictates(thread) {
		t.Error("a reply may raise the size")
	}
	if n.tooSmall = false; !n.dictates(thread) {
		t.Error("a reply may not set a size that has been raised")
	}
}
