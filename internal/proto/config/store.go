package config

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/base/rule"
)

// Key is the configuration's object. Nothing else uses its prefix, so flushes do not throttle it.
const Key = "config/current"

// DefaultShards is how many shards a file system has unless its format says otherwise.
const DefaultShards = 1024

const (
	requestTimeout = 5 * time.Second
	requestTries   = 4
	retryPause     = 50 * time.Millisecond
	// patientTries take about a minute.
	patientTries = 100
	// A takeover's PUT is sent up to urgentTries times, urgentPause apart, while the store throttles it.
	urgentTries = 32
	urgentPause = 20 * time.Millisecond
)

// writesKept is how many epochs may pass before a writer can no longer tell whether its PUT landed.
var writesKept = limit.Declare("writes that the configuration remembers", 32, 2)

var (
	// ErrUnreachable means that the bucket gave no usable answer. A write may have landed, or may still land.
	ErrUnreachable = errors.New("the bucket does not answer")
	// ErrUnformatted means that the bucket holds no file system.
	ErrUnformatted = errors.New("the bucket holds no Shoal file system: check its name, or run `shoal format`")
	// ErrFormatted means that the bucket already holds a file system.
	ErrFormatted = errors.New("the bucket already holds a Shoal file system, which was left as it is")
	// ErrSuperseded means that another writer has moved the configuration on.
	ErrSuperseded = errors.New("another writer changed the configuration first")
	// ErrOutrun means that the configuration has moved on too far to tell whether a write was among its epochs.
	ErrOutrun = errors.New("the configuration has changed too often to tell whether this change was stored")
	// ErrRolledBack means that the bucket shows an epoch older than one that it has accepted.
	ErrRolledBack = errors.New("the configuration in the bucket has gone back in time")
	// ErrOlderNodes means that a change was not stored, since the nodes could not have read the configuration afterwards.
	ErrOlderNodes = errors.New("the cluster's nodes are of an earlier release, and this command would lock them out, so nothing was changed: " +
		"use that release's command, or first start the nodes with this release")

	// RuleConditionalPut lets only one writer make each epoch.
	RuleConditionalPut = rule.Declare("the configuration changes only by conditional PUT")
)

// Stored is a configuration that the bucket has accepted, with the ETag that a write must match to replace it.
type Stored struct {
	*Config
	ETag bucket.ETag
	// older is set if it was read in format 1 or 2, which this release cannot write.
	older bool
}

// Store reads and writes the configuration. It is safe for concurrent use.
type Store struct {
	bucket bucket.Bucket
	random *rand.Rand
	// throttledTries takes the place of requestTries while the bucket throttles, or is busy with the key.
	throttledTries int
	throttledPuts  atomic.Uint64
	// unprobed is set in a command's store until its bucket has passed the probe.
	unprobed atomic.Bool
}

// NewStore returns the store of the configuration in b.
func NewStore(b bucket.Bucket, random *rand.Rand) *Store {
	return &Store{bucket: b, random: random, throttledTries: requestTries}
}

// NewPatientStore is NewStore for a command, which has no loop that would come back to a throttled request.
func NewPatientStore(b bucket.Bucket, random *rand.Rand) *Store {
	s := &Store{bucket: b, random: random, throttledTries: patientTries}
	s.unprobed.Store(true)
	return s
}

// Load reads the current configuration.
func (s *Store) Load(ctx context.Context) (Stored, error) { return s.Reload(ctx, Stored{}) }

// Reload is Load, but spares the decoding if the bucket still has the same object as the caller.
func (s *Store) Reload(ctx context.Context, have Stored) (Stored, error) {
	readsOf := map[uint64]int{} // by the hash of each body that has failed its check
	for try := 1; ; try++ {
		object, etag, err := s.Get(ctx, Key)
		if errors.Is(err, bucket.ErrNotFound) {
			return Stored{}, s.whyAbsent(ctx)
		}
		if err != nil {
			return Stored{}, err
		}
		if have.ETag != "" && etag == have.ETag {
			return have, nil
		}
		c, err := decode(object)
		if err == nil {
			return Stored{Config: c, ETag: etag, older: object[len(magic)] < c.Level.Number()}, nil
		}
		body := xxh3.Hash(object) // Damage in transit differs from one read to the next.
		if readsOf[body]++; readsOf[body] == requestTries || try == requestTries*requestTries {
			return Stored{}, err
		}
	}
}

// Format makes an empty file system, once the bucket has passed the Probe. It refuses a place that has objects of another.
func (s *Store) Format(ctx context.Context, cluster ident.Cluster, shards int) (Stored, error) {
	return s.FormatAt(ctx, cluster, shards, level.Current)
}

