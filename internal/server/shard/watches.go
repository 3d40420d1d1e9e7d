package shard

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

const (
	// The bound on the inodes of all of a node's watches follows its memory between these.
	leastWatched, mostWatched = 4096, 2_000_000
	// A watch takes watchBytes with the goroutine of its AwaitWatch. Each of its inodes and notes takes about 100 bytes.
	watchBytes, inodeBytes, noteBytes = 8 << 10, 100, 100
	usualWatchBudget                  = 1 << 30
	// A watch is forgotten if it has more notes than mostNotes, or than fewNotes while the node has too many, or if its watcher
	// has been silent for keepWatchFor.
	mostNotes, fewNotes = 1 << 16, 256
	keepWatchFor        = 30 * time.Second
	awaitWatchFor       = 10 * time.Second
)

// watches answers fsop.Watch for one owner, whose mu guards it. A row is noted when its change becomes visible.
type watches struct {
	byID    map[watchID]*watch
	byInode map[ident.Ino][]*watch
}

func (all *watches) has(ino ident.Ino) bool { return len(all.byInode[ino]) > 0 }

// watchLoad counts what all of a node's watches take. Notes have a bound of their own, so that a watch which is forgotten for its
// notes has room to begin again.
type watchLoad struct{ watches, inodes, notes atomic.Int64 }

func (h *Host) mostWatches() int64 { return cmp.Or(h.WatchBytes, usualWatchBudget) / watchBytes }

// mostInodesWatched takes a third as much again as the watches themselves.
func (h *Host) mostInodesWatched() int64 {
	return min(max(cmp.Or(h.WatchBytes, usualWatchBudget)/3/inodeBytes, leastWatched), mostWatched)
}

// mostNoted takes a quarter as much again as the watches themselves.
func (h *Host) mostNoted() int64 { return cmp.Or(h.WatchBytes, usualWatchBudget) / 4 / noteBytes }

type watchID struct {
	client ident.Client
	number uint64
}

type watch struct {
	id     watchID
	token  uint64
	inodes map[ident.Ino]struct{}
	// notes has the keys of noted, oldest first, so that a file which keeps changing starves no other.
	notes []note
	noted map[note]struct{}
	// due is closed exactly while there are notes, and once the watch is forgotten.
	due    chan struct{}
	expiry *time.Timer
	unhook func() bool
}

// note is an inode, or a name in it.
type note struct {
	ino  ident.Ino
	name string
}

// notifier is an owner at work for watchers.
type notifier struct{ *owner }

func serveWatches(h *Host) {
	handle(h, fsop.Watch, func(r *fsop.WatchRequest) ident.Shard { return r.Shard },
		func(o *owner, ctx context.Context, r *fsop.WatchRequest) (*fsop.WatchReply, error) {
			return notifier{o}.watch(ctx, r)
		})
	handle(h, fsop.AwaitWatch, func(c *fsop.WatchCursor) ident.Shard { return c.Shard },
		func(o *owner, ctx context.Context, c *fsop.WatchCursor) (*fsop.WatchCursor, error) {
			return notifier{o}.await(ctx, c)
		})
}

// notePublished takes a record that has become visible. The caller holds o.mu.
func (o notifier) notePublished(r *commit.Record) {
	if len(o.watches.byInode) == 0 {
		return
	}
	var overfull []*watch
	for key := range r.Keys {
		ino, name := namespace.SubjectOf(key)
		for _, w := range o.watches.byInode[ino] {
			if !w.add(note{ino, name}) {
				continue
			}
			// A watcher that keeps up has few notes, and does not pay for those that do not.
			if crowded := o.host.watched.notes.Add(1) > o.host.mostNoted(); len(w.notes) > mostNotes || crowded && len(w.notes) > fewNotes {
				overfull = append(overfull, w)
			}
		}
	}
	for _, w := range overfull {
		o.forget(w)
	}
}

// add reports whether the note is new.
func (w *watch) add(n note) bool {
	if _, has := w.noted[n]; has {
		return false
	}
	if len(w.notes) == 0 {
		close(w.due)
	}
	w.notes, w.noted[n] = append(w.notes, n), struct{}{}
	return true
}

// takeNotes removes the oldest page.
func (w *watch) takeNotes() []note {
	count := min(len(w.notes), fsop.MaxWatchPage)
	taken := w.notes[:count:count]
	for _, n := range taken {
		delete(w.noted, n)
	}
	if w.notes = w.notes[count:]; count > 0 && len(w.notes) == 0 {
		w.notes, w.noted, w.due = nil, map[note]struct{}{}, make(chan struct{})
	}
	return taken
}

// begin makes an empty watch in the place of any with that id. The caller holds o.mu.
func (o notifier) begin(id watchID) *watch {
	if old := o.watches.byID[id]; old != nil {
		o.forget(old)
	}
	if o.watches.byID == nil {
		o.watches = watches{map[watchID]*watch{}, map[ident.Ino][]*watch{}}
	}
	w := &watch{id: id, inodes: map[ident.Ino]struct{}{}, noted: map[note]struct{}{}, due: make(chan struct{})}
	end := func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.forget(w)
	}
	w.expiry, w.unhook = time.AfterFunc(keepWatchFor, end), context.AfterFunc(o.ctx, end)
	o.watches.byID[id] = w
	o.host.watched.watches.Add(1)
	return w
}

