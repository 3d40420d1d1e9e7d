package restore_test

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/ops/restore"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/route"
	"github.com/shoal-fs/shoal/internal/server/cut"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// salvage loses every journal.
func (s *site) salvage() *salvage.Plan {
	s.Wipe(simcluster.AllNodes)
	plan := must(salvage.Options{Bucket: s.Bucket, Random: ident.NewRandom(), Cluster: s.Credential(creds.Admin).Cluster()}.Examine(s.ctx))
	s.ok(plan.Apply(s.ctx))
	s.start()
	return plan
}

func (s *site) flushShard(id ident.Shard) {
	operator := s.Admin()
	router := must(operator.Router(s.ctx))
	defer router.Close()
	must(route.Call(s.ctx, router, operator.Client, cut.Pin, id, &cut.PinRequest{Shard: id, Flush: true}))
}

func TestAQuotaBindsTheShardsThatASalvageHasMadeForgetIt(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 3}, func(s *site) {
		s.saveFrame("show").Close()
		s.limitShow(0)
		s.ok(s.Admin().Flush(s.ctx, nil))
		s.limitShow(5)
		s.flushShard(must(s.worker.Lookup(s.ctx, ident.Root, "show")).Ino.Shard())
		s.salvage()
		if room := s.roomInShow(); room != 3 {
			s.Errorf("%d folders fit in the room for 3", room)
		}
	})
}

func TestNoSnapshotFromBetweenASalvageAndItsRepairIsBackedUp(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 1}, func(s *site) {
		s.saveFrame("frame").Close()
		s.salvage()
		s.ok(s.Admin().CreateSnapshot(s.ctx, "between", nil))
		operator, vault := s.Admin(), s.NewBucket()
		router := must(operator.Router(s.ctx))
		defer router.Close()
		must(fsck.Repair(s.ctx, fsck.Options{Client: operator.Client, Router: router}))
		if _, _, err := s.backUpRunning(s.ctx, restore.BackupOptions{Target: vault, Snapshot: "between"}); err == nil || !strings.Contains(err.Error(), "its repair") {
			s.Errorf("the backup gives %v", err)
		}
		s.mustBackUp(restore.BackupOptions{Target: vault})
	})
}

func TestNoSnapshotFromBetweenTwoSalvagesIsBackedUp(t *testing.T) {
	for name, between := range map[string]func(s *site){
		"the configuration stays":   func(*site) {},
		"the configuration is lost": func(s *site) { s.ok(s.Bucket.Delete(s.ctx, []string{config.Key})) },
		"0.4.0 has taken it": func(s *site) {
			store := config.NewPatientStore(s.Bucket, ident.NewRandom())
			must(store.Update(s.ctx, func(draft *config.Config) (bool, error) {
				draft.Snapshots.Kept[0].Unrepaired = false
				return true, nil
			}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			atSite(t, simcluster.Options{Seed: 1, Shards: 1}, func(s *site) {
				s.saveFrame("frame").Close()
				s.salvage()
				s.ok(s.Admin().CreateSnapshot(s.ctx, "between", nil))
				s.flushShard(0)
				s.Kill(simcluster.AllNodes)
				between(s)
				s.salvage()
				if _, _, err := s.backUpRunning(s.ctx, restore.BackupOptions{Target: s.NewBucket(), Snapshot: "between"}); !errors.Is(err, restore.ErrUnrepaired) {
					s.Errorf("the backup gives %v", err)
				}
			})
		})
	}
}

func TestASalvageResumesNoRemoval(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 3, DiskLatency: time.Millisecond}, func(s *site) {
		chain := []ident.Ino{ident.Root}
		for i := range 150 {
			chain = append(chain, must(s.worker.Create(s.ctx, fsop.User{}, fsop.Create{Dir: chain[i], Name: "show", Mode: syscall.S_IFDIR | 0o755})).Ino)
		}
		s.ok(s.Admin().Flush(s.ctx, nil))
		removing, callOff := context.WithCancel(s.ctx)
		ended := make(chan error)
		go func() { ended <- trees.NewJob(s.worker, fsop.User{}).Remove(removing, "/show") }()
		time.Sleep(5 * time.Millisecond)
		s.flushShard(ident.Root.Shard())
		s.Kill(simcluster.AllNodes)
		callOff()
		if <-ended == nil {
			s.Fatal("the removal was not cut short")
		}
		plan := s.salvage()
		time.Sleep(20 * time.Second)
		if must(s.worker.Lookup(s.ctx, ident.Root, "show")).Ino == 0 {
			s.Fatal("the tree has been removed")
		}
		if jobs := plan.Shards[ident.Root.Shard()].Jobs; len(jobs) != 1 {
			s.Errorf("the salvage names the jobs %+v", jobs)
		}
	})
}

func TestARestoreBarsJustTheFilesThatASalvageHadBarred(t *testing.T) {
	atSite(t, simcluster.Options{Seed: 1, Shards: 1}, func(s *site) {
		leaveOpen := func(name string) {
			made := must(s.worker.Create(s.ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: name, Mode: syscall.S_IFREG | 0o644}))
			open := must(s.Client(s.ctx, name, "a")).Open(made.Ino)
			open.WillClose(false)
			must(open.Write(s.ctx, fsop.User{}, []byte("half"), 0))
			s.flush()
			s.Cut(simcluster.Target(name))
		}
		leaveOpen("barred")
		s.salvage()
		operator, vault := s.Admin(), s.NewBucket()
		router := must(operator.Router(s.ctx))
		must(fsck.Repair(s.ctx, fsck.Options{Client: operator.Client, Router: router}))
		router.Close()
		leaveOpen("later")
		s.mustBackUp(restore.BackupOptions{Target: vault})
		s.switchTo(vault)
		for name, want := range map[string]error{"barred": syscall.EIO, "later": nil} {
			if err := s.worker.Rename(s.ctx, fsop.User{}, fsop.Rename{Dir: ident.Root, Name: name, NewDir: ident.Root, NewName: "frame"}); !errors.Is(err, want) {
				s.Errorf("the rename of the %s file gives %v", name, err)
			}
		}
	})
}
