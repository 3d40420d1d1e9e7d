package mount_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/mount"
)

// lateBy has b make a change, and returns once a shows it. The reply is then still to reach b's kernel.
func lateBy(change func() error, shows func() bool) <-chan error {
	changed := make(chan error, 1)
	go func() { changed <- change() }()
	for !shows() && len(changed) == 0 {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(100 * time.Millisecond) // for b to make its reply
	return changed
}

// appendWhileWatched has a append to "log", and calls seen as soon as a mapping shows that.
func appendWhileWatched(a folder, view []byte, seen func()) {
	log, appended := a.open("log", os.O_WRONLY|os.O_APPEND), make(chan error, 1)
	go func() { _, err := log.WriteString("new"); appended <- err }()
	for len(appended) == 0 && peek(view, 3) != "n" {
		time.Sleep(time.Millisecond)
	}
	seen()
	must(a.t, <-appended)
}

func TestALateReplyToALinkClearsNoAppend(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptSizes)
	a.write("log", "old")
	_, view := b.mapFile("log", os.O_RDONLY, 4096)
	linked := lateBy(func() error { return os.Link(b.path("log"), b.path("backup")) }, func() bool { return a.stat("log").Nlink == 2 })
	appendWhileWatched(a, view, func() {})
	must(t, <-linked)
	wantEqual(t, "the appended byte after the link", peek(view, 3), "n")
}

func TestALateReplyToAChmodDiscardsNoStore(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptSizes)
	a.write("log", "old")
	withoutForks(t)
	file, view := b.mapFile("log", os.O_RDWR, 4096)
	changed := lateBy(func() error { return file.Chmod(0o600) }, func() bool { return a.stat("log").Mode&0o777 == 0o600 })
	appendWhileWatched(a, view, func() { poke(t, view, 4, "E") })
	must(t, <-changed)
	must(t, file.Sync())
	a.wantContent("log", "oldnEw")
}

func TestALateReplyToAPunchClearsNoLaterWrite(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptSizes)
	a.write("file", strings.Repeat("o", 1000))
	_, view := b.mapFile("file", os.O_RDONLY, 1000)
	here, there := a.open("file", os.O_RDWR), int(b.open("file", os.O_WRONLY).Fd())
	punched := lateBy(func() error {
		return unix.Fallocate(there, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 100, 100)
	},
		func() bool { return readAt(t, here, 100, 1) != "o" })
	writeAt(t, here, 150, "n")
	wantEqual(t, "the written byte", peek(view, 150), "n")
	must(t, <-punched)
	wantEqual(t, "the written byte after the punch", peek(view, 150), "n")
}
