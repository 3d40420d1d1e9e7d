package usage

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestACounterRisesAcrossAMissedReadingAndARestart(t *testing.T) {
	seen, a, b := last{}, counter{"a", "calls"}, counter{"b", "calls"}
	for i, step := range []struct {
		now  reading
		want float64
	}{{reading{a: 5}, 5}, {reading{a: 6, b: 2}, 3}, {reading{b: 2}, 0}, {reading{a: 10, b: 1}, 5}} {
		if got := seen.rise(step.now)["calls"]; got != step.want {
			t.Errorf("in reading %d it rose by %v, not %v", i, got, step.want)
		}
	}
}

// nodePage is that of a node which takes 100 writes between two scrapes: 50 within 1 ms, 49 more within 10 ms, and a slow one.
func nodePage(scrapes int64) string {
	return fmt.Sprintf(`# TYPE shoal_node_call_seconds histogram
shoal_node_call_seconds_bucket{method="write",le="0.0005"} 0
shoal_node_call_seconds_bucket{method="write",le="0.001"} %d
shoal_node_call_seconds_bucket{method="write",le="0.01"} %d
shoal_node_call_seconds_bucket{method="write",le="+Inf"} %[3]d
shoal_node_call_seconds_sum{method="write"} %[4]d
shoal_node_call_seconds_count{method="write"} %[3]d
shoal_node_stage_seconds_total{method="write",stage="committing"} %[4]d
shoal_node_shards_serving %[5]d
`, 50*scrapes, 99*scrapes, 100*scrapes, scrapes, min(scrapes, 3))
}

func TestARecordSaysWhatANodeDidAndSurvivesItsRecordersDeath(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var scrapes atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if scrapes.Add(1) == 5 {
			stop()
		}
		_, _ = fmt.Fprint(w, nodePage(scrapes.Load()))
	}))
	defer node.Close()
	var file bytes.Buffer
	recorder := Recorder{Machine: Machine{Name: "day0", Cores: 1}, Every: time.Millisecond, Metrics: []string{strings.TrimPrefix(node.URL, "http://")}}
	if err := recorder.Record(ctx, &file); err != nil {
		t.Fatal(err)
	}
	record, err := Read(bytes.NewReader(file.Bytes()[:file.Len()-9])) // without gzip's trailer
	if err != nil || len(record.Samples) != 3 {
		t.Fatalf("read %+v, %v", record, err)
	}
	calls := Sum([]*Record{record}, record.Samples[0].At, time.Now()).NodeCalls()
	if len(calls) != 1 || calls[0].Count != 200 || calls[0].P50 != time.Millisecond || calls[0].P99.Round(time.Microsecond) != 10*time.Millisecond ||
		!maps.Equal(calls[0].Stages, map[string]time.Duration{"committing": 2 * time.Second}) {
		t.Errorf("the last two samples have %+v", calls)
	}
	if at, changed := record.Settled(record.Samples[0].At, time.Now()); !changed || !at.Equal(record.Samples[1].At) {
		t.Errorf("it settled at %v, and its third shard came at %v", at, record.Samples[1].At)
	}
	if _, changed := record.Settled(record.Samples[1].At, time.Now()); changed {
		t.Error("its shards changed after the third")
	}
}

func TestARoundTripFailsOnceItsPeerHasGone(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go Answer(listener)
	answered, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer answered.Close()
	gone, peer := net.Pipe()
	_ = peer.Close()
	trip := RoundTrips([]net.Conn{gone, answered})
	if first, second, third := trip(), trip(), trip(); first != nil || second == nil || third != nil {
		t.Errorf("got %v, %v and %v", first, second, third)
	}
}
