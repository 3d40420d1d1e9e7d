package volume

// Probe is SyncThen that reaches the disk even if nothing else waits for it. What it writes is an empty record of no
// stream, which a restart passes over.
func (v *Volume) Probe(done func(error)) {
	v.mu.Lock()
	if v.err == nil && v.synced == v.enqueued {
		v.enqueue(queued{kind: kindData, stream: &stream{dropped: true}})
	}
	v.mu.Unlock()
	v.SyncThen(done)
}

// OnlyProbes reports whether a File.Write has a probe and nothing else, for tests that wait for a real one.
func OnlyProbes(parts [][]byte) bool {
	if len(parts) != 1 || len(parts[0]) < frameSize {
		return false
	}
	e, ok := decodeEntry(parts[0])
	return ok && e.kind == kindData && e.pos == 0 && allZero(parts[0][frameSize:])
}
