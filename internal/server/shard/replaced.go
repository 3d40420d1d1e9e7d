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
// A replaced file also stays for as long as its publication note stands.

const (
	// A checkpoint that is asked for waits so long for others who want one, or for a flush that makes one anyway.
	storeNamesAfter   = purgeEvery
	storeNamesTimeout = 3 * storeNamesAfter
	// mostPassedOver bounds the orphans of shards that cannot answer, over which each batch of a purge has to scan.
	mostPassedOver = 4096
)

// Only the Question's shard counts.
var storeNamesMethod = wire.Method[namespace.Question, wire.Empty]{ID: 640, Name: "store-names", Role: creds.Node}

// fallbacksMethod asks which files a shard's publication notes may need back.
var fallbacksMethod = wire.Method[fallbackList, fallbackList]{ID: 641, Name: "fallbacks", Role: creds.Node}

// awaitIntents returns once the shard has made, or aborted, every change that it has promised so far.
func (o *owner) awaitIntents(ctx context.Context) error {
	wire.WillWait(ctx)
	o.mu.Lock()
	promised := slices.Collect(maps.Values(o.transactions.intents))
	o.mu.Unlock()
	for _, resolved := range promised {
		if err := o.commits.Await(ctx, resolved); err != nil {
			return err
		}
	}
	return nil
}

// storeNames returns once a checkpoint has every change that the shard has made or promised.
func (o *owner) storeNames(ctx context.Context, _ *namespace.Question) (*wire.Empty, error) {
	if err := o.awaitIntents(ctx); err != nil {
		return nil, err
	}
	var last ident.Pos
	err := o.commits.View(ctx, func(commit.View) error {
		last = o.commits.Summary().LastChange
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &wire.Empty{}, o.checkpointSoon(ctx, last)
}

// checkpointSoon returns once a checkpoint has the records up to a position. It makes one if none comes by itself in a while.
func (o *owner) checkpointSoon(ctx context.Context, through ident.Pos) error {
	stored := func() bool { return o.log.LastCheckpoint().Through >= through }
	if stored() {
		return nil
	}
	if err := clock.Sleep(ctx, storeNamesAfter); err != nil || stored() {
		return err
	}
	return o.withFlushLock(ctx, func(f flusher, ctx context.Context) error {
		if stored() {
			return nil
		}
		return f.checkpoint(ctx)
	})
}

var errNamesUnstored = errors.New("other shards may yet lose the changes that made these orphans")

// storedNames is what one purge has learnt of other shards. It holds for all the orphans that were queued before it began.
type storedNames struct {
	own ident.Shard
	// answered has the shards that have been asked for a checkpoint, or have failed to answer, in which case it is false.
	answered map[ident.Shard]bool
	// mayGo has the verdicts on the next batch's orphans whose last names were on other shards, as far as they are known.
	mayGo      map[ident.Ino]bool
	unasked    map[ident.Shard][]ident.Ino
	passedOver int
}

func newStoredNames(own ident.Shard) *storedNames {
	return &storedNames{own: own, answered: map[ident.Shard]bool{}}
}

// vet fails with errNamesUnstored unless the next batch may be purged. It sets aside the orphans that must stay.
func (s *storedNames) vet(t *namespace.Txn, through ident.Pos, aside *namespace.Aside) error {
	due, err := t.DueByLastName(s.own, through, aside)
	if err != nil {
		return err
	}
	var staying []ident.Ino
	if t.Summary.Publications > 0 {
		if staying, err = t.Fallbacks(slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(due))...)))); err != nil {
			return err
		}
	}
	delete(due, s.own)
	known := s.mayGo
	s.mayGo, s.unasked = map[ident.Ino]bool{}, map[ident.Shard][]ident.Ino{}
	for shard, orphans := range due {
		stored, asked := s.answered[shard]
		for _, ino := range orphans {
			switch free, judged := known[ino]; {
			case free:
				s.mayGo[ino] = true
			case judged || asked && !stored:
				staying = append(staying, ino)
			default:
				s.unasked[shard] = append(s.unasked[shard], ino)
			}
		}
	}
	aside.Add(staying...)
	if s.passedOver += len(staying); len(staying)+len(s.unasked) > 0 {
		return errNamesUnstored
	}
	return nil
}

// learn asks about the orphans of which the last vet knew nothing.
func (s *storedNames) learn(ctx context.Context, h *Host) {
	ctx, cancel := context.WithTimeout(ctx, storeNamesTimeout)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	stored := maps.Clone(s.answered)
	for _, shard := range slices.Sorted(maps.Keys(s.unasked)) {
		calls.Go(func() {
			orphans := s.unasked[shard]
			needed, err := askFallbacks(ctx, h, shard, orphans)
			mustStore := err == nil && len(needed) < len(orphans) && !stored[shard]
			if mustStore {
				_, err = ask(ctx, h, storeNamesMethod, shard, &namespace.Question{Ino: ident.NewIno(shard, 0)})
			}
			mu.Lock()
			defer mu.Unlock()
			if mustStore || err != nil {
				s.answered[shard] = err == nil // The status tells of a shard that is not served, or cannot flush.
			}
			for _, ino := range orphans {
				s.mayGo[ino] = err == nil && !slices.Contains(needed, ino)
			}
		})
	}
	calls.Wait()
}

func askFallbacks(ctx context.Context, h *Host, shard ident.Shard, files []ident.Ino) ([]ident.Ino, error) {
	needed, err := ask(ctx, h, fallbacksMethod, shard, &fallbackList{Shard: shard, Files: files})
	if wire.Is(err, wire.Invalid) { // An owner of 0.3.0 knows no notes, and its shard has none.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return needed.Files, nil
}
