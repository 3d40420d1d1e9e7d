package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var exclusive = fsop.Lock{Flock: true, Type: fsop.Exclusive}

// mapper is the client "holder", which has stored to a file's first byte in its own memory.
type mapper struct {
	w     world
	c     *fsclient.Client
	open  *fsclient.File
	lease *fsclient.WriteLease

	mu      sync.Mutex
	dirty   []byte
	slow    time.Duration // how long it takes to start writing back
	refused error
}

func (m *mapper) Renewed(*fsclient.WriteLease) {}

func (m *mapper) Recall(l *fsclient.WriteLease) {
	m.mu.Lock()
	dirty, slow := m.dirty, m.slow
	m.mu.Unlock()
	time.Sleep(slow)
	err := l.WriteBack(m.w.ctx, dirty, 0)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.dirty, m.refused = nil, err
}

func (w world) mapper(f *file) *mapper {
	m := &mapper{w: w}
	var err error
	m.c, err = w.ClientWith(w.ctx, "holder", fsclient.Options{Zone: "a", WriteObserver: m})
	w.must(err)
	m.open = m.c.Open(f.ino)
	return m
}

// store changes the first byte. It is in the file only if the test expects so.
func (m *mapper) store(f *file, slow time.Duration) (stored byte) {
	var err error
	m.lease, err = m.open.LeaseWrites(m.w.ctx, root)
	m.w.must(err)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.dirty, m.slow = []byte{f.want[0] + 1}, slow
	return m.dirty[0]
}

func (f *file) overwrite(w world, c *fsclient.Client) {
	f.want[0] += 2
	_, err := c.Open(f.ino).Write(w.ctx, root, f.want[:1], 0)
	w.must(err)
}

func (w world) killOwner() {
	w.Kill(simcluster.Target(w.owner(ident.Root)))
}

// What can befall the owner while a client holds something there.
var ownerChanges = map[string]func(w world){
	"steady":   func(world) {},
	"handoff":  func(w world) { w.must(w.handOff()); time.Sleep(200 * time.Millisecond) },
	"takeover": world.killOwner,
}

// How a holder can fall silent, and come back if it can.
var silences = map[string]func(w world) (end func()){
	"cut":    func(w world) func() { w.Cut("holder"); return func() { w.Heal("holder") } },
	"paused": func(w world) func() { w.Net.Pause("holder"); return func() { w.Net.Resume("holder") } },
	"dead":   func(w world) func() { w.Net.Crash("holder", false); return func() {} },
}

// grantScene is a file, its would-be holder and a rival. Each schedule calls changeOwner once something is held.
type grantScene struct {
	world
	f           *file
	holder      *mapper
	rival       *fsclient.Client
	changeOwner func()
	silence     func() (end func())
}

