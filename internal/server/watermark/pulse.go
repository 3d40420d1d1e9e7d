package watermark

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// Every node that has joined overwrites a small object of its own, its pulse, whether or not it hears any other. So a
// command that is about to give a journal up can see that the node runs, though it reaches only the bucket.

const (
	// silentFor is how long a pulse must stay the same to show that its node does not run, or cannot reach the bucket.
	silentFor    = 3 * Every
	pulsesAtOnce = 32

	// While the store throttles, pulses must not take the PUTs that flushes need. A pulse may then say that its node will
	// rest for RestFor, and must stay the same for restingSilentFor.
	RestFor          = 7 * Every
	restingSilentFor = RestFor + 8*Every
	restingMark      = " resting\n"
)

func pulsePrefix(cluster ident.Cluster) string { return Key(cluster) + "-" }

// Beat overwrites a node's pulse. If it succeeds with rest set, the next is due after RestFor, and otherwise after Every.
func Beat(ctx context.Context, b bucket.Bucket, cluster ident.Cluster, name ident.NodeName, volume ident.Volume, random *rand.Rand, rest bool) error {
	ending := "\n"
	if rest {
		ending = restingMark
	}
	_, err := b.Put(ctx, pulsePrefix(cluster)+string(name), fmt.Appendf(nil, "%v %016x%s", volume, random.Uint64(), ending), bucket.Always)
	return err
}

// Probe reads a node's own pulse, to learn without a PUT whether the store answers.
func Probe(ctx context.Context, b bucket.Bucket, cluster ident.Cluster, name ident.NodeName) error {
	_, _, err := b.Get(ctx, pulsePrefix(cluster)+string(name), bucket.Range{})
	return err
}

// Pulses is a reading of the nodes' pulses.
type Pulses struct {
	store   *config.Store
	cluster ident.Cluster
	only    []ident.NodeName
	at      time.Time
	wait    time.Duration // from then until a pulse that is the same is silent
	seen    map[ident.NodeName]pulse
}

type pulse struct {
	etag   bucket.ETag
	volume string
}

// ReadPulses reads those of the named nodes, or with no name those of all that have ever joined.
func ReadPulses(ctx context.Context, store *config.Store, cluster ident.Cluster, only ...ident.NodeName) (*Pulses, error) {
	return readPulses(ctx, store, cluster, only, nil)
}

// readPulses also reads the pulses that are known, so that a listing which lacks them does not silence their nodes.
func readPulses(ctx context.Context, store *config.Store, cluster ident.Cluster, only, known []ident.NodeName) (*Pulses, error) {
	p, names := &Pulses{store: store, cluster: cluster, only: only, wait: silentFor, seen: map[ident.NodeName]pulse{}}, slices.Concat(only, known)
	for after, more := "", len(only) == 0; more; {
		page, goesOn, err := store.List(ctx, pulsePrefix(cluster), after)
		if err != nil {
			return nil, fmt.Errorf("looking for signs of running nodes: %w", err)
		}
		for _, object := range page {
			after, names = object.Key, append(names, ident.NodeName(strings.TrimPrefix(object.Key, pulsePrefix(cluster))))
		}
		more = goesOn
	}
	var mu sync.Mutex
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(pulsesAtOnce)
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		group.Go(func() error {
			body, etag, err := store.Get(reading, pulsePrefix(cluster)+string(name))
			if errors.Is(err, bucket.ErrNotFound) {
				return nil
			} else if err != nil {
				return fmt.Errorf("looking for signs that node %s runs: %w; if only %s fails, delete it: a node that runs writes it again",
					name, err, pulsePrefix(cluster)+string(name))
			}
			volume, _, _ := strings.Cut(string(body), " ")
			mu.Lock()
			defer mu.Unlock()
			if p.seen[name] = (pulse{etag, volume}); strings.HasSuffix(string(body), restingMark) {
				p.wait = restingSilentFor
			}
			return nil
		})
	}
	err := group.Wait()
	p.at = time.Now()
	return p, err
}

// Beating waits until the reading is old enough, and returns the nodes that have run since, each with its volume as text.
func (p *Pulses) Beating(ctx context.Context) (map[ident.NodeName]string, error) {
	if err := clock.Sleep(ctx, time.Until(p.at.Add(p.wait))); err != nil {
		return nil, err
	}
	now, err := readPulses(ctx, p.store, p.cluster, p.only, slices.Collect(maps.Keys(p.seen)))
	if err != nil {
		return nil, err
	}
	beating := map[ident.NodeName]string{}
	for name, seen := range now.seen {
		if seen.etag != p.seen[name].etag {
			beating[name] = seen.volume
		}
	}
	return beating, nil
}
