package config

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

// ErrUnconditional means that the object store cannot keep the configuration safe.
var ErrUnconditional = errors.New("the object store does not honour conditional PUTs, which Shoal needs for its safety")

const probeRacers = 8

// Probe proves, on an object of its own, that the bucket accepts a true condition, refuses a false one, and lets only
// one of several simultaneous writers win. It judges by what it reads back, so a lost reply does not mislead it.
func (s *Store) Probe(ctx context.Context) (err error) {
	key := fmt.Sprintf("%s%016x", ProbePrefix, s.random.Uint64())
	defer func() {
		if failure := s.Remove(ctx, key); failure != nil && err == nil {
			err = fmt.Errorf("the bucket does not let Shoal delete objects: %w", failure)
		}
	}()
	created, err := s.race(ctx, key, "If-None-Match", bucket.IfAbsent)
	if err != nil {
		return err
	}
	if err := s.refused(ctx, key, "If-None-Match on an existing object", bucket.IfAbsent); err != nil {
		return err
	}
	if _, err := s.race(ctx, key, "If-Match", bucket.IfMatch(created)); err != nil {
		return err
	}
	return s.refused(ctx, key, "If-Match with an outdated ETag", bucket.IfMatch(created))
}

// Remove deletes a small object.
func (s *Store) Remove(ctx context.Context, key string) error {
	for try := 1; ; try++ {
		once, cancel := context.WithTimeout(ctx, requestTimeout)
		err := s.bucket.Delete(once, []string{key})
		cancel()
		if err == nil || errors.Is(err, bucket.ErrDenied) {
			return err
		}
		if err := s.pause(ctx, try, err); err != nil {
			return err
		}
	}
}

// race sends several PUTs under one true condition, and returns the ETag of the one that landed.
func (s *Store) race(ctx context.Context, key, header string, only bucket.Condition) (bucket.ETag, error) {
	body := func(racer int) []byte { return fmt.Appendf(nil, "%s %d", header, racer) }
	accepted := make([]bool, probeRacers)
	for try := 1; ; try++ {
		failures := make([]error, probeRacers)
		var racers sync.WaitGroup
		for i := range failures {
			racers.Go(func() {
				_, failures[i] = s.put(ctx, key, body(i), only)
				accepted[i] = accepted[i] || failures[i] == nil
			})
		}
		racers.Wait()
		data, etag, err := s.Get(ctx, key)
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return "", err
		}
		for i := range accepted {
			if accepted[i] && !bytes.Equal(data, body(i)) {
				return "", fmt.Errorf("%w: it accepted more than one of %d simultaneous PUTs with %s, or lost the one it accepted",
					ErrUnconditional, probeRacers, header)
			}
		}
		if bytes.HasPrefix(data, []byte(header)) {
			return etag, nil
		}
		if try == requestTries && errors.Is(failures[0], bucket.ErrCondition) {
			return "", fmt.Errorf("%w: it refuses a PUT whose %s is true", ErrUnconditional, header)
		}
		if err := s.pause(ctx, try, failures[0]); err != nil {
			return "", err
		}
	}
}

// refused checks that a PUT under a false condition fails as such, and changes nothing.
func (s *Store) refused(ctx context.Context, key, what string, only bucket.Condition) error {
	body := []byte("must not land")
	for try := 1; ; try++ {
		_, failure := s.put(ctx, key, body, only)
		data, _, err := s.Get(ctx, key)
		switch {
		case err != nil:
			return err
		case failure == nil || bytes.Equal(data, body):
			return fmt.Errorf("%w: it accepted %s", ErrUnconditional, what)
		case errors.Is(failure, bucket.ErrCondition):
			return nil
		}
		if err := s.pause(ctx, try, failure); err != nil {
			return err
		}
	}
}