var grantSchedules = []struct {
	name   string
	rule   *rule.Rule
	silent bool   // the holder falls silent, in each way
	needs  string // the only change of owner at which the rule matters, if there is one
	play   func(s grantScene) error
}{
	{name: "reader has the file cached", rule: namespace.RuleGrantRevokes, needs: "steady", play: func(s grantScene) error {
		s.must(s.f.check(s.ctx, s.rival))
		s.f.want[0] = s.holder.store(s.f, 0)
		s.changeOwner()
		return s.f.check(s.ctx, s.rival)
	}},

	{name: "reader comes after a store", rule: namespace.RuleReadsRecall, play: func(s grantScene) error {
		s.f.want[0] = s.holder.store(s.f, 0)
		s.changeOwner()
		return s.f.check(s.ctx, s.rival)
	}},

	{name: "reader has looked at the file", rule: fsclient.RuleNoReadAroundWriter, needs: "steady", play: func(s grantScene) error {
		s.f.want[0] = s.holder.store(s.f, 0)
		s.changeOwner()
		s.lookup(s.rival, ident.Root, "f")
		if s.attr(s.rival, s.f.ino); s.holder.lease.Recalled() {
			s.Fatal("a look-up or a stat has recalled the write lease")
		}
		return s.f.check(s.ctx, s.rival)
	}},

	{name: "writer comes after a store", rule: namespace.RuleChangesRecall, play: func(s grantScene) error {
		s.holder.store(s.f, 0)
		s.changeOwner()
		s.f.overwrite(s.world, s.rival)
		return s.f.check(s.ctx, s.rival)
	}},

	{name: "holder is slow to write back", rule: shard.RuleCloseWaits, play: func(s grantScene) error {
		s.f.want[0] = s.holder.store(s.f, 3*time.Second)
		s.changeOwner()
		return s.f.check(s.ctx, s.rival)
	}},

	{name: "rival reaches the new owner first", rule: shard.RuleSilenceAfresh, needs: "takeover", play: func(s grantScene) error {
		s.f.want[0] = s.holder.store(s.f, 0)
		s.Cut("holder")
		s.changeOwner()
		s.attr(s.rival, s.f.ino)
		defer time.AfterFunc(time.Second, func() { s.Heal("holder") }).Stop()
		return s.f.check(s.ctx, s.rival)
	}},

	{name: "old page comes after a write", rule: namespace.RuleWriteBackFenced, silent: true, play: func(s grantScene) error {
		stored := s.holder.store(s.f, 0)
		end := s.silence()
		late := background(func() error { return s.holder.lease.WriteBack(s.ctx, []byte{stored}, 0) })
		s.changeOwner()
		began := time.Now()
		s.f.overwrite(s.world, s.rival)
		if until := s.holder.lease.Until(); until > s.Clock("holder").Now() || time.Since(began) > 10*time.Second {
			s.Fatalf("a write took %v, and the holder still trusts its pages: %v", time.Since(began), until > s.Clock("holder").Now())
		}
		end()
		time.Sleep(5 * time.Second)
		if s.holder.c.Close(); late() == nil {
			return errors.New("a write-back was acknowledged after another client's write")
		}
		return s.f.check(s.ctx, s.rival)
	}},

	{name: "two want one lock", rule: namespace.RuleLocksExclude, play: func(s grantScene) error {
		s.must(s.holder.open.TryLock(s.ctx, exclusive))
		s.changeOwner()
		return refused(s.rival.Open(s.f.ino).TryLock(s.ctx, exclusive), syscall.EAGAIN)
	}},

	{name: "lock's holder is briefly silent", rule: shard.RuleBreakOnlySilent, play: func(s grantScene) error {
		s.must(s.holder.open.TryLock(s.ctx, exclusive))
		time.Sleep(3 * fsop.KeepLocksFor)
		s.Cut("holder")
		s.changeOwner()
		time.Sleep(fsop.KeepLocksFor / 2)
		return refused(s.rival.Open(s.f.ino).TryLock(s.ctx, exclusive), syscall.EAGAIN)
	}},

	{name: "grant comes after the lock is broken", rule: fsclient.RuleConfirmLateGrant, play: func(s grantScene) error {
		s.must(s.f.check(s.ctx, s.holder.c))
		nodes := s.Names(simcluster.AllNodes)
		for _, node := range nodes { // The replicas tell of a grant too.
			s.Net.Cut(string(node), "holder")
		}
		late := background(func() error { return s.holder.open.TryLock(s.ctx, exclusive) })
		time.Sleep(50 * time.Millisecond)
		s.Cut("holder")
		s.changeOwner()
		rival := s.rival.Open(s.f.ino)
		s.must(refused(rival.TryLock(s.ctx, exclusive), syscall.EAGAIN))
		s.must(rival.WaitLock(s.ctx, exclusive))
		for _, node := range nodes {
			s.Net.Heal(string(node), "holder")
		}
		s.Heal("holder")
		if err := refused(late(), syscall.EAGAIN); err != nil {
			return err
		}
		s.must(rival.UnlockAll(s.ctx))
		return s.holder.open.TryLock(s.ctx, exclusive)
	}},

	{name: "truncate comes after the lock is broken", rule: namespace.RuleFence, silent: true, play: func(s grantScene) error {
		s.must(s.holder.open.TryLock(s.ctx, exclusive))
		end := s.silence()
		late := background(func() error {
			_, err := s.holder.c.SetAttr(s.ctx, root, fsop.SetAttr{Ino: s.f.ino, Size: new(uint64(0))})
			return err
		})
		s.changeOwner()
		s.must(s.rival.Open(s.f.ino).WaitLock(s.ctx, exclusive))
		end()
		time.Sleep(5 * time.Second)
		if s.holder.c.Close(); late() == nil {
			return errors.New("a truncate under a lost lock was acknowledged")
		}
		return s.f.check(s.ctx, s.rival)
	}},

	{name: "store comes after the lock is broken", rule: namespace.RuleBreakClosesLease, silent: true, play: func(s grantScene) error {
		s.must(s.holder.open.TryLock(s.ctx, exclusive))
		s.holder.store(s.f, 0)
		end := s.silence()
		s.changeOwner()
		s.must(s.rival.Open(s.f.ino).WaitLock(s.ctx, exclusive))
		end()
		time.Sleep(5 * time.Second)
		return s.f.check(s.ctx, s.rival)
	}},
}

