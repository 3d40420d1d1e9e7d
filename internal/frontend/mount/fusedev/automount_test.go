package fusedev

import (
	"errors"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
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

func TestAMountThatMayExpireNeverWaitsOnTheWayToItsFolder(t *testing.T) {
	walkToHeldFolder(t, true, 30*time.Second)
}

// Without root, mayExpire is false for every folder.
func TestAUsersMountNeverWaitsOnTheWayToItsFolder(t *testing.T) {
	knownbug.Open(t, "F37", "the mount waits for whoever holds its folder")
	walkToHeldFolder(t, false, 5*time.Second)
}

// Not every kernel has autofs. A mount that answers nothing holds walkers just as an expiry does.
func walkToHeldFolder(t *testing.T, expires bool, patience time.Duration) {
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
	c := &Conn{fd: -1, dir: above + "/reef", mayExpire: expires}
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
	case <-time.After(patience):
		t.Error("the mount waits for whoever holds its folder")
	}
}
