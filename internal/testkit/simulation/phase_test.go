package simulation_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The watchers tick at about 119 ms into each quarter of a second. Their polls are then under way as the refusal comes.
func TestAPlannerThatIsKilledJustBeforeATickIsReplacedAtOnce(t *testing.T) {
	t.Parallel()
	const tick = 250 * time.Millisecond
	for phase := 111500 * time.Microsecond; phase < 113500*time.Microsecond; phase += 200 * time.Microsecond {
		t.Run(phase.String(), func(t *testing.T) {
			t.Parallel()
			inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 6}, func(w world) {
				writer, victim := w.client("writer"), w.config().BySeniority()[0].Name
				var dir ident.Ino
				for i := 0; dir == 0 || w.owner(dir) != string(victim); i++ {
					dir = w.create(writer, ident.Root, fmt.Sprint(i), syscall.S_IFDIR)
				}
				f, reader := w.newFile(writer, dir, "f", 1000), w.client("reader")
				time.Sleep(time.Until(time.Now().Truncate(tick).Add(5*tick + phase)))
				w.Crash(simcluster.Target(victim), true)()
				killed := time.Now()
				if w.must(f.check(w.ctx, reader)); time.Since(killed) > tick {
					w.Errorf("a read took %v at %v", time.Since(killed), phase)
				}
			})
		})
	}
}