func refused(got error, want syscall.Errno) error {
	if !errors.Is(got, want) {
		return fmt.Errorf("got %v, not %v", got, want) //nolint:errorlint // it may be nil
	}
	return nil
}

func playGrants(t *testing.T, change, silence string, play func(grantScene) error) (violation error) {
	inWorld(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
		f := w.newFile(w.client("writer"), ident.Root, "f", 100)
		violation = play(grantScene{
			world: w, f: f, holder: w.mapper(f), rival: w.client("rival"),
			changeOwner: func() { ownerChanges[change](w) }, silence: func() func() { return silences[silence](w) },
		})
	})
	return violation
}

func TestGrantsNeedTheirRules(t *testing.T) {
	if ranAlone(t) {
		return
	}
	for _, schedule := range grantSchedules {
		for change := range ownerChanges {
			for silence := range silences {
				if !schedule.silent && silence != "cut" || simcluster.RaceDetector && (change != "handoff" || silence != "cut") {
					continue
				}
				t.Run(schedule.name+"/"+change+"/"+silence, func(t *testing.T) {
					if violation := playGrants(t, change, silence, schedule.play); violation != nil {
						t.Fatal(violation)
					}
					if silence == "dead" || schedule.needs != "" && schedule.needs != change { // the dead do no harm
						return
					}
					defer schedule.rule.Omit()()
					if playGrants(t, change, silence, schedule.play) == nil {
						t.Fatalf("nothing went wrong without the rule that %s", schedule.rule.Name())
					}
				})
			}
		}
	}
}

func TestWhatNobodyElseWantsOutlivesALongCut(t *testing.T) {
	t.Parallel()
	for change := range ownerChanges {
		if simcluster.RaceDetector && change != "takeover" {
			continue
		}
		err := playGrants(t, change, "cut", func(s grantScene) error {
			s.must(s.holder.open.TryLock(s.ctx, exclusive))
			s.f.want[0] = s.holder.store(s.f, 0)
			end := s.silence()
			s.changeOwner()
			time.Sleep(time.Minute)
			end()
			s.must(s.holder.lease.WriteBack(s.ctx, s.f.want[:1], 0))
			_, err := s.holder.open.Write(s.ctx, root, s.f.want[1:], 1)
			time.Sleep(3 * time.Second)
			if s.holder.lease.Until() <= s.Clock("holder").Now() {
				return errors.New("the write lease has not resumed")
			}
			return errors.Join(err, refused(s.rival.Open(s.f.ino).TryLock(s.ctx, exclusive), syscall.EAGAIN), s.f.check(s.ctx, s.rival))
		})
		if err != nil {
			t.Errorf("%s: %v", change, err)
		}
	}
}

