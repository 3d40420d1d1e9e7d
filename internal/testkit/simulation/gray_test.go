package simulation_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/stall"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/server/journal"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// traffic appends to a file in each of many folders on one client, and looks at it on another.
type traffic struct {
	mu      sync.Mutex
	longest time.Duration
	running map[int]time.Time
	files   []ident.Ino
	stop    func()
}

func (w world) startTraffic() *traffic {
	writer, reader := w.client("writer"), w.client("reader")
	ctx, cancel := context.WithCancel(w.ctx)
	var lanes sync.WaitGroup
	t := &traffic{running: map[int]time.Time{}, stop: func() { cancel(); lanes.Wait() }}
	for lane := range 16 {
		f := w.newFile(writer, w.create(writer, ident.Root, fmt.Sprint(lane), syscall.S_IFDIR), "f", 1)
		t.files = append(t.files, f.ino)
		lanes.Go(func() {
			for clock.Sleep(ctx, time.Second+time.Duration(lane)*10*time.Millisecond) == nil {
				done := t.time(lane)
				err := f.append(ctx, writer, 2000)
				done()
				done = t.time(lane)
				seen, _, statErr := reader.Stat(ctx, f.ino)
				if done(); ctx.Err() == nil && (err != nil || statErr != nil || seen.Size != uint64(len(f.want))) {
					w.Errorf("lane %d: %v, %v", lane, err, statErr)
				}
			}
		})
	}
	return t
}

func (t *traffic) time(lane int) (done func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.running[lane] = time.Now()
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.longest = max(t.longest, time.Since(t.running[lane]))
		delete(t.running, lane)
	}
}

// longestIn returns the longest call of the next while, counting those that have yet to end.
func (t *traffic) longestIn(d time.Duration) (longest time.Duration) {
	time.Sleep(d)
	t.mu.Lock()
	defer t.mu.Unlock()
	longest, t.longest = t.longest, 0
	for _, began := range t.running {
		longest = max(longest, time.Since(began))
	}
	return longest
}

func (w world) status() *admin.Status {
	w.Helper()
	status, err := w.Admin().Status(w.ctx)
	w.must(err)
	return status
}

func (w world) wantProblem(words ...string) {
	w.Helper()
	problems := w.status().Problems
	if !slices.ContainsFunc(problems, func(problem string) bool {
		return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(problem, word) })
	}) {
		w.Errorf("no problem says %q: %q", words, problems)
	}
}

func (w world) blockClients(name ident.NodeName, clients ...string) (mend func()) {
	w.Net.Partition(clients, []string{string(name)})
	return w.Net.HealAll
}

// halfWorking has faults that can be made before a node starts, and words that status must have for each.
var halfWorking = map[string]struct {
	begin func(w world, name ident.NodeName) (mend func())
	cure  string
}{
	"large packets in":  {func(w world, n ident.NodeName) func() { return w.LoseLargePackets(n, simcluster.Inbound) }, "MTU"},
	"large packets out": {func(w world, n ident.NodeName) func() { return w.LoseLargePackets(n, simcluster.Outbound) }, "MTU"},
	"firewall":          {func(w world, n ident.NodeName) func() { return w.blockClients(n, "writer", "reader") }, "open its port"},
	"slow way to the workers": {func(w world, n ident.NodeName) func() {
		delay := func(d time.Duration) {
			w.Net.SetLinkDelay(string(n), "writer", d, d)
			w.Net.SetLinkDelay(string(n), "reader", d, d)
		}
		delay(80 * time.Millisecond)
		return func() { delay(100 * time.Microsecond) }
	}, "workers reach it slowly"},
	"hung disk": {func(w world, n ident.NodeName) func() { return w.Disk(n).Hang() }, "journal disk"},
	"slow disk": {func(w world, n ident.NodeName) func() {
		w.Disk(n).SetLatency(80 * time.Millisecond)
		return func() { w.Disk(n).SetLatency(200 * time.Microsecond) }
	}, "journal disk"},
	"stutter": {func(w world, n ident.NodeName) func() {
		return simcluster.Alternate(simcluster.Target(n), w.Pause, w.Resume, 900*time.Millisecond, 100*time.Millisecond)
	}, "replace"},
	"flapping link": {func(w world, n ident.NodeName) func() {
		return simcluster.Alternate(simcluster.Target(n), w.Cut, w.Heal, 4*time.Second, 4*time.Second)
	}, "its link"},
}