// FormatAt is Format at a chosen level, so that tests can begin with a tree as the previous release would have made it.
func (s *Store) FormatAt(ctx context.Context, cluster ident.Cluster, shards int, at level.Level) (Stored, error) {
	if shards < 1 || shards > ident.MaxShards {
		return Stored{}, fmt.Errorf("a file system has 1 to %d shards, not %d", ident.MaxShards, shards)
	}
	if _, err := s.Load(ctx); err == nil {
		return Stored{}, ErrFormatted
	} else if !errors.Is(err, ErrUnformatted) {
		return Stored{}, err
	}
	if err := s.Probe(ctx); err != nil {
		return Stored{}, err
	}
	first := &Config{
		Cluster: cluster,
		CacheID: ident.Mint[ident.CacheID](s.random),
		Epoch:   1,
		Level:   at,
		Offered: at,
		Shards:  make([]Shard, shards),
		Writes:  []WriteID{ident.Mint[WriteID](s.random)},
		Changed: slices.Repeat([]ident.Epoch{1}, shards),
	}
	stored, err := s.write(ctx, 0, first, bucket.IfAbsent)
	if errors.Is(err, ErrSuperseded) {
		return Stored{}, ErrFormatted
	}
	return stored, err
}

// Draft returns a copy of c to be changed and committed as the next epoch.
func (c *Config) Draft() *Config {
	next := c.Clone()
	next.Epoch++
	return next
}

// Commit stores next, a Draft of base, unless base is no longer current. It returns the latest configuration that it
// has seen, which may be later than next, and does so with ErrSuperseded and ErrOutrun too.
func (s *Store) Commit(ctx context.Context, base Stored, next *Config) (Stored, error) {
	epochs := int(next.Epoch - base.Epoch) // There are two after DeclareSuccessorsOfHandoffs.
	if epochs < 1 || epochs > 2 || len(next.Shards) != len(base.Shards) {
		panic(fmt.Sprintf("config: epoch %d is no draft of epoch %d", next.Epoch, base.Epoch))
	}
	if next.Level < base.Level || next.Offered < base.Offered {
		panic(fmt.Sprintf("config: epoch %d would lower the level from %v", next.Epoch, base.Level))
	}
	writes := slices.Concat(base.Writes, slices.Repeat([]WriteID{ident.Mint[WriteID](s.random)}, epochs))
	next.Writes = writes[len(writes)-writesKept.Cap(len(writes)):]
	var before, after []byte
	for i := range next.Shards {
		// Comparing encodings cannot overlook a field. Encoding a Shard cannot fail.
		before, _ = base.Shards[i].MarshalMsg(before[:0])
		after, _ = next.Shards[i].MarshalMsg(after[:0])
		if !bytes.Equal(before, after) {
			next.Changed[i] = next.Epoch
		}
	}
	if next.oversized() && !base.oversized() {
		return Stored{}, fmt.Errorf("%w: the limit is %d MiB", ErrTooLarge, maxStoredBytes>>20)
	}
	only := bucket.Always
	if RuleConditionalPut.Kept() {
		only = bucket.IfMatch(base.ETag)
	}
	return s.write(ctx, base.Epoch, next, only)
}

// Update commits what change does to a Draft of the current configuration, starting over whenever another writer is
// first. change reports whether it changed anything, and must be harmless to repeat on its own result. It is for
// commands, and so leaves alone a configuration that nodes of an earlier release may still be using.
func (s *Store) Update(ctx context.Context, change func(draft *Config) (bool, error)) (Stored, error) {
	current, err := s.Load(ctx)
	for err == nil || errors.Is(err, ErrSuperseded) || errors.Is(err, ErrOutrun) {
		draft := current.Draft()
		if changed, err := change(draft); err != nil || !changed {
			return current, err
		}
		if current.older && len(draft.Nodes) > 0 {
			return current, ErrOlderNodes
		}
		if current, err = s.Commit(ctx, current, draft); err == nil {
			return current, nil
		}
	}
	return Stored{}, err
}

