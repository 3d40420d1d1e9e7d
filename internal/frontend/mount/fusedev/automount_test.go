package fusedev

import (
	"errors"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

func TestAFolderOfAnIndirectMapCountsAsAutomounted(t *testing.T) {
	mounts := []*mountinfo.Info{
		{Mountpoint: "/", FSType: "ext4"}, {Mountpoint: "/direct", FSType: "autofs"}, {Mountpoint: "/shows", FSType: "autofs"}, {Mountpoint: "/shows/old", FSType: "nfs"},
	}
	for dir, want := range map[string]bool{"/direct/": true, "/shows/reef": true, "/shows/kelp/shots": true, "/shows/old/m": false, "/showsx": false} {
		if IsAutomounted(dir, mounts) != want {
			t.Errorf("%s counts as automounted: %v", dir, !want)
		}
	}
}

// Not every kernel has autofs. A mount that answers nothing holds walkers just as an expiry does.
func TestAMountThatMayExpireNeverWaitsOnTheWayToItsFolder(t *testing.T) {
	above := t.TempDir()
	holder, err := mountAsRoot(Options{Dir: above, Subtype: "holder", Source: "holder"}, "allow_other")
	if err != nil {
		t.Skip("this needs root and FUSE:", err)
	}
	defer func() {
		if err := errors.Join(unix.Close(holder), unmount(above, true)); err != nil {
			t.Error(err)
		}
	}()
	c := &Conn{fd: -1, dir: above + "/reef", mayExpire: true}
	c.way.missedAt = time.Now().Add(time.Hour) // It has no device to look for.
	outcome := make(chan error, 1)
	go func() {
		_, err := c.OpenRoot()
		outcome <- err
	}()
	select {
	case err := <-outcome:
		if !errors.Is(err, ErrNoWayIn) {
			t.Errorf("the walk gave %v", err)
		}
	case <-time.After(30 * time.Second):
		t.Error("the mount waits for whoever holds its folder")
	}
}
