package simulation_test

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/server/shard"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// deafen has an owner hear of its commits well after their makers do.
func (w world) deafen(owner string, by time.Duration) {
	time.Sleep(time.Second) // for the clients to greet every node
	for _, replica := range w.nodesBut(owner) {
		w.Net.SetLinkDelay(replica, owner, by, by)
	}
}

// early fails the test unless the replicas answer a change.
func (w world) early(c *fsclient.Client, change func() error) {
	w.Helper()
	before := c.Stats().EarlyAnswers
	if w.must(change()); c.Stats().EarlyAnswers == before {
		w.Fatal("the change was not answered early")
	}
}

// closeUnheard leaves the record of a close committed, but hidden.
func (w world) closeUnheard(c *fsclient.Client, f *file) {
	open := c.Open(f.ino)
	open.WillClose(false)
	w.must(f.append(w.ctx, c, 100))
	w.deafen(w.owner(f.ino), 200*time.Millisecond)
	open.Close()
	time.Sleep(50 * time.Millisecond)
}

func (w world) publish(c *fsclient.Client) error {
	return c.Rename(w.ctx, root, fsop.Rename{Dir: ident.Root, Name: "f", NewDir: ident.Root, NewName: "final"})
}

func (w world) published(c *fsclient.Client, f *file) error {
	if found := w.lookup(c, ident.Root, "final"); found != f.ino {
		return fmt.Errorf("the final name leads to inode %d", found)
	}
	return f.check(w.ctx, c)
}

