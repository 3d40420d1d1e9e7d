package wire

// LaneLoads has the bytes that are under way in each lane to one node.
type LaneLoads [Wide + WideLanes]int

// Lightest returns the first of Bulk and the wide lanes that is not full, so that no more are dialled than are needed. If all
// are, it returns the wide lane with the least.
func (l *LaneLoads) Lightest(fullAt int) Lane {
	if l[Bulk] < fullAt {
		return Bulk
	}
	best := Wide
	for lane := best + 1; int(lane) < len(l) && l[best] >= fullAt; lane++ {
		if l[lane] < l[best] {
			best = lane
		}
	}
	return best
}
