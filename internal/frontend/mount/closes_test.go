package mount_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/client"
)

// wantFinished demands that a new watcher of a folder hears of the close of just these files. Their mount has ended.
func wantFinished(t *testing.T, in folder, names ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	const last = "last"
	awaited := map[string]bool{last: true}
	for _, name := range names {
		awaited[name] = true
	}
	for event, err := range dialGoClient(t).WithContext(ctx).Watch(filepath.Base(in.root), client.WatchOptions{Existing: true}) {
		switch name := path.Base(event.Path); {
		case err != nil:
			t.Fatalf("no close has come for %v: %v", awaited, err)
		case event.Op == client.Ready:
			in.write(last, "comes after all that exists")
		case event.Op == client.Close && !awaited[name]:
			t.Fatalf("%s counts as finished", name)
		case event.Op == client.Close:
			if delete(awaited, name); len(awaited) == 0 {
				return
			}
		}
	}
}

func TestClosesOutliveServingProcesses(t *testing.T) {
	a, b := withKeeper(t)
	var frames []string
	for _, replace := range []func(){b.crash, b.restart, b.crash} {
		for range 20 {
			frames = append(frames, fmt.Sprint(len(frames)))
			b.write(frames[len(frames)-1], "pixels")
		}
		replace()
	}
	must(t, unix.Unmount(b.dir, unix.MNT_DETACH))
	must(t, b.process.Wait())
	wantFinished(t, a, frames...)
}

func TestTheCloseThatEndsALazyUnmountIsTold(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t)
	frame := b.open("frame", os.O_WRONLY|os.O_CREATE)
	writeAt(t, frame, 0, "pixels")
	// A socket holds the file past its close, so that the release can come while the mount is frozen.
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	must(t, err)
	must(t, unix.Sendmsg(pair[0], nil, unix.UnixRights(int(frame.Fd())), nil, 0))
	must(t, errors.Join(frame.Close(), unix.Unmount(b.dir, unix.MNT_DETACH)))
	b.freeze(t)
	must(t, errors.Join(unix.Close(pair[0]), unix.Close(pair[1])))
	b.signal(t, unix.SIGCONT)
	must(t, b.process.Wait())
	wantFinished(t, a, "frame")
}

func TestAForcedUnmountFinishesNoOpenFile(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t)
	writeAt(t, b.open("frame", os.O_WRONLY|os.O_CREATE), 0, "half")
	redirected := b.open("redirected", os.O_WRONLY|os.O_CREATE) // as by a shell, which closes a duplicate first
	duplicate, err := unix.Dup(int(redirected.Fd()))
	must(t, err)
	must(t, unix.Close(duplicate))
	writeAt(t, redirected, 0, "half")
	must(t, unix.Unmount(b.dir, unix.MNT_FORCE|unix.MNT_DETACH))
	must(t, b.process.Wait())
	wantFinished(t, a)
}
