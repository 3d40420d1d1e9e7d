package shard_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var root fsop.User

type world struct {
	*testing.T
	*simcluster.Cluster
	ctx context.Context
}

func simulate(t *testing.T, options simcluster.Options, test func(w world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Minute)
		defer cancel()
		cluster, err := simcluster.Up(ctx, options)
		if err != nil {
			t.Fatal(err)
		}
		defer cluster.Close()
		test(world{T: t, Cluster: cluster, ctx: ctx})
	})
}

func (w world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w world) client(name string) *fsclient.Client {
	w.Helper()
	c, err := w.Client(w.ctx, name, "a")
	w.must(err)
	return c
}

func (w world) create(c *fsclient.Client, dir ident.Ino, name string, kind uint32) ident.Ino {
	w.Helper()
	attr, err := c.Create(w.ctx, root, fsop.Create{Dir: dir, Name: name, Mode: kind | 0o755})
	w.must(err)
	return attr.Ino
}

func (w world) write(c *fsclient.Client, ino ident.Ino, offset int, data []byte) {
	w.Helper()
	f := c.Open(ino)
	defer f.Close()
	_, err := f.Write(w.ctx, root, data, uint64(offset))
	w.must(err)
}

func (w world) expect(f *fsclient.File, want []byte) {
	w.Helper()
	got := make([]byte, len(want)+1)
	n, err := f.Read(w.ctx, got, 0)
	if err != nil || !bytes.Equal(got[:n], want) {
		w.Fatalf("inode %d gave %d bytes and %v, not the %d that were written", f.Ino(), n, err, len(want))
	}
}

func (w world) packedBytes() (total int64) {
	w.Helper()
	for after, more := "", true; more; {
		page, rest, err := w.Bucket.List(w.ctx, "", after)
		w.must(err)
		for _, object := range page {
			if after = object.Key; !strings.Contains(after, "config") {
				total += object.Size
			}
		}
		more = rest
	}
	return total
}

func noise(seed uint64, n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data)
	return data
}

// Each token is renamed around a ring of directories by its own client. A rename that was lost, half done or done
// twice would make the next one fail.
func TestRenamesAcrossShardsOutliveMovesAndCrashes(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Nodes: 4}, func(w world) {
		var ring []ident.Ino
		for setup := w.client("setup"); len(ring) < 5; {
			ring = append(ring, w.create(setup, ident.Root, fmt.Sprint("d", len(ring)), syscall.S_IFDIR))
		}
		var stop atomic.Bool
		var movers sync.WaitGroup
		for token := range 4 {
			c, name := w.client(fmt.Sprint("mover", token)), fmt.Sprint("token", token)
			ino := w.create(c, ring[0], name, []uint32{syscall.S_IFREG, syscall.S_IFDIR}[token%2])
			movers.Go(func() {
				for i := 0; !stop.Load(); i++ {
					from, to := ring[i%len(ring)], ring[(i+1)%len(ring)]
					err := c.Rename(w.ctx, root, fsop.Rename{Dir: from, Name: name, NewDir: to, NewName: name, NoReplace: true})
					old, oldErr := c.Lookup(w.ctx, from, name)
					now, nowErr := c.Lookup(w.ctx, to, name)
					if err := errors.Join(err, oldErr, nowErr); err != nil || old.Ino != 0 || now.Ino != ino {
						w.Errorf("move %d of %s: %v; the old name is %d, and the new %d", i, name, err, old.Ino, now.Ino)
						return
					}
					time.Sleep(20 * time.Millisecond)
				}
			})
		}
		defer movers.Wait()
		defer stop.Store(true)
		w.must(w.Scale(w.ctx, 6))
		w.Kill("n1")
		time.Sleep(5 * time.Second)
		w.Start("n1")
		w.must(w.Scale(w.ctx, 3))
	})
}