var earlySchedules = []struct {
	name string
	rule *rule.Rule
	play func(w world, writer *fsclient.Client, f *file) error
}{
	{"reader comes before the owner has heard", commit.RuleAwaitEarly, func(w world, writer *fsclient.Client, f *file) error {
		reader := w.client("reader")
		w.deafen(w.owner(f.ino), 200*time.Millisecond)
		w.early(writer, func() error { return f.append(w.ctx, writer, 100) })
		return f.check(w.ctx, reader)
	}},

	{"owner dies before it has heard", nil, func(w world, writer *fsclient.Client, f *file) error {
		owner := w.owner(f.ino)
		w.deafen(owner, 200*time.Millisecond)
		w.early(writer, func() error { return f.append(w.ctx, writer, 100) })
		w.Kill(simcluster.Target(owner))
		return f.check(w.ctx, w.client("reader"))
	}},

	{"writer reads its bytes before the owner has heard", nil, func(w world, writer *fsclient.Client, f *file) error {
		w.deafen(w.owner(f.ino), 200*time.Millisecond)
		w.early(writer, func() error { return f.append(w.ctx, writer, 100) })
		return f.check(w.ctx, writer)
	}},

	{"only the owner's volume has the record", fsclient.RuleTwoReports, func(w world, writer *fsclient.Client, f *file) error {
		owner := w.owner(f.ino)
		time.Sleep(time.Second)
		w.Net.Partition([]string{owner}, w.nodesBut(owner))
		wrote := background(func() error { return f.append(w.ctx, writer, 100) })
		time.Sleep(100 * time.Millisecond)
		w.Kill(simcluster.Target(owner))
		w.must(wrote())
		return f.check(w.ctx, w.client("reader"))
	}},

	{"holder does not hear its revocation", commit.RuleEarlyRevokesNothing, func(w world, writer *fsclient.Client, f *file) error {
		holder := w.client("holder")
		w.deafen(w.owner(f.ino), 200*time.Millisecond)
		w.attr(holder, f.ino)
		w.Cut("holder")
		w.must(f.append(w.ctx, writer, 100))
		if attr, held := holder.CachedAttr(f.ino); held.Until() != 0 {
			return fmt.Errorf("the holder still has the size %d", attr.Size)
		}
		return nil
	}},

	{"create rests on a chmod that is still hidden", commit.RuleEarlyOnEarly, func(w world, writer *fsclient.Client, _ *file) error {
		holder, artist := w.client("holder"), w.client("artist")
		dir := w.create(writer, ident.Root, "dir", syscall.S_IFDIR)
		writer.Close() // so that nobody holds the directory's times
		admin := w.client("admin")
		chmod := func(mode uint32) error {
			_, err := admin.SetAttr(w.ctx, root, fsop.SetAttr{Ino: dir, Mode: &mode})
			return err
		}
		w.must(chmod(0o755))
		w.deafen(w.owner(dir), 200*time.Millisecond)
		w.lookup(artist, dir, "new")
		w.lookup(holder, dir, "absent")
		_, access, err := holder.Access(w.ctx, dir)
		w.must(err)
		w.Cut("holder")
		opened := background(func() error { return chmod(0o777) })
		defer func() { w.must(opened()) }()
		time.Sleep(100 * time.Millisecond)
		_, err = artist.Create(w.ctx, fsop.User{UID: 1000, GID: 1000}, fsop.Create{Dir: dir, Name: "new", Mode: syscall.S_IFREG})
		if w.must(err); access.Until() > w.Clock("holder").Now() {
			return errors.New("the holder still takes the directory for closed to the user who has made a file in it")
		}
		return nil
	}},

	{"rename rests on a close that is still hidden", commit.RuleAwaitEarly, func(w world, writer *fsclient.Client, f *file) error {
		reader := w.client("reader")
		w.closeUnheard(writer, f)
		w.early(writer, func() error { return w.publish(writer) })
		return w.published(reader, f)
	}},

	{"owner dies before it has heard of a close and a rename", nil, func(w world, writer *fsclient.Client, f *file) error {
		owner := w.owner(f.ino)
		w.closeUnheard(writer, f)
		w.early(writer, func() error { return w.publish(writer) })
		w.Kill(simcluster.Target(owner))
		return w.published(w.client("reader"), f)
	}},

	{"another client holds the size alone", shard.RuleEarlySoleSize, func(w world, writer *fsclient.Client, f *file) error {
		holder := w.client("holder")
		time.Sleep(time.Second)
		var size fsclient.Lease
		for range 3 { // which makes the contents too hot to be leased along
			w.must(f.append(w.ctx, writer, 100))
			var err error
			_, size, err = holder.LeaseSize(w.ctx, f.ino)
			w.must(err)
		}
		w.Cut("holder")
		if w.must(f.append(w.ctx, writer, 100)); size.Until() > w.Clock("holder").Now() {
			return errors.New("the holder still trusts the old size")
		}
		return nil
	}},

	{"maker's own stat overtakes its change", lease.RuleSurrender, func(w world, writer *fsclient.Client, f *file) error {
		open := writer.Open(f.ino)
		defer open.Close()
		w.Net.SetLinkDelay("writer", w.owner(f.ino), 0, 20*time.Millisecond)
		for offset := uint64(1 << 30); offset < 1<<30+20; offset++ { // too large a file for its lease to be renewed
			stat := background(func() error { time.Sleep(time.Microsecond); _, _, err := writer.Stat(w.ctx, f.ino); return err })
			_, err := open.Write(w.ctx, root, []byte{1}, offset)
			w.must(errors.Join(err, stat()))
			if size := w.attr(writer, f.ino).Size; size != offset+1 {
				return fmt.Errorf("after a write at %d the size is %d", offset, size)
			}
		}
		return nil
	}},

	{"predecessor's change arrives after its successor's stat", fsclient.RuleHeedPredecessor, func(w world, writer *fsclient.Client, f *file) error {
		dial := func(host string, predecessor *fsclient.Predecessor) *fsclient.Client {
			c, err := fsclient.Dial(w.ctx, fsclient.Options{
				Addrs: w.Addrs(), Credential: w.Credential(creds.Client), Network: w.Net.Host(host), Clock: w.Clock("worker"),
				Secret: wire.Secret{1}, Predecessor: predecessor,
			})
			w.must(err)
			return c
		}
		writer.Close()
		first, receipt := dial("first", nil), new(fsclient.Receipt)
		defer first.Close()
		w.lookup(first, ident.Root, "f")
		w.Net.SetLinkDelay("first", w.owner(f.ino), 500*time.Millisecond, 500*time.Millisecond)
		removed := background(func() error {
			return first.Remove(fsclient.WithReceipt(w.ctx, receipt), root, fsop.Remove{Dir: ident.Root, Name: "f"})
		})
		time.Sleep(time.Millisecond)
		second := dial("second", &fsclient.Predecessor{Receipts: []*fsclient.Receipt{receipt}})
		defer second.Close()
		w.attr(second, f.ino)
		if w.must(removed()); w.attr(second, f.ino).Nlink != 0 {
			return errors.New("the successor still counts a link")
		}
		return nil
	}},
}

