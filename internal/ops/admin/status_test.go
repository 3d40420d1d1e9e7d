package admin_test

import (
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestStatusSaysWhichShardsItsDirtyBytesLeaveOut(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 6, FlushAfter: time.Hour}, func(s *site) {
		s.ok(s.saveFrame("frame"))
		time.Sleep(time.Second)
		status, err := s.Admin().Status(s.ctx)
		if s.ok(err); status.UncountedShards != 0 {
			s.Errorf("a sound cluster has %d uncounted shards", status.UncountedShards)
		}
		s.Kill(simcluster.AllNodes)
		s.Start("n2")
		time.Sleep(5 * time.Second)
		status, err = s.Admin().Status(s.ctx)
		if s.ok(err); status.UncountedShards != 6 {
			s.Errorf("with no owner, %d bytes are dirty and %d shards are uncounted", status.DirtyBytes, status.UncountedShards)
		}
	})
}

func TestStatusBlamesHungDisksAndNotTheNetwork(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 6}, func(s *site) {
		defer s.Disk("n0").Hang()()
		defer s.Disk("n1").Hang()()
		time.Sleep(15 * time.Second)
		status, err := s.Admin().Status(s.ctx)
		s.ok(err)
		if problems := strings.Join(status.Problems, "\n"); strings.Count(problems, "its journal disk") != 2 || strings.Contains(problems, "MTU") {
			s.Errorf("the problems are:\n%s", problems)
		}
	})
}
