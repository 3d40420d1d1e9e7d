package tier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

const (
	bytesInFlight  = 256 << 20 // in each lane
	leastWeight    = 512 << 10 // what a small request counts as, which also bounds the number of requests
	usualPackBytes = 32 << 20  // what a GET of a whole object counts as
	requestTimeout = 10 * time.Second
	timeoutPerMiB  = time.Second
	probeTimeout   = 2 * time.Second
	longestTimeout = 20 * time.Minute
	firstBackoff   = 50 * time.Millisecond
	longestBackoff = 2 * time.Second

	// promptTries is how often a request is repeated without longer pauses while refusals are tolerable. If half of all
	// are refused, one in a million needs more, so a request that does has probably met a limit on its own prefix.
	promptTries = 20

	// deniedTries rides out the few seconds in which new keys or a new policy have reached only some of a store.
	deniedTries = 8
	// faultsLast is how long a store must answer each try with a fault before an impatient gateway gives up.
	faultsLast = 2 * time.Minute
)

// gateway makes every request to the bucket: paced, bounded, timed out, and repeated until its context ends.
// A store that keeps refusing the keys, or has archived the object, ends it sooner, with wire.BucketDenied.
// So does any other refusal or fault that persists, if the gateway is impatient.
type gateway struct {
	bucket    bucket.Bucket
	impatient bool
	// The lanes are apart, so that no reader queues behind a throttled flush, or behind what that has to read.
	reads, chores, scans, writes, deletions lane
	random                                  *rand.Rand
	log                                     *slog.Logger
	complain                                rate.Sometimes
	failures                                failures
	stalls                                  stalls
	othersMayRead                           atomic.Pointer[func(ctx context.Context, key string) bool]
	largeGetHedges, largePutHedges          *semaphore.Weighted
	uplink                                  uplink
	getLatency                              atomic.Int64 // a moving mean
	putSlowness                             atomic.Int64 // how many times longer than a prompt one recent PUTs took

	gets, puts, deletes, lists, getBytes, putBytes, throttled, failed, hedges, corruptBodies atomic.Uint64
}

type lane struct {
	pacer    *pacer
	inFlight *semaphore.Weighted
	// turnstile is held by the one request that queues though it is Yielding. Only writes have one.
	turnstile *semaphore.Weighted
	// behind is a lane whose pace must be kept too. Deletes so give way to writes, and their refusals slow no write.
	behind *lane
}

func newGateway(b bucket.Bucket, random *rand.Rand, log *slog.Logger) *gateway {
	g := &gateway{
		bucket: b, random: random, log: log, largeGetHedges: semaphore.NewWeighted(mostLargeHedges), largePutHedges: semaphore.NewWeighted(mostLargeHedges),
		reads:    lane{newPacer(leastReadRate), semaphore.NewWeighted(bytesInFlight), nil, nil},
		chores:   lane{newPacer(leastRate), semaphore.NewWeighted(bytesInFlight), nil, nil},
		scans:    lane{newPacer(leastRate), semaphore.NewWeighted(bytesInFlight), nil, nil},
		writes:   lane{newPacer(leastRate), semaphore.NewWeighted(bytesInFlight), semaphore.NewWeighted(1), nil},
		complain: rate.Sometimes{Interval: 10 * time.Second},
	}
	g.deletions = lane{newPacer(leastRate), semaphore.NewWeighted(bytesInFlight), nil, &g.writes}
	g.getLatency.Store(int64(assumedLatency))
	return g
}

func (g *gateway) readLane(ctx context.Context) lane {
	return [priorities]lane{awaited: g.reads, chore: g.chores, scanning: g.scans}[priorityOf(ctx)]
}

func (g *gateway) put(ctx context.Context, key string, data []byte) error {
	r := request{"put", key, int64(len(data))}
	defer g.failures.ended(r)
	return g.repeat(ctx, g.writes, r, g.stalls.watched(r, func(ctx context.Context) error {
		return g.hedgedPut(ctx, key, data)
	}))
}

// delete repeats only the keys that the store has kept. If it goes on refusing those, it returns them with the error.
func (g *gateway) delete(ctx context.Context, keys []string) (refused []string, _ error) {
	trying, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var refusals int
	var last error
	err := g.repeat(trying, g.deletions, request{verb: "delete"}, func(ctx context.Context) error {
		g.deletes.Add(1)
		last = g.bucket.Delete(ctx, keys)
		if kept, some := errors.AsType[*bucket.KeptError](last); some {
			if keys = kept.Keys; !errors.Is(last, bucket.ErrThrottled) {
				refusals++
			}
			if refusals == deniedTries {
				giveUp()
			}
		}
		return last
	})
	if refusals == deniedTries {
		g.failures.failed(request{verb: "delete"}, last)
		return keys, last
	}
	return nil, err
}

func (g *gateway) list(ctx context.Context, prefix, after string) (page []bucket.Object, more bool, err error) {
	err = g.repeat(ctx, g.readLane(ctx), request{verb: "list"}, func(ctx context.Context) (err error) {
		g.lists.Add(1)
		page, more, err = g.bucket.List(ctx, prefix, after)
		return err
	})
	return page, more, err
}

var errCutShort = damaged("it has been cut short")

