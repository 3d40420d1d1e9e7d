package shard

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// A salvage can take a folder's shard back to before a rename or an unlink, and the name then leads to the file that was replaced
// or removed. If that is on another shard, it is purged only once the folder's has a checkpoint with the change.

const (
	// A checkpoint that is asked for waits so long for others who want one, or for a flush that makes one anyway.
	storeNamesAfter   = purgeEvery
	storeNamesTimeout = 3 * storeNamesAfter
	// mostPassedOver bounds the orphans of shards that cannot answer, over which each batch of a purge has to scan.
	mostPassedOver = 4096
)

// Only the Question's shard counts.
var storeNamesMethod = wire.Method[namespace.Question, wire.Empty]{ID: 640, Name: "store-names", Role: creds.Node}

// storeNames returns once a checkpoint has every change that the shard has made or promised.
func (o *owner) storeNames(ctx context.Context, _ *namespace.Question) (*wire.Empty, error) {
	wire.WillWait(ctx)
	o.mu.Lock()
	promised := slices.Collect(maps.Values(o.transactions.intents))
	o.mu.Unlock()
	for _, resolved := range promised {
		if err := o.commits.Await(ctx, resolved); err != nil {
			return nil, err
		}
	}
	var last ident.Pos
	err := o.commits.View(ctx, func(commit.View) error {
		last = o.commits.Summary().LastChange
		return nil
	})
	stored := func() bool { return o.log.LastCheckpoint().Through >= last }
	if err == nil && !stored() {
		err = clock.Sleep(ctx, storeNamesAfter)
	}
	if err == nil && !stored() {
		err = o.withFlushLock(ctx, func(f flusher, ctx context.Context) error {
			if stored() {
				return nil
			}
			return f.checkpoint(ctx)
		})
	}
	return &wire.Empty{}, err
}

var errNamesUnstored = errors.New("other shards may yet lose the changes that made these orphans")

// storedNames is what one purge has learnt of other shards. It holds for all the orphans that were queued before it began.
type storedNames struct {
	answered   map[ident.Shard]bool // false if it has failed
	unasked    []ident.Shard
	passedOver int
}

// vet fails with errNamesUnstored unless the next batch may be purged. It sets aside the orphans that must stay.
func (s *storedNames) vet(v namespace.View, through ident.Pos, aside *namespace.Aside) error {
	replaced, err := v.Replaced(through, aside)
	s.unasked = nil
	for _, shard := range slices.Sorted(maps.Keys(replaced)) {
		switch stored, asked := s.answered[shard]; {
		case stored:
			continue
		case asked:
			aside.Add(replaced[shard]...)
			s.passedOver += len(replaced[shard])
		default:
			s.unasked = append(s.unasked, shard)
		}
		err = errNamesUnstored
	}
	return err
}

// learn asks the shards of which the last vet knew nothing.
func (s *storedNames) learn(ctx context.Context, h *Host) {
	ctx, cancel := context.WithTimeout(ctx, storeNamesTimeout)
	defer cancel()
	failures := make([]error, len(s.unasked))
	var calls sync.WaitGroup
	for i, shard := range s.unasked {
		calls.Go(func() {
			_, failures[i] = ask(ctx, h, storeNamesMethod, shard, &namespace.Question{Ino: ident.NewIno(shard, 0)})
		})
	}
	calls.Wait()
	for i, shard := range s.unasked {
		s.answered[shard] = failures[i] == nil // the status tells of a shard that is not served, or cannot flush
	}
}
