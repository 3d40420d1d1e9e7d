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
