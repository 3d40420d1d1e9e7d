package autoscale_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/autoscale"
)

func TestPeriods(t *testing.T) {
	for text, covers := range map[string]map[string]bool{
		"19:00-07:00=60":            {"Mon 19:00": true, "Tue 06:59": true, "Tue 07:00": false, "Sun 18:59": false},
		"Mon-Fri 19:00 - 7:00 = 60": {"Mon 03:00": false, "Sat 03:00": true, "Sat 20:00": false},
		"sat-sun=30":                {"Sat 00:00": true, "Sun 23:59": true, "Mon 00:00": false, "Fri 23:59": false},
		"wed 09:00:30-24:00=9":      {"Wed 09:00": false, "Wed 09:01": true, "Thu 00:00": false},
	} {
		period, err := autoscale.ParsePeriod(text)
		if err != nil {
			t.Fatalf("%q: %v", text, err)
		}
		for now := time.Date(2027, 1, 3, 0, 0, 0, 0, time.UTC); now.Day() < 10; now = now.Add(time.Minute) {
			if want, listed := covers[now.Format("Mon 15:04")]; listed && period.Covers(now) != want {
				t.Errorf("%q at %v: want %v", text, now, want)
			}
		}
	}
	for _, text := range []string{"", "=6", "19:00-07:00", "19:00=6", "7pm-7am=6", "25:00-07:00=6", "mon,tue=6", "09:00-09:00=6", "mon=0"} {
		if _, err := autoscale.ParsePeriod(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

var policy = autoscale.Policy{Zones: 3, Min: 6, Max: 30, NodeLoad: 1000, GrowAfter: 30 * time.Second, ShrinkAfter: 10 * time.Minute}

func TestAScheduledShrinkBeginsEarlyOnlyIfAskedAndTheLoadAllows(t *testing.T) {
	night, err := autoscale.ParsePeriod("00:00-07:00=30")
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		ahead time.Duration
		load  float64
		want  string
	}{{0, 0, "07:10"}, {3 * time.Minute, 0, "06:57"}, {3 * time.Minute, 25_000, "09:00"}} {
		p := policy
		p.Schedule, p.DrainAhead = []autoscale.Period{night}, test.ahead
		decider, now := autoscale.NewDecider(p, 30), time.Time{}
		for now.Hour() < 9 && decider.Decide(now, test.load, true) == 30 {
			now = now.Add(time.Minute)
		}
		if got := now.Format("15:04"); got != test.want {
			t.Errorf("%+v: the cluster kept its size until %s", test, got)
		}
	}
}

func TestNoisyLoadDoesNotFlap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	decider, sizes := autoscale.NewDecider(policy, 6), []int{6}
	for now := (time.Time{}); now.Day() == 1; now = now.Add(5 * time.Second) {
		load := 9000 * (0.8 + 0.4*random.Float64())
		switch now.Second() + 60*(now.Minute()%7) {
		case 0:
			load = 1e6
		case 200:
			load = 0
		}
		sizes = append(sizes, decider.Decide(now, load, true))
	}
	if sizes = slices.Compact(sizes); !slices.Equal(sizes, []int{6, 9, 12}) {
		t.Errorf("the sizes were %v", sizes)
	}
}

// farm is a cluster whose machines take a minute to start, and whose hooks and drains fail at first.
type farm struct {
	*testing.T
	mu       sync.Mutex
	machines map[ident.NodeName]bool
	nodes    map[ident.NodeName]ident.Zone
	tries    map[string]int
	status   admin.Status
}

func (f *farm) do(what string, change func()) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.tries[what]++; f.tries[what] == 1 {
		return errors.New("try later")
	}
	change()
	return nil
}

func (f *farm) start(_ context.Context, name ident.NodeName, zone ident.Zone) error {
	return f.do("start "+string(name), func() {
		if f.machines[name] {
			f.Errorf("%s was started twice", name)
		}
		f.machines[name] = true
		time.AfterFunc(time.Minute, func() { f.set(func() { f.nodes[name] = zone }) })
	})
}

func (f *farm) stop(_ context.Context, name ident.NodeName, _ ident.Zone) error {
	return f.do("stop "+string(name), func() {
		if f.nodes[name] != "" {
			f.Errorf("%s was stopped before it had drained", name)
		}
		delete(f.machines, name)
	})
}

func (f *farm) drain(_ context.Context, names ...ident.NodeName) error {
	return f.do(fmt.Sprint("drain ", names), func() {
		maps.DeleteFunc(f.nodes, func(name ident.NodeName, _ ident.Zone) bool { return slices.Contains(names, name) })
	})
}

func (f *farm) set(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func (f *farm) look(context.Context) (status *admin.Status, _ error) {
	f.set(func() {
		status = new(f.status)
		for name := range f.nodes {
			status.Nodes = append(status.Nodes, admin.NodeStatus{Name: name, State: "active"})
		}
	})
	return status, nil
}

func (f *farm) after(wait time.Duration, perZone int) {
	f.Helper()
	time.Sleep(wait)
	got := map[ident.Zone]int{}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, zone := range f.nodes {
		got[zone]++
	}
	if want := (map[ident.Zone]int{"a": perZone, "b": perZone, "c": perZone, "elsewhere": 1}); !maps.Equal(got, want) || len(f.machines) != 3*perZone {
		f.Errorf("at %s the zones have %v on %d machines, want %d each", time.Now().Format(time.Kitchen), got, len(f.machines), perZone)
	}
}

func TestNight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &farm{
			T: t, machines: map[ident.NodeName]bool{}, nodes: map[ident.NodeName]ident.Zone{"store099": "elsewhere"},
			tries: map[string]int{}, status: admin.Status{State: "running", Healthy: true},
		}
		from := time.Now().Add(time.Hour)
		period, err := autoscale.ParsePeriod(from.Format("15:04-") + from.Add(time.Hour).Format("15:04=11"))
		if err != nil {
			t.Fatal(err)
		}
		log := slog.New(slog.DiscardHandler)
		o := autoscale.Options{Policy: policy, Status: f.look, Every: 5 * time.Second, Log: log, Fleet: &autoscale.Machines{
			Prefix: "store", Zones: []ident.Zone{"a", "b", "c"}, Start: f.start, Stop: f.stop, Drain: f.drain, JoinTimeout: 5 * time.Minute, Log: log,
		}}
		o.Policy.Schedule = []autoscale.Period{period}
		go func() {
			if err := autoscale.Run(t.Context(), o); err != nil {
				t.Error(err)
			}
		}()
		f.after(59*time.Minute, 2)
		f.after(5*time.Minute, 4) // by the schedule
		f.set(func() { f.status.Load = 1e6 })
		f.after(5*time.Minute, 10) // by the load, to the most
		f.set(func() { f.status.Load, f.status.Healthy = 0, false })
		f.after(20*time.Minute, 10)
		f.set(func() { f.status.Healthy = true })
		f.after(9*time.Minute, 10)
		f.after(5*time.Minute, 4)
		f.after(time.Hour, 2)
		f.set(func() { f.status.Load, f.status.State = 1e6, "stopped" })
		f.after(time.Hour, 2)
	})
}
