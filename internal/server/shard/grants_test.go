package shard_test

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var wholeFile = fsop.Lock{Flock: true, Type: fsop.Exclusive}

// The holder is cut off just before it changes the file, and its change arrives after a rival has had the lock.
func TestALostLockChangesNothing(t *testing.T) {
	for name, change := range map[string]func(w world, c *fsclient.Client, f *fsclient.File) error{
		"write": func(w world, _ *fsclient.Client, f *fsclient.File) error {
			_, err := f.Write(w.ctx, root, []byte("late"), 0)
			return err
		},
		"truncate": func(w world, _ *fsclient.Client, f *fsclient.File) error {
			_, err := f.SetAttr(w.ctx, root, fsop.SetAttr{Size: new(uint64(0))})
			return err
		},
		"punch": func(w world, _ *fsclient.Client, f *fsclient.File) error {
			_, err := f.Allocate(w.ctx, root, fsop.Allocate{Length: 4096, Zero: true, KeepSize: true})
			return err
		},
		"append through another descriptor": func(w world, c *fsclient.Client, f *fsclient.File) error {
			_, err := c.Open(f.Ino()).Append(w.ctx, root, []byte("late"))
			return err
		},
		"chmod": func(w world, c *fsclient.Client, f *fsclient.File) error {
			_, err := c.SetAttr(w.ctx, root, fsop.SetAttr{Ino: f.Ino(), Mode: new(uint32(0))})
			return err
		},
		"extended attribute": func(w world, c *fsclient.Client, f *fsclient.File) error {
			return c.SetXattr(w.ctx, root, fsop.SetXattr{Ino: f.Ino(), Xattr: fsop.Xattr{Name: "user.late"}})
		},
		"write lease": func(w world, _ *fsclient.Client, f *fsclient.File) error {
			_, err := f.LeaseWrites(w.ctx, root)
			return err
		},
		"write beside an unlock": func(w world, _ *fsclient.Client, f *fsclient.File) error {
			time.AfterFunc(time.Second, func() { _ = f.TryLock(w.ctx, fsop.Lock{Flock: true}) })
			_, err := f.Write(w.ctx, root, []byte("late"), 0)
			return err
		},
		"write beside a new lock": func(w world, c *fsclient.Client, f *fsclient.File) error {
			go func() { _ = c.Open(f.Ino()).TryLock(w.ctx, fsop.Lock{Type: fsop.Shared}) }()
			_, err := f.Write(w.ctx, root, []byte("late"), 0)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, simcluster.Options{Seed: 41, Shards: 1}, func(w world) {
				holder, rival := w.client("holder"), w.client("rival")
				ino := w.create(holder, ident.Root, "db", syscall.S_IFREG)
				held, wanted := holder.Open(ino), rival.Open(ino)
				w.must(held.TryLock(w.ctx, wholeFile))
				w.Cut("holder")
				late := make(chan error, 1)
				go func() { late <- change(w, holder, held) }()

				w.must(wanted.WaitLock(w.ctx, wholeFile))
				data := noise(1, 8192)
				_, err := wanted.Write(w.ctx, root, data, 0)
				w.must(err)
				w.Heal("holder")
				if err := <-late; !errors.Is(err, syscall.EIO) {
					w.Errorf("a change under the lost lock gave %v", err)
				}
				w.expect(wanted, data)
			})
		})
	}
}

func TestAWriteBesideAnotherThreadsUnlockSucceeds(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 45, Shards: 1}, func(w world) {
		c := w.client("holder")
		ino := w.create(c, ident.Root, "db", syscall.S_IFREG)
		locker, writer := c.Open(ino), c.Open(ino)
		w.slowDisks(50 * time.Millisecond)
		w.must(locker.TryLock(w.ctx, wholeFile))
		unlocked := make(chan error, 1)
		go func() { unlocked <- locker.TryLock(w.ctx, fsop.Lock{Flock: true}) }()
		time.Sleep(10 * time.Millisecond)
		_, err := writer.Append(w.ctx, root, []byte("once"))
		w.must(errors.Join(err, <-unlocked))
		w.expect(writer, []byte("once"))
	})
}

// reader returns a bare client with the read-only credential, and the address of shard 0's owner.
func (w world) reader() (*wire.Client, string) {
	_, owner := w.bare()
	c := wire.NewClient(wire.ClientOptions{Network: w.Net.Host("reader"), Credential: w.Credential(creds.ReadOnly)})
	w.Cleanup(c.Close)
	return c, owner
}

// A Keep that names inodes which do not exist has nothing to keep.
func TestKeepsOfAReaderCannotFillTheJournals(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 44, Shards: 1, JournalBytes: 8 << 20}, func(w world) {
		writer := w.client("writer")
		kept := w.create(writer, ident.Root, "kept", syscall.S_IFREG)
		w.write(writer, kept, 0, noise(1, 100))
		w.create(writer, ident.Root, "gone", syscall.S_IFREG)
		w.must(writer.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "gone"}))
		c, owner := w.reader()

		w.CutBucket(simcluster.AllNodes)
		for request := range 20 {
			open := make([]ident.Ino, 65536)
			for i := range open {
				open[i] = ident.NewIno(0, ident.Pos(1<<32+request<<16+i))
			}
			ctx, cancel := context.WithTimeout(w.ctx, 100*time.Millisecond)
			if _, _, err := fsop.Keep.Call(ctx, c, owner, &fsop.KeepRequest{Client: c.ID(), Open: open}); wire.Is(err, wire.Denied) {
				w.Fatal(err)
			}
			cancel()
		}
		c.Close()
		w.HealBucket(simcluster.AllNodes)

		time.Sleep(5 * time.Minute)
		ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
		defer cancel()
		if _, err := writer.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: "new", Mode: syscall.S_IFREG}); err != nil {
			journal := w.Joined("n0").Stats().Volume
			w.Errorf("long after the outage a create gives %v, and a journal holds %d of %d bytes", err, journal.UsedBytes, journal.Limit)
		}
	})
}

func TestAnOpenFileOutlivesAFullJournal(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 46, Shards: 1, JournalBytes: 8 << 20}, func(w world) {
		writer, holder, data := w.client("writer"), w.client("holder"), noise(1, 100)
		ino, filler := w.create(writer, ident.Root, "f", syscall.S_IFREG), w.create(writer, ident.Root, "filler", syscall.S_IFREG)
		w.write(writer, ino, 0, data)
		open := holder.Open(ino)
		w.must(writer.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "f"}))
		w.CutBucket(simcluster.AllNodes)
		time.AfterFunc(8*time.Minute, func() { w.HealBucket(simcluster.AllNodes) })
		w.write(writer, filler, 0, noise(2, 16<<20))
		time.Sleep(time.Minute)
		w.expect(open, data)
	})
}