// get passes bytes of an object to accept, and fetches them again while it finds them Corrupt. A missing object is Stale,
// and one that is too short is Corrupt.
func (g *gateway) get(ctx context.Context, key string, part bucket.Range, accept func(body []byte) error) error {
	r := request{"get", key, cmp.Or(part.Length, usualPackBytes)}
	for reads := 1; ; reads++ {
		var body []byte
		err := g.repeat(ctx, g.readLane(ctx), r, g.stalls.watched(r, func(ctx context.Context) (err error) {
			body, err = g.hedgedGet(ctx, key, part, r.size)
			return err
		}))
		switch {
		case errors.Is(err, bucket.ErrNotFound):
			return wire.Errorf(wire.Stale, "object %s is not in the bucket", key)
		case errors.Is(err, bucket.ErrShort):
			err, reads = errCutShort, bucket.ReadsOfDamage
		case err != nil:
			return err
		default:
			if err = accept(body); err == nil {
				return nil
			}
		}
		if wire.Is(err, wire.Corrupt) {
			g.corruptBodies.Add(1)
			if reads < bucket.ReadsOfDamage {
				continue
			}
		}
		g.complain.Do(func() { g.log.Error("an object in the bucket cannot be read", "key", key, "error", err) })
		return fmt.Errorf("object %s: %w", key, err)
	}
}

func perMiB(d time.Duration, size int64) time.Duration { return d * time.Duration(size>>10) >> 10 }

func weight(size int64) int64 { return min(max(size, leastWeight), bytesInFlight) }

// repeat makes a request until it succeeds, finds the object missing or short, is denied for good, or ctx ends.
func (g *gateway) repeat(ctx context.Context, l lane, r request, send func(context.Context) error) error {
	timeout := requestTimeout + perMiB(timeoutPerMiB, r.size)
	fresh := true
	var firstFailure time.Time
	var faults faultStreak
	backoff := retry.Backoff{First: firstBackoff, Longest: longestBackoff, Random: g.random}
	for denied, failed, throttled := 0, 0, 0; ; {
		err := l.send(ctx, r.size, timeout, send)
		if g.isDenial(ctx, r, err) {
			denied++
		} else if g.wasSlow(ctx, r, err) { // on a thin link, equal tries would all be cut short
			timeout = min(2*timeout, longestTimeout)
		}
		if l == g.writes && fresh && (err == nil || errors.Is(err, bucket.ErrThrottled)) {
			l.pacer.noteFresh(err == nil)
			fresh = false
		}
		switch {
		case err == nil || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrShort):
			l.pacer.answered()
			g.failures.succeeded(r)
			return err
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case denied == deniedTries || errors.Is(err, bucket.ErrArchived):
			g.failures.failed(r, err)
			return g.refusal(ctx, r, err)
		case faults.add(err) >= faultsLast && g.impatient && g.failsForAll(ctx, r, isFault):
			g.failures.failed(r, err)
			return g.refusal(ctx, r, fmt.Errorf("the store has failed every try for %v, so check its room and its log: %w", faultsLast, err))
		case errors.Is(err, bucket.ErrThrottled):
			g.throttled.Add(1)
			throttled++
			g.failures.throttled(r, throttled)
			prompt := l.pacer.hurried()
			if !l.pacer.takesFresh() {
				prompt = l.pacer.throttled()
			}
			if prompt && throttled < promptTries {
				backoff.Reset()
			}
		default:
			if failed == 0 {
				firstFailure = time.Now()
			}
			if g.failed.Add(1); failed >= failingTries-1 {
				g.failures.failed(r, err)
			}
			if failed++; failed%failingTries == 0 && g.failsAlone(ctx, r, time.Since(firstFailure)) {
				return wire.Errorf(wire.Stale, "the store fails every read of object %s: %v", r.key, err)
			}
			g.complain.Do(func() { g.log.Warn("a request to the bucket failed, and will be repeated", "error", err) })
		}
		if ended := backoff.Wait(ctx); ended != nil {
			return fmt.Errorf("%w, after the bucket failed with: %w", ended, err)
		}
	}
}

// wasSlow reports whether a try failed only for lack of time. Behind a proxy that buffers bodies, a slow try looks just like
// one that is lost, so it then asks for one byte. If that is lost too, a longer try would only miss the end of the outage.
func (g *gateway) wasSlow(ctx context.Context, r request, failure error) bool {
	if moving := errors.Is(failure, bucket.ErrSlow); moving || r.key == "" || !errors.Is(failure, context.DeadlineExceeded) || ctx.Err() != nil {
		return moving
	}
	err := g.probe(ctx, r.key)
	return err == nil || errors.Is(err, bucket.ErrNotFound)
}

type fallibleKey struct{}

// AsFallible returns a context for work that can do without an object. One whose GETs keep failing for at least so long,
// while the store answers others, then counts as missing.
func AsFallible(ctx context.Context, after time.Duration) context.Context {
	return context.WithValue(ctx, fallibleKey{}, after)
}

// absentSuffix makes a key beside an object's, which does not exist.
const absentSuffix = ".none"

// failsAlone asks for such a key.
func (g *gateway) failsAlone(ctx context.Context, r request, failing time.Duration) bool {
	after, fallible := ctx.Value(fallibleKey{}).(time.Duration)
	return r.verb == "get" && fallible && failing >= after && errors.Is(g.probe(ctx, r.key+absentSuffix), bucket.ErrNotFound)
}

// probe asks for one byte of an object, once, and past the queues.
func (g *gateway) probe(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	g.gets.Add(1)
	_, _, err := g.bucket.Get(ctx, key, bucket.Range{Length: 1})
	return err
}

func (l lane) send(ctx context.Context, size int64, timeout time.Duration, request func(context.Context) error) error {
	leave := l.yield(ctx)
	err := l.inFlight.Acquire(ctx, weight(size))
	if err == nil {
		defer l.inFlight.Release(weight(size))
		err = l.pacer.wait(ctx)
	}
	if leave(); err != nil {
		return err
	} else if l.behind != nil {
		return l.behind.send(ctx, size, timeout, request)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return request(ctx)
}
