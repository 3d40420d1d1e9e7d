package journal

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Each header names up to three keys. Most are of a few that keep being overwritten, and the rest are written only once.
func TestASuccessorReplaysLittleOfALongLogAndGetsTheSameState(t *testing.T) {
	const rounds, unsifted = 4, 10
	records := int(leastSifted.Value()) / 2
	keys := func(header []byte, each func(string)) error {
		for _, key := range strings.Fields(string(header))[1:] {
			each(key)
		}
		return nil
	}
	for name, test := range map[string]struct {
		room        int64
		least, most int
	}{
		"there is room": {1 << 20, 0, records / 10},
		"it runs out":   {1, records, rounds * records},
	} {
		apart.run(t, func(w *world) {
			first, random := w.takeover("r0", replicas), ident.SeededRandom(1)
			w.report(first)
			steer(first, true)
			want := map[string]ident.Pos{}
			write := func(count int) {
				for i := range count {
					header := fmt.Sprint(i)
					for range random.IntN(4) {
						header += fmt.Sprint(" ", random.IntN(50))
					}
					if random.IntN(100) == 0 {
						header += fmt.Sprint(" once", len(want))
					}
					pos := first.Append([]byte(header), nil)
					w.check(keys([]byte(header), func(key string) { want[key] = pos }))
					if i%1000 == 0 || i == count-1 {
						w.check(first.Wait(w.within(time.Minute), pos))
					}
				}
			}
			for range rounds {
				write(records)
				time.Sleep(time.Second)
				w.nodes["r1"].Sift(keys, test.room)
			}
			write(unsifted)
			w.kill("r0")
			got, replayed := map[string]ident.Pos{}, 0
			w.check(w.wake().Replay(w.within(time.Minute), func(pos ident.Pos, header []byte) error {
				replayed++
				return keys(header, func(key string) { got[key] = pos })
			}))
			if !maps.Equal(got, want) {
				t.Errorf("%s: the successor has %v, and not %v", name, got, want)
			}
			if replayed < test.least || replayed > test.most {
				t.Errorf("%s: %d of %d records were replayed", name, replayed, rounds*records)
			}
		})
	}
}