func TestEarlyAnswersNeedTheirRules(t *testing.T) {
	if ranAlone(t) {
		return
	}
	for _, schedule := range earlySchedules {
		t.Run(schedule.name, func(t *testing.T) {
			play := func() (violation error) {
				inWorld(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
					writer := w.client("writer")
					violation = schedule.play(w, writer, w.newFile(writer, ident.Root, "f", 100))
				})
				return violation
			}
			if violation := play(); violation != nil || schedule.rule == nil {
				if violation != nil {
					t.Fatal(violation)
				}
				return
			}
			defer schedule.rule.Omit()()
			if play() == nil {
				t.Fatalf("nothing went wrong without the rule that %s", schedule.rule.Name())
			}
		})
	}
}

// A client that is alone in a directory sends one request for each change, and none for what it reads between them.
func TestALoneMakerKeepsItsLeases(t *testing.T) {
	inWorld(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
		c := w.client("writer")
		dir := w.create(c, ident.Root, "dir", syscall.S_IFDIR)
		w.deafen(w.owner(dir), 2*time.Millisecond)
		w.lookup(c, dir, "absent")
		before, want := c.Stats(), []string{}
		const files, changesEach = 100, 5
		for i := range files {
			name := fmt.Sprint("layer", i)
			w.expect("a new name", w.lookup(c, dir, name+".tmp"), ident.Ino(0))
			f := w.newFile(c, dir, name+".tmp", 100)
			_, err := c.SetAttr(w.ctx, root, fsop.SetAttr{Ino: f.ino, Mode: new(uint32(0o444))})
			w.must(errors.Join(err, c.Rename(w.ctx, root, fsop.Rename{Dir: dir, Name: name + ".tmp", NewDir: dir, NewName: name})))
			w.expect("the old name", w.lookup(c, dir, name+".tmp"), ident.Ino(0))
			w.expect("the final name", w.lookup(c, dir, name), f.ino)
			attr := w.attr(c, f.ino)
			w.expect("size and mode", fmt.Sprint(attr.Size, attr.Mode&0o777), fmt.Sprint(100, 0o444))
			if w.attr(c, dir); i%2 == 0 {
				w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: dir, Name: name}))
			} else {
				w.must(c.SetXattr(w.ctx, root, fsop.SetXattr{Ino: f.ino, Xattr: fsop.Xattr{Name: "user.a", Value: []byte("b")}}))
				want = append(want, name)
			}
		}
		list := func(c *fsclient.Client) (names []string) {
			page, err := c.List(w.ctx, dir, 0, false)
			w.must(err)
			for _, line := range page.Entries {
				names = append(names, line.Name)
			}
			return names
		}
		own, after := list(c), c.Stats()
		w.expect("requests", after.Requests-before.Requests, uint64(files*changesEach))
		w.expect("early answers", after.EarlyAnswers-before.EarlyAnswers, uint64(files*changesEach))
		if others := list(w.client("reader")); !slices.Equal(own, others) || len(own) != len(want) {
			w.Errorf("the maker lists %v, and another client %v", own, others)
		}
	})
}
