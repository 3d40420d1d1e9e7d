package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/btree"
	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// MemoryOptions says how a Memory behaves. The zero MemoryOptions is a store that answers at once and never fails.
type MemoryOptions struct {
	Seed uint64 // of the latencies and faults; only NewMemory reads it

	MinLatency, MaxLatency time.Duration // each request takes effect half-way through a time drawn between them
	RequestsPerSecond      float64       // over all keys; beyond it requests get ErrThrottled. Zero is no limit
	OnlyWritesLimited      bool          // Get and List pass that limit
	PageSize               int           // of listings. Zero is 1,000
	Down                   bool          // every request fails without effect
	Denied                 bool          // every request gets ErrDenied
	ArchivedEnding         string        // if set, a Get of an object that ends so gets ErrArchived

	BrokenEnding    string        // if set, a Get of an object that ends so fails, as with a 500
	ThrottledEnding string        // if set, a Put of an object that ends so gets ErrThrottled
	ThrottledPrefix string        // and so does one under this prefix
	DeletesDenied   bool          // every Delete gets ErrDenied
	DeletesFail     bool          // every Delete fails, as with a 500
	DeletesLateBy   time.Duration // every Delete fails, and takes effect so much later
	HeldKey         string        // a Delete keeps this object, and says so
	BrokenKey       string        // a Get of this object fails, as with a 500
	LockedPrefix    string        // a Put under this prefix gets ErrDenied
	FullAbove       int64         // if set, a Put of more bytes gets ErrFull
	RangeLatency    time.Duration // passes before a Get of a range sets out
	ClockAhead      time.Duration // of package time, in what a Get tells WithDates, and in Object.Stored

	// The chance, from 0 to 1, of each fault.
	FalseNotFounds float64       // a Get of a range gives ErrNotFound for an object that exists
	WholeGetsToo   bool          // and so does one of a whole object
	EmptyListings  float64       // a List gives no object, and no error
	FailedReads    float64       // a Get or a List fails
	SlowDowns      float64       // the request gets ErrThrottled, whatever the rate
	LostRequests   float64       // the request fails without effect
	LostReplies    float64       // the request takes effect, and fails
	LateWrites     float64       // a Put or Delete fails, and takes effect up to LateBy afterwards
	LateBy         time.Duration // the most that a late write is late by
	Stalls         float64       // the request has no effect, and no answer until its context ends
	CorruptBodies  float64       // a Get returns one flipped bit
}

// MemoryStats counts the requests that a Memory has been sent, failed ones included, and what it holds.
type MemoryStats struct {
	Puts, Gets, Deletes, Lists, Throttled int
	ConditionalPuts                       int // of the Puts
	Objects                               int
	Bytes                                 int64
}

// Memory is a Bucket for tests. It has no goroutines, and all of its waiting is virtual under testing/synctest.
type Memory struct {
	mu      sync.Mutex // guards everything below
	options MemoryOptions
	random  *rand.Rand
	limiter *rate.Limiter // nil without a limit
	objects btree.Map[string, memoryObject]
	late    []lateWrite // by due time
	writes  int
	putsTo  map[string]int // by key
	stats   MemoryStats
}

type memoryObject struct {
	data   []byte
	etag   ETag
	stored time.Time
}

type lateWrite struct {
	due   time.Time
	apply func() error
}

// memoryPage is the most keys in a listing's page.
const memoryPage = 1000

var errMemoryFault = errors.New("the object store did not answer")

// NewMemory returns an empty store.
func NewMemory(options MemoryOptions) *Memory {
	m := &Memory{random: rand.New(rand.NewPCG(options.Seed, 0)), putsTo: map[string]int{}}
	m.SetOptions(options)
	return m
}

// SetOptions changes the behaviour of requests that have not yet taken effect.
func (m *Memory) SetOptions(options MemoryOptions) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.options, m.limiter = options, nil
	if limit := options.RequestsPerSecond; limit > 0 {
		m.limiter = rate.NewLimiter(rate.Limit(limit), int(limit)+1)
	}
}

// Stats returns the counts so far.
func (m *Memory) Stats() MemoryStats {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.landLateWrites()
	stats := m.stats
	stats.Objects = m.objects.Len()
	return stats
}

