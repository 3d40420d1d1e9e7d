package journal

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// farLog is a readAhead before a replica that takes a second to send ten records.
type farLog struct {
	readAhead
	fetches, sent atomic.Int32
	failing       ident.Pos
}

var errFar = errors.New("the replica has gone")

func (f *farLog) expect(ctx context.Context, shard ident.Shard, pos ident.Pos) error {
	record, err := f.read(ctx, shard, pos, func(before ident.Pos) (records []volume.Record, _ error) {
		f.fetches.Add(1)
		if time.Sleep(time.Second); pos == f.failing {
			return nil, errFar
		}
		for i := range min(10, before-pos) {
			f.sent.Add(1)
			records = append(records, volume.Record{Payload: fmt.Append(nil, shard, pos+i)})
		}
		return records, nil
	})
	if err == nil && string(record.Payload) != fmt.Sprint(shard, pos) {
		return fmt.Errorf("position %d of shard %d gave %q", pos, shard, record.Payload)
	}
	return err
}

func TestReadAhead(t *testing.T) {
	type read struct {
		shard ident.Shard
		pos   ident.Pos
		err   error
	}
	for name, test := range map[string]struct {
		apart   time.Duration
		reads   []read
		fetches int32
	}{
		"a stretch is kept":              {time.Minute, []read{{0, 1, nil}, {0, 10, nil}, {0, 1, nil}, {0, 11, nil}}, 2},
		"shards are apart":               {time.Minute, []read{{0, 1, nil}, {1, 2, nil}}, 2},
		"neighbours share a fetch":       {time.Millisecond, []read{{0, 1, nil}, {0, 2, nil}, {0, 10, nil}, {1, 2, nil}}, 2},
		"a fetch falls short":            {time.Millisecond, []read{{0, 1, nil}, {0, 12, nil}}, 2},
		"a failure is the fetcher's own": {time.Millisecond, []read{{0, 50, errFar}, {0, 51, nil}}, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := &farLog{failing: 50}
			var reading sync.WaitGroup
			for _, r := range test.reads {
				reading.Go(func() {
					if err := f.expect(t.Context(), r.shard, r.pos); !errors.Is(err, r.err) {
						t.Errorf("%s: %v", name, err)
					}
				})
				time.Sleep(test.apart)
			}
			if reading.Wait(); f.fetches.Load() != test.fetches || len(f.fetching) > 0 {
				t.Errorf("%s: %d fetches, and %d still noted", name, f.fetches.Load(), len(f.fetching))
			}
		})
	}
}

func TestWaitForANeighboursFetchEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var f farLog
		first := make(chan error)
		go func() { first <- f.expect(t.Context(), 0, 1) }()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if err := f.expect(ctx, 0, 2); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the wait gave %v", err)
		}
		if err := <-first; err != nil {
			t.Error(err)
		}
	})
}

func TestRecordsReadBackwardsTravelOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var f farLog
		var reading sync.WaitGroup
		for pos := ident.Pos(31); pos > 1; pos -= 3 {
			reading.Go(func() {
				if err := f.expect(t.Context(), 0, pos); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(time.Second / 2)
		}
		if reading.Wait(); f.sent.Load() != 37 {
			t.Errorf("%d records were sent, of the 37 from 4 to 40", f.sent.Load())
		}
	})
}

func TestRecordsThatWereReadAheadAreFreedAfterAWhile(t *testing.T) {
	t.Parallel()
	apart.run(t, func(w *world) {
		first := w.takeover("o0", replicas)
		pos := w.write(first, "a")
		w.write(first, "b")
		s := w.handoff(first, "o1", spares).service
		must(s.Payload(w.within(time.Second), 0, pos))
		kept := func() bool {
			s.readAhead.mu.Lock()
			defer s.readAhead.mu.Unlock()
			return s.readAhead.kept[0].records != nil
		}
		if time.Sleep(readAheadFor - time.Second); !kept() {
			t.Error("the records were freed early")
		}
		if time.Sleep(2 * time.Second); kept() {
			t.Error("the records are still kept")
		}
	})
}
