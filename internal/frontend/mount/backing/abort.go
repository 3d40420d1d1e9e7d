package backing

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// AbortOf returns what umount -f is to the mount itself: a function that ends the hidden connection of a serving process,
// which must be alive now. A killed thread that is dropping pages outlasts SIGKILL until then, if a fill has locked one.
func AbortOf(server int) (abort func()) {
	var connections []string
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", server)) // the pattern is well formed
	for _, descriptor := range descriptors {
		if target, _ := os.Readlink(descriptor); target != "/" { // as the root of a mount on no folder shows
			continue
		}
		if device, err := thread.DeviceOf(descriptor); err == nil && unix.Major(device) == 0 {
			connections = append(connections, strconv.Itoa(int(unix.Minor(device))))
		}
	}
	return func() {
		for _, connection := range connections {
			_ = abortConnection(connection) // it may have ended by itself
		}
	}
}

// abortConnection mounts the control file system for itself, since /sys/fs/fuse/connections is often empty.
func abortConnection(name string) error {
	setup, err := unix.Fsopen("fusectl", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return err
	}
	defer unix.Close(setup)
	if err := unix.FsconfigCreate(setup); err != nil {
		return err
	}
	control, err := unix.Fsmount(setup, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(control)
	return os.WriteFile(fmt.Sprintf("/proc/self/fd/%d/%s/abort", control, name), []byte("1"), 0)
}
