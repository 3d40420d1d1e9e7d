package cache

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// The link delivers one piece after another, and the client asks for more whenever it may.
func TestAFullLinksQueueIsShortOnAThinLinkToo(t *testing.T) {
	const piece = 64 << 10
	for bytesPerSecond, longest := range map[int]time.Duration{8 << 20: 550 * time.Millisecond, 128 << 20: 300 * time.Millisecond} {
		var f Inflow
		queued, perPiece := 0, time.Second*piece/time.Duration(bytesPerSecond)
		for now := clock.Instant(0); now < clock.Instant(5*time.Second); now = now.Add(perPiece) {
			for ; f.HasRoom(1<<30, now); queued++ {
				f.Begin(piece)
			}
			f.End(piece, piece, now)
			queued--
		}
		if wait := time.Duration(queued) * perPiece; wait < inflowTime || wait > longest {
			t.Errorf("at %d MiB a second a read waits for %v", bytesPerSecond>>20, wait)
		}
	}
}
