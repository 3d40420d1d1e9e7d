package journal

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

func TestAFetchWhoseBytesArriveIsNeitherHedgedNorRepeated(t *testing.T) {
	const size = 256 << 10
	apart.run(t, func(w *world) {
		first := w.takeover("o0", replicas)
		pos := first.Append([]byte("x"), make([]byte, size))
		w.check(first.Wait(w.within(time.Second), pos))
		next := w.handoff(first, "o1", spares)
		sent := func() (bytes int) {
			for _, name := range replicas {
				bytes += w.net.Sent(name).Bytes
			}
			return bytes
		}
		for _, name := range replicas {
			w.net.SetSpeed(name, 2*size)
		}
		const readers = 16 // The last waits for longer than callTimeout.
		before, ctx, failures := sent(), w.within(time.Minute), make(chan error)
		for range readers {
			go func() {
				_, err := next.Pick(ctx, []ident.Pos{pos})
				failures <- err
			}()
		}
		for range readers {
			if err := <-failures; err != nil {
				t.Error(err)
			}
		}
		if times := float64(sent()-before) / (readers * size); times > 1.2 {
			t.Errorf("each record was sent %.1f times", times)
		}
		if !next.service.Congested() {
			t.Error("reads are late, and flushes do not give way")
		}
	})
}

// The busy client's writes come first, and each of the quiet ones keeps one in flight.
func TestOnAFullLinkNoWriteIsPassedForLong(t *testing.T) {
	const size, writes = 256 << 10, 12
	apart.run(t, func(w *world) {
		l := w.takeover("o0", replicas)
		w.net.SetSpeed("o0", 4*size)
		ctx, began := w.within(time.Minute), time.Now()
		var lastOfBusy, firstOfLate atomic.Int64 // times of admission
		write := func(from ident.Client) {
			late := time.Since(began) > min(longestPassed, 2*time.Second)
			release := must(l.Admit(ctx, from, size))
			if now := int64(time.Since(began)); from == 1 {
				lastOfBusy.Store(now)
			} else if late {
				firstOfLate.CompareAndSwap(0, now)
			}
			pos := l.Append([]byte("x"), make([]byte, size))
			release()
			w.check(l.Wait(ctx, pos))
		}
		var busy, quiet sync.WaitGroup
		var over atomic.Bool
		for range writes {
			busy.Go(func() { write(1) })
		}
		for client := range ident.Client(4) {
			quiet.Go(func() {
				for !over.Load() {
					write(2 + client)
				}
			})
		}
		busy.Wait()
		over.Store(true)
		if quiet.Wait(); firstOfLate.Load() < lastOfBusy.Load() {
			t.Errorf("a newcomer was admitted after %v, and an overdue write after %v", time.Duration(firstOfLate.Load()), time.Duration(lastOfBusy.Load()))
		}
	})
}

// The writes come 100 ms apart, and each is named by its place in the order of age.
func TestWritesThatHaveWaitedElsewhereAreAdmittedByAge(t *testing.T) {
	apart.run(t, func(w *world) {
		l := w.takeover("o0", replicas)
		time.Sleep(time.Minute)
		ctx, unblock := w.within(time.Minute), must(l.Admit(w.within(time.Second), 1, volume.MaxPayload))
		admitted := make(chan int, 6)
		for i, c := range []struct {
			place  int
			waited time.Duration
		}{{3, 0}, {5, 0}, {2, 2 * time.Second}, {1, 5 * time.Second}, {4, 350 * time.Millisecond}, {0, -1}} {
			ctx, from := ctx, ident.Client(2+i)
			if c.waited > 0 {
				ctx = WaitingSince(ctx, l.service.clock.Now().Add(-c.waited))
			} else if c.waited < 0 {
				from = 0
			}
			go func() {
				defer must(l.Admit(ctx, from, volume.MaxPayload))()
				admitted <- c.place
			}()
			time.Sleep(100 * time.Millisecond)
		}
		unblock()
		for want := range cap(admitted) {
			if got := <-admitted; got != want {
				t.Errorf("write %d was admitted in place %d", got, want)
			}
		}
	})
}
