package restore_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/restore"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestARestoredTreeFinishesAnAdoptionThatWasUnderWay(t *testing.T) {
	const depth = 400 // Each level waits for the one above, so the adoption outlasts the taking of a snapshot.
	atSite(t, simcluster.Options{Seed: 3, Shards: 3}, func(s *site) {
		chain := []ident.Ino{ident.Root}
		for i := range depth {
			chain = append(chain, must(s.worker.Create(s.ctx, fsop.User{}, fsop.Create{Dir: chain[i], Name: "show", Mode: syscall.S_IFDIR | 0o755})).Ino)
		}
		isTagged := func(ino ident.Ino) bool {
			inode, _, err := s.worker.Stat(s.ctx, ino)
			s.ok(err)
			return inode.Project != 0
		}
		create := func() project.Usage {
			projects := must(s.Admin().Projects(s.ctx))
			defer projects.Close()
			return must(projects.Create(s.ctx, "show", func(project.Usage) {})).Usage
		}
		created := make(chan project.Usage)
		go func() { created <- create() }()
		for !isTagged(chain[2]) {
			time.Sleep(time.Millisecond)
		}
		s.ok(s.Admin().CreateSnapshot(s.ctx, "midway", nil))
		want, vault := <-created, s.NewBucket()
		_, _, err := s.backUpRunning(s.ctx, restore.BackupOptions{Target: vault, Snapshot: "midway"})
		s.ok(err)

		s.switchTo(vault)
		if got := create(); got != want || got.Files != depth {
			s.Errorf("the restored project has %+v, and the first had %+v", got, want)
		}
	})
}

// limitShow makes a project of /show if it is none, and gives it a quota of so many files.
func (s *site) limitShow(files int64) {
	projects := must(s.Admin().Projects(s.ctx))
	defer projects.Close()
	must(projects.Create(s.ctx, "show", func(project.Usage) {}))
	if files > 0 {
		must(projects.SetQuota(s.ctx, "show", nil, &files))
	}
}

// roomInShow makes folders in /show, which go to all shards, and returns how many fit.
func (s *site) roomInShow() (made int) {
	show := must(s.worker.Lookup(s.ctx, ident.Root, "show")).Ino
	for i := range 24 {
		if _, err := s.worker.Create(s.ctx, fsop.User{}, fsop.Create{Dir: show, Name: fmt.Sprint(i), Mode: syscall.S_IFDIR | 0o755}); !errors.Is(err, syscall.EDQUOT) {
			s.ok(err)
			made++
		}
	}
	return made
}

func TestAFolderThatBecameAProjectAfterTheSnapshotCanBecomeOneAgain(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 2}, func(s *site) {
		s.saveFrame("show").Close()
		s.ok(s.Admin().CreateSnapshot(s.ctx, "before", nil))
		s.limitShow(3)
		vault := s.NewBucket()
		s.mustBackUp(restore.BackupOptions{Target: vault, Snapshot: "before"})
		s.switchTo(vault)
		if s.limitShow(5); s.roomInShow() != 3 {
			s.Error("the quota does not bind")
		}
	})
}

// Only the checkpoint of the bank's shard is from after the quota.
func TestAQuotaThatIsSetDuringABackupBindsInTheRestoredTree(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 3}, func(s *site) {
		s.saveFrame("show").Close()
		s.limitShow(0)
		s.ok(s.Admin().CreateSnapshot(s.ctx, "before", nil))
		vault, operator, quota := s.NewBucket(), s.Admin(), make(chan struct{})
		operator.Bucket = &emptyUntil{Bucket: operator.Bucket, prefix: config.ShardPrefix(must(s.worker.Lookup(s.ctx, ident.Root, "show")).Ino.Shard()), until: quota}
		time.AfterFunc(3*time.Second, func() {
			s.limitShow(5)
			s.ok(s.Admin().Flush(s.ctx, nil))
			close(quota)
		})
		must(restore.Backup(s.ctx, restore.BackupOptions{Cluster: operator, Target: vault, Snapshot: "before", Random: ident.SeededRandom(1)}))
		s.switchTo(vault)
		if room := s.roomInShow(); room != 3 {
			s.Errorf("%d folders fit in the room for 3", room)
		}
	})
}

// emptyUntil holds up the first two listings of a prefix, and gives them nothing. A backup then takes a later checkpoint.
type emptyUntil struct {
	bucket.Bucket
	prefix   string
	until    <-chan struct{}
	listings atomic.Int32
}

func (b *emptyUntil) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	if prefix != b.prefix || b.listings.Add(1) > 2 {
		return b.Bucket.List(ctx, prefix, after)
	}
	<-b.until
	return nil, false, nil
}