// forget may be repeated. The caller holds o.mu.
func (o notifier) forget(w *watch) {
	if o.watches.byID[w.id] != w {
		return
	}
	for ino := range w.inodes {
		o.drop(w, ino)
	}
	if len(w.notes) == 0 {
		close(w.due)
	}
	w.expiry.Stop()
	w.unhook()
	o.host.watched.watches.Add(-1)
	o.host.watched.notes.Add(-int64(len(w.notes)))
	if delete(o.watches.byID, w.id); len(o.watches.byID) == 0 {
		o.watches = watches{} // A map never shrinks.
	}
}

func (o notifier) drop(w *watch, ino ident.Ino) {
	if _, has := w.inodes[ino]; !has {
		return
	}
	delete(w.inodes, ino)
	o.host.watched.inodes.Add(-1)
	if others := slices.DeleteFunc(o.watches.byInode[ino], func(other *watch) bool { return other == w }); len(others) > 0 {
		o.watches.byInode[ino] = others
	} else {
		delete(o.watches.byInode, ino)
	}
}

// at returns the watch that stands at a cursor, and keeps it for longer, or else nil. The caller holds o.mu.
func (o notifier) at(c *fsop.WatchCursor) *watch {
	w := o.watches.byID[watchID{c.Client, c.Number}]
	if w == nil || w.token != c.Token {
		return nil
	}
	w.expiry.Reset(keepWatchFor)
	return w
}

// advance carries out a request, and returns what is to be described. The token is zero if there is no such watch any more.
func (o notifier) advance(req *fsop.WatchRequest) (token uint64, notes []note, _ error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	w := o.at(&req.WatchCursor)
	if req.Token == 0 {
		w = o.begin(watchID{req.Client, req.Number})
	}
	if w == nil {
		return 0, nil, nil
	} else if req.End {
		o.forget(w)
		return 0, nil, nil
	} else if req.Token == 0 && o.host.watched.watches.Load() > o.host.mostWatches() {
		o.forget(w)
		return 0, nil, syscall.ENOSPC
	}
	for _, ino := range req.Unfollow {
		o.drop(w, ino)
	}
	notes = w.takeNotes()
	o.host.watched.notes.Add(-int64(len(notes)))
	for _, ino := range req.Follow {
		if _, has := w.inodes[ino]; !has {
			w.inodes[ino], o.watches.byInode[ino] = struct{}{}, append(o.watches.byInode[ino], w)
			if o.host.watched.inodes.Add(1) > o.host.mostInodesWatched() {
				o.forget(w)
				return 0, nil, syscall.ENOSPC
			}
		}
		notes = append(notes, note{ino: ino})
	}
	w.token = o.host.Random.Uint64() | 1
	return w.token, notes, nil
}

func (o notifier) watch(ctx context.Context, req *fsop.WatchRequest) (*fsop.WatchReply, error) {
	isForeign := func(ino ident.Ino) bool { return ino == 0 || ino.Shard() != o.id }
	if max(len(req.Follow), len(req.Unfollow), len(req.Confirm)) > fsop.MaxWatchPage || slices.ContainsFunc(req.Follow, isForeign) ||
		slices.ContainsFunc(req.Confirm, func(p fsop.Place) bool { return isForeign(p.Dir) }) {
		return nil, wire.Errorf(wire.Invalid, "a watch takes up to %d inodes at once, all of its own shard", fsop.MaxWatchPage)
	}
	token, notes, err := o.advance(req)
	if err != nil {
		return nil, err
	}
	if len(req.Follow) > 0 {
		ctx = tier.AsScan(ctx)
	}
	reply := &fsop.WatchReply{Token: token, More: len(notes)-len(req.Follow) == fsop.MaxWatchPage}
	for _, p := range req.Confirm {
		notes = append(notes, note{p.Dir, p.Name})
	}
	defer func() { fileWriters(o).judgeLater(reply.Inodes) }()
	return reply, o.commits.Glance(ctx, func(v commit.View) error {
		if err := v.AwaitPlaces(req.Confirm); err != nil {
			return err
		}
		reply.Inodes, reply.Names = nil, nil
		return tier.Together(len(notes), func(i int) error {
			n := notes[i]
			state, err := v.Watched(n.ino)
			switch {
			case state == nil || wire.Admit(ctx, state.Project) != nil: // It may have left the project since it was added.
			case n.name == "":
				reply.Inodes = append(reply.Inodes, *state)
			default:
				named := fsop.Named{Dir: n.ino, Name: n.name}
				named.Entry, err = v.WatchedName(n.ino, n.name)
				reply.Names = append(reply.Names, named)
			}
			return err
		})
	})
}

func (o notifier) await(ctx context.Context, c *fsop.WatchCursor) (*fsop.WatchCursor, error) {
	o.mu.Lock()
	w := o.at(c)
	if w == nil {
		o.mu.Unlock()
		return &fsop.WatchCursor{Due: true}, nil
	}
	due := w.due
	o.mu.Unlock()
	timedOut, err := o.commits.AwaitEither(ctx, due, time.After(awaitWatchFor))
	return &fsop.WatchCursor{Due: !timedOut || !o.commits.MayReply()}, err
}