// sampleOfFaults is what runs where each takes a quarter of a minute.
var sampleOfFaults = []string{"large packets in of n6", "firewall of planner", "slow disk of planner"}

const quickCall = 20 * time.Millisecond

const flappingJoiner = "flapping link of n6"

func TestOneNodeThatHalfWorksStopsNothing(t *testing.T) {
	t.Parallel()
	besideAHalfWorkingNode(t, func(name string) bool { return name != flappingJoiner })
}

func TestAJoinerWhoseLinkFlapsIsKeptOutWithinHalfAMinute(t *testing.T) {
	besideAHalfWorkingNode(t, func(name string) bool { return name == flappingJoiner })
}

func besideAHalfWorkingNode(t *testing.T, chosen func(name string) bool) {
	for name, fault := range halfWorking {
		// The first is the node that plans. The second has the fault from the moment that it has joined.
		for _, culprit := range []ident.NodeName{"planner", "n6"} {
			title := fmt.Sprint(name, " of ", culprit)
			if !chosen(title) || (simcluster.RaceDetector || testing.Short()) && !slices.Contains(sampleOfFaults, title) {
				continue
			}
			t.Run(title, func(t *testing.T) {
				t.Parallel()
				inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 14}, func(w world) {
					load := w.startTraffic()
					defer load.stop()
					if load.longestIn(2 * time.Second); culprit == "n6" {
						w.Grow(7)
						for w.config().NodeByName(culprit) == nil && name != "firewall" { // with the others it would not start
							time.Sleep(10 * time.Millisecond)
						}
					} else {
						culprit = w.config().BySeniority()[0].Name
					}
					mend := sync.OnceFunc(fault.begin(w, culprit))
					defer mend()
					foreseen := culprit == "n6" && name != "flapping link" && name != "slow way to the workers"
					first, later := load.longestIn(30*time.Second), load.longestIn(10*time.Second)
					if first > 10*time.Second || later > quickCall || foreseen && first > quickCall {
						w.Errorf("calls took up to %v, and after 30 s up to %v", first, later)
					}
					w.wantProblem(string(culprit), fault.cure)
					for _, n := range w.config().Nodes {
						if n.Name != culprit && (!n.InService() || n.Strikes > 0) {
							w.Errorf("a sound node is %+v", n)
						}
					}
					mend()
					_, err := w.Await(w.ctx, func(s *admin.Status) bool { return s.Balanced && len(s.Problems) == 0 })
					w.must(err)
				})
			})
		}
	}
}

// longestCallAfterACrash kills a zone 10 s after a disk in another has gone bad.
func longestCallAfterACrash(t *testing.T, spoil func(*simdisk.Disk) (mend func())) (longest time.Duration) {
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 14}, func(w world) {
		load := w.startTraffic()
		defer load.stop()
		defer spoil(w.Disk("n4"))()
		time.Sleep(10 * time.Second)
		w.Kill("zone-c")
		longest = load.longestIn(15 * time.Second)
	})
	return longest
}

// The disk counts as hung for too short a part of each write to lose a lease, so nothing but relief takes its node out.
func TestWithoutReliefACrawlingDiskAndACrashStallCalls(t *testing.T) {
	if ranAlone(t) {
		return
	}
	crawl := func(disk *simdisk.Disk) func() {
		disk.SetLatency(clock.LeaseTerm + time.Second)
		return func() { disk.SetLatency(0) }
	}
	if longest := longestCallAfterACrash(t, crawl); longest > 5*time.Second {
		t.Errorf("a call took %v", longest)
	}
	defer planner.RuleRelief.Omit()()
	if longest := longestCallAfterACrash(t, crawl); longest < 10*time.Second {
		t.Errorf("without relief the longest call took only %v", longest)
	}
}

