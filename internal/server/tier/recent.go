package tier

// Recent is a map of only what has been set since a store's runs were written, so it is never cold.
type Recent struct{ changes overlays }

// Digest returns the one that was written with the store's runs, if any, and what has changed since. It needs the
// shard's lock, and so does the result.
func (s *Store) Digest() (digest []byte, since Recent) {
	base := s.base.Load()
	return base.Digest, Recent{append(overlays{s.active}, base.frozen...)}
}

// Get returns a key's value, or nil.
func (r Recent) Get(key string) (value []byte, err error) {
	err = r.Scan(key, key+"\x00", func(_ string, found []byte) bool {
		value = found
		return false
	})
	return value, err
}

// Scan is like the store's.
func (r Recent) Scan(from, to string, fn func(key string, value []byte) bool) error {
	return r.changes.cursor(from).each(to, func(e entry) bool { return len(e.value) == 0 || fn(e.key, e.value) })
}
