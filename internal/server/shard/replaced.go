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
	for _, intent := range promised {
		if err := o.commits.Await(ctx, intent.resolved); err != nil {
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
	// answered has the shards that have been asked for a checkpoint, or have failed to answer, in which case it is false.
	answered map[ident.Shard]bool
	// mayGo has the other shards' verdicts on the next batch's orphans, as far as they are known.
	mayGo      map[formerName]bool
	unasked    map[ident.Shard][]ident.Ino
	passedOver int
}

// formerName says that an orphan has had a name on a shard.
type formerName struct {
	ino   ident.Ino
	shard ident.Shard
}

// vet fails with errNamesUnstored unless the next batch may be purged. It sets aside the orphans that must stay.
func (s *storedNames) vet(t *namespace.Txn, through ident.Pos, aside *namespace.Aside) error {
	due, namedOn, err := t.Due(through, aside)
	var staying []ident.Ino
	if err == nil && t.Summary.Publications > 0 {
		staying, err = t.Fallbacks(due)
	}
	if err != nil {
		return err
	}
	known := s.mayGo
	s.mayGo, s.unasked = map[formerName]bool{}, map[ident.Shard][]ident.Ino{}
	for shard, orphans := range namedOn {
		stored, asked := s.answered[shard]
		for _, ino := range orphans {
			switch free, judged := known[formerName{ino, shard}]; {
			case free:
				s.mayGo[formerName{ino, shard}] = true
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
				s.mayGo[formerName{ino, shard}] = err == nil && !slices.Contains(needed, ino)
			}
		})
	}
	calls.Wait()
}

func askFallbacks(ctx context.Context, h *Host, shard ident.Shard, files []ident.Ino) ([]ident.Ino, error) {
	needed, err := ask(ctx, h, fallbacksMethod, shard, &fallbackList{Shard: shard, Files: files})
	if err != nil {
		return nil, err
	}
	return needed.Files, nil
}