// Either of two rules takes out a node whose disk hangs.
func TestWithoutReliefAHungDiskAndACrashStallCalls(t *testing.T) {
	if ranAlone(t) {
		return
	}
	longestCall := func() time.Duration { return longestCallAfterACrash(t, (*simdisk.Disk).Hang) }
	if longest := longestCall(); longest > 5*time.Second {
		t.Errorf("a call took %v", longest)
	}
	for _, omitted := range []*rule.Rule{planner.RuleRelief, journal.RuleHungIsAbsent} {
		restore := omitted.Omit()
		if longest := longestCall(); longest > 5*time.Second {
			t.Errorf("without just the rule that %s, a call took %v", omitted.Name(), longest)
		}
		restore()
	}
	defer planner.RuleRelief.Omit()()
	defer journal.RuleHungIsAbsent.Omit()()
	if longest := longestCall(); longest < 10*time.Second {
		t.Errorf("with neither rule the longest call took only %v", longest)
	}
}

func TestAClientGoesRoundABrokenLink(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 14}, func(w world) {
		load := w.startTraffic()
		defer load.stop()
		before := w.config().Epoch
		broken := w.owner(load.files[0]) // folders go to shards at random, so any given node may have none of them
		w.Net.Cut("writer", broken)      // which can still send it early answers
		mend := w.Net.HealAll
		if first, later := load.longestIn(10*time.Second), load.longestIn(10*time.Second); first > 6*time.Second || first < time.Second || later > quickCall {
			w.Errorf("calls took up to %v, and then up to %v", first, later)
		}
		w.wantProblem(broken, "through other nodes")
		mend()
		if longest, status := load.longestIn(15*time.Second), w.status(); longest > quickCall || len(status.Problems) > 0 || status.Epoch != before {
			w.Errorf("once mended, a call took %v, and the status is %+v", longest, status)
		}
	})
}

func TestASlowWorkerSlowsOnlyItself(t *testing.T) {
	if ranAlone(t) {
		return
	}
	published := func() (count int) {
		inWorld(t, simcluster.Options{Seed: 1, Shards: 3}, func(w world) {
			artist := w.client("artist")
			var files []*file
			for i := range 40 {
				files = append(files, w.newFile(artist, ident.Root, fmt.Sprint(i), 1))
			}
			ctx, cancel := context.WithCancel(w.ctx)
			var readers sync.WaitGroup
			defer readers.Wait()
			defer cancel()
			for _, name := range []string{"sound", "slow"} {
				reader := w.client(name)
				for _, f := range files {
					readers.Go(func() {
						for clock.Sleep(ctx, 100*time.Millisecond) == nil {
							_, _, _ = reader.Stat(ctx, f.ino) // it fails only at the end
						}
					})
				}
			}
			time.Sleep(time.Second)
			defer simcluster.Alternate("slow", w.Pause, w.Resume, 2600*time.Millisecond, 200*time.Millisecond)()
			for i, began := 0, time.Now(); time.Since(began) < 30*time.Second; i++ {
				w.must(files[i%len(files)].append(w.ctx, artist, 1))
				if time.Sleep(50 * time.Millisecond); time.Since(began) > 15*time.Second {
					count++
				}
			}
			if lease.RuleSuspendSlow.Kept() {
				w.wantProblem("slow to confirm")
			}
		})
		return count
	}
	if count := published(); count < 280 {
		t.Errorf("%d files were published in 15 s, of at most 300", count)
	}
	defer lease.RuleSuspendSlow.Omit()()
	if count := published(); count > 100 {
		t.Errorf("without suspension %d were", count)
	}
}

