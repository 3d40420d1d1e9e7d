package watermark

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

func second(n int) time.Time { return time.Unix(1e9+int64(n), 0) }

func TestASeriesStaysSmallAndNeverOverstates(t *testing.T) {
	const seconds = 10 * marksKept
	var s Series
	for n := 1; n <= seconds; n++ {
		s.Take(Report{Latest: At(ident.Pos(n), second(n)), Flushed: ident.Pos(min(n, 100))}, second(n))
	}
	s.Take(Report{Latest: At(seconds+1, second(1e6))}, second(seconds+1)) // from a clock that is far ahead
	if len(s.Marks) > marksKept || !s.Before(99).IsZero() || !s.Before(100).Equal(second(100)) {
		t.Errorf("it has %d marks, from %+v", len(s.Marks), s.Marks[0])
	}
	for n := 100; n <= seconds+1; n++ {
		if early := second(n).Sub(s.Before(ident.Pos(n))); early < 0 || early > 30*time.Second {
			t.Fatalf("the bound of position %d is %v early", n, early)
		}
	}
}

func TestAMomentOfTheWritersWrongCalendarDoesNotOverstateLater(t *testing.T) {
	var s Series
	for n, at := range []int{0, 1e6, 2, 3} {
		s.Take(Report{Latest: At(ident.Pos(n), second(at)), Flushed: ident.Pos(n)}, second(at))
	}
	if bound := s.Before(3); !bound.Equal(second(3)) {
		t.Errorf("the bound is %v late", bound.Sub(second(3)))
	}
}

func TestACheckpointsWrongTimeDoesNotVouchForLaterChangesOnceItHasPassed(t *testing.T) {
	var s Series
	for n := 1; n <= 3; n++ {
		s.Take(Report{Latest: At(ident.Pos(10*n), second(n))}, second(n))
	}
	s.Add(At(15, second(3600)))
	s.Doubt(second(7200))
	if bound := s.Before(25); !bound.Equal(second(2)) {
		t.Errorf("the bound is %v late", bound.Sub(second(2)))
	}
}

func TestWritersKeepEachOthersMarksAndOutliveDamage(t *testing.T) {
	ctx, b, c := t.Context(), bucket.NewMemory(bucket.MemoryOptions{}), &config.Config{Cluster: 1, Shards: make([]config.Shard, 1)}
	writers := []*Writer{NewWriter(b), NewWriter(b)}
	write := func(n int) *Ledger {
		t.Helper()
		w, reports := writers[n%2], map[ident.Shard]Report{0: {Latest: At(ident.Pos(n), second(n))}}
		for try := 1; w.Write(ctx, c, reports, second(n)) != nil; try++ {
			if try == 3 {
				t.Fatalf("mark %d cannot be stored", n)
			}
		}
		object, _, _ := b.Get(ctx, Key(1), bucket.Range{})
		stored, err := Decode(object)
		if err != nil {
			t.Fatal(err)
		}
		return stored
	}
	for n := 1; n <= 6; n++ {
		if marks := write(n).Shards[0].Marks; len(marks) != n {
			t.Fatalf("after %d writes the marks are %v", n, marks)
		}
	}
	if _, err := b.Put(ctx, Key(1), []byte("damaged"), bucket.Always); err != nil {
		t.Fatal(err)
	}
	if marks := write(8).Shards[0].Marks; len(marks) != 7 {
		t.Errorf("after damage the marks are %v", marks)
	}
}

// hangingLedger answers no GET of the ledger, and no request whose time is up.
type hangingLedger struct{ bucket.Bucket }

func (b hangingLedger) Get(ctx context.Context, key string, part bucket.Range) ([]byte, bucket.ETag, error) {
	if key == Key(1) || ctx.Err() != nil {
		<-ctx.Done()
		return nil, "", ctx.Err()
	}
	return b.Bucket.Get(ctx, key, part)
}

