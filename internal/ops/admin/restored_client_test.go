package admin_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The restored tree gives the undone run's inode numbers and versions out again.
func TestAClientThatOutlivesARestoreTakesNoPartInIt(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 1}, func(s *site) {
		backup := s.backUp()
		s.ok(s.saveFrame("monday"))
		s.ok(s.checkFrame("monday"))
		found, err := s.worker.Lookup(s.ctx, ident.Root, "monday")
		s.ok(err)
		stayed, open := s.worker, s.worker.Open(found.Ino)
		defer open.Close()

		s.ok(s.Stop(s.ctx))
		s.mirrorBucket(backup, s.Bucket)
		s.Wipe(simcluster.AllNodes)
		s.Start(simcluster.AllNodes)
		s.ok(s.settles())
		s.worker, err = s.Client(s.ctx, "fresh", "a")
		s.ok(err)
		s.ok(s.saveFrame("friday"))

		ctx, cancel := context.WithTimeout(s.ctx, 20*time.Second)
		defer cancel()
		if found, err := stayed.Lookup(ctx, ident.Root, "friday"); err == nil {
			s.Errorf("the client of the undone run is served, and finds inode %d", found.Ino)
		}
		ctx, cancel = context.WithTimeout(s.ctx, 20*time.Second)
		defer cancel()
		if _, err := open.Write(ctx, fsop.User{}, []byte("a line of an old job"), 0); err == nil {
			s.Error("a write to an undone file has succeeded")
		}
		s.ok(s.checkFrame("friday"))
		if why := stayed.WhyWaiting(s.ctx, ident.Root, false); !strings.Contains(why, "mount again") {
			s.Errorf("the client waits, and says: %s", why)
		}
	})
}

// A node that waits for `shoal start` has checked its journal against the bucket that it found.
func TestAWaitingNodeJoinsNoBackupThatIsPutBackUnderIt(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 2, Shards: 1}, func(s *site) {
		backup := s.backUp()
		s.ok(s.saveFrame("monday"))
		s.ok(s.Stop(s.ctx))
		s.Wipe("n1")
		s.Start("n0")
		s.Start("n1")
		time.Sleep(5 * time.Second)
		s.copyBucket(backup, s.Bucket)
		time.Sleep(5 * time.Second)
		if exited, why := s.Exited("n0"); !exited || why == nil {
			s.Errorf("it goes on with the configuration of the undone run (exited: %v, with %v)", exited, why)
		}
		s.Wipe("n0")
		s.wantRefusal()
	})
}

// The autoscaler keeps one handle on the cluster for months.
func TestACommandThatOutlivesARestoreSeesTheRestoredCluster(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 3, Shards: 1}, func(s *site) {
		backup, operator := s.backUp(), s.Admin()
		for range 30 {
			s.ok(operator.Resume(s.ctx)) // which takes an epoch
		}
		s.ok(s.Stop(s.ctx))
		s.mirrorBucket(backup, s.Bucket)
		s.Wipe(simcluster.AllNodes)
		s.Start(simcluster.AllNodes)
		s.ok(s.settles())
		status, err := operator.Status(s.ctx)
		if s.ok(err); !status.Healthy {
			s.Errorf("it sees %q", status.Problems)
		}
	})
}