func TestAHolderThatNeverFinishesItsRecallLapses(t *testing.T) {
	t.Parallel()
	err := playGrants(t, "steady", "cut", func(s grantScene) error {
		s.holder.store(s.f, time.Minute)
		began := time.Now()
		if err := s.f.check(s.ctx, s.rival); err != nil || time.Since(began) > 10*time.Second {
			return fmt.Errorf("a read took %v and gave %v", time.Since(began), err) //nolint:errorlint // it may be nil
		}
		time.Sleep(time.Minute)
		s.holder.mu.Lock()
		defer s.holder.mu.Unlock()
		return refused(s.holder.refused, syscall.EIO)
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAHolderTruncatesDuringItsRecallAndWriteBacksGrowNothing(t *testing.T) {
	t.Parallel()
	err := playGrants(t, "steady", "cut", func(s grantScene) error {
		s.f.want = []byte{s.holder.store(s.f, 3*time.Second), 7}
		read := background(func() error { return s.f.check(s.ctx, s.rival) })
		time.Sleep(time.Second)
		_, err := s.holder.open.SetAttr(s.ctx, root, fsop.SetAttr{Size: new(uint64(2))})
		return errors.Join(err, s.holder.lease.WriteBack(s.ctx, []byte{7, 8, 9}, 1), s.holder.lease.WriteBack(s.ctx, []byte{1}, 50), read())
	})
	if err != nil {
		t.Error(err)
	}
}

func TestASilentHolderHoldsAWriterUpForOneLease(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{0, 400 * time.Millisecond, 1100 * time.Millisecond} {
		err := playGrants(t, "steady", "cut", func(s grantScene) error {
			s.holder.store(s.f, 0)
			time.Sleep(after)
			defer s.silence()()
			began := time.Now()
			if s.f.overwrite(s.world, s.rival); time.Since(began) > clock.LeaseTerm+100*time.Millisecond {
				return fmt.Errorf("a write took %v", time.Since(began))
			}
			return nil
		})
		if err != nil {
			t.Error(err)
		}
	}
}

// Its renewals get through, and its write-back does not.
func TestAHolderThatLosesLargePacketsLapses(t *testing.T) {
	t.Parallel()
	err := playGrants(t, "steady", "cut", func(s grantScene) error {
		s.holder.store(s.f, 0)
		s.holder.mu.Lock()
		s.holder.dirty = make([]byte, 8192)
		s.holder.mu.Unlock()
		s.Net.SetMTU("holder", 1400, 1400)
		defer s.Net.SetMTU("holder", 0, 0)
		ctx, cancel := context.WithTimeout(s.ctx, 10*time.Second)
		defer cancel()
		return s.f.check(ctx, s.rival)
	})
	if err != nil {
		t.Error(err)
	}
}

func TestLostStoresSpoilLocksAndBreakNone(t *testing.T) {
	t.Parallel()
	first, second := fsop.Lock{Type: fsop.Exclusive}, fsop.Lock{Type: fsop.Exclusive, First: 1, Last: 1}
	for name, lose := range map[string]func(s grantScene){
		"cut off":   func(s grantScene) { defer s.silence()(); s.must(s.f.check(s.ctx, s.rival)) },
		"abandoned": func(s grantScene) { s.holder.lease.Abandon(); s.must(s.holder.lease.Release(s.ctx)) },
	} {
		err := playGrants(t, "steady", "cut", func(s grantScene) error {
			sound, third := s.rival.Open(s.f.ino), s.client("third").Open(s.f.ino)
			spoilt := func() bool {
				lease, err := sound.LeaseWrites(s.ctx, root)
				s.must(err)
				s.must(lease.Release(s.ctx))
				return lease.Spoilt()
			}
			s.must(errors.Join(s.holder.open.TryLock(s.ctx, first), sound.TryLock(s.ctx, second)))
			s.holder.store(s.f, 0)
			if lose(s); !spoilt() {
				return errors.New("a holder of a lock may go on mapping the file")
			}
			_, err := sound.Write(s.ctx, root, s.f.want[:1], 0)
			err = errors.Join(err, refused(third.TryLock(s.ctx, first), syscall.EAGAIN), refused(third.TryLock(s.ctx, second), syscall.EAGAIN))
			s.must(errors.Join(s.holder.open.UnlockAll(s.ctx), sound.UnlockAll(s.ctx), sound.TryLock(s.ctx, second)))
			if spoilt() {
				return errors.New("the file is still spoilt after all its locks were gone")
			}
			return err
		})
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestALeaseThatIsNotMappedSpoilsNoLock(t *testing.T) {
	t.Parallel()
	for _, maps := range []bool{false, true} {
		err := playGrants(t, "steady", "cut", func(s grantScene) error {
			sound := s.rival.Open(s.f.ino)
			s.must(s.holder.open.TryLock(s.ctx, fsop.Lock{Type: fsop.Exclusive}))
			s.must(sound.TryLock(s.ctx, fsop.Lock{Type: fsop.Exclusive, First: 1, Last: 1}))
			lease, err := s.holder.open.LeaseCall(s.ctx, root)
			if s.must(err); maps {
				s.must(lease.Map(s.ctx))
			}
			defer s.silence()()
			if lease, err = sound.LeaseWrites(s.ctx, root); err == nil && lease.Spoilt() != maps {
				return fmt.Errorf("whether the locks are spoilt is %v", !maps)
			}
			return err
		})
		if err != nil {
			t.Error(err)
		}
	}
}
