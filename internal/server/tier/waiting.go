package tier

import "context"

// Waiting is a store whose reads wait for the bucket. It is for a caller who has the store to itself.
type Waiting struct {
	ctx   context.Context
	store *Store
}

// Waiting returns a view of the store whose reads wait until ctx ends.
func (s *Store) Waiting(ctx context.Context) Waiting { return Waiting{ctx, s} }

// Get is as in Store.
func (w Waiting) Get(key string) (value []byte, _ error) {
	err := RetryWhileCold(w.ctx, func() (err error) {
		value, err = w.store.Get(key)
		return err
	})
	return value, err
}

// Scan is as in Store.
func (w Waiting) Scan(from, to string, fn func(key string, value []byte) bool) error {
	return RetryWhileCold(w.ctx, func() error {
		return w.store.Scan(from, to, func(key string, value []byte) bool {
			from = key + "\x00"
			return fn(key, value)
		})
	})
}

// Set puts a key's value, or deletes the key if the value is nil.
func (s *Store) Set(key string, value []byte) {
	if value == nil {
		s.Delete(key)
	} else {
		s.Put(key, value)
	}
}
