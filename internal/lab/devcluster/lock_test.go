package devcluster

import (
	"context"
	"os"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A copy of the lock's descriptor stands for that of a child which has yet to exec.
func TestAForkedChildDoesNotKeepTheLockOnCommands(t *testing.T) {
	c, copies := &Cluster{dir: t.TempDir()}, 0
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	err := c.locked(ctx, func(*state) error {
		open, err := os.ReadDir("/proc/self/fd")
		for _, entry := range open {
			if target, _ := os.Readlink("/proc/self/fd/" + entry.Name()); target == c.path("run") && copies == 0 {
				fd, _ := strconv.Atoi(entry.Name())
				if fd, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0); err == nil {
					copies++
					t.Cleanup(func() { _ = unix.Close(fd) })
				}
			}
		}
		return err
	})
	if err != nil || copies != 1 {
		t.Fatalf("%d copies were made: %v", copies, err)
	}
	if err := c.locked(ctx, func(*state) error { return nil }); err != nil {
		t.Error(err)
	}
}
