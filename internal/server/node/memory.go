package node

import "cmp"

const (
	// LeastMemory is what a node needs beside its cache of file data.
	LeastMemory = 512 << 20

	leaseBytes = 90
)

// FitMemory sizes the caches and tables for a heap. A cache of file data that has been given a size keeps it. What is
// not shared out here is for writes on their way, and for garbage.
func (o *Options) FitMemory(heap int64) {
	o.Cache.MemoryBytes = cmp.Or(o.Cache.MemoryBytes, heap/6)
	rest := max(heap-o.Cache.MemoryBytes, LeastMemory)
	o.MetadataBytes, o.MaxLeases = rest/4, int(rest/8/leaseBytes)
	o.BacklogBytes = (heap - min(o.Cache.MemoryBytes, heap/2)) / 8
	o.AuditBytes, o.JobBytes = o.BacklogBytes, 3*o.BacklogBytes
}
