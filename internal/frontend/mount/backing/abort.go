package backing

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// AbortOf returns what umount -f is to the mount itself: a function that ends the hidden connection of a serving process,
// which must be alive now. A killed thread that is dropping pages outlasts SIGKILL until then, if a fill has locked one.
func AbortOf(server int) (abort func()) {
	var connections []uint64
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", server)) // the pattern is well formed
	for _, descriptor := range descriptors {
		if target, _ := os.Readlink(descriptor); target != "/" { // as the root of a mount on no folder shows
			continue
		}
		if device, err := thread.DeviceOf(descriptor); err == nil && unix.Major(device) == 0 {
			connections = append(connections, device)
		}
	}
	return func() {
		for _, connection := range connections {
			_ = fusedev.Abort(connection) // it may have ended by itself
		}
	}
}