// PutsUnder returns how many of the Puts were for keys that begin with a prefix.
func (m *Memory) PutsUnder(prefix string) (puts int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for key, count := range m.putsTo {
		if strings.HasPrefix(key, prefix) {
			puts += count
		}
	}
	return puts
}

// ObjectsUnder returns how many objects have keys that begin with a prefix. It takes no time.
func (m *Memory) ObjectsUnder(prefix string) (count int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.objects.Ascend(prefix, func(key string, _ memoryObject) bool {
		under := strings.HasPrefix(key, prefix)
		if under {
			count++
		}
		return under
	})
	return count
}

// Put implements Bucket.
func (m *Memory) Put(ctx context.Context, key string, data []byte, only Condition) (ETag, error) {
	if err := only.Validate(); err != nil {
		return "", fmt.Errorf("put %s: %w", key, err)
	}
	data = bytes.Clone(data)
	etag := new(ETag)
	m.mu.Lock()
	if m.putsTo[key]++; only != Always {
		m.stats.ConditionalPuts++
	}
	m.mu.Unlock()
	err := m.request(ctx, &m.stats.Puts, true, func() error {
		if ending := m.options.ThrottledEnding; ending != "" && bytes.HasSuffix(data, []byte(ending)) {
			return ErrThrottled
		}
		if prefix := m.options.ThrottledPrefix; prefix != "" && strings.HasPrefix(key, prefix) {
			return ErrThrottled
		}
		if prefix := m.options.LockedPrefix; prefix != "" && strings.HasPrefix(key, prefix) {
			return ErrDenied
		}
		if room := m.options.FullAbove; room > 0 && int64(len(data)) > room {
			return ErrFull
		}
		old, exists := m.objects.Get(key)
		if only == IfAbsent && exists || only.Match() != "" && only.Match() != old.etag {
			return ErrCondition
		}
		m.writes++
		*etag = ETag(strconv.Itoa(m.writes))
		m.objects.Set(key, memoryObject{data, *etag, time.Now().Add(m.options.ClockAhead)})
		m.stats.Bytes += int64(len(data) - len(old.data))
		return nil
	})
	if err != nil {
		return "", fmt.Errorf("put %s: %w", key, err)
	}
	return *etag, nil
}

// Get implements Bucket.
func (m *Memory) Get(ctx context.Context, key string, part Range) ([]byte, ETag, error) {
	m.mu.Lock()
	delay, ahead := m.options.RangeLatency, m.options.ClockAhead
	m.mu.Unlock()
	if part != (Range{}) {
		_ = travel(ctx, delay) // the request meets the end of ctx again
	}
	var got memoryObject
	err := m.request(ctx, &m.stats.Gets, false, func() error {
		var exists bool
		if got, exists = m.objects.Get(key); !exists || (part != (Range{}) || m.options.WholeGetsToo) && m.happens(m.options.FalseNotFounds) {
			return ErrNotFound
		}
		if ending := m.options.ArchivedEnding; ending != "" && bytes.HasSuffix(got.data, []byte(ending)) {
			return ErrArchived
		}
		if ending := m.options.BrokenEnding; ending != "" && bytes.HasSuffix(got.data, []byte(ending)) || key == m.options.BrokenKey {
			return errMemoryFault
		}
		if part != (Range{}) {
			if part.Offset < 0 || part.Length <= 0 {
				return fmt.Errorf("%d bytes at %d are no range", part.Length, part.Offset)
			}
			if part.Length > int64(len(got.data))-part.Offset {
				return ErrShort
			}
			got.data = got.data[part.Offset:][:part.Length]
		}
		got.data = bytes.Clone(got.data)
		if len(got.data) > 0 && m.happens(m.options.CorruptBodies) {
			got.data[m.random.IntN(len(got.data))] ^= 1 << m.random.IntN(8)
		}
		return nil
	})
	if err != nil {
		return nil, "", fmt.Errorf("get %s: %w", key, err)
	}
	TellDate(ctx, time.Now().Add(ahead))
	return got.data, got.etag, nil
}

