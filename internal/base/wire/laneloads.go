package wire

// Lightest takes the bytes that are under way in some lanes to one node. It returns the index of the first that is not full, so
// that no more are dialled than are needed, or else of the one with the least.
func Lightest(loads []int, fullAt int) (best int) {
	for i := 1; i < len(loads) && loads[best] >= fullAt; i++ {
		if loads[i] < loads[best] {
			best = i
		}
	}
	return best
}
