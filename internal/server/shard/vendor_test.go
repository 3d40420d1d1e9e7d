package shard_test

import (
	"errors"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// showInASnapshot returns a project with one texture, and its vendor's view of a snapshot. The texture has since been removed.
func (w world) showInASnapshot(c *fsclient.Client) (_ fsclient.Snapshot, show, texture ident.Ino) {
	show = w.create(c, ident.Root, "show", syscall.S_IFDIR)
	texture = w.create(c, show, "texture", syscall.S_IFREG)
	w.write(c, texture, 0, []byte("oak"))
	vendor := w.vendor(w.adopt("show").ID)
	w.must(w.Admin().Flush(w.ctx, nil))
	w.must(w.Admin().CreateSnapshot(w.ctx, "hourly", nil))
	number, err := vendor.FindSnapshot(w.ctx, "hourly")
	w.must(err)
	w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: show, Name: "texture"}))
	return vendor.Snapshot(number), show, texture
}

func TestAVendorLosesTheSnapshotsOfARemovedProject(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 89, Shards: 2}, func(w world) {
		c := w.client("artist")
		past, show, texture := w.showInASnapshot(c)
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "show", IsDir: true}))
		time.Sleep(3 * time.Second)
		_, listing := past.List(w.ctx, show, 0, false)
		_, _, stat := past.Stat(w.ctx, texture)
		if !errors.Is(listing, syscall.ESTALE) || !errors.Is(stat, syscall.ESTALE) {
			w.Errorf("a listing gives %v, and a stat %v", listing, stat)
		}
	})
}

func TestAVendorReadsAPurgedFileInASnapshotAtOnce(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 90, Shards: 2}, func(w world) {
		past, _, texture := w.showInASnapshot(w.client("artist"))
		time.Sleep(5 * time.Minute)
		began := time.Now()
		data := make([]byte, 3)
		_, err := past.Open(texture).Read(w.ctx, data, 0)
		if took := time.Since(began); string(data) != "oak" || took > time.Second {
			w.Errorf("the read gives %q and %v after %v", data, err, took)
		}
	})
}

func TestAVendorDoesNotGetHalfOfASnapshotFromAnAdoption(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 91, Shards: 4}, func(w world) {
		c := w.client("artist")
		show := w.create(c, ident.Root, "show", syscall.S_IFDIR)
		deep := show
		for range 100 {
			deep = w.create(c, deep, "d", syscall.S_IFDIR)
		}
		w.Net.SetDelay(20*time.Millisecond, 20*time.Millisecond)
		var adopting sync.WaitGroup
		adopting.Go(func() { w.adopt("show") })
		time.Sleep(2 * time.Second)
		w.must(w.Admin().CreateSnapshot(w.ctx, "hourly", nil))
		adopting.Wait()
		number, err := c.FindSnapshot(w.ctx, "hourly")
		w.must(err)
		top, _, _ := c.Snapshot(number).Stat(w.ctx, show)
		if last, _, _ := c.Snapshot(number).Stat(w.ctx, deep); top.Project == 0 || last.Project != 0 {
			w.Fatal("the snapshot is not from the middle of the adoption")
		}
		if _, _, err := w.vendor(top.Project).Snapshot(number).Stat(w.ctx, show); !errors.Is(err, syscall.ESTALE) {
			w.Errorf("its top gives %v to the vendor", err)
		}
	})
}
