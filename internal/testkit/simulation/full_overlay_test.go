package simulation_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The limits are shrunk, so that a few writes take a flush many commits, and a few creates fill the overlay.
func TestAFullOverlayDoesNotWaitForAFlushOnASlowOwner(t *testing.T) {
	small := map[string]int64{"keys in a batch of background work": 2, "bytes of a full overlay": 12 << 10}
	for _, l := range limit.All() {
		if to := small[l.String()]; to != 0 {
			defer l.Shrink(to)()
		}
	}
	inWorld(t, simcluster.Options{Seed: 1, Shards: 1, FlushAfter: time.Second}, func(w world) {
		writer, owner := w.client("writer"), w.owner(ident.Root)
		log := w.newFile(writer, ident.Root, "log", 10)
		for range 70 {
			w.must(log.append(w.ctx, writer, 10))
		}
		for _, other := range w.nodesBut(owner) {
			w.Net.SetLinkDelay(owner, other, 400*time.Millisecond, 400*time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		var creates []func() error
		for i := range 200 {
			creates = append(creates, background(func() error {
				began := time.Now()
				w.create(writer, ident.Root, fmt.Sprint(i), syscall.S_IFREG)
				if took := time.Since(began); took > 10*time.Second {
					return fmt.Errorf("a create took %v", took)
				}
				return nil
			}))
		}
		var failure error
		for _, created := range creates {
			if err := created(); err != nil {
				failure = err
			}
		}
		w.must(failure)
	})
}
