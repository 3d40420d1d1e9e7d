package shard_test

import (
	"errors"
	"math"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// readOnly returns a bare client with the read-only credential, and the address of shard 0's owner.
func (w world) readOnly() (*wire.Client, string) {
	_, owner := w.bare()
	c := wire.NewClient(wire.ClientOptions{Network: w.Net.Host("reader"), Credential: w.Credential(creds.ReadOnly)})
	w.Cleanup(c.Close)
	return c, owner
}

func TestAReadOnlyCredentialCannotActAsAnotherClient(t *testing.T) {
	setUp := func(w world) (held *fsclient.File, c *wire.Client, owner string, theirs fsop.Lock) {
		holder := w.client("holder")
		held = holder.Open(w.create(holder, ident.Root, "db", syscall.S_IFREG))
		w.must(held.TryLock(w.ctx, fsop.Lock{Flock: true, Type: fsop.Exclusive}))
		c, owner = w.readOnly()
		reply, _, err := fsop.TestLock.Call(w.ctx, c, owner, &fsop.TestLockRequest{Ino: held.Ino(), Lock: fsop.Lock{Flock: true, Type: fsop.Shared}})
		w.must(err)
		return held, c, owner, reply.Conflict
	}
	t.Run("its lock", func(t *testing.T) {
		simulate(t, simcluster.Options{Seed: 42, Shards: 1}, func(w world) {
			held, c, owner, theirs := setUp(w)
			theirs.Type = fsop.Unlocked
			_, _, _ = fsop.Apply.Call(w.ctx, c, owner, &fsop.Change{
				Ticket: fsop.Ticket{Client: theirs.Client, Slot: 200, Seq: 1}, SetLock: &fsop.SetLock{Ino: held.Ino(), Lock: theirs},
			})
			if err := w.client("rival").Open(held.Ino()).TryLock(w.ctx, fsop.Lock{Flock: true, Type: fsop.Exclusive}); !errors.Is(err, syscall.EAGAIN) {
				w.Errorf("a rival's lock gave %v while the holder has not given its own up", err)
			}
		})
	})
	t.Run("its slot", func(t *testing.T) {
		simulate(t, simcluster.Options{Seed: 43, Shards: 1}, func(w world) {
			held, c, owner, theirs := setUp(w)
			_, _, _ = fsop.Apply.Call(w.ctx, c, owner, &fsop.Change{
				Ticket: fsop.Ticket{Client: theirs.Client, Seq: 3}, SetLock: &fsop.SetLock{Ino: held.Ino(), Lock: fsop.Lock{Last: math.MaxInt64}},
			})
			data := noise(1, 100)
			_, err := held.Write(w.ctx, root, data, 0)
			w.must(err)
			w.expect(held, data)
		})
	})
}

// No user but root may write the file, and the credential squashes root.
func TestASquashedCredentialCannotChangeRootsFile(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 47, Shards: 1}, func(w world) {
		owner, data := w.client("owner"), noise(1, 100)
		ino := w.create(owner, ident.Root, "tool", syscall.S_IFREG)
		w.write(owner, ino, 0, data)
		credential, err := w.Issue(creds.Identity{Name: "farm", Role: creds.Client, SquashRoot: true})
		w.must(err)
		farm, err := fsclient.Dial(w.ctx, fsclient.Options{Addrs: w.Addrs(), Credential: credential, Network: w.Net.Host("farm"), Clock: w.Clock("farm")})
		w.must(err)
		defer farm.Close()
		for _, user := range []fsop.User{root, {UID: fsop.Nobody, GID: fsop.Nobody}, {UID: 1000, GID: 1000}} {
			if _, err := farm.Open(ino).Write(w.ctx, user, []byte("other"), 0); !errors.Is(err, syscall.EACCES) {
				w.Errorf("a write by user %d gave %v", user.UID, err)
			}
		}
		w.expect(owner.Open(ino), data)
	})
}

func TestAChangeHasOneOperation(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 53, Shards: 1}, func(w world) {
		c, owner := w.bare()
		_, _, err := fsop.Apply.Call(w.ctx, c, owner, &fsop.Change{
			Ticket: fsop.Ticket{Client: c.ID(), Seq: 1},
			Create: &fsop.Create{Dir: ident.Root, Name: "new", Mode: syscall.S_IFREG}, SetAttr: &fsop.SetAttr{Ino: ident.Root, MtimeNow: true},
		})
		if !wire.Is(err, wire.Invalid) {
			w.Errorf("a change with two gave %v", err)
		}
	})
}
