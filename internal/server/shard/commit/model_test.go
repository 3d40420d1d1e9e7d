package commit_test

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// modelRecord is what the model knows of one record. Its subject is the counter that it increments, or the root if it
// makes or removes a name there.
type modelRecord struct {
	pos         ident.Pos
	subject     ident.Ino
	name        string
	logged      time.Time
	confirmedAt time.Time
	offered     bool // to MarkEarly
	early       bool
}

// model drives a pipeline from many goroutines, and checks every step against a plain account of what should be visible.
// The shard's lock guards that account.
type model struct {
	*rig
	random   *rand.Rand
	counters []ident.Ino
	// spare is a counter that only makeEarlyLater uses. Nobody holds a lease on it.
	spare ident.Ino
	// flushLock keeps checkpoints and exports apart, as the owner's does.
	flushLock chan struct{}
	// The replicas commit nothing after ceiling. It has its own lock, so that commits still overlap with the shard's work.
	ceilingLock sync.Mutex
	ceiling     ident.Pos

	staging *modelRecord
	hidden  map[ident.Ino][]*modelRecord // They are the pending records of each subject, in order.
	counts  map[ident.Ino]uint32         // They are the visible values of the counters.
	names   map[string]bool              // They are the visible names in the root.
	paused  int
	faults  []string
	reached map[string]int
}

func (m *model) faultf(format string, args ...any) {
	m.faults = append(m.faults, fmt.Sprintf(format, args...))
}

func (m *model) upTo(d time.Duration) time.Duration {
	return time.Duration(1 + m.random.Int64N(int64(d)))
}

func (m *model) oneIn(n int) bool { return m.random.IntN(n) == 0 }

func (m *model) anyCounter() ident.Ino { return m.counters[m.random.IntN(len(m.counters))] }

func (m *model) isHidden(subject ident.Ino, matches func(*modelRecord) bool) bool {
	return slices.ContainsFunc(m.hidden[subject], matches)
}

func (m *model) onRevoke(r *commit.Record) (takes time.Duration) {
	switch {
	case m.staging.subject == m.spare:
	case m.oneIn(50):
		takes = clock.LeaseTerm + m.upTo(time.Second)
	case m.oneIn(4):
		takes = m.upTo(30 * time.Millisecond)
	}
	if m.paused > 0 {
		m.faultf("record %d was logged during a pause", r.Pos())
	}
	m.staging.pos, m.staging.logged, m.staging.confirmedAt = r.Pos(), time.Now(), time.Now().Add(takes)
	m.hidden[m.staging.subject] = append(m.hidden[m.staging.subject], m.staging)
	return takes
}

func (m *model) onPublish(r *commit.Record) {
	for subject, records := range m.hidden {
		i := slices.IndexFunc(records, func(record *modelRecord) bool { return record.pos == r.Pos() })
		if i < 0 {
			continue
		}
		record := records[i]
		switch {
		case m.log.Committed() < record.pos:
			m.faultf("record %d is visible before its commit", record.pos)
		case time.Now().Before(record.confirmedAt):
			m.faultf("record %d is visible before its holders have confirmed", record.pos)
		case i > 0:
			m.faultf("record %d is visible before record %d, on which it builds", record.pos, records[0].pos)
		case m.VisibleThrough() < record.pos:
			m.reached["a record passed an older one"]++
		}
		if m.hidden[subject] = slices.Delete(records, i, i+1); subject != ident.Root {
			m.counts[subject]++
		} else if m.names[record.name] {
			delete(m.names, record.name)
		} else {
			m.names[record.name] = true
		}
		return
	}
	m.faultf("record %d is published twice", r.Pos())
}

// toggle returns a Build that makes a name, or removes it if it exists.
func (m *model) toggle(name string) func(*namespace.Txn) error {
	return func(t *namespace.Txn) error {
		_, entry, err := t.Lookup(ident.Root, name)
		if err == nil && entry.Ino == 0 {
			_, err = m.change(t, creation(name))
		} else if err == nil {
			_, err = m.change(t, fsop.Change{Remove: &fsop.Remove{Dir: ident.Root, Name: name}})
		}
		return err
	}
}

