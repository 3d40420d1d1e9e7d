package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
)

const slowCallsTimeout = time.Second

// SlowCall is one call of a client. Either end's account may be missing.
type SlowCall struct {
	Ended  time.Time      `json:"ended"`
	Client string         `json:"client"`
	Node   ident.NodeName `json:"node"` // that it waited for longest; empty if it reached none, or that has left
	Method string         `json:"method"`
	// Request tells the client's calls of one method at one node apart.
	Request  uint64  `json:"request"`
	Seconds  float64 `json:"seconds"`
	AtClient Stages  `json:"at_client"`
	AtNode   Stages  `json:"at_node"`
}

// Stages say where a call's time went, the longest first. Those under a millisecond are left out.
type Stages []StageTime

// StageTime is the time in one stage.
type StageTime struct {
	Stage   string  `json:"stage"`
	Seconds float64 `json:"seconds"`
}

func stagesOf(call calltrace.Call) (stages Stages) {
	for stage, spent := range call.Spent {
		if spent >= time.Millisecond {
			stages = append(stages, StageTime{calltrace.Stage(stage).String(), spent.Seconds()})
		}
	}
	slices.SortStableFunc(stages, func(a, b StageTime) int { return cmp.Compare(b.Seconds, a.Seconds) })
	return stages
}

// String gives the two longest.
func (s Stages) String() string {
	var parts []string
	for _, stage := range s[:min(len(s), 2)] {
		parts = append(parts, fmt.Sprintf("%s %.0f ms", stage.Stage, stage.Seconds*1e3))
	}
	return cmp.Or(strings.Join(parts, ", "), "-")
}

// SlowCalls gathers the accounts of calls, and joins each call's two ends. The zero value is empty.
type SlowCalls struct{ calls map[slowCallID]*SlowCall }

type slowCallID struct {
	client, method, addr string
	request              uint64
}

// GatherSlowCalls adds what the nodes have kept of the last while. It passes over those that do not answer.
func (c *Cluster) GatherSlowCalls(ctx context.Context, nodes []NodeStatus, while time.Duration, into *SlowCalls) {
	ctx, cancel := context.WithTimeout(ctx, slowCallsTimeout)
	defer cancel()
	names := map[string]ident.NodeName{}
	for _, n := range nodes {
		names[n.Addr] = n.Name
	}
	var mu sync.Mutex // guards into
	var asking sync.WaitGroup
	for _, n := range nodes {
		if n.State == config.Down.String() {
			continue
		}
		asking.Go(func() {
			kept, err := control.Reach(ctx, control.ListSlowCalls, c.Client, n.Addr, &control.Window{Length: while})
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			for _, answered := range kept.Answered {
				into.add(answered, n.Addr, n.Name).AtNode = stagesOf(answered.Call)
			}
			for _, told := range kept.Told {
				addr := told.Call.Request.Addr
				into.add(told, addr, names[addr]).AtClient = stagesOf(told.Call)
			}
		})
	}
	asking.Wait()
}

func (s *SlowCalls) add(end control.NamedCall, addr string, node ident.NodeName) *SlowCall {
	id := slowCallID{end.Call.Client, end.Method, addr, end.Call.Request.Number}
	if s.calls == nil {
		s.calls = map[slowCallID]*SlowCall{}
	}
	call := s.calls[id]
	if call == nil {
		call = &SlowCall{Client: id.client, Method: id.method, Request: id.request}
		s.calls[id] = call
	}
	if call.Node = cmp.Or(call.Node, node); end.Call.Took.Seconds() > call.Seconds {
		call.Seconds, call.Ended = end.Call.Took.Seconds(), time.Now().Add(-end.Call.Age)
	}
	return call
}

// List returns the calls that were slow for their clients, the slowest first.
func (s *SlowCalls) List() []SlowCall {
	calls := []SlowCall{}
	for _, call := range s.calls {
		if call.Seconds >= calltrace.ForClient.Seconds() {
			calls = append(calls, *call)
		}
	}
	slices.SortFunc(calls, func(a, b SlowCall) int { return cmp.Compare(b.Seconds, a.Seconds) })
	return calls
}