// Delete implements Bucket.
func (m *Memory) Delete(ctx context.Context, keys []string) error {
	if len(keys) > MaxDeleteKeys {
		return fmt.Errorf("one request may delete %d keys, not %d", MaxDeleteKeys, len(keys))
	}
	keys = slices.Clone(keys)
	remove := func() error {
		var kept error
		for _, key := range keys {
			if key == m.options.HeldKey {
				kept = &KeptError{[]string{key}, ErrDenied}
				continue
			}
			old, _ := m.objects.Delete(key)
			m.stats.Bytes -= int64(len(old.data))
		}
		return kept
	}
	return m.request(ctx, &m.stats.Deletes, true, func() error {
		switch {
		case m.options.DeletesDenied:
			return ErrDenied
		case m.options.DeletesFail:
			return errors.New("the store has failed")
		case m.options.DeletesLateBy > 0:
			return m.landLater(m.options.DeletesLateBy, remove)
		}
		return remove()
	})
}

// List implements Bucket.
func (m *Memory) List(ctx context.Context, prefix, after string) (page []Object, more bool, err error) {
	err = m.request(ctx, &m.stats.Lists, false, func() error {
		if m.happens(m.options.EmptyListings) {
			return nil
		}
		limit := m.options.PageSize
		if limit == 0 {
			limit = memoryPage
		}
		m.objects.Ascend(max(prefix, after+"\x00"), func(key string, object memoryObject) bool {
			if !strings.HasPrefix(key, prefix) {
				return false
			}
			if more = len(page) == limit; !more {
				ending := m.options.ArchivedEnding
				page = append(page, Object{key, int64(len(object.data)), ending != "" && bytes.HasSuffix(object.data, []byte(ending)), object.stored})
			}
			return !more
		})
		return nil
	})
	if err != nil {
		return nil, false, fmt.Errorf("list %s: %w", prefix, err)
	}
	return page, more, nil
}

// request runs apply under the lock, between the two halves of the latency, unless a fault gets in the way.
func (m *Memory) request(ctx context.Context, count *int, writes bool, apply func() error) error {
	m.mu.Lock()
	*count++
	latency := m.between(m.options.MinLatency, m.options.MaxLatency)
	stalls := m.happens(m.options.Stalls)
	m.mu.Unlock()
	if stalls {
		<-ctx.Done()
	}
	if err := travel(ctx, latency/2); err != nil {
		return err
	}
	outcome := m.arrive(writes, apply)
	if err := travel(ctx, latency-latency/2); err != nil {
		return err
	}
	return outcome
}

func travel(ctx context.Context, d time.Duration) error {
	if d == 0 || ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return clock.Sleep(ctx, d)
}

func (m *Memory) arrive(writes bool, apply func() error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.landLateWrites()
	switch {
	case m.options.Down || m.happens(m.options.LostRequests) || !writes && m.happens(m.options.FailedReads):
		return errMemoryFault
	case m.options.Denied:
		return ErrDenied
	case m.happens(m.options.SlowDowns), m.limiter != nil && (writes || !m.options.OnlyWritesLimited) && !m.limiter.Allow():
		m.stats.Throttled++
		return ErrThrottled
	case writes && m.happens(m.options.LateWrites):
		return m.landLater(m.between(0, m.options.LateBy), apply)
	}
	err := apply()
	if m.happens(m.options.LostReplies) {
		return errMemoryFault
	}
	return err
}

// landLateWrites runs before anything looks at the objects, so a late write needs no timer.
func (m *Memory) landLater(by time.Duration, apply func() error) error {
	m.late = append(m.late, lateWrite{time.Now().Add(by), apply})
	slices.SortStableFunc(m.late, func(a, b lateWrite) int { return a.due.Compare(b.due) })
	return errMemoryFault
}

func (m *Memory) landLateWrites() {
	for len(m.late) > 0 && !m.late[0].due.After(time.Now()) {
		_ = m.late[0].apply() // nobody is left to hear of a refused condition
		m.late = m.late[1:]
	}
}

func (m *Memory) happens(chance float64) bool { return chance > 0 && m.random.Float64() < chance }

func (m *Memory) between(least, most time.Duration) time.Duration {
	if most <= least {
		return least
	}
	return least + time.Duration(m.random.Int64N(int64(most-least)))
}
