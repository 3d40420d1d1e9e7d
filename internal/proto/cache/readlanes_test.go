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
	lanes := func(reads int, each, rest time.Duration) int {
		var used map[wire.Lane]int
		for range 8 {
			used = map[wire.Lane]int{}
			now = now.Add(rest)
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
	const quick = time.Millisecond
	fast, few, slow, seldom := lanes(20, quick, quick), lanes(2, quick, quick), lanes(20, 20*quick, quick), lanes(20, quick, time.Minute)
	if fast != 1+wire.StreamLanes || few != 1 || slow != 1 || seldom != 1 {
		t.Errorf("many fast reads took %d lanes, two took %d, many slow ones %d, and a burst now and then %d", fast, few, slow, seldom)
	}
}
