package tier

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

func TestADenseMergeOfColdRunsOverlapsItsRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys, latency = 4000, 100 * time.Millisecond
		b := bucket.NewMemory(bucket.MemoryOptions{})
		_, manifest := filled(t, newTier(b, Options{RunBytes: 4 << 10}), keys)
		b.SetOptions(bucket.MemoryOptions{MinLatency: latency, MaxLatency: latency})
		cold := newTier(b, Options{RunBytes: 4 << 10})
		s := must(cold.Open(t.Context(), testShard, 2, manifest))
		for i := range keys {
			s.Put(testKey(2*i+1), testValue(i))
		}
		began := time.Now()
		checkpoint(t, s)
		took, inTurn := time.Since(began), time.Duration(cold.Stats().Gets)*latency
		if t.Logf("the merge took %v, and its GETs in turn would take %v", took, inTurn); took > inTurn*3/4 {
			t.Error("that is too long")
		}
		if found, _, err := scan(t.Context(), s, "", ""); err != nil || len(found) != 2*keys {
			t.Errorf("the store has %d keys, and the error %v", len(found), err)
		}
	})
}