func TestBucketShrinksToTheLiveBytes(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 2, Shards: 2}, func(w world) {
		const files, size = 40, 100 << 10
		c := w.client("writer")
		inos, contents := make([]ident.Ino, files), make([][]byte, files)
		for i := range inos {
			inos[i], contents[i] = w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFREG), noise(uint64(i), size)
			w.write(c, inos[i], 0, contents[i])
		}
		w.must(w.Admin().Flush(w.ctx, nil))
		for i := range files / 2 {
			w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: fmt.Sprint(i)}))
			if edited := files - 1 - i/2; i%2 == 0 {
				copy(contents[edited][1000:], noise(uint64(files+i), 5000))
				w.write(c, inos[edited], 1000, contents[edited][1000:6000])
			}
		}
		stillOpen := c.Open(inos[0])
		time.Sleep(fsop.KeepOpenFor + 2*time.Minute)

		if live, stored := int64(files/2+1)*size, w.packedBytes(); stored < live || stored > live*12/10 {
			w.Errorf("the bucket holds %d bytes for %d live ones", stored, live)
		}
		w.must(w.Stop(w.ctx))
		w.Start(simcluster.AllNodes)
		reader := w.client("reader")
		w.expect(stillOpen, contents[0])
		if _, _, err := reader.Stat(w.ctx, inos[1]); !errors.Is(err, syscall.ESTALE) {
			w.Errorf("a file that nobody had open gives %v long after its unlinking", err)
		}
		for i := files / 2; i < files; i++ {
			w.expect(reader.Open(inos[i]), contents[i])
		}
	})
}

func TestWritesManyTimesTheJournalGetThrough(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 3, JournalBytes: 32 << 20}, func(w world) {
		c := w.client("writer")
		data := noise(1, 12<<20)
		var inos []ident.Ino
		for i := range 8 {
			inos = append(inos, w.create(c, w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFDIR), "frame", syscall.S_IFREG))
			w.write(c, inos[i], 0, data[i:])
		}
		reader := w.client("reader")
		for i, ino := range inos {
			w.expect(reader.Open(ino), data[i:])
		}
	})
}

func TestLockOutlivesATakeoverButNotItsHolder(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 4, Shards: 1}, func(w world) {
		holder, rival := w.client("holder"), w.client("rival")
		ino := w.create(holder, ident.Root, "db", syscall.S_IFREG)
		held, wanted, lock := holder.Open(ino), rival.Open(ino), fsop.Lock{Flock: true, Type: fsop.Exclusive}
		w.must(held.TryLock(w.ctx, lock))
		w.Kill(simcluster.AllNodes)
		w.Start(simcluster.AllNodes)
		time.Sleep(3 * fsop.KeepLocksFor)
		if err := wanted.TryLock(w.ctx, lock); !errors.Is(err, syscall.EAGAIN) {
			w.Fatalf("after a takeover a rival's lock gave %v", err)
		}

		w.Cut("holder")
		cutAt := time.Now()
		w.must(wanted.WaitLock(w.ctx, lock))
		if waited := time.Since(cutAt); waited < fsop.KeepLocksFor/2 || waited > fsop.KeepLocksFor*3/2 {
			w.Errorf("the lock was freed %v after its holder fell silent", waited)
		}
		w.Heal("holder")
		if _, err := held.Write(w.ctx, root, []byte("late"), 0); !errors.Is(err, syscall.EIO) {
			w.Errorf("a write under the lost lock gave %v", err)
		}
	})
}

// A client that loads frames ahead has no use for an answer that comes late.
func TestAHolderCanAskAboutANameWithoutWaitingForItsChange(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 28, Shards: 8}, func(w world) {
		writer, silent, asker := w.client("writer"), w.client("silent"), w.client("asker")
		drafts, shown := w.create(writer, ident.Root, "drafts", syscall.S_IFDIR), ident.Root
		for i := 0; shown == ident.Root || shown.Shard() == drafts.Shard(); i++ {
			shown = w.create(writer, ident.Root, fmt.Sprint(i), syscall.S_IFDIR)
		}
		w.create(writer, drafts, "new", syscall.S_IFREG)
		other := w.create(writer, shown, "other", syscall.S_IFREG)
		_, err := silent.Lookup(w.ctx, shown, "file")
		w.must(err)
		w.Cut("silent")
		renamed := make(chan error, 1)
		go func() {
			renamed <- writer.Rename(w.ctx, root, fsop.Rename{Dir: drafts, Name: "new", NewDir: shown, NewName: "file"})
		}()
		time.Sleep(100 * time.Millisecond)
		if _, err := asker.LookupUnlessChanging(w.ctx, shown, "file"); !errors.Is(err, syscall.EAGAIN) {
			w.Errorf("the name that is changing gave %v", err)
		}
		if found, err := asker.LookupUnlessChanging(w.ctx, shown, "other"); err != nil || found.Entry.Ino != other || len(renamed) > 0 {
			w.Errorf("another name gave %+v (%v), with the rename over: %v", found, err, len(renamed) > 0)
		}
		w.must(<-renamed)
	})
}
