// Package usage records what each machine of a run does with its time, and tabulates that by phase.
package usage

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"time"
)

// Machine is the first line of a record. Each further line is a Sample.
type Machine struct {
	Name  string `json:"name"`
	Role  string `json:"role"`
	Cores int    `json:"cores"`
}

// Sample is what a machine has done since the sample before.
type Sample struct {
	At   time.Time     `json:"at"`
	Took time.Duration `json:"took_ns"`
	// Rise has how far each counter has risen, summed over the machine's processes.
	Rise map[string]float64 `json:"rise"`
	// Shards has how many each node serves, by the address of its metrics. A node that did not answer is absent.
	Shards     map[string]int  `json:"shards,omitempty"`
	RoundTrips []time.Duration `json:"round_trips_ns,omitempty"`
	Syncs      []time.Duration `json:"syncs_ns,omitempty"`
}

// counter is a figure that starts at zero with its source, which is the machine or one process.
type counter struct{ source, name string }

type reading map[counter]float64

// last holds each counter's latest value. It outlives a reading that missed a source.
type last reading

// rise returns how far the counters have risen, by name. One that has fallen belongs to a new process.
func (l last) rise(now reading) map[string]float64 {
	rise := map[string]float64{}
	for c, value := range now {
		by := value - l[c]
		if by < 0 {
			by = value
		}
		if l[c] = value; by > 0 {
			rise[c.name] += by
		}
	}
	for name, by := range rise {
		rise[name] = math.Round(by*1e4) / 1e4
	}
	return rise
}

// Recorder samples this machine.
type Recorder struct {
	Machine
	Every   time.Duration
	Metrics []string // the addresses at which this machine's nodes and mounts may serve theirs
	// RoundTrip and Sync are timed beside the load. Either may be nil.
	RoundTrip, Sync func() error
}

// Record writes a gzipped line of JSON for each sample, until ctx ends.
func (r *Recorder) Record(ctx context.Context, out io.Writer) error {
	zipped := gzip.NewWriter(out)
	lines := json.NewEncoder(zipped)
	roundTrips, syncs := startProbe(ctx, r.RoundTrip), startProbe(ctx, r.Sync)
	ticker := time.NewTicker(r.Every)
	defer ticker.Stop()
	seen, before := last{}, time.Time{}
	err := lines.Encode(r.Machine)
	for err == nil && ctx.Err() == nil {
		now, counters := time.Now(), reading{}
		err = counters.readMachine()
		shards := counters.readMetrics(ctx, r.Metrics)
		sample := Sample{At: now, Took: now.Sub(before), Rise: seen.rise(counters), Shards: shards, RoundTrips: roundTrips.take(), Syncs: syncs.take()}
		if !before.IsZero() && ctx.Err() == nil {
			err = errors.Join(err, lines.Encode(sample), zipped.Flush())
		}
		before = now
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	return errors.Join(err, zipped.Close())
}
