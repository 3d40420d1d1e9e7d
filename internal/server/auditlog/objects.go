// Package auditlog keeps the audit log in the bucket.
package auditlog

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/proto/event"
)

// An object is gzipped JSON, with one event on each line. Its key has the time at which it was stored, so no event in it is later.
const (
	// Prefix begins every key of the log.
	Prefix = "audit/"

	// mostSkew is how far the clocks of an event's node and of the one that stores it may differ.
	mostSkew    = 5 * time.Minute
	readsAtOnce = 32
	mostTries   = 8
	readTimeout = time.Minute
)

func keyAt(stored time.Time) string { return Prefix + stored.UTC().Format("2006/01/02/150405") }

func encode(events []event.Event) ([]byte, error) {
	var object bytes.Buffer
	packer := gzip.NewWriter(&object)
	lines := json.NewEncoder(packer)
	for _, e := range events {
		e.Time = e.Time.UTC()
		if err := lines.Encode(&e); err != nil {
			return nil, err
		}
	}
	err := packer.Close()
	return object.Bytes(), err
}

func decode(object []byte) (events []event.Event, _ error) {
	unpacker, err := gzip.NewReader(bytes.NewReader(object))
	if err != nil {
		return nil, err
	}
	for lines := json.NewDecoder(unpacker); ; {
		var e event.Event
		if err := lines.Decode(&e); errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return nil, err
		}
		events = append(events, e)
	}
}

// persist repeats a request a few times, since a search makes thousands and the store may throttle any.
func persist(ctx context.Context, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	pauses := retry.Backoff{First: 100 * time.Millisecond, Longest: 2 * time.Second}
	for tries := 1; ; tries++ {
		err := request(ctx)
		if err == nil || errors.Is(err, bucket.ErrDamaged) || errors.Is(err, bucket.ErrNotFound) || tries == mostTries || clock.Sleep(ctx, pauses.Next()) != nil {
			return err
		}
	}
}

// Keys lists the objects that may have events from a time on.
func Keys(ctx context.Context, b bucket.Bucket, since time.Time) (keys []string, _ error) {
	for after, more := keyAt(since.Add(-mostSkew)), true; more; {
		var page []bucket.Object
		var rest bool
		err := persist(ctx, func(ctx context.Context) (err error) {
			page, rest, err = b.List(ctx, Prefix, after)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("listing the audit log: %w", err)
		}
		for _, object := range page {
			keys, after = append(keys, object.Key), object.Key
		}
		more = rest
	}
	return keys, nil
}

// Read passes each event in some objects to visit, one at a time and in no order. It returns the keys of those that are damaged.
func Read(ctx context.Context, b bucket.Bucket, keys []string, visit func(*event.Event) error) (damaged []string, _ error) {
	turn := make(chan struct{}, 1) // It guards damaged and visit, which may wait for the cluster.
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	for _, key := range keys {
		reads.Go(func() error {
			var events []event.Event
			err := persist(ctx, func(ctx context.Context) (err error) {
				events, _, err = bucket.Read(ctx, b, key, decode)
				return err
			})
			turn <- struct{}{}
			defer func() { <-turn }()
			if errors.Is(err, bucket.ErrDamaged) {
				damaged = append(damaged, key)
			} else if err != nil && !errors.Is(err, bucket.ErrNotFound) { // The bucket's rules may just have expired it.
				return fmt.Errorf("reading %s: %w", key, err)
			}
			for i := range events {
				if err := visit(&events[i]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := reads.Wait()
	return damaged, err
}