// write repeats one conditional PUT until it knows the outcome. No failure tells that by itself: a 412 may be caused
// by our own earlier PUT, a 409 by one that then failed, and a PUT that timed out may land later. So it reads back.
func (s *Store) write(ctx context.Context, base ident.Epoch, next *Config, only bucket.Condition) (Stored, error) {
	object, err := encode(next)
	if err != nil {
		return Stored{}, err
	}
	for try := 1; ; try++ {
		etag, putErr := s.put(ctx, Key, object, only)
		if putErr == nil {
			return Stored{Config: next, ETag: etag}, nil
		}
		// Under one limit for the whole bucket, each sender's share of the PUTs is its share of the tries.
		if errors.Is(putErr, bucket.ErrThrottled) && try < urgentTries && next.declaresTakeover(base) && clock.Sleep(ctx, urgentPause) == nil {
			continue
		}
		seen, err := s.Load(ctx)
		switch {
		case only == bucket.IfAbsent && (errors.Is(err, ErrUnformatted) || errors.Is(err, ErrMissing) || errors.Is(err, ErrRestoring)):
		case err != nil:
			return Stored{}, err
		case seen.follows(next):
			return seen, nil
		case seen.Epoch >= next.Epoch+ident.Epoch(writesKept.Value()) && (try > 1 || !errors.Is(putErr, bucket.ErrCondition)):
			return seen, ErrOutrun
		case seen.Epoch > base:
			return seen, ErrSuperseded
		case seen.Epoch < base:
			return Stored{}, fmt.Errorf("%w: it has epoch %d, after epoch %d", ErrRolledBack, seen.Epoch, base)
		case next.follows(seen.Config):
			only = bucket.IfMatch(seen.ETag) // a copy of the same object may have another ETag
		}
		if err := s.pause(ctx, try, putErr); err != nil {
			return Stored{}, err
		}
	}
}

// declaresTakeover reports whether some shard has no owner until this epoch is stored.
func (c *Config) declaresTakeover(base ident.Epoch) bool {
	_, takeovers := c.DeclaredAfter(base)
	return takeovers > 0
}

// DeclaredAfter counts the shards whose newest segments begin after an epoch.
func (c *Config) DeclaredAfter(epoch ident.Epoch) (handoffs, takeovers int) {
	for i := range c.Shards {
		switch newest := c.Shards[i].Newest(); {
		case newest == nil || newest.Epoch <= epoch:
		case newest.Handoff:
			handoffs++
		default:
			takeovers++
		}
	}
	return handoffs, takeovers
}

// follows reports whether c is known to be an earlier configuration itself, or to have come from it. An id counts only
// at its own epoch.
func (c *Config) follows(earlier *Config) bool {
	if c.Epoch < earlier.Epoch || c.Epoch-earlier.Epoch >= ident.Epoch(len(c.Writes)) {
		return false
	}
	return c.Writes[len(c.Writes)-1-int(c.Epoch-earlier.Epoch)] == earlier.Writes[len(earlier.Writes)-1]
}

func (s *Store) put(ctx context.Context, key string, data []byte, only bucket.Condition) (bucket.ETag, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	etag, err := s.bucket.Put(ctx, key, data, only)
	if errors.Is(err, bucket.ErrThrottled) {
		s.throttledPuts.Add(1)
	}
	return etag, err
}

// ThrottledPuts counts those so far. Since the configuration has a prefix of its own, they show a limit on the whole bucket.
func (s *Store) ThrottledPuts() uint64 { return s.throttledPuts.Load() }

// Get reads a small object by bucket.Fetch. It fails with bucket.ErrNotFound, ErrUnreachable or the end of ctx.
func (s *Store) Get(ctx context.Context, key string) ([]byte, bucket.ETag, error) {
	for try := 1; ; try++ {
		data, etag, err := bucket.Fetch(ctx, bucket.WithReadTimeout(s.bucket, requestTimeout), key)
		if err == nil || errors.Is(err, bucket.ErrNotFound) {
			return data, etag, err
		}
		if err := s.pause(ctx, try, err); err != nil {
			return nil, "", err
		}
	}
}

// refusedError is an ErrUnreachable in the words of a bucket.Refusal, which say more.
type refusedError string

func (e refusedError) Error() string { return string(e) }
func (e refusedError) Unwrap() error { return ErrUnreachable }

// pause waits before another try, or gives up and names the last failure.
func (s *Store) pause(ctx context.Context, try int, failure error) error {
	if throttled := errors.Is(failure, bucket.ErrThrottled) || errors.Is(failure, bucket.ErrConflict); throttled && try >= s.throttledTries {
		return fmt.Errorf("%w: %w", ErrUnreachable, failure)
	} else if bucket.IsRefusal(failure) && try >= requestTries {
		return refusedError(failure.Error())
	} else if !throttled && try >= requestTries {
		return fmt.Errorf("%w (check its endpoint, name and keys): %s", ErrUnreachable, failure.Error())
	}
	backoff := retry.Backoff{First: retryPause, Longest: retryPause << requestTries, Random: s.random}
	backoff.Skip(try)
	return backoff.Wait(ctx)
}
