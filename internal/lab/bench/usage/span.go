package usage

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Record is all the samples of one machine, in order.
type Record struct {
	Machine
	Samples []Sample
}

// Read reads what a Recorder wrote. If that was killed, the record ends with its last whole sample.
func Read(in io.Reader) (*Record, error) {
	zipped, err := gzip.NewReader(in)
	if err != nil {
		return nil, err
	}
	record, lines := &Record{}, json.NewDecoder(zipped)
	if err := lines.Decode(&record.Machine); err != nil {
		return nil, err
	} else if record.Cores <= 0 {
		return nil, errors.New("it is not a machine's record")
	}
	for {
		var sample Sample
		if err := lines.Decode(&sample); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return record, nil
		} else if err != nil {
			return nil, err
		}
		record.Samples = append(record.Samples, sample)
	}
}

// Span is the sum of some samples, of one machine or several.
type Span struct {
	seconds, coreSeconds float64
	rise                 map[string]float64
	RoundTrips, Syncs    []time.Duration
}

func (r *Record) between(from, to time.Time) []Sample {
	after := func(t time.Time) int {
		i, _ := slices.BinarySearchFunc(r.Samples, t, func(s Sample, t time.Time) int { return cmp.Or(s.At.Compare(t), -1) })
		return i
	}
	return r.Samples[after(from):max(after(from), after(to))]
}

// Sum adds up the samples that ended after from, and no later than to.
func Sum(records []*Record, from, to time.Time) *Span {
	s := &Span{rise: map[string]float64{}}
	for _, record := range records {
		for _, sample := range record.between(from, to) {
			s.seconds += sample.Took.Seconds()
			s.coreSeconds += sample.Took.Seconds() * float64(record.Cores)
			s.RoundTrips, s.Syncs = append(s.RoundTrips, sample.RoundTrips...), append(s.Syncs, sample.Syncs...)
			for name, by := range sample.Rise {
				s.rise[name] += by
			}
		}
	}
	return s
}

func over(amount, whole float64) float64 {
	if whole == 0 {
		return 0
	}
	return amount / whole
}

// Busy is the share of the processors' time in which they worked.
func (s *Span) Busy() float64 { return over(s.rise[cpuBusy], s.coreSeconds) }

// Stolen is the share that the host kept from them.
func (s *Span) Stolen() float64 { return over(s.rise[cpuStolen], s.coreSeconds) }

// Shoal is the share that nodes and mounts took.
func (s *Span) Shoal() float64 {
	return over(s.rise[cpuOf+"node"]+s.rise[cpuOf+"mount"], s.coreSeconds)
}

// busiest returns the rate of the device that has the highest. A tunnel's bytes pass several devices, so they do not add up.
func (s *Span) busiest(prefix string) (most float64) {
	for name, by := range s.rise {
		if device, ok := strings.CutPrefix(name, prefix); ok && device != "lo" {
			most = max(most, by)
		}
	}
	return over(most, s.seconds)
}

// Sent is a machine's bytes a second.
func (s *Span) Sent() float64 { return s.busiest(bytesSent) }

// Received is a machine's bytes a second.
func (s *Span) Received() float64 { return s.busiest(bytesTaken) }

// Packets are those that a machine sent in a second.
func (s *Span) Packets() float64 { return s.busiest(packetsSent) }

// DiskBusy is the share of the time in which a machine's disk had work.
func (s *Span) DiskBusy() float64 { return s.busiest(diskBusy) }

// DiskWritten is a machine's bytes a second.
func (s *Span) DiskWritten() float64 { return s.busiest(diskWritten) }

// labelled returns the figures whose names go from before to after, by what is between.
func (s *Span) labelled(before, after string) map[string]float64 {
	figures := map[string]float64{}
	for name, by := range s.rise {
		if rest, ok := strings.CutPrefix(name, before); ok && strings.HasSuffix(rest, after) {
			figures[strings.TrimSuffix(rest, after)] = by
		}
	}
	return figures
}

// Calls describes one kind of call. Its percentiles are read off a histogram, and are rough.
type Calls struct {
	Name            string
	Count           float64
	Total, P50, P99 time.Duration
	// Stages divide Total, for a node's calls.
	Stages map[string]time.Duration
}

func seconds(x float64) time.Duration { return time.Duration(x * float64(time.Second)) }

func (s *Span) calls(histogram, label, name string, total float64) Calls {
	calls := Calls{Name: name, Total: seconds(total), Count: s.rise[fmt.Sprintf("%s_count{%s=%q}", histogram, label, name)]}
	upTo := map[float64]float64{}
	for edge := range s.labelled(histogram+`_bucket{le="`, `"}`) { // Other calls have the edges at which these count none.
		text, _, _ := strings.Cut(edge, `"`)
		bound, _ := strconv.ParseFloat(text, 64) // The recorder has formatted it.
		upTo[bound] = s.rise[fmt.Sprintf("%s_bucket{le=%q, %s=%q}", histogram, text, label, name)]
	}
	calls.P50, calls.P99 = quantile(upTo, calls.Count/2), quantile(upTo, calls.Count*0.99)
	return calls
}

// quantile reads along a straight line within a bucket, as Prometheus does.
func quantile(upTo map[float64]float64, rank float64) time.Duration {
	var low, below float64
	for _, high := range slices.Sorted(maps.Keys(upTo)) {
		if upTo[high] >= rank && !math.IsInf(high, 1) {
			return seconds(low + (high-low)*over(rank-below, upTo[high]-below))
		} else if upTo[high] < rank {
			low, below = high, upTo[high]
		}
	}
	return seconds(low)
}

func longestFirst(all []Calls) []Calls {
	slices.SortFunc(all, func(a, b Calls) int { return cmp.Or(cmp.Compare(b.Total, a.Total), cmp.Compare(a.Name, b.Name)) })
	return all
}

// MountCalls are the kernel's requests, with the kind that took longest in all first.
func (s *Span) MountCalls() (all []Calls) {
	for op, total := range s.labelled(`shoal_mount_call_seconds_sum{op="`, `"}`) {
		all = append(all, s.calls("shoal_mount_call_seconds", "op", op, total))
	}
	return longestFirst(all)
}

// NodeCalls are the clients' requests, in the same order.
func (s *Span) NodeCalls() (all []Calls) {
	stages, totals := map[string]map[string]time.Duration{}, map[string]float64{}
	for labels, spent := range s.labelled(`shoal_node_stage_seconds_total{method="`, `"}`) {
		method, stage, _ := strings.Cut(labels, `", stage="`)
		if stages[method] == nil {
			stages[method] = map[string]time.Duration{}
		}
		stages[method][stage] = seconds(spent)
		totals[method] += spent
	}
	for method, total := range totals {
		calls := s.calls("shoal_node_call_seconds", "method", method, total)
		calls.Stages = stages[method]
		all = append(all, calls)
	}
	return longestFirst(all)
}

// Settled returns when the machine's nodes last gained or lost a shard between two times, or false if they did not.
func (r *Record) Settled(from, to time.Time) (at time.Time, changed bool) {
	before := 0
	for _, sample := range r.between(time.Time{}, to) {
		shards := 0
		for _, served := range sample.Shards {
			shards += served
		}
		if shards != before && sample.At.After(from) {
			at, changed = sample.At, true
		}
		before = shards
	}
	return at, changed
}