func TestReadersLeaveARelievedNodeAtOnce(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 6}, func(w world) {
		writer := w.client("writer")
		var files []*file
		for i := range 60 {
			files = append(files, w.newFile(writer, ident.Root, fmt.Sprint(i), 200_000))
		}
		w.must(w.Admin().Flush(w.ctx, nil))
		reader := w.client("reader")
		longestRead := func(offset uint64) (longest time.Duration) {
			for _, f := range files {
				open, began := reader.Open(f.ino), time.Now()
				_, err := open.Read(w.ctx, make([]byte, 100), offset)
				w.must(err)
				open.Close()
				longest = max(longest, time.Since(began))
			}
			return longest
		}
		longestRead(100_000)
		for _, host := range append(w.nodesBut("n4"), "reader") {
			w.Net.SetLinkDelay("n4", host, 100*time.Millisecond, 100*time.Millisecond)
		}
		time.Sleep(20 * time.Second)
		if longest := longestRead(190_000); longest >= 100*time.Millisecond {
			t.Errorf("a read took %v", longest)
		}
	})
}

func TestStatusGivesTheBucketsReason(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 3, FlushAfter: time.Second}, func(w world) {
		writer := w.client("writer")
		w.Bucket.SetOptions(bucket.MemoryOptions{Denied: true})
		w.newFile(writer, ident.Root, "f", 1000)
		time.Sleep(20 * time.Second)
		w.wantProblem("to put objects", bucket.ErrDenied.Error())
		w.Bucket.SetOptions(quickBucket)
		time.Sleep(130 * time.Second)
		if status := w.status(); len(status.Problems) > 0 || slices.ContainsFunc(w.config().Nodes, func(n config.Node) bool { return n.Strikes > 0 }) {
			w.Errorf("once mended: %q", status.Problems)
		}
	})
}

func TestAnOwnerWithAHungDiskReadsFromItsReplicas(t *testing.T) {
	t.Parallel()
	for _, zone := range append([]ident.Zone{""}, simcluster.Zones...) {
		inWorld(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
			f := w.newFile(w.client("writer"), ident.Root, "f", 500_000)
			time.Sleep(5 * time.Second)   // the owner no longer has the record in memory
			defer time.Sleep(time.Second) // for the reads that were given up
			defer w.Disk(ident.NodeName(w.owner(f.ino))).Hang()()
			reader, err := w.Client(w.ctx, "reader", zone)
			w.must(err)
			open, got, began := reader.Open(f.ino), make([]byte, len(f.want)), time.Now()
			defer open.Close()
			_, err = open.Read(w.ctx, got, 0)
			// A reader with a zone may be sent to a replica at once, and never meet the hung disk.
			if took := time.Since(began); err != nil || !slices.Equal(got, f.want) || zone == "" && took < stall.Timeout || took > 2*stall.Timeout {
				w.Errorf("the read from zone %q took %v: %v", zone, took, err)
			}
		})
	}
}

func TestAHandoffFromANodeThatLosesLargePacketsIsSoonGivenUp(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		inWorld(t, simcluster.Options{Seed: seed, Nodes: 5, Shards: 1}, func(w world) {
			writer := w.client("writer")
			for i := range 40 { // so that the state is large
				w.newFile(writer, ident.Root, fmt.Sprint(i), 1)
			}
			sick := ident.NodeName(w.owner(ident.Root))
			defer w.LoseLargePackets(sick, simcluster.Inbound|simcluster.Outbound)()
			for w.config().NodeByName(sick).InService() {
				time.Sleep(50 * time.Millisecond)
			}
			relieved := time.Now()
			for w.config().Shards[0].Newest().Handoff {
				time.Sleep(50 * time.Millisecond)
			}
			if took := time.Since(relieved); took > 2500*time.Millisecond {
				w.Errorf("with seed %d the handoff was waited for for %v", seed, took)
			}
		})
	}
}
