package journal

import (
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Readers keep a queue on the link, so each fetch takes long however few there are.
func TestAFlushThatChangesWaitForFetchesManyRecordsAtOnceOnACongestedNode(t *testing.T) {
	const records, roundTrip = 64, 80 * time.Millisecond
	for need, roundTrips := range map[Need]time.Duration{CanWait: records, Soon: records / 4, Now: records / 16} {
		apart.run(t, func(w *world) {
			first := w.takeover("o0", replicas)
			pos := first.Append([]byte("x"), make([]byte, 1000))
			w.check(first.Wait(w.within(time.Second), pos))
			next := w.handoff(first, "o1", spares)
			pick := func(need Need) error {
				_, err := next.Pick(ForFlush(w.within(time.Minute), func() Need { return need }), []ident.Pos{pos})
				return err
			}
			w.check(pick(need)) // It makes the connection.
			w.net.SetDelay(roundTrip/2, roundTrip/2)
			next.service.congestedUntil.Store(int64(next.service.clock.Now().Add(time.Hour)))
			var fetching errgroup.Group
			began := time.Now()
			for range records {
				fetching.Go(func() error { return pick(need) })
			}
			w.check(fetching.Wait())
			if took := time.Since(began); took/roundTrip < roundTrips || took/roundTrip > roundTrips+3 {
				t.Errorf("with need %d, the records took %v, and not about %d round trips", need, took, roundTrips)
			}
		})
	}
}

func TestTheFetchesOfFlushesMakeNoLongQueueOnAThinLink(t *testing.T) {
	const records, size = 48, 256 << 10
	apart.run(t, func(w *world) {
		first := w.takeover("o0", replicas)
		pos := first.Append([]byte("x"), make([]byte, size))
		w.check(first.Wait(w.within(time.Second), pos))
		next := w.handoff(first, "o1", spares)
		for _, name := range replicas {
			w.net.SetSpeed(name, 4*size)
		}
		var fetching errgroup.Group
		for range records {
			fetching.Go(func() error {
				_, err := next.Pick(ForFlush(w.within(time.Minute), func() Need { return Now }), []ident.Pos{pos})
				return err
			})
		}
		time.Sleep(4 * time.Second)
		began := time.Now()
		_, err := next.service.fetchRemote(w.within(time.Minute), fetchRequest{Segment: first.id, First: pos, Last: pos, Bytes: size}, nil)
		if w.check(err); time.Since(began) > 2*fetchQueueTime {
			t.Errorf("the copy of a segment has waited for %v behind them", time.Since(began))
		}
		w.check(fetching.Wait())
	})
}