// write logs one record at random.
func (m *model) write() {
	record := &modelRecord{subject: m.anyCounter()}
	build := m.increment(record.subject)
	if m.oneIn(3) {
		record.subject, record.name = ident.Root, fmt.Sprint("name", m.random.IntN(6))
		build = m.toggle(record.name)
	}
	m.submit(record, build, record.name == "" && m.oneIn(2))()
}

// submit logs a record, and returns a function that sees it to its end. It must be visible by the time that it is acknowledged.
func (m *model) submit(record *modelRecord, build func(*namespace.Txn) error, offer bool) (settle func()) {
	proposal := &commit.Proposal{Exempt: m.oneIn(5), Build: func(t *namespace.Txn) error { m.staging = record; return build(t) }}
	if offer {
		proposal.Answer = func(r *commit.Record, _ *namespace.Txn) {
			if record.offered = true; m.MarkEarly(r) {
				m.noteEarly(record)
			}
		}
	}
	r, err := m.Submit(m.ctx, proposal)
	return func() {
		if r != nil && r.MaySettleLater() && m.oneIn(2) {
			settled := make(chan error, 1)
			m.SettleLater(r, func(err error) { settled <- err })
			err = <-settled
		} else if r != nil {
			err = m.Settle(m.ctx, r)
		}
		m.locked(func() {
			if err != nil || record.pos == 0 || slices.Contains(m.hidden[record.subject], record) {
				m.faultf("record %d is acknowledged with %v while it is not visible", record.pos, err)
			}
		})
	}
}

// makeEarlyLater stages, amid the other actors, what chance brings about in about one seed in 15. A record is refused
// because it builds on a late one. That one becomes visible, and a third record arrives before the second is committed.
func (m *model) makeEarlyLater() {
	m.flushLock <- struct{}{} // An export would wait for the records that are held back here, and keep the third out.
	defer func() { <-m.flushLock }()
	commitThrough := func(pos ident.Pos) {
		m.ceilingLock.Lock()
		defer m.ceilingLock.Unlock()
		m.ceiling = pos
	}
	late, refused, last := &modelRecord{subject: m.spare}, &modelRecord{subject: m.spare}, &modelRecord{subject: m.spare}
	var settling sync.WaitGroup
	commitThrough(0)
	settleLate := m.submit(late, m.increment(m.spare), false)
	settling.Go(m.submit(refused, m.increment(m.spare), true))
	commitThrough(late.pos)
	settleLate()
	settling.Go(m.submit(last, m.increment(m.spare), true))
	m.locked(func() {
		if !refused.early || !last.early {
			m.faultf("records %d and %d need only their commit, and are not early", refused.pos, last.pos)
		}
	})
	commitThrough(math.MaxUint64)
	settling.Wait()
}

// noteEarly makes a record early, and all beneath it. From now on no read may pass any of them.
func (m *model) noteEarly(record *modelRecord) {
	if record.subject != m.spare {
		m.reached["a record was early"]++
	}
	for _, hidden := range m.hidden[record.subject] {
		if !hidden.offered || hidden.confirmedAt.After(hidden.logged) {
			m.faultf("early record %d needs more than its commit", record.pos)
		} else if !hidden.early && hidden != record {
			m.reached["a record became early later"]++
		}
		hidden.early = true
	}
}

// check runs a request, and notes its failure.
func (m *model) check(what string, err error) {
	if err != nil {
		m.locked(func() { m.faultf("%s failed: %v", what, err) })
	}
}

// read must see exactly the visible value, and only if no record that it passes can have been answered or given up.
func (m *model) read() {
	counter, arrived := m.anyCounter(), time.Now()
	m.check("a read", m.View(m.ctx, func(v commit.View) error {
		attr, err := v.Attr(counter)
		switch {
		case err != nil:
			m.reached[fmt.Sprintf("a read met a %T", err)]++
		case attr.UID != m.counts[counter]:
			m.faultf("a read saw %d, and the visible value is %d", attr.UID, m.counts[counter])
		case m.isHidden(counter, func(r *modelRecord) bool { return r.early }):
			m.faultf("a read passed an early record")
		case m.isHidden(counter, func(r *modelRecord) bool { return arrived.Sub(r.logged) >= clock.LeaseTerm }):
			m.faultf("a read passed an overdue record")
		case v.Waited != time.Since(arrived):
			m.faultf("a read has waited %v, and is told %v", time.Since(arrived), v.Waited)
		}
		return err
	}))
}

