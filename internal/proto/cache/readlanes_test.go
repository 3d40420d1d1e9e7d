package cache

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/wire"
)

func TestLongReadsTakeMoreLanesOnlyUnderLoadAndWhileTheirNodeIsFast(t *testing.T) {
	const size = 1 << 20
	var l readLanes
	now := time.Now()
	// lanes has bursts of reads each take so long, and counts the lanes of the last.
	lanes := func(reads int, each time.Duration) int {
		var used map[wire.Lane]int
		for range 2 {
			used = map[wire.Lane]int{}
			now = now.Add(time.Minute)
			for range reads {
				used[l.enter(size, now)]++
			}
			for lane, count := range used {
				for range count {
					now = now.Add(each)
					l.leave(lane, size, size, now)
				}
			}
		}
		return len(used)
	}
	if fast, few, slow := lanes(20, time.Millisecond), lanes(2, time.Millisecond), lanes(20, 20*time.Millisecond); fast != 1+wire.WideLanes || few != 1 || slow != 1 {
		t.Errorf("many fast reads took %d lanes, two took %d, and many slow ones %d", fast, few, slow)
	}
}
