package cli

import (
	"testing"

	"github.com/moby/sys/mountinfo"
)

func TestAFolderOfAnIndirectMapCountsAsAutomounted(t *testing.T) {
	mounts := []*mountinfo.Info{
		{Mountpoint: "/", FSType: "ext4"}, {Mountpoint: "/direct", FSType: "autofs"}, {Mountpoint: "/shows", FSType: "autofs"}, {Mountpoint: "/shows/old", FSType: "nfs"},
	}
	for dir, want := range map[string]bool{"/direct/": true, "/shows/reef": true, "/shows/kelp/shots": true, "/shows/old/m": false, "/showsx": false} {
		if isAutomounted(dir, mounts) != want {
			t.Errorf("%s counts as automounted: %v", dir, !want)
		}
	}
}
