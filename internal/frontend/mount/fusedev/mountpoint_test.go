package fusedev

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

func TestUnmountingSparesAMountThatHasJustTakenTheFolder(t *testing.T) {
	if err := Available(); err != nil || os.Geteuid() != 0 {
		t.Skipf("the test needs root and FUSE: %v", err)
	}
	dir := t.TempDir()
	mount := func() *Conn {
		conn, err := Mount(Options{Dir: dir, Subtype: "test", Source: "test", Inbox: newInbox(t), Log: slog.Default()})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(conn.Close)
		return conn
	}
	var next *Conn
	beforeUnmounting = func() {
		beforeUnmounting = func() {}
		if err := unix.Unmount(dir, unix.MNT_DETACH); err != nil {
			t.Fatal(err)
		}
		next = mount()
	}
	if _, err := mount().Unmount(); err != nil || !next.isAt(dir) {
		t.Errorf("the end of the old mount gives %v, and whether the new one is left is %v", err, next.isAt(dir))
	}
	if _, err := next.Unmount(); err != nil || TopMount(dir) != nil {
		t.Errorf("the end of the new mount gives %v, and leaves %v", err, TopMount(dir))
	}
}

// Only the effective user changes, so the script that stands before the helper is root again, and can swap the mounts.
func TestAUsersUnmountingSparesAMountThatHasJustTakenTheFolder(t *testing.T) {
	knownbug.Open(t, "X5", "has taken the new one away")
	helper, err := exec.LookPath(fusermount)
	if err := errors.Join(err, Available()); err != nil || os.Geteuid() != 0 {
		t.Skipf("the test needs root, FUSE and its helper: %v", err)
	}
	dir, bin := t.TempDir(), t.TempDir()
	script := fmt.Sprintf("#!/bin/bash -e\numount -cil %[1]q\nmount -t tmpfs next %[1]q\ntouch \"$0.swapped\"\nexec %[2]q \"$@\"\n", dir, helper)
	if err := errors.Join(os.Chmod(filepath.Dir(dir), 0o755), os.WriteFile(filepath.Join(bin, fusermount), []byte(script), 0o755)); err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", bin+":"+os.Getenv("PATH"))
	conn, err := Mount(Options{Dir: dir, Subtype: "test", Source: "test", AllowOther: true, Inbox: newInbox(t), Log: slog.Default()})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	defer unix.Unmount(dir, unix.MNT_DETACH) //nolint:errcheck // It may be unmounted.
	if err := syscall.Seteuid(1000); err != nil {
		t.Skip("it needs another user:", err)
	}
	_, unreachable := os.Stat(filepath.Join(bin, fusermount))
	_, err = conn.Unmount()
	if err := syscall.Seteuid(0); err != nil {
		t.Fatal(err)
	}
	if unreachable != nil {
		t.Skip("it needs a temporary folder that a user can reach:", unreachable)
	}
	if _, unswapped := os.Stat(filepath.Join(bin, fusermount+".swapped")); unswapped != nil {
		t.Fatal(errors.Join(err, unswapped))
	}
	if TopMount(dir) == nil {
		t.Errorf("the end of the old mount has taken the new one away, and gives %v", err)
	}
}
