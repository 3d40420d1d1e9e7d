package planner_test

import (
	"fmt"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

const (
	step      = 250 * time.Millisecond
	deadAfter = 1500 * time.Millisecond
)

type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

// model is a cluster whose nodes do, a step later, whatever the configuration asks and the faults allow.
type model struct {
	failer
	c      *config.Config
	now    time.Duration
	bornAt map[ident.Epoch]time.Duration
	ids    uint64

	silentSince map[ident.Boot]time.Duration
	started     map[config.SegmentID]bool
	failed      map[config.SegmentID]bool
	// flushing is unset while the bucket is slow, so that owners go on needing every earlier segment.
	flushing bool
	loads    map[ident.Shard]uint32
	// amend, if set, changes each report before the planner gets it.
	amend func(*planner.Report)

	handoffs, takeovers int
}

func newModel(t failer, shards int) *model {
	return &model{
		failer: t, flushing: true,
		c: &config.Config{
			Level: level.Previous, Offered: level.Previous,
			Cluster: 1, CacheID: 1, Epoch: 1, Writes: []config.WriteID{1},
			Shards: make([]config.Shard, shards), Changed: make([]ident.Epoch, shards),
		},
		bornAt: map[ident.Epoch]time.Duration{}, silentSince: map[ident.Boot]time.Duration{},
		started: map[config.SegmentID]bool{}, failed: map[config.SegmentID]bool{},
	}
}

func nodeName(i int) ident.NodeName { return ident.NodeName(fmt.Sprintf("n%d", i)) }

func (m *model) publish(next *config.Config) {
	m.Helper()
	if err := next.Validate(); err != nil {
		m.Fatalf("epoch %d: %v", next.Epoch, err)
	}
	m.c, m.bornAt[next.Epoch] = next, m.now
}

func (m *model) request(r planner.Request) error {
	draft := m.c.Draft()
	changed, err := r.Apply(draft)
	if changed {
		m.publish(draft)
	}
	return err
}

// boot starts node i, on the volume that it has or on an empty one.
func (m *model) boot(i, zones int, emptyDisk bool) {
	m.Helper()
	m.ids++
	join := planner.Join{
		Name: nodeName(i), Zone: ident.Zone(rune('a' + i%zones)), Addr: "somewhere", Volume: ident.Volume(m.ids), Boot: ident.Boot(m.ids),
		Seen: m.c.Epoch, CacheID: ident.CacheID(m.ids + 1), Knows: m.c.Level,
	}
	if n := m.c.NodeByName(join.Name); n != nil {
		m.silence(n.Boot)
		if !emptyDisk {
			join.Volume = n.Volume
		}
	}
	// No join makes a fourth zone, but a tree that crashed under an earlier release can have one.
	draft, zone := m.c.Draft(), join.Zone
	if known := draft.Zones(); len(known) >= 3 && !slices.Contains(known, zone) && draft.NodeByVolume(join.Volume) == nil {
		join.Zone = known[0]
	}
	if _, err := (&planner.Request{Join: &join}).Apply(draft); err != nil {
		m.Fatalf("join: %v", err)
	}
	draft.NodeByBoot(join.Boot).Zone = zone
	m.publish(draft)
}

func (m *model) grow(first, end int) {
	for i := first; i < end; i++ {
		m.boot(i, 3, false)
	}
}

func (m *model) silence(boot ident.Boot) {
	if m.up(boot) {
		m.silentSince[boot] = m.now
	}
}

func (m *model) up(boot ident.Boot) bool {
	_, silent := m.silentSince[boot]
	return !silent && m.c.NodeByBoot(boot) != nil
}

func (m *model) view() planner.View {
	view := planner.View{Age: func(epoch ident.Epoch) time.Duration {
		if epoch > m.c.Epoch {
			return 0
		}
		return m.now - m.bornAt[epoch]
	}}
	reports := map[ident.Boot]*planner.Report{}
	for _, n := range m.c.Nodes {
		report := &planner.Report{Boot: n.Boot, Epoch: m.c.Epoch, CachePushed: true, Volume: config.VolumeReport{Volume: n.Volume, Boot: n.Boot}}
		if m.up(n.Boot) {
			reports[n.Boot] = report
			view.Alive = append(view.Alive, report)
		} else if m.now-m.silentSince[n.Boot] >= deadAfter {
			view.Dead = append(view.Dead, n.Boot)
		}
	}
	for i := range m.c.Shards {
		m.reportShard(ident.Shard(i), reports)
	}
	return view
}

func (m *model) reportShard(shard ident.Shard, reports map[ident.Boot]*planner.Report) {
	segments := m.c.Shards[shard].Segments
	var needed []config.Link
	for i, segment := range segments {
		id := config.SegmentID{Shard: shard, Epoch: segment.Epoch}
		usable := 0
		for _, replica := range segment.Replicas {
			if m.up(replica.Boot) {
				usable++
			}
			if n := m.c.NodeByVolume(replica.Volume); segment.Closed && n != nil && m.up(n.Boot) && replica.CompleteIn != n.Boot {
				reports[n.Boot].Volume.Complete = append(reports[n.Boot].Volume.Complete, config.Copy{Segment: id, Added: replica.Added})
			}
		}
		if i == len(segments)-1 && m.up(segment.Owner) {
			passedOn := m.awaited(shard, segment.Epoch) == nil
			if segment.Handoff {
				passedOn = i == 0 || m.up(segments[i-1].Owner)
			}
			m.started[id] = m.started[id] || usable >= config.CommitZones && passedOn && !m.failed[id] && m.now > m.bornAt[segment.Epoch]+step
			reports[segment.Owner].Shards = append(reports[segment.Owner].Shards, planner.ShardStatus{
				Shard: shard, Epoch: segment.Epoch, Serving: m.started[id] && !m.failed[id], Failed: m.failed[id], Needed: needed, Load: m.loads[shard],
			})
		}
		if m.started[id] && !m.flushing {
			needed = append(needed, config.Link{Epoch: segment.Epoch, End: 1})
		}
	}
}

func (m *model) away(segment config.Segment) (volumes []ident.Volume) {
	for _, r := range segment.Replicas {
		if n := m.c.NodeByVolume(r.Volume); n == nil || !m.up(n.Boot) {
			volumes = append(volumes, r.Volume)
		}
	}
	return volumes
}

// awaited returns the volumes that are away of the first segment before the epoch that has too few to be sealed.
func (m *model) awaited(shard ident.Shard, before ident.Epoch) []ident.Volume {
	for _, segment := range m.c.Shards[shard].Segments {
		if away := m.away(segment); !segment.Closed && segment.Epoch < before && len(away) > 1 {
			return away
		}
	}
	return nil
}

// wakeAwaited brings back the silent nodes that a shard cannot do without.
func (m *model) wakeAwaited() {
	for shard := range m.c.Shards {
		for _, volume := range m.awaited(ident.Shard(shard), m.c.Epoch+1) {
			if n := m.c.NodeByVolume(volume); n != nil && n.Former == "" {
				delete(m.silentSince, n.Boot)
			}
		}
	}
}

// salvage empties the shards that have two volumes away, and no others. It leaves those volumes' nodes to the planner.
func (m *model) salvage() {
	m.Helper()
	for i := range m.c.Shards {
		if shard := ident.Shard(i); m.awaited(shard, m.c.Epoch+1) != nil {
			draft := m.c.Draft()
			draft.BeginSalvage(shard)
			draft.FinishSalvage(shard, draft.Epoch, config.Checkpoint{})
			m.publish(draft)
		}
	}
}

// run plans at every step, checks each epoch, and returns how many there were.
func (m *model) run(d time.Duration) (epochs int) {
	m.Helper()
	for end := m.now + d; m.now < end; m.now += step {
		view, before := m.view(), m.c
		for i := 0; i < len(view.Alive) && m.amend != nil; i++ {
			m.amend(view.Alive[i])
		}
		unchanged, _ := before.MarshalMsg(nil)
		next := planner.Plan(before, view)
		if after, _ := before.MarshalMsg(nil); !slices.Equal(unchanged, after) {
			m.Fatalf("Plan changed its input")
		}
		if next == nil {
			continue
		}
		if problem := m.judge(before, next); problem != "" {
			m.Fatalf("epoch %d: %s", next.Epoch, problem)
		}
		m.publish(next)
		epochs++
	}
	return epochs
}

// judge says what is wrong with one planned step, if anything is.
func (m *model) judge(before, after *config.Config) string {
	for i := range after.Shards {
		for j, segment := range after.Shards[i].Segments {
			for _, replica := range segment.Replicas {
				if before.NodeByVolume(replica.Volume) != nil && after.NodeByVolume(replica.Volume) == nil {
					return fmt.Sprintf("shard %d needs volume %v, which has left", i, replica.Volume)
				}
			}
			if was := before.Shards[i].Segment(segment.Epoch); was != nil {
				if kept, had := m.copies(after, segment), m.copies(after, *was); kept < min(had, config.CommitZones) {
					return fmt.Sprintf("shard %d went from %d copies to %d", i, had, kept)
				}
				continue
			}
			owner := after.NodeByBoot(segment.Owner)
			if !m.up(segment.Owner) || segment.Replica(owner.Volume) == nil ||
				slices.ContainsFunc(segment.Replicas, func(r config.Replica) bool { return !m.up(r.Boot) }) {
				return fmt.Sprintf("shard %d was declared as %+v", i, segment)
			}
			for _, earlier := range after.Shards[i].Segments[:j] {
				away := m.away(earlier)
				unchanged := !slices.ContainsFunc(earlier.Replicas, func(r config.Replica) bool { return after.NodeByBoot(r.Boot) == nil })
				stopped := slices.ContainsFunc(before.Shards[i].Segments, func(s config.Segment) bool { return s.Epoch > earlier.Epoch && s.Handoff })
				if !earlier.Closed && (len(away) == len(earlier.Replicas) || len(away) > 1 && unchanged && !stopped) {
					return fmt.Sprintf("shard %d was given a segment, though that of epoch %d cannot be sealed", i, earlier.Epoch)
				}
			}
			if !segment.Handoff {
				m.takeovers++
				continue
			}
			m.handoffs++
			if previous := after.Shards[i].Segments[j-1]; !m.started[config.SegmentID{Shard: ident.Shard(i), Epoch: previous.Epoch}] {
				return fmt.Sprintf("shard %d is handed off from a segment that never served", i)
			}
		}
	}
	return ""
}

// copies counts the zones in which a segment has a replica that is more than a request.
func (m *model) copies(c *config.Config, segment config.Segment) int {
	zones := map[ident.Zone]bool{}
	for _, r := range segment.Replicas {
		if n := c.NodeByVolume(r.Volume); n != nil && (r.Added == 0 || r.CompleteIn != 0) {
			zones[r.Zone] = true
		}
	}
	return len(zones)
}

func (m *model) health() planner.Health { return planner.Assess(m.c, m.view()) }

// settle runs until the cluster is as good as it can be, and demands that the planner then rests.
func (m *model) settle(within time.Duration) {
	m.Helper()
	m.run(within)
	zones := map[ident.Zone]bool{}
	for _, n := range m.c.Nodes {
		if n.Leaving {
			m.Fatalf("node %s has not drained: it has %+v", n.Name, planner.Holdings(m.c)[n.Volume])
		}
		if m.up(n.Boot) {
			zones[n.Zone] = true
		}
	}
	if health := m.health(); !health.Balanced || health.Unserved > 0 || health.UnderReplicated > 0 && len(zones) >= 3 {
		m.Fatalf("%+v in %+v", health, m.c)
	}
	if epochs := m.run(20 * time.Second); epochs > 0 {
		m.Fatalf("a settled cluster wrote %d more epochs", epochs)
	}
}