func (m *model) list() {
	m.check("a listing", m.View(m.ctx, func(v commit.View) error {
		page, err := v.List(ident.Root, 0, fsop.MaxDirPage)
		if err != nil {
			return err
		}
		var listed []string
		for _, entry := range page.Entries {
			listed = append(listed, entry.Name)
		}
		if want := slices.Sorted(maps.Keys(m.names)); !slices.Equal(slices.Sorted(slices.Values(listed)), want) {
			m.faultf("a listing saw %q, and the visible names are %q", listed, want)
		}
		return nil
	}))
}

// peek reads the latest state in a proposal. What it has seen must be visible by the time that it returns.
func (m *model) peek() {
	counter := m.anyCounter()
	var attr fsop.Attr
	m.check("a proposal that only reads", m.Update(m.ctx, func(t *namespace.Txn) (err error) {
		attr, err = t.Attr(counter)
		if latest := m.counts[counter] + uint32(len(m.hidden[counter])); err == nil && attr.UID != latest {
			m.faultf("a proposal saw %d, and the latest value is %d", attr.UID, latest)
		}
		return err
	}))
	m.locked(func() {
		if attr.UID > m.counts[counter] {
			m.faultf("a proposal tells of %d, and the visible value is %d", attr.UID, m.counts[counter])
		}
	})
}

func (m *model) pause() {
	last, resume := m.Pause()
	m.locked(func() { m.paused++ })
	time.Sleep(m.upTo(20 * time.Millisecond))
	m.locked(func() {
		if m.paused--; m.log.Last() != last {
			m.faultf("the log has gone from %d to %d during a pause", last, m.log.Last())
		}
	})
	resume()
}

func (m *model) checkpoint() {
	m.flushLock <- struct{}{}
	defer func() { <-m.flushLock }()
	var frozen *tier.Frozen
	m.locked(func() { frozen = m.Freeze() })
	_, _, err := frozen.Write(m.ctx)
	m.check("a checkpoint", err)
}

// export hands the state to a successor, which must then have exactly what a replay of the log gives.
func (m *model) export() {
	var serial uint64
	var copied, state []byte
	if m.oneIn(2) {
		m.flushLock <- struct{}{}
		m.locked(func() {
			var snapshot *tier.Snapshot
			serial, snapshot = m.Copy()
			copied = snapshot.Export()
		})
		<-m.flushLock
		time.Sleep(m.upTo(50 * time.Millisecond))
	}
	m.flushLock <- struct{}{}
	defer func() { <-m.flushLock }()
	var onlyChanges bool
	var headers [][]byte
	m.check("a quiesce", m.Quiesce(m.ctx, func(commit.Quiescence) {
		if m.VisibleThrough() != m.log.Last() || !m.Quiet() {
			m.faultf("the shard is not at rest after a quiesce")
		}
		state, onlyChanges = m.Export(serial)
		headers = m.log.headers
		m.reached[fmt.Sprint("an export had only changes: ", onlyChanges)]++
	}))
	if !onlyChanges {
		copied, state = state, nil
	}
	m.check("an import", m.compareWithLog(copied, state, headers))
}

func (m *model) compareWithLog(whole, changes []byte, headers [][]byte) error {
	store, err := tier.New(tier.Options{Bucket: m.objects, Random: m.random}).Import(ident.Root.Shard(), 2, whole)
	if err != nil {
		return err
	}
	successor := commit.New(commit.Options{})
	successor.Adopt(store)
	defer successor.Close()
	if err := successor.ImportChanges(changes); err != nil {
		return err
	}
	got, want := map[string]string{}, map[string]string{}
	for _, header := range headers {
		if err := namespace.Replay(header, func(key string, value []byte) { want[key] = string(value) }); err != nil {
			return err
		}
	}
	maps.DeleteFunc(want, func(_, value string) bool { return value == "" })
	err = tier.RetryWhileCold(m.ctx, func() error {
		return store.Scan("", "", func(key string, value []byte) bool { got[key] = string(value); return true })
	})
	if err == nil && !maps.Equal(got, want) {
		err = fmt.Errorf("the successor's %d keys differ from the %d that the log gives", len(got), len(want))
	}
	return err
}

