package journal

import (
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Readers keep a queue on the link, so each fetch takes long however few there are.
func TestAFlushThatChangesWaitForFetchesManyRecordsAtOnceOnACongestedNode(t *testing.T) {
	const records, roundTrip = 32, 80 * time.Millisecond
	for need, roundTrips := range map[Need]time.Duration{CanWait: records, Soon: records / 4, Now: 1} {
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
			if took := time.Since(began); took/roundTrip != roundTrips {
				t.Errorf("with need %d, the records took %v, and not %d round trips", need, took, roundTrips)
			}
		})
	}
}
