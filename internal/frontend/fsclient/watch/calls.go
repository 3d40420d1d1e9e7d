package watch

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// gatherFor lets a busy shard's notes gather, so that it is asked some ten times a second however much changes.
	gatherFor = 100 * time.Millisecond
	// A shard that only confirms ways rests for so long between requests, since every watcher's way begins on the same one.
	restFor = 50 * time.Millisecond
	// A shard has up to listingsOfShard in flight. Once listingsAtOnce are, further ones wait.
	listingsOfShard, listingsAtOnce = 16, 128
	// endWithin is how long the owners are told that the watch is over. They forget it anyway.
	endWithin = 500 * time.Millisecond
)

// calls does the work that a model leaves in its shards. Only the goroutine that calls step touches the model.
type calls struct {
	*model
	ctx      context.Context //nolint:containedctx // the watch's lifetime
	client   *fsclient.Client
	notes    fsclient.Notes
	listings *semaphore.Weighted
	answers  chan func() error
	running  sync.WaitGroup
}

func startCalls(ctx context.Context, client *fsclient.Client, m *model) (_ *calls, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	c := &calls{model: m, ctx: ctx, client: client, notes: client.NewNotes(), listings: semaphore.NewWeighted(listingsAtOnce), answers: make(chan func() error)}
	return c, func() {
		cancel()
		ending, cancel := context.WithTimeout(context.WithoutCancel(ctx), endWithin)
		defer cancel()
		for _, s := range m.shards.byID {
			if req := (fsop.WatchRequest{WatchCursor: fsop.WatchCursor{Shard: s.id, Token: s.token}, End: true}); s.token != 0 {
				c.running.Go(func() { _, _ = c.notes.Take(ending, req) })
			}
		}
		c.running.Wait()
	}
}

// step starts the calls that are due, and gives the model one answer.
func (c *calls) step() error {
	for s := range c.shards.stirred {
		delete(c.shards.stirred, s)
		confirm := len(s.toConfirm) > 0
		switch tell := s.due || len(s.toTell)+len(s.backlog) > 0 || confirm && c.unsettled > 0; {
		case s.taking || s.listing:
		case confirm && !s.resting:
			c.take(s)
		case len(s.toList) > 0:
			c.list(s)
		case tell && (s.token != 0 || len(s.followed) > 0):
			c.take(s)
		}
		if s.token != 0 && !s.taking && !s.awaiting { // That also keeps the watch through a long listing.
			c.await(s)
		}
	}
	select {
	case answer := <-c.answers:
		return answer()
	case <-c.ctx.Done():
		return syscall.EINTR
	}
}

// start runs a call for a shard, with a flag set until step has passed on the answer.
func (c *calls) start(s *shard, flag *bool, call func() error, answer func()) {
	*flag = true
	c.running.Go(func() {
		err := call()
		select {
		case c.answers <- func() error {
			if *flag, c.shards.stirred[s] = false, true; err == nil {
				c.now++
				answer()
			}
			return err
		}:
		case <-c.ctx.Done():
		}
	})
}

func (c *calls) take(s *shard) {
	var reply *fsop.WatchReply
	sent := c.now
	req, facts := s.takeRequest()
	if len(facts) > 0 && len(s.toConfirm) == 0 && !s.resting {
		c.start(s, &s.resting, func() error { _ = clock.Sleep(c.ctx, restFor); return nil }, func() {})
	}
	c.start(s, &s.taking, func() (err error) {
		if reply, err = c.notes.Take(c.ctx, req); errors.Is(err, syscall.ENOSPC) {
			err = fmt.Errorf("%w: a node has no room for more watchers or watched files, so end other watchers, choose a smaller part of the tree, or give the nodes more memory", ErrTooMany)
		}
		return err
	}, func() {
		if s.token, s.due = reply.Token, s.due || reply.More; s.token == 0 {
			s.beginAgain(facts)
		} else {
			c.takeNotes(s, req.Follow, reply)
			c.confirm(s, facts, sent)
		}
	})
}

func (c *calls) await(s *shard) {
	token := s.token
	// Nothing is noted of a project's top when it goes, but the next request then fails.
	patient := s.id != c.root.Ino.Shard()
	c.start(s, &s.awaiting, func() error {
		_ = clock.Sleep(c.ctx, gatherFor) // Await sees the end.
		for {
			if due, err := c.notes.Await(c.ctx, s.id, token); due || err != nil || !patient {
				return err
			}
		}
	}, func() { s.due = true })
}

type listing struct {
	dir     *entry
	only    string
	entries []fsop.DirEntry
	// vanished leaves it to the folder's parent to tell of its end.
	vanished bool
}

func (c *calls) list(s *shard) {
	var batch []*listing
	for dir := range s.toList {
		delete(s.toList, dir)
		if batch = append(batch, &listing{dir: dir, only: c.onlyName(dir)}); len(batch) == listingsOfShard {
			break
		}
	}
	c.start(s, &s.listing, func() error {
		var group errgroup.Group
		for _, l := range batch {
			group.Go(func() error { return c.fetch(l) })
		}
		return group.Wait()
	}, func() {
		for _, l := range batch {
			if l.vanished || !l.dir.isOpen() {
				c.settle(l.dir)
			} else {
				c.takeListing(l.dir, l.entries)
			}
		}
	})
}

// fetch reads only those parts of the model that never change.
func (c *calls) fetch(l *listing) (err error) {
	if c.listings.Acquire(c.ctx, 1) != nil {
		return syscall.EINTR
	}
	defer c.listings.Release(1)
	if l.only == "" {
		l.entries, err = c.notes.List(c.ctx, l.dir.Ino, c.MostNames)
	} else {
		l.entries = make([]fsop.DirEntry, 1)
		l.entries[0], err = c.client.Bulk(0).Lookup(c.ctx, l.dir.Ino, l.only)
	}
	if l.vanished = errors.Is(err, syscall.ESTALE) || errors.Is(err, syscall.ENOENT); l.vanished {
		return nil
	}
	return err
}
