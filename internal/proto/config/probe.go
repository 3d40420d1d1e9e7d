package config

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

// ErrUnconditional means that the object store cannot keep the configuration safe.
var ErrUnconditional = errors.New("the object store does not honour conditional PUTs, which Shoal needs for its safety")

var errUndeletable = errors.New("the bucket does not let Shoal delete objects")

const probeRacers = 8

// Probe proves, on objects of its own, all that Shoal needs of a bucket: atomic conditional PUTs, whole listings in the order
// of the keys, and deletes. It judges by what it reads back, so a lost reply does not mislead it.
func (s *Store) Probe(ctx context.Context) error {
	prefix := fmt.Sprintf("%s%016x-", ProbePrefix, s.random.Uint64())
	written := []string{prefix + "b", prefix + "c", prefix + "a"} // A listing by age is in order neither way round.
	tried, err := 1, s.probeConditions(ctx, written[0])
	for ; err == nil && tried < len(written); tried++ {
		err = s.Put(ctx, written[tried], []byte("Shoal tests the bucket with this object.\n"), bucket.Always)
	}
	if sorted := slices.Sorted(slices.Values(written)); err == nil {
		err = cmp.Or(s.probeListing(ctx, prefix, "", sorted), s.probeListing(ctx, prefix, sorted[0], sorted[1:]))
	}
	if err == nil {
		s.unprobed.Store(false)
	}
	if ctx.Err() != nil { // No delete could be sent now, and what is left means nothing.
		return context.Cause(ctx)
	}
	if failure := s.Remove(ctx, written[:tried]...); failure != nil && err == nil {
		err = fmt.Errorf("%w: %w", errUndeletable, failure)
	}
	return err
}

// ProbeForWrites is Probe for a command that can do without deletes. It asks nothing once the bucket has passed, nor for a node.
func (s *Store) ProbeForWrites(ctx context.Context) error {
	if !s.unprobed.Load() {
		return nil
	}
	if err := s.Probe(ctx); !errors.Is(err, errUndeletable) {
		return err
	}
	return nil
}

// probeListing checks that a listing has exactly some keys, in their order.
func (s *Store) probeListing(ctx context.Context, prefix, after string, want []string) error {
	for try := 1; ; try++ {
		var listed []string
		for key, err := range s.Keys(ctx, prefix, after) {
			if err != nil {
				return err
			} else if listed = append(listed, key); len(listed) > len(want) {
				break
			}
		}
		if slices.Equal(listed, want) {
			return nil
		}
		failure := bucket.ErrUnordered
		if len(listed) < len(want) && slices.IsSorted(listed) {
			failure = "the store does not list objects that it has accepted, which Shoal needs for its safety: check any proxy, or use another store"
		}
		if err := s.pause(ctx, try, failure); err != nil {
			return err
		}
	}
}

// probeConditions checks that the bucket accepts a true condition, refuses a false one, and lets only one of several writers win.
func (s *Store) probeConditions(ctx context.Context, key string) error {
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

// Remove deletes a few small objects.
func (s *Store) Remove(ctx context.Context, keys ...string) error {
	for try := 1; ; try++ {
		once, cancel := context.WithTimeout(ctx, requestTimeout)
		err := s.bucket.Delete(once, keys)
		cancel()
		if err == nil || errors.Is(err, bucket.ErrDenied) {
			return err
		}
		if err := s.pause(ctx, try, err); err != nil {
			return err
		}
	}
}

// probeBody ends with a checksum, so that damage on the way cannot make one body of another.
func probeBody(text string) []byte { return fmt.Appendf(nil, "%s\n%016x", text, xxh3.HashString(text)) }

// readBack is Get for a probeBody, and passes over damaged replies.
func (s *Store) readBack(ctx context.Context, key string) ([]byte, bucket.ETag, error) {
	for range requestTries * requestTries {
		data, etag, err := s.Get(ctx, key)
		if text, _, _ := bytes.Cut(data, []byte("\n")); err != nil || bytes.Equal(data, probeBody(string(text))) {
			return data, etag, err
		}
	}
	return nil, "", errors.New("the store returns other bytes than it was given: check the network, and any proxy")
}

// race sends several PUTs under one true condition, and returns the ETag of the one that landed.
func (s *Store) race(ctx context.Context, key, header string, only bucket.Condition) (bucket.ETag, error) {
	body := func(racer int) []byte { return probeBody(fmt.Sprint(header, " ", racer)) }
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
		data, etag, err := s.readBack(ctx, key)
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
	body := probeBody("must not land")
	for try := 1; ; try++ {
		_, failure := s.put(ctx, key, body, only)
		data, _, err := s.readBack(ctx, key)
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
