package commit

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

var errPaused = errors.New("the shard takes no records for now")

// outcome is how one try of a read or a proposal ended under the lock. Some errors are obstacles, which pass if the
// request waits. Those are returned bare: a wrapped obstacle is final.
type outcome struct {
	err error
	// woken is the event to wait for. It was taken under the same hold of the lock as the try, so no later Wake can be missed.
	woken <-chan struct{}
}

// outcomeOf notes how a try ended. The caller holds the lock, and must pass an outcome with an error to waitOut.
func (p *Pipeline) outcomeOf(err error) outcome {
	switch obstacle := err.(type) { //nolint:errorlint // obstacles are returned bare
	case *namespace.HeldError:
		p.wanted[obstacle.Key]++
	case *EarlyError:
		return outcome{err, firstHidden([]*Record{obstacle.record})}
	case *overdueError:
		return outcome{err, firstHidden([]*Record{obstacle.record})}
	}
	return outcome{err, p.woken}
}

func (o outcome) isCold() bool {
	_, is := o.err.(*tier.Cold) //nolint:errorlint // obstacles are returned bare
	return is
}

func (o outcome) lacksRoom() bool {
	_, is := o.err.(*noRoomError) //nolint:errorlint // obstacles are returned bare
	return is
}

// waitOut waits for an obstacle to pass, and then asks for another try. It returns any other outcome's error as it is.
// loaded keeps in memory what consecutive cold tries have needed, and is emptied by every other outcome.
func (p *Pipeline) waitOut(ctx context.Context, loaded *tier.Hold, result outcome) (again bool, err error) {
	if !result.isCold() {
		loaded.Release()
	}
	stage := calltrace.Others
	switch obstacle := result.err.(type) { //nolint:errorlint // obstacles are returned bare
	case *tier.Cold:
		stage, err = calltrace.Bucket, p.load(ctx, obstacle, loaded)
	case *noRoomError:
		wire.WillWait(ctx)
		stage, err = calltrace.Room, p.AwaitRoom(ctx, obstacle.credit, obstacle.bytes, obstacle.isData)
	case *EarlyError, *overdueError:
		err = p.Await(ctx, result.woken)
	case *namespace.HeldError:
		err = p.Await(ctx, result.woken)
		p.mu.Lock()
		decrement(p.wanted, obstacle.Key)
		p.mu.Unlock()
	default:
		if !errors.Is(result.err, errPaused) {
			return false, result.err
		}
		stage, err = calltrace.Shard, p.Await(ctx, result.woken)
	}
	calltrace.From(ctx).Mark(stage)
	return err == nil, err
}

// load brings into memory the metadata that a try has lacked.
func (p *Pipeline) load(ctx context.Context, cold *tier.Cold, loaded *tier.Hold) error {
	wire.WillWait(ctx)
	err := cold.Load(ctx, loaded)
	if err != nil {
		loaded.Release()
	} else if loaded.Fetched() {
		p.fetchedAt.Store(int64(p.clock.Now()))
	}
	return err
}

// FetchedWithin reports whether a request has needed metadata from the bucket in the last d. It needs no lock.
func (p *Pipeline) FetchedWithin(d time.Duration) bool {
	at := clock.Instant(p.fetchedAt.Load())
	return at != 0 && p.clock.Now().Sub(at) < d
}

// Wake has every waiting request try again. The pipeline calls it when a hold or a pause ends and when a file lock
// changes. The owner calls it for its own events. The caller holds the lock.
func (p *Pipeline) Wake() {
	close(p.woken)
	p.woken = make(chan struct{})
}

// Woken returns a channel that the next Wake closes. The caller holds the lock.
func (p *Pipeline) Woken() <-chan struct{} { return p.woken }

// Await waits for an event on behalf of a request. It fails if the request or the owner ends first.
func (p *Pipeline) Await(ctx context.Context, event <-chan struct{}) error {
	_, err := p.AwaitEither(ctx, event, nil)
	return err
}

// AwaitEither is Await that also ends when a timer fires.
func (p *Pipeline) AwaitEither(ctx context.Context, event <-chan struct{}, timer <-chan time.Time) (fired bool, _ error) {
	select {
	case <-event:
		return false, nil
	case <-timer:
		return true, nil
	case <-ctx.Done():
		return false, context.Cause(ctx)
	case <-p.lifetime.Done():
		return false, p.env.NotOwner()
	}
}

// AwaitVisible returns once all the records are visible.
func (p *Pipeline) AwaitVisible(ctx context.Context, records []*Record) error {
	for len(records) > 0 {
		p.mu.Lock()
		event := firstHidden(records)
		p.mu.Unlock()
		if event == nil {
			break
		}
		if err := p.Await(ctx, event); err != nil {
			return err
		}
		calltrace.From(ctx).Mark(calltrace.Others)
	}
	return nil
}

// AwaitPosition returns once no record at pos is pending. A read by a chunk's name needs it, because the maker of an early
// record knows the chunk's new version before that is visible.
func (p *Pipeline) AwaitPosition(ctx context.Context, pos ident.Pos) error {
	var hidden []*Record
	p.mu.Lock()
	if i, found := slices.BinarySearchFunc(p.pending.records, pos, func(r *Record, pos ident.Pos) int { return cmp.Compare(r.pos, pos) }); found {
		hidden = append(hidden, p.pending.records[i])
	}
	p.mu.Unlock()
	return p.AwaitVisible(ctx, hidden)
}
