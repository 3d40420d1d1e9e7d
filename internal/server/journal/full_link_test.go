package journal

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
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
		write := func(from ident.Client) {
			release := must(l.Admit(ctx, from, size))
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
		if busy.Wait(); time.Since(began) > 7*time.Second {
			t.Errorf("a queue of 4 s held a write for %v", time.Since(began))
		}
		over.Store(true)
		quiet.Wait()
	})
}
