package tier

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

// model drives a store and a plain map alike, through checkpoints, failed Writes, handoffs and takeovers, over a faulty
// bucket and a cache far smaller than the data.
type model struct {
	t      *testing.T
	random *rand.Rand
	bucket *bucket.Memory
	store  *Store
	epoch  ident.Epoch
	want   map[string]string
}

const modelKeys = 3000

func (m *model) newNode() *Tier {
	m.epoch++
	options := Options{MemoryBytes: 16 << 10, RunBytes: 4 << 10}
	if m.random.IntN(2) == 0 {
		options.Blocks = &mapBlocks{}
	}
	return newTier(m.bucket, options)
}

func (m *model) change(count int) {
	start, span := m.random.IntN(modelKeys), 1+m.random.IntN(modelKeys)
	deleting := m.random.Float64() * 0.8
	for range count {
		key := testKey((start + m.random.IntN(span)) % modelKeys)
		if m.random.Float64() < deleting {
			m.store.Delete(key)
			delete(m.want, key)
			continue
		}
		value := fmt.Sprint(m.random.Uint64())
		if m.random.IntN(500) == 0 {
			value = strings.Repeat(value, 400)
		}
		m.store.Put(key, []byte(value))
		m.want[key] = value
	}
}

func (m *model) compare(from, to string) error {
	for range 10 {
		key := testKey(m.random.IntN(modelKeys))
		if got, err := get(m.t.Context(), m.store, key); err != nil || string(got) != m.want[key] {
			return fmt.Errorf("%s is %.30q (%v), want %.30q", key, got, fmt.Sprint(err), m.want[key])
		}
	}
	var want []string
	for _, key := range slices.Sorted(maps.Keys(m.want)) {
		if from <= key && before(key, to) {
			want = append(want, key+"="+m.want[key])
		}
	}
	if got, _, err := scan(m.t.Context(), m.store, from, to); err != nil || !slices.Equal(got, want) {
		return fmt.Errorf("scan of %s to %s has %d entries (%v), want %d", from, to, len(got), fmt.Sprint(err), len(want))
	}
	return nil
}

// writeInBackground changes and reads the store while a Write runs, which may run out of time.
func (m *model) writeInBackground() error {
	ctx, cancel := context.WithTimeout(m.t.Context(), time.Duration(1+m.random.IntN(2000))*time.Millisecond)
	defer cancel()
	frozen, tier, done := m.store.Freeze(), m.store.tier, make(chan error)
	go func() {
		_, obsolete, err := frozen.Write(ctx)
		if err != nil && ctx.Err() == nil {
			done <- err
			return
		}
		done <- tier.Delete(m.t.Context(), testShard, obsolete)
	}()
	m.change(50)
	err := m.compare("", testKey(m.random.IntN(modelKeys)))
	check(m.t, <-done)
	return err
}

func runModel(t *testing.T, seed uint64) error {
	faults := slowBucket
	faults.Seed, faults.LostRequests, faults.LostReplies, faults.Stalls, faults.CorruptBodies = seed, 0.02, 0.02, 0.005, 0.005
	m := &model{t: t, random: rand.New(rand.NewPCG(seed, 0)), bucket: bucket.NewMemory(faults), want: map[string]string{}}
	m.store = must(m.newNode().Open(t.Context(), testShard, 1, nil))
	for range 60 {
		m.change(1 << m.random.IntN(11))
		switch m.random.IntN(8) {
		case 0:
			next := m.newNode()
			m.store = must(next.Import(testShard, m.epoch, m.store.Export()))
		case 1:
			next := m.newNode()
			m.store = must(next.Open(t.Context(), testShard, m.epoch, checkpoint(t, m.store)))
		case 2, 3, 4:
			if err := m.writeInBackground(); err != nil {
				return err
			}
		default:
			checkpoint(t, m.store)
		}
		from := m.random.IntN(modelKeys)
		if err := m.compare(testKey(from), testKey(from+m.random.IntN(200))); err != nil {
			return err
		}
	}

	checkpoint(t, m.store)
	runs := m.store.Runs()
	for _, object := range listed(t, m.store.tier) {
		if object.Epoch == m.epoch && !slices.Contains(runs, object) {
			return fmt.Errorf("run %v was never reported obsolete", object)
		}
	}
	return m.compare("", "")
}

func TestStoreAgreesWithAMap(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			if err := runModel(t, seed); err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
		})
	}
}

func TestModelNoticesDroppedTombstones(t *testing.T) {
	defer RuleKeepTombstones.Omit()()
	synctest.Test(t, func(t *testing.T) {
		if runModel(t, 0) == nil {
			t.Error("no deleted key came back")
		}
	})
}
