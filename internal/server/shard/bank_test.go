package shard_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/server/shard"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var firstQuotaSeed, quotaSeeds = flag.Uint64("first-quota-seed", 1, "the first seed of races for a quota"), flag.Uint64("quota-seeds", 4, "how many seeds")

// counterUpTo takes calls that add 1 or -1, and whether they were refused.
func counterUpTo(limit int) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return 0 },
		Step: func(count, by, refused any) (bool, any) {
			if refused.(bool) {
				return count == limit, count
			}
			next := count.(int) + by.(int)
			return next <= limit, next
		},
	}
}

// raceForRoom has workers take and free the last room of a project in one way each, on any shard, while nodes fail and join.
// It reports whether their answers are those of one counter with a limit.
func (w world) raceForRoom(seed uint64) bool {
	const workers, rounds, piece = 6, 60, 1000
	random := ident.SeededRandom(seed)
	c, room, ofBytes := w.client("artist"), min(1+random.IntN(2*workers), workers), seed%4 == 0
	show, shots := w.create(c, ident.Root, "show", syscall.S_IFDIR), make([]ident.Ino, 3)
	for i := range shots {
		shots[i] = w.folderBornOn(c, show, fmt.Sprint(i), ident.Shard(i))
	}
	if files := w.adopt("show").Files; ofBytes {
		w.setQuota("show", int64(room*piece), project.Unlimited)
	} else {
		w.setQuota("show", project.Unlimited, files+int64(room))
	}
	w.Net.SetDelay(0, 20*time.Millisecond)

	var ticks atomic.Int64
	var all sync.WaitGroup
	histories := make([][]porcupine.Operation, workers)
	for i := range workers {
		name := fmt.Sprint("worker", i)
		c := w.client(name)
		record := func(by int, call func() error) bool {
			began, err := ticks.Add(1), call()
			refused := by > 0 && errors.Is(err, syscall.EDQUOT)
			if err != nil && !refused {
				w.Errorf("%s got %v", name, err)
			}
			histories[i] = append(histories[i], porcupine.Operation{ClientId: i, Input: by, Output: refused, Call: began, Return: ticks.Add(1)})
			return err == nil
		}
		all.Go(func() {
			for round := range rounds {
				name := fmt.Sprint(name, "-", round)
				shot, next, isDir := shots[random.IntN(len(shots))], shots[random.IntN(len(shots))], !ofBytes && random.IntN(2) == 0
				create := fsop.Create{Dir: shot, Name: name, Mode: syscall.S_IFREG}
				if isDir {
					create.Mode = syscall.S_IFDIR
				}
				take := func() error { _, err := c.Create(w.ctx, root, create); return err }
				if ofBytes {
					ino := w.create(c, shot, name, syscall.S_IFREG)
					take = func() error {
						file := c.Open(ino)
						defer file.Close()
						_, err := file.Write(w.ctx, root, make([]byte, piece), 0)
						return err
					}
				}
				if !record(1, take) {
					continue
				}
				if time.Sleep(time.Duration(random.IntN(150)) * time.Millisecond); random.IntN(4) == 0 {
					record(0, func() error {
						return c.Rename(w.ctx, root, fsop.Rename{Dir: shot, Name: name, NewDir: next, NewName: name})
					})
					shot = next
				}
				record(-1, func() error { return c.Remove(w.ctx, root, fsop.Remove{Dir: shot, Name: name, IsDir: isDir}) })
			}
		})
	}
	victim := simcluster.Target(fmt.Sprint("n", random.IntN(4)))
	time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
	w.Kill(victim)
	time.Sleep(5 * time.Second)
	w.Start(victim)
	w.must(w.Scale(w.ctx, 3+2*random.IntN(2)))
	all.Wait()
	return porcupine.CheckOperations(counterUpTo(room), slices.Concat(histories...))
}

func TestAQuotaRefusesOnlyWhileItsProjectIsFull(t *testing.T) {
	for seed := *firstQuotaSeed; seed < *firstQuotaSeed+*quotaSeeds; seed++ {
		simulateAlone(t, simcluster.Options{Seed: seed, Nodes: 4, Shards: 3}, func(w world) {
			if !w.raceForRoom(seed) {
				w.Errorf("the answers of seed %d are not linearizable", seed)
			}
		})
	}
}

func TestARefusalThatRestsOnASumOfRecallsIsNoticed(t *testing.T) {
	defer shard.RuleProveFullness.Omit()()
	right := true
	for seed := uint64(1); right && seed <= 200; seed++ {
		simulateAlone(t, simcluster.Options{Seed: seed, Nodes: 4, Shards: 3}, func(w world) { right = w.raceForRoom(seed) })
	}
	if right {
		t.Error("nothing went wrong without the rule")
	}
}

func TestStoresThroughAMappingUseUpTheQuota(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 88, Shards: 2}, func(w world) {
		const quota, stored = 8000, 6000
		c := w.client("artist")
		show := w.create(c, ident.Root, "show", syscall.S_IFDIR)
		w.adopt("show")
		w.setQuota("show", quota, project.Unlimited)
		open := func(on ident.Shard) *fsclient.File {
			return c.Open(w.create(c, w.folderBornOn(c, show, fmt.Sprint(on), on), "cache", syscall.S_IFREG))
		}
		mapped, plain := open(0), open(1)
		_, err := mapped.SetAttr(w.ctx, root, fsop.SetAttr{Size: new(uint64(stored))})
		w.must(err)
		lease, err := mapped.LeaseWrites(w.ctx, root)
		w.must(err)
		w.must(lease.WriteBack(w.ctx, bytes.Repeat([]byte{1}, stored), 0))
		time.Sleep(time.Second)
		if _, err := plain.Write(w.ctx, root, make([]byte, quota-stored+1), 0); !errors.Is(err, syscall.EDQUOT) {
			w.Errorf("a write past the quota gives %v", err)
		}
	})
}

func TestAProjectThatABequestTakesPastItsQuotaRefusesToGrow(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 92, Shards: 3}, func(w world) {
		c := w.client("artist")
		show, library := w.folderBornOn(c, ident.Root, "show", 1), w.folderBornOn(c, ident.Root, "library", 2)
		texture, notes := w.create(c, show, "texture", syscall.S_IFREG), w.create(c, library, "notes", syscall.S_IFREG)
		w.write(c, texture, 0, make([]byte, 200))
		_, err := c.Link(w.ctx, root, fsop.Link{Ino: texture, Dir: library, Name: "texture"})
		w.must(err)
		w.adopt("show")
		w.adopt("library")
		w.setQuota("library", 100, project.Unlimited)
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: show, Name: "texture"}))
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "show", IsDir: true}))
		time.Sleep(10 * time.Second)
		ctx, cancel := context.WithTimeout(w.ctx, 2*time.Second)
		defer cancel()
		for _, file := range []ident.Ino{notes, texture} {
			if _, err := c.Open(file).Write(ctx, root, []byte{1}, 1<<30); !errors.Is(err, syscall.EDQUOT) {
				w.Errorf("a write on shard %d gives %v", file.Shard(), err)
			}
		}
	})
}
