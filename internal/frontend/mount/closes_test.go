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
	"strings"
	"syscall"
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

func TestAKilledJobFinishesNoFile(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t)
	// Each shell inherits a descriptor, as a job does its output.
	run := func(script string, file *os.File) {
		shell := exec.Command("sh", "-c", script)
		shell.Stdout = file
		if _, exited := errors.AsType[*exec.ExitError](shell.Run()); exited != strings.Contains(script, "kill") {
			t.Fatalf("%q has ended with %v", script, shell.ProcessState)
		}
	}
	for name, scripts := range map[string][]string{
		"half":      {"echo half; kill -9 $$"},
		"retried":   {"echo half; kill -9 $$"},
		"whole":     {"echo whole"},
		"inherited": append([]string{"echo whole"}, slices.Repeat([]string{"kill -9 $$"}, 20)...),
		"followed":  append([]string{"echo half; kill -9 $$"}, slices.Repeat([]string{"true"}, 20)...),
	} {
		file := b.open(name, os.O_WRONLY|os.O_CREATE)
		for _, script := range scripts {
			run(script, file)
		}
		must(t, file.Close())
	}
	must(t, unix.Unmount(b.dir, unix.MNT_DETACH))
	must(t, b.process.Wait())
	retry := a.open("retried", os.O_WRONLY)
	writeAt(t, retry, 0, "whole")
	must(t, retry.Close())
	wantFinished(t, a, "whole", "inherited", "retried")
}
