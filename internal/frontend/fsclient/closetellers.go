package fsclient

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// gatherClosesFor is the pause after a shard has been told of closes. A lone close is told at once.
	gatherClosesFor = 50 * time.Millisecond
	mostGathered    = 128
	// lastWatchedWithin is how long a client's end waits to tell of closes for which a watcher may wait. It outlasts a change of owner.
	lastWatchedWithin = 10 * time.Second
)

// closeTeller tells one shard of this client's closes, many in each commit. The closings' mu guards it.
type closeTeller struct {
	untold  fsop.FileVersions
	telling fsop.FileVersions // It is the last batch, which may still be under way.
	hurried chan struct{}     // It is closed once somebody waits, which ends the pauses.
	done    chan struct{}
}

// tellOfClose does not block.
func (c *Client) tellOfClose(ino ident.Ino) {
	t, shard, last := &c.closings, ino.Shard(), fsop.FileVersion{Ino: ino, Version: c.wrote(ino).Of(ino)}
	t.mu.Lock()
	teller, running := t.tellers[shard]
	if !running {
		if t.tellers == nil {
			t.tellers = map[ident.Shard]*closeTeller{}
		}
		teller = &closeTeller{hurried: make(chan struct{}), done: make(chan struct{})}
		t.tellers[shard] = teller
	}
	teller.untold = append(teller.untold, last)
	if t.mu.Unlock(); !running {
		c.spawn(func() { c.runTeller(shard, teller) })
	}
}

// TellInheritedCloses does not block. A successor calls it once it has adopted the open files, and before it repeats any call.
// It passes over the file of a create that will be repeated, which is about to be opened.
func (c *Client) TellInheritedCloses() {
	opening := c.tickets.inheritedCreates()
	for _, ino := range c.drafts.untold() {
		if !opening[ino] {
			c.tellOfClose(ino)
		}
	}
}

func (c *Client) runTeller(shard ident.Shard, teller *closeTeller) {
	defer close(teller.done)
	for {
		closed, more := c.closings.takeUntold(shard)
		if len(closed) == 0 {
			return
		}
		if c.untilAdmitted(func() error { return c.tellOfCloses(c.life, shard, closed) }); !more {
			select {
			case <-time.After(gatherClosesFor):
			case <-teller.hurried:
			case <-c.life.Done():
			}
		}
	}
}

// takeUntold returns the shard's next batch, and ends its teller if there is none. It leaves a file that is open for writing
// again to its next close, since an owner of 0.5.0 would take this one for that.
func (t *closings) takeUntold(shard ident.Shard) (batch fsop.FileVersions, more bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	teller := t.tellers[shard]
	for ; len(teller.untold) > 0 && len(batch) < mostGathered; teller.untold = teller.untold[1:] {
		file := teller.untold[0]
		if w := t.writing[file.Ino]; w != nil && !t.ending {
			w.promised = true
		} else if i := slices.IndexFunc(batch, func(v fsop.FileVersion) bool { return v.Ino == file.Ino }); i >= 0 {
			batch[i].Version = max(batch[i].Version, file.Version)
		} else {
			batch = append(batch, file)
		}
	}
	if teller.telling = batch; len(batch) == 0 {
		delete(t.tellers, shard)
	}
	return batch, len(teller.untold) > 0
}

// tellOfCloses leaves drafts, so that the owner is told again if a salvage loses what it has heard.
func (c *Client) tellOfCloses(ctx context.Context, shard ident.Shard, closed fsop.FileVersions) error {
	req := &fsop.DraftsRequest{Shard: shard, Doubted: closed, Client: c.id, Finished: c.drafts.finishedAmong(closed)}
	reply, err := call(ctx, c, fsop.CheckDrafts, shard, req)
	if err != nil {
		return err
	}
	for _, file := range closed {
		c.drafts.wrote(file) // The draft may have been forgotten meanwhile.
	}
	c.drafts.finish(req.Finished)
	c.drafts.told(req, reply)
	c.tellAgain(reply.Later)
	return nil
}

// tellAgain takes this client's changes that were later than it knew when it closed their files, as one whose answer was lost is.
// A file that is open for writing again is left to its next close.
func (c *Client) tellAgain(later fsop.FileVersions) {
	for _, file := range later {
		if c.drafts.wrote(file); !c.closings.isWriting(file.Ino) {
			c.tellOfClose(file.Ino)
		}
	}
}

// untold returns the files whose closes are on their way.
func (t *closings) untold() (files []ident.Ino) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, teller := range t.tellers {
		for _, file := range slices.Concat(teller.untold, teller.telling) {
			files = append(files, file.Ino)
		}
	}
	return files
}

// FlushCloses returns once the owners have been told of the closes so far, or the context has ended.
func (c *Client) FlushCloses(ctx context.Context) {
	c.closings.mu.Lock()
	tellers := slices.Collect(maps.Values(c.closings.tellers))
	for _, teller := range tellers {
		select {
		case <-teller.hurried:
		default:
			close(teller.hurried)
		}
	}
	c.closings.mu.Unlock()
	for _, teller := range tellers {
		_, _ = await(ctx, teller.done)
	}
}
