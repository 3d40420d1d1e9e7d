package restore_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/restore"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var overlapSeeds = flag.Uint64("overlap-seeds", 4, "how many seeds of overlapping backups to run")

// longestHold is how late a request of an overlapping backup may land.
const longestHold = 25 * time.Second

// overlap runs backups and prunes to one vault side by side, and kills some, while packs are damaged in both buckets.
type overlap struct {
	*site
	random *rand.Rand
	vault  *bucket.Memory
	frames int
	tree   map[string]string            // has each file's frame
	past   map[string]map[string]string // has each snapshot's tree
	// rotten is set once the vault has damage that only reading shows, so that a backup must verify in order to vouch for it.
	rotten bool

	mu        sync.Mutex
	succeeded map[string]map[string]string // has the tree of each backup that has reported success, and must still restore
}

func TestOverlappingBackupsSpoilNothing(t *testing.T) {
	for seed := range *overlapSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			atSite(t, simcluster.Options{Seed: seed + 1, Shards: 1}, func(s *site) {
				o := &overlap{
					site: s, random: ident.SeededRandom(seed), vault: s.NewBucket(), tree: map[string]string{},
					past: map[string]map[string]string{}, succeeded: map[string]map[string]string{},
				}
				s.mustBackUp(restore.BackupOptions{Target: o.vault})
				for range 4 {
					o.round()
					o.damage([]*bucket.Memory{s.Bucket, o.vault}[o.random.IntN(2)])
				}
				o.change(1)
				o.succeeded[s.mustBackUp(restore.BackupOptions{Target: o.vault, Verify: true})] = o.tree
				o.compare()
			})
		})
	}
}

// change overwrites about one file in so many.
func (o *overlap) change(oneIn int) {
	for _, name := range []string{"a", "b", "c"} {
		if o.random.IntN(oneIn) == 0 {
			o.frames++
			o.tree[name] = fmt.Sprintf("%03d", o.frames)
			o.put(name, o.tree[name])
		}
	}
}

func (o *overlap) round() {
	before := must(restore.Backups(o.ctx, o.vault))
	var running sync.WaitGroup
	for range 4 {
		o.change(2)
		for _, name := range slices.Sorted(maps.Keys(o.past)) {
			if o.random.IntN(3) > 0 {
				o.ok(o.Admin().DeleteSnapshots(o.ctx, must(o.Admin().FindSnapshots(o.ctx, name)), nil))
				delete(o.past, name)
			}
		}
		name := fmt.Sprint(time.Now().UnixNano())
		o.ok(o.Admin().CreateSnapshot(o.ctx, name, nil))
		o.past[name] = maps.Clone(o.tree)
		name = slices.Sorted(maps.Keys(o.past))[o.random.IntN(len(o.past))]
		tree, random := o.past[name], ident.SeededRandom(o.random.Uint64())
		running.Go(func() { o.backUp(name, tree, random) })
		time.Sleep(time.Duration(o.random.Int64N(int64(6 * time.Second))))
	}
	running.Wait()
	time.Sleep(longestHold)
	for _, name := range must(restore.Backups(o.ctx, o.vault)) {
		if _, err := o.tryRestore(o.vault, name); err != nil && (o.succeeded[name] != nil || !slices.Contains(before, name)) {
			o.Fatalf("backup %s: %v", name, err)
		}
	}
}

func (o *overlap) backUp(snapshot string, tree map[string]string, random *rand.Rand) {
	ctx, kill := context.WithCancel(o.ctx)
	defer kill()
	target := held{o.vault, func(verb, _ string) {
		if random.IntN(30) == 0 {
			kill()
		}
		if random.IntN(12) == 0 || verb == "delete" && random.IntN(3) == 0 {
			time.Sleep(time.Duration(random.Int64N(int64(longestHold))))
		}
	}}
	name, _, err := o.backUpRunning(ctx, restore.BackupOptions{Target: target, Snapshot: snapshot, Verify: o.rotten || random.IntN(2) == 0})
	if err != nil {
		o.Log(err)
		return
	}
	o.mu.Lock()
	o.succeeded[name] = tree
	o.mu.Unlock()
	expired, err := restore.Prune(ctx, target, 1+random.IntN(3), name)
	o.Log("made", name, "and expired", expired, err)
}

// damage harms one pack, and excuses the backups that this spoils.
func (o *overlap) damage(b *bucket.Memory) {
	packs := o.objects(b)
	if maps.DeleteFunc(packs, func(_, object string) bool { return !isPack(object) }); len(packs) == 0 {
		return
	}
	key, how := slices.Sorted(maps.Keys(packs))[o.random.IntN(len(packs))], []string{"flipped", "cut"}[o.random.IntN(2)]
	must(b.Put(o.ctx, key, harms[how]([]byte(packs[key]), 1+o.random.IntN(len(packs[key])-1)), bucket.Always))
	o.rotten = o.rotten || b == o.vault && how == "flipped"
	maps.DeleteFunc(o.succeeded, func(name string, _ map[string]string) bool {
		_, err := o.tryRestore(o.vault, name)
		return err != nil
	})
}

// compare serves each backup that has succeeded and is still listed, and reads its files.
func (o *overlap) compare() {
	for _, name := range must(restore.Backups(o.ctx, o.vault)) {
		if o.succeeded[name] == nil {
			continue
		}
		o.worker.Close()
		o.Kill(simcluster.AllNodes)
		o.serve(o.tryRestore(o.vault, name))
		for file, frame := range o.succeeded[name] {
			f, got := o.worker.Open(must(o.worker.Lookup(o.ctx, ident.Root, file)).Ino), make([]byte, 1<<16)
			if n := must(f.Read(o.ctx, got, 0)); !bytes.Equal(got[:n], frameBytes(frame)) {
				o.Errorf("in backup %s, file %s is not frame %s", name, file, frame)
			}
			f.Close()
		}
	}
}