func TestALedgerWhoseReadsHangIsLeftAsItIsAndStopsNoLifeOrRevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, b := t.Context(), bucket.NewMemory(bucket.MemoryOptions{MinLatency: time.Millisecond, MaxLatency: 2 * time.Millisecond})
		c := &config.Config{Cluster: 1, CacheID: 1, Epoch: 1, Shards: make([]config.Shard, 1)}
		if err := NewLifeRecorder(b).Record(ctx, c); err != nil {
			t.Fatal(err)
		}
		_, before, _ := fetch(ctx, b, Key(1))
		c.CacheID, c.Epoch, c.Lives = 2, 2, []config.Life{{CacheID: 1, Ended: 1}}
		for w, began := NewWriter(hangingLedger{b}), time.Now(); time.Since(began) < time.Hour; {
			ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
			_ = w.Write(ctx, c, nil, time.Now())
			cancel()
		}
		lifeErr := NewLifeRecorder(hangingLedger{b}).Record(ctx, c)
		c.Epoch, c.Evicted = 3, []string{"worker"}
		began := time.Now()
		if err := errors.Join(lifeErr, CopyAccess(ctx, hangingLedger{b}, c)); err != nil || time.Since(began) > 6*time.Second {
			t.Fatalf("it gave %v after %v, and a command waits 10 s for a node", err, time.Since(began))
		}
		ledger, after, _ := fetch(ctx, b, Key(1))
		spare, _, _ := fetch(ctx, b, SpareKey(1))
		if ledger.CatchUp(spare); after != before || !ledger.has(c, c.Epoch) || len(ledger.Evicted) != 1 {
			t.Errorf("the ledger was %v and is %v, and with the spare it has %+v", before, after, ledger)
		}
	})
}

func TestAStartIsRecordedInASlowBucket(t *testing.T) {
	for _, latency := range []time.Duration{3 * time.Second, 4900 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			ctx, b := t.Context(), bucket.NewMemory(bucket.MemoryOptions{MinLatency: latency, MaxLatency: latency})
			c := &config.Config{Cluster: 1, CacheID: 1, Epoch: 1, Shards: make([]config.Shard, 1)}
			if err := errors.Join(NewLifeRecorder(b).Record(ctx, c), NewLifeRecorder(b).Record(ctx, c), CopyAccess(ctx, b, c)); err != nil {
				t.Errorf("with requests of %v: %v", latency, err)
			}
		})
	}
}

// everyThird throttles two requests of three.
type everyThird struct {
	bucket.Bucket
	requests *atomic.Int64
}

func (b everyThird) refuses() bool {
	return b.requests.Add(1)%3 != 0
}

func (b everyThird) Get(ctx context.Context, key string, part bucket.Range) ([]byte, bucket.ETag, error) {
	if b.refuses() {
		return nil, "", bucket.ErrThrottled
	}
	return b.Bucket.Get(ctx, key, part)
}

func (b everyThird) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (bucket.ETag, error) {
	if b.refuses() {
		return "", bucket.ErrThrottled
	}
	return b.Bucket.Put(ctx, key, data, only)
}

func TestAStoreThatNeverTakesTwoRequestsInARowStopsNoLifeOrDrain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := everyThird{bucket.NewMemory(bucket.MemoryOptions{}), new(atomic.Int64)}
		c := &config.Config{Cluster: 1, CacheID: 1, Epoch: 1, Shards: make([]config.Shard, 1)}
		lifeErr := NewLifeRecorder(b).Record(t.Context(), c)
		c.Epoch, c.Barred = 2, []ident.NodeName{"n1"}
		if err := errors.Join(lifeErr, CopyAccess(t.Context(), b, c)); err != nil {
			t.Error(err)
		}
	})
}

func TestAccessThatThePlannerHasCopiedCostsTheTimeOfOneRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 4 * time.Second
		ctx, b := t.Context(), bucket.NewMemory(bucket.MemoryOptions{MinLatency: latency, MaxLatency: latency})
		c := &config.Config{Cluster: 1, CacheID: 1, Epoch: 1, Shards: make([]config.Shard, 1)}
		lifeErr := NewLifeRecorder(b).Record(ctx, c)
		c.Epoch, c.Barred = 2, []ident.NodeName{"n1"}
		plannerErr := NewWriter(b).Write(ctx, c, nil, time.Now())
		began := time.Now()
		if err := errors.Join(lifeErr, plannerErr, CopyAccess(ctx, b, c)); err != nil || time.Since(began) > latency {
			t.Errorf("it gave %v after %v", err, time.Since(began))
		}
	})
}

// Releases up to 0.4.0 read versions 1 and 2, and their salvages leave a shard with any other alone.
func TestASealKeepsTheSalvagesOfOldReleasesOut(t *testing.T) {
	note := Mark{Pos: 1, At: 2}.Note(3)
	if note[0] <= 2 {
		t.Errorf("the note is %x", note)
	}
	for _, note[0] = range []byte{note[0], 2} {
		if mark, life, err := ParseNote(note); err != nil || mark != (Mark{1, 2}) || life != 3 {
			t.Errorf("the note %x gives %v and life %v: %v", note, mark, life, err)
		}
	}
}
