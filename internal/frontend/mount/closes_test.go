package mount_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/client"
)

// wantFinished demands that a new watcher of a folder hears of the close of just these files.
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

// holdPastClose writes a file and closes it. A socket holds it until release is called, so the test chooses when the mount hears of that.
func holdPastClose(t *testing.T, in folder, name string) (release func()) {
	syscall.ForkLock.RLock() // No other test's child must inherit the file, and close it later.
	defer syscall.ForkLock.RUnlock()
	file := in.open(name, os.O_WRONLY|os.O_CREATE)
	writeAt(t, file, 0, "pixels")
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	must(t, err)
	must(t, unix.Sendmsg(pair[0], nil, unix.UnixRights(int(file.Fd())), nil, 0))
	must(t, file.Close())
	return func() { must(t, errors.Join(unix.Close(pair[0]), unix.Close(pair[1]))) }
}

func TestTheCloseThatEndsALazyUnmountIsTold(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t)
	release := holdPastClose(t, b, "frame")
	device := b.stat("frame").Dev
	must(t, unix.Unmount(b.dir, unix.MNT_DETACH))
	// The file must be the last use of the mount, or the kernel keeps its release. A thread of the mount's own holds some folders.
	eventually(t, "the mount has let go of its folders", func() bool {
		descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/fd/*", b.process.Process.Pid))
		must(t, err)
		return !slices.ContainsFunc(descriptors, func(link string) bool {
			var held unix.Statx_t
			return unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, 0, &held) == nil && unix.Mkdev(held.Dev_major, held.Dev_minor) == device
		})
	})
	b.freeze(t)
	release()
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

func TestTheStopOfABusyMountTellsOfEachClose(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t)
	open := b.open("open", os.O_WRONLY|os.O_CREATE)
	writeAt(t, open, 0, "half")
	duplicate, err := unix.Dup(int(open.Fd()))
	must(t, err)
	must(t, unix.Close(duplicate))
	release := holdPastClose(t, b, "frame")
	b.signal(t, unix.SIGTERM)
	eventually(t, "the mount refuses calls", func() bool {
		_, err := open.WriteAt([]byte("more"), 4)
		if err == nil { // That has cancelled the duplicate's close.
			if duplicate, err = unix.Dup(int(open.Fd())); err == nil {
				err = unix.Close(duplicate)
			}
		}
		return err != nil
	})
	release()
	must(t, b.process.Wait())
	wantFinished(t, a, "frame")
}

// holdInChild starts a process that inherits a file, and does nothing with it until it is killed.
func holdInChild(t *testing.T, file *os.File) (kill func()) {
	child := exec.CommandContext(t.Context(), "sleep", "600")
	child.Stdout = file
	must(t, child.Start())
	return func() {
		must(t, child.Process.Kill())
		if child.Wait() == nil {
			t.Fatal("the child has ended by itself")
		}
	}
}

func TestAFileIsFinishedThoughAnIdleOpenerIsKilled(t *testing.T) {
	a, b := twoMounts(t)
	idle := b.open("frame", os.O_RDWR|os.O_CREATE)
	kill := holdInChild(t, idle)
	must(t, idle.Close())
	b.write("frame", "pixels")
	kill()
	wantFinished(t, a, "frame")
}

func TestAFileIsFinishedThoughAHelperIsKilledAfterARestart(t *testing.T) {
	a, b := withKeeper(t)
	for name, replace := range map[string]func(){"crashed": b.crash, "restarted": b.restart} {
		frame := b.open(name, os.O_WRONLY|os.O_CREATE)
		writeAt(t, frame, 0, "pixels")
		kill := holdInChild(t, frame)
		replace()
		must(t, frame.Close())
		kill()
	}
	wantFinished(t, a, "crashed", "restarted")
}

func TestAKilledJobsFileIsFinishedLikeAnyOther(t *testing.T) {
	a, b := twoMounts(t)
	killJob := func(name string) *os.File {
		frame := b.open(name, os.O_WRONLY|os.O_CREATE)
		job := exec.Command("sh", "-c", "echo half; kill -9 $$")
		if job.Stdout = frame; job.Run() == nil {
			t.Fatal("the job has not been killed")
		}
		return frame
	}
	must(t, killJob("half").Close())
	// The killed job's mount tells of its close only after the next job has begun to write.
	first, second := killJob("rerun"), a.open("rerun", os.O_WRONLY)
	writeAt(t, second, 0, "whole")
	must(t, second.Sync())
	must(t, first.Close())
	must(t, second.Close())
	wantFinished(t, a, "rerun", "half")
}

func TestATemporaryFileThatIsNamedBeforeItsFirstWriteIsNotFinished(t *testing.T) {
	a, b := twoMounts(t)
	frame := b.open(".", os.O_WRONLY|unix.O_TMPFILE)
	must(t, unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", frame.Fd()), unix.AT_FDCWD, filepath.Join(b.root, "frame"), unix.AT_SYMLINK_FOLLOW))
	wantFinished(t, a)
	must(t, frame.Close())
	wantFinished(t, a, "frame")
}