// runModel returns the faults that a seed has found, and counts in reached the rare paths that it has taken.
func runModel(t *testing.T, seed uint64, reached map[string]int) (faults []string) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{
			rig: newRig(t, seed), random: ident.SeededRandom(seed), flushLock: make(chan struct{}, 1), reached: reached,
			hidden: map[ident.Ino][]*modelRecord{}, counts: map[ident.Ino]uint32{}, names: map[string]bool{}, ceiling: math.MaxUint64,
		}
		for i := range 4 {
			name := fmt.Sprint("counter", i)
			m.counters, m.names[name] = append(m.counters, m.newCounter(name)), true
		}
		m.spare, m.names["spare"] = m.newCounter("spare"), true
		m.revoke, m.published = m.onRevoke, m.onPublish
		m.log.automatic.Store(false)
		m.log.tryAdmit = func() bool { return !m.oneIn(8) }
		m.log.admitWait = func() time.Duration { return m.upTo(10 * time.Millisecond) }

		var actors, replicas sync.WaitGroup
		replicating, stop := context.WithCancel(m.ctx)
		replicas.Go(func() {
			for clock.Sleep(replicating, m.upTo(5*time.Millisecond)) == nil {
				m.ceilingLock.Lock()
				m.log.commit(min(m.log.Committed()+ident.Pos(m.random.IntN(4)), m.ceiling))
				m.ceilingLock.Unlock()
			}
		})
		repeat := func(times int, gap time.Duration, acts ...func()) {
			actors.Go(func() {
				for range times {
					time.Sleep(m.upTo(gap))
					acts[m.random.IntN(len(acts))]()
				}
			})
		}
		for range 6 {
			repeat(30, 10*time.Millisecond, m.write, m.write, m.write, m.peek)
			repeat(60, 10*time.Millisecond, m.read, m.list)
		}
		repeat(150, 100*time.Millisecond, m.read)
		repeat(5, 100*time.Millisecond, m.pause)
		repeat(3, 100*time.Millisecond, m.checkpoint)
		repeat(3, 200*time.Millisecond, m.export)
		repeat(1, 200*time.Millisecond, m.makeEarlyLater)
		actors.Wait()
		stop()
		replicas.Wait()
		if len(m.Pending()) > 0 || !m.Quiet() || m.log.admitted.Load() != 0 {
			m.faultf("%d records, %d recalls and %d bytes of credit are left over", len(m.Pending()), m.openRecalls.Load(), m.log.admitted.Load())
		}
		faults = m.faults
	})
	return faults
}

const modelSeeds = 25

func TestThePipelineMatchesItsModel(t *testing.T) {
	reached := map[string]int{}
	for seed := range uint64(modelSeeds) {
		if faults := runModel(t, seed, reached); len(faults) > 0 {
			t.Fatalf("seed %d has %d faults, of which the first is: %s", seed, len(faults), faults[0])
		}
	}
	t.Log(reached)
	for _, path := range []string{
		"a record passed an older one", "a record was early", "a record became early later",
		"an export had only changes: true", "an export had only changes: false",
		"a read met a *tier.Cold", "a read met a *commit.EarlyError", "a read met a *commit.overdueError",
	} {
		if reached[path] == 0 {
			t.Errorf("in no seed %s", path)
		}
	}
}

func TestTheModelNoticesEachMissingRule(t *testing.T) {
	for omitted, fault := range map[*rule.Rule]string{
		commit.RuleCommitFirst:         "is visible before its commit",
		commit.RuleHidden:              "a read saw",
		commit.RuleOverdue:             "passed an overdue record",
		commit.RuleAwaitEarly:          "passed an early record",
		commit.RuleEarlyOnEarly:        "needs more than its commit",
		commit.RuleEarlyRevokesNothing: "needs more than its commit",
		lease.RuleQuietHandoff:         "not at rest",
	} {
		t.Run(omitted.Name(), func(t *testing.T) {
			defer omitted.Omit()()
			for seed := range uint64(modelSeeds) {
				if slices.ContainsFunc(runModel(t, seed, map[string]int{}), func(found string) bool { return strings.Contains(found, fault) }) {
					return
				}
			}
			t.Errorf("no seed has a fault that says %q", fault)
		})
	}
}
