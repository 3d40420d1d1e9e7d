package watermark

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/bucket"
	"github.com/shoal-fs/shoal/internal/config"
	"github.com/shoal-fs/shoal/internal/ident"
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
	if _, err := b.Put(ctx, Key(1), []byte("damaged"), bucket.Condition{}); err != nil {
		t.Fatal(err)
	}
	if marks := write(8).Shards[0].Marks; len(marks) != 7 {
		t.Errorf("after damage the marks are %v", marks)
	}
}

func TestOnlyAnObjectThatFailsAloneIsUnreadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, down := range []bool{false, true} {
			var u Unreadable
			b, failure := bucket.NewMemory(bucket.MemoryOptions{Down: down}), errors.New("500")
			atOnce := u.Lasts(t.Context(), b, "key", failure)
			time.Sleep(unreadableFor)
			if later := u.Lasts(t.Context(), b, "key", failure); atOnce || later == down {
				t.Errorf("with the store down (%v), it is given up at once (%v), and later (%v)", down, atOnce, later)
			}
		}
	})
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

func TestALedgerWhoseReadsHangIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWriter(hangingLedger{bucket.NewMemory(bucket.MemoryOptions{MinLatency: time.Millisecond, MaxLatency: 2 * time.Millisecond})})
		for began := time.Now(); time.Since(began) < 2*unreadableFor; {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			err := w.Write(ctx, &config.Config{Cluster: 1, Shards: make([]config.Shard, 1)}, nil, time.Now())
			if cancel(); err == nil {
				return
			}
		}
		t.Error("it was never replaced")
	})
}
