package fsclient

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// RuleFinalOnceStored keeps a salvage from undoing what a kernel keeps for ever.
var RuleFinalOnceStored = rule.Declare("an inode counts as immutable for good only once the bucket has that")

// storesWithin is how long a flush usually takes at most. Only the wait of AwaitFinalBriefly depends on it.
const storesWithin = 3 * time.Second

// finality knows how much of each shard is in the bucket.
type finality struct {
	shards sync.Map // a *storedShard for each ident.Shard
}

type storedShard struct {
	known atomic.Pointer[fsop.Stored] // or nil

	mu      sync.Mutex
	storing context.Context //nolint:containedctx // ends with the fsop.Store that is under way, or after storesWithin; nil if there is none
}

func (f *finality) of(shard ident.Shard) *storedShard {
	known, ok := f.shards.Load(shard)
	if !ok {
		known, _ = f.shards.LoadOrStore(shard, &storedShard{})
	}
	s, _ := known.(*storedShard)
	return s
}

func (f *finality) note(shard ident.Shard, stored fsop.Stored) {
	if stored.Through == 0 {
		return
	}
	s := f.of(shard)
	s.mu.Lock()
	defer s.mu.Unlock()
	if known := s.known.Load(); known == nil || stored.Through > known.Through {
		s.known.Store(new(stored))
	}
}

func (s *storedShard) has(pos ident.Pos) bool {
	known := s.known.Load()
	return known != nil && known.From <= pos && pos <= known.Through
}

// IsFinal reports whether an immutable inode is known to have its Fixity for good, whatever journals are lost. If not, it has
// the owner store it, in the background. It does not block.
func (c *Client) IsFinal(immutable *fsop.Attr) bool { return c.finalize(immutable) == nil }

// AwaitFinalBriefly gives the owner a moment to make IsFinal true. While the bucket is down, only the first callers wait.
func (c *Client) AwaitFinalBriefly(ctx context.Context, immutable *fsop.Attr) {
	if storing := c.finalize(immutable); storing != nil {
		_, _ = await(ctx, storing)
	}
}

// finalize returns nil if the inode is final already.
func (c *Client) finalize(immutable *fsop.Attr) (storing <-chan struct{}) {
	ino := immutable.Ino
	s := c.finality.of(ino.Shard())
	if s.has(immutable.ImmutableAt) || !RuleFinalOnceStored.Kept() {
		return nil
	}
	s.mu.Lock()
	if s.storing != nil {
		defer s.mu.Unlock()
		return s.storing.Done()
	}
	brief, end := context.WithTimeout(c.life, storesWithin)
	s.storing = brief
	s.mu.Unlock()
	c.spawn(func() {
		defer end()
		_ = c.store(c.life, ino) // the inode's next use tries again
		s.mu.Lock()
		defer s.mu.Unlock()
		s.storing = nil
	})
	return brief.Done()
}

func (c *Client) store(ctx context.Context, immutable ident.Ino) error {
	reply, err := call(ctx, c, fsop.Store, immutable.Shard(), &fsop.InodeRequest{Ino: immutable})
	if err == nil {
		c.finality.note(immutable.Shard(), *reply)
	}
	return err
}

// Fix adds to one inode's Fixity. MakeImmutable does so for a tree.
func (c *Client) Fix(ctx context.Context, user fsop.User, op fsop.Fix) (fsop.Attr, error) {
	result, err := c.change(ctx, &fsop.Change{User: user, Fix: &op}, nil)
	return result.Attr, err
}

// Dismantle is Remove that also works in an immutable directory. Kernels go on showing the name, so the tree must first have
// been moved to where no job looks for it.
func (c *Client) Dismantle(ctx context.Context, user fsop.User, op fsop.Remove) error {
	op.Dismantles = true
	return c.Remove(ctx, user, op)
}
