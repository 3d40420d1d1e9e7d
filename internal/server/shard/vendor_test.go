package shard_test

import (
	"errors"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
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

// onRecall stands for a mount that has something to save.
type onRecall func(*fsclient.WriteLease)

func (onRecall) Renewed(*fsclient.WriteLease)           {}
func (save onRecall) Recall(lease *fsclient.WriteLease) { save(lease) }

// stallTopUnderVendor has a vendor lease a frame on a sound shard, and then stalls that of its project's top for a while.
func (w world) stallTopUnderVendor(studio *fsclient.Client, while time.Duration, save onRecall) (frame *fsclient.File) {
	w.must(w.AwaitSettled(w.ctx))
	show := w.create(studio, ident.Root, "show", syscall.S_IFDIR)
	current, err := w.Admin().Config(w.ctx)
	w.must(err)
	ownerOf := func(ino ident.Ino) ident.NodeName {
		return current.NodeByBoot(current.Shards[ino.Shard()].Newest().Owner).Name
	}
	shot := show
	for ownerOf(shot) == ownerOf(show) {
		shot = w.create(studio, shot, "shot", syscall.S_IFDIR)
	}
	ino := w.create(studio, shot, "frame", syscall.S_IFREG)
	credential, err := w.Issue(creds.Identity{Name: "vendor", Role: creds.Client, Project: w.adopt("show").ID})
	w.must(err)
	vendor, err := fsclient.Dial(w.ctx, fsclient.Options{Addrs: w.Addrs(), Credential: credential, Network: w.Net.Host("vendor"), Clock: w.Clock("vendor"), WriteObserver: save})
	w.must(err)
	w.Cleanup(vendor.Close)
	frame = vendor.Open(ino)
	_, err = frame.LeaseUnsaved(w.ctx, root)
	w.must(err)
	w.CutBucket(simcluster.AllNodes)
	w.Kill(simcluster.Target(ownerOf(show)))
	time.AfterFunc(while, func() { w.HealBucket(simcluster.AllNodes) })
	time.Sleep(5 * time.Second)
	return frame
}

func TestAVendorSavesItsWritesWhileItsProjectsTopIsStalled(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 92, Shards: 4}, func(w world) {
		studio, saved := w.client("studio"), make(chan error, 1)
		frame := w.stallTopUnderVendor(studio, 30*time.Second, func(lease *fsclient.WriteLease) {
			_, err := lease.WriteNumbered(w.ctx, fsclient.Numbered{Number: 1}, []byte("x"))
			saved <- err
		})
		began := time.Now()
		inode, _, err := studio.Stat(w.ctx, frame.Ino())
		w.must(errors.Join(err, <-saved))
		if took := time.Since(began); inode.Size != 1 || took > 2*time.Second {
			w.Errorf("the frame shows %d bytes after %v", inode.Size, took)
		}
	})
}

func TestAVendorKeepsARecalledLeaseWhileItsCallWaitsForItsProjectsTop(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 93, Shards: 4}, func(w world) {
		studio, frames, saved := w.client("studio"), make(chan *fsclient.File, 1), make(chan error, 1)
		frame := w.stallTopUnderVendor(studio, 30*time.Second, func(lease *fsclient.WriteLease) {
			_, waited := (<-frames).Write(w.ctx, root, []byte("x"), 0)
			saved <- errors.Join(waited, lease.WriteBack(w.ctx, []byte("y"), 0))
		})
		frames <- frame
		_, _, err := studio.Stat(w.ctx, frame.Ino())
		w.must(errors.Join(err, <-saved))
	})
}
