package fsclient_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/shard"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// lineage is one client in successive processes, with the memory that outlives them.
type lineage struct {
	pair
	host  string
	c     *fsclient.Client
	mu    sync.Mutex
	saved map[uint64]fsclient.Holding
	debts map[*fsclient.Debt]bool
}

func (l *lineage) owe(d fsclient.Debt) (erase func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.debts[&d] = true
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.debts, &d)
	}
}

func newLineage(ctx context.Context, p pair) *lineage {
	l := &lineage{pair: p, host: "first", saved: map[uint64]fsclient.Holding{}, debts: map[*fsclient.Debt]bool{}}
	l.c = must(p.cluster.ClientWith(ctx, l.host, fsclient.Options{Secret: wire.Secret{1}, Debt: l.owe}))
	return l
}

func (l *lineage) open(h fsclient.Holding) *fsclient.File {
	save := func(h fsclient.Holding) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.saved[h.ID] = h
	}
	save(h)
	return l.c.OpenHolding(h, save)
}

// crash returns the successor's files by their IDs. It starts after down.
func (l *lineage) crash(ctx context.Context, down func()) map[uint64]*fsclient.File {
	l.cluster.Net.Crash(l.host, false)
	l.mu.Lock()
	left, debts := l.saved, l.debts
	l.saved, l.debts = map[uint64]fsclient.Holding{}, map[*fsclient.Debt]bool{}
	l.mu.Unlock()
	l.c.Close()
	down()
	l.host += "+"
	l.c = must(l.cluster.ClientWith(ctx, l.host, fsclient.Options{Secret: wire.Secret{1}, Debt: l.owe, Predecessor: &fsclient.Predecessor{}}))
	files := map[uint64]*fsclient.File{}
	for id, h := range left {
		files[id] = l.open(h)
	}
	for d := range debts {
		files[d.File].Owe(*d)
	}
	return files
}

func oneByte(owner uint64, kind fsop.LockType) fsop.Lock {
	return fsop.Lock{Owner: owner, Type: kind, First: owner, Last: owner}
}

func TestASuccessorCarriesLocksAndWriteLeasesOn(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		rival, l := p.create(ctx, "db", []byte("data")), newLineage(ctx, p)
		var f *fsclient.File
		for id := uint64(1); id <= 3; id++ {
			f = l.open(fsclient.Holding{Ino: rival.Ino(), ID: id})
			p.want(f.TryLock(ctx, oneByte(id, fsop.Exclusive)), nil)
		}
		grant := must(f.LeaseWrites(ctx, root)).Grant()

		l.crash(ctx, func() {})
		files := l.crash(ctx, func() {})
		lease := l.c.AdoptWriteLease(rival.Ino(), grant, 0, root)
		time.Sleep(3 * fsop.KeepLocksFor)
		p.want(lease.WriteBack(ctx, []byte("D"), 0), nil)
		p.want(files[1].TryLock(ctx, oneByte(1, fsop.Unlocked)), nil)
		p.want(files[2].UnlockAll(ctx), nil)
		p.want(rival.TryLock(ctx, oneByte(1, fsop.Exclusive)), nil)
		p.want(rival.TryLock(ctx, oneByte(2, fsop.Exclusive)), nil)
		p.want(rival.TryLock(ctx, oneByte(3, fsop.Exclusive)), syscall.EAGAIN)
		must(files[3].Write(ctx, root, []byte("A"), 1))
		if got := readAll(ctx, rival, 9); string(got) != "DAta" {
			p.Errorf("read %q", got)
		}
	})
}

func TestASuccessorTellsALostLockFromOneGivenUp(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		lost, given, l := p.create(ctx, "lost", nil), p.create(ctx, "given", nil), newLineage(ctx, p)
		p.want(l.open(fsclient.Holding{Ino: lost.Ino(), ID: 1}).TryLock(ctx, oneByte(1, fsop.Exclusive)), nil)
		giving := l.open(fsclient.Holding{Ino: given.Ino(), ID: 2})
		p.want(giving.TryLock(ctx, oneByte(1, fsop.Exclusive)), nil)
		for _, node := range p.cluster.Names("nodes") {
			p.cluster.Net.Cut(string(node), l.host) // the unlock arrives, and its answer does not
		}
		go func() { _ = giving.TryLock(ctx, oneByte(1, fsop.Unlocked)) }()
		time.Sleep(100 * time.Millisecond)

		files := l.crash(ctx, func() { p.want(lost.WaitLock(ctx, oneByte(1, fsop.Exclusive)), nil) })
		_, err := files[1].Write(ctx, root, []byte("x"), 0)
		p.want(err, syscall.EIO)
		_, err = files[2].Write(ctx, root, []byte("x"), 0)
		p.want(err, nil)
		_, err = l.crash(ctx, func() {})[1].Write(ctx, root, []byte("x"), 0)
		p.want(err, syscall.EIO)
	})
}

func TestACrashInAPartialUnlockHidesNoLostLock(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		rival, l := p.create(ctx, "db", nil), newLineage(ctx, p)
		f := l.open(fsclient.Holding{Ino: rival.Ino(), ID: 1})
		p.want(f.TryLock(ctx, fsop.Lock{Type: fsop.Exclusive, Last: 1}), nil)
		p.cluster.Net.Isolate(l.host)
		go func() { _ = f.TryLock(ctx, fsop.Lock{First: 1, Last: 1}) }()
		time.Sleep(100 * time.Millisecond)

		f = l.crash(ctx, func() { p.want(rival.WaitLock(ctx, fsop.Lock{Type: fsop.Exclusive}), nil) })[1]
		p.want(f.TryLock(ctx, fsop.Lock{First: 1, Last: 1}), nil)
		_, err := f.Write(ctx, root, []byte("x"), 0)
		p.want(err, syscall.EIO)
	})
}

func TestNobodyIsRefusedForTheLockOfAClosedFile(t *testing.T) {
	play := func(catchingUp time.Duration, want error) {
		inPair(t, func(ctx context.Context, p pair) {
			rival, closed := p.create(ctx, "db", nil), make(chan *fsclient.File, 1)
			holder := must(p.cluster.ClientWith(ctx, "holder", fsclient.Options{AwaitCloses: func(ctx context.Context, _ ident.Shard) ([]fsop.LingeringRead, error) {
				if len(closed) == 0 {
					return nil, nil
				}
				time.Sleep(catchingUp)
				return nil, (<-closed).UnlockAll(ctx)
			}}))
			f := holder.Open(rival.Ino())
			p.want(f.TryLock(ctx, oneByte(1, fsop.Exclusive)), nil)
			time.Sleep(time.Minute)
			began := time.Now()
			if p.want(rival.TryLock(ctx, oneByte(1, fsop.Exclusive)), syscall.EAGAIN); time.Since(began) > 100*time.Millisecond {
				p.Errorf("the refusal took %v", time.Since(began))
			}
			closed <- f
			p.want(rival.TryLock(ctx, oneByte(1, fsop.Exclusive)), want)
		})
	}
	play(0, nil)
	play(20*time.Second, nil)
	defer shard.RuleCheckCloses.Omit()()
	play(0, syscall.EAGAIN)
}

func TestARefusalWaitsOnlyForItsOwnFilesEarlierReads(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		closed, streamed, idle := p.create(ctx, "closed", nil), p.create(ctx, "streamed", nil), p.create(ctx, "idle", nil)
		var held atomic.Pointer[fsclient.File]
		readEnds := time.Now().Add(20 * time.Second)
		holder := must(p.cluster.ClientWith(ctx, "holder", fsclient.Options{AwaitCloses: func(ctx context.Context, _ ident.Shard) ([]fsop.LingeringRead, error) {
			time.Sleep(100 * time.Millisecond)
			reads := []fsop.LingeringRead{{Ino: streamed.Ino(), ID: uint64(time.Now().Unix())}}
			if time.Now().Before(readEnds) {
				return append(reads, fsop.LingeringRead{Ino: closed.Ino()}), nil
			}
			return reads, held.Load().UnlockAll(ctx)
		}}))
		for _, f := range []*fsclient.File{streamed, idle, closed} {
			held.Store(holder.Open(f.Ino()))
			p.want(held.Load().TryLock(ctx, exclusiveFlock), nil)
		}
		began := time.Now()
		p.want(idle.TryLock(ctx, exclusiveFlock), syscall.EAGAIN)
		if p.want(streamed.TryLock(ctx, exclusiveFlock), syscall.EAGAIN); time.Since(began) > 2*time.Second {
			p.Errorf("two refusals took %v", time.Since(began))
		}
		p.want(closed.TryLock(ctx, exclusiveFlock), nil)
	})
}

func TestAHolderThatIsCutOffDelaysARefusalByALeaseAtMost(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		rival := p.create(ctx, "db", nil)
		holder := must(p.cluster.ClientWith(ctx, "holder", fsclient.Options{AwaitCloses: func(context.Context, ident.Shard) ([]fsop.LingeringRead, error) { return nil, nil }}))
		p.want(holder.Open(rival.Ino()).TryLock(ctx, exclusiveFlock), nil)
		p.cluster.Cut("holder")
		began := time.Now()
		if p.want(rival.TryLock(ctx, exclusiveFlock), syscall.EAGAIN); time.Since(began) > clock.LeaseTerm+100*time.Millisecond {
			p.Errorf("the refusal took %v", time.Since(began))
		}
	})
}

func TestASuccessorKeepsALockThatTheOwnerHasMergedWithAnotherFiles(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		rival, l := p.create(ctx, "db", []byte("data")), newLineage(ctx, p)
		first, second := l.open(fsclient.Holding{Ino: rival.Ino(), ID: 1}), l.open(fsclient.Holding{Ino: rival.Ino(), ID: 2})
		kept := fsop.Lock{Owner: 1, Type: fsop.Exclusive, Last: 99}
		p.want(first.TryLock(ctx, kept), nil)
		p.want(second.TryLock(ctx, fsop.Lock{Owner: 1, Type: fsop.Exclusive, First: 100, Last: 199}), nil)
		p.want(second.TryLock(ctx, fsop.Lock{Owner: 1, First: 100, Last: 199}), nil)

		first = l.crash(ctx, func() {})[1]
		p.want(first.TryLock(ctx, oneByte(500, fsop.Unlocked)), nil) // which has it ask what it holds
		time.Sleep(3 * fsop.KeepLocksFor)
		p.want(rival.TryLock(ctx, kept), syscall.EAGAIN)
		p.want(first.TryLock(ctx, fsop.Lock{Owner: 1, Last: 99}), nil)
		p.want(rival.TryLock(ctx, kept), nil)
	})
}

func TestALockWhoseGrantWasLostInACrashGoesWithItsFile(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		rival, l := p.create(ctx, "db", []byte("data")), newLineage(ctx, p)
		var beforeTheGrant fsclient.Holding
		job := l.c.OpenHolding(fsclient.Holding{Ino: rival.Ino(), ID: 1}, func(h fsclient.Holding) {
			if h.Fence == 0 {
				beforeTheGrant = h
			}
		})
		beforeTheGrant = fsclient.Holding{Ino: rival.Ino(), ID: 1}
		p.want(job.TryLock(ctx, oneByte(1, fsop.Exclusive)), nil)
		l.saved[1] = beforeTheGrant

		p.want(l.crash(ctx, func() {})[1].UnlockAll(ctx), nil)
		p.want(rival.TryLock(ctx, oneByte(1, fsop.Exclusive)), nil)
	})
}

func TestTwoHoldersThatUpgradeASharedFlockTakeTurns(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		first := p.create(ctx, "db", nil)
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		files := []*fsclient.File{first, p.b.Open(first.Ino())}
		for _, f := range files {
			p.want(f.TryLock(ctx, fsop.Lock{Flock: true, Type: fsop.Shared}), nil)
		}
		var upgrades sync.WaitGroup
		for _, f := range files {
			upgrades.Go(func() {
				if err := errors.Join(f.WaitLock(ctx, fsop.Lock{Flock: true, Type: fsop.Exclusive}), f.UnlockAll(ctx)); err != nil {
					p.Error(err)
				}
			})
		}
		upgrades.Wait()
	})
}

func TestAGrantedUpgradeHasLetNoRivalIn(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		ino := p.create(ctx, "db", nil).Ino()
		var (
			upgrades atomic.Int32
			jobs     sync.WaitGroup
		)
		for job, c := range []*fsclient.Client{p.a, p.b, p.a, p.b} {
			f := c.Open(ino)
			flock := func(kind fsop.LockType) fsop.Lock { return fsop.Lock{Flock: true, Owner: uint64(job), Type: kind} }
			jobs.Go(func() {
				for round := range 100 {
					if f.TryLock(ctx, flock(fsop.Shared)) == nil {
						if seen := upgrades.Load(); f.TryLock(ctx, flock(fsop.Exclusive)) == nil && upgrades.Add(1) != seen+1 {
							p.Error("a rival had the lock between a shared one and its upgrade")
						}
						p.want(f.TryLock(ctx, flock(fsop.Unlocked)), nil)
					}
					time.Sleep(time.Duration(round*(job+1)%17) * time.Millisecond)
				}
			})
		}
		if jobs.Wait(); upgrades.Load() == 0 {
			p.Error("no upgrade was granted")
		}
	})
}

func TestARefusedUpgradeGivesASharedFlockUp(t *testing.T) {
	knownbug.Open(t, "L38", "resource temporarily unavailable, want <nil>")
	withPair(t, func(ctx context.Context, p pair) {
		first := p.create(ctx, "db", nil)
		second := p.b.Open(first.Ino())
		shared, exclusive := fsop.Lock{Flock: true, Type: fsop.Shared}, fsop.Lock{Flock: true, Type: fsop.Exclusive}
		p.want(errors.Join(first.TryLock(ctx, shared), second.TryLock(ctx, shared)), nil)
		p.want(first.TryLock(ctx, exclusive), syscall.EAGAIN)
		p.want(second.TryLock(ctx, exclusive), nil)
	})
}

func (l *lineage) loseAnswers() {
	for _, node := range l.cluster.Names("nodes") {
		l.cluster.Net.Cut(string(node), l.host)
	}
}

// giveUpInACut asks for a lock that is granted, and gives up since the answer is lost.
func (l *lineage) giveUpInACut(ctx context.Context, f *fsclient.File, lock fsop.Lock) error {
	l.loseAnswers()
	brief, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	return f.WaitLock(brief, lock)
}

func TestALockWhoseCallFailedIsGivenBack(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		t.Run(fmt.Sprint("crashes=", crashes), func(t *testing.T) {
			withPair(t, func(ctx context.Context, p pair) {
				rival, l := p.create(ctx, "db", nil), newLineage(ctx, p)
				f := l.open(fsclient.Holding{Ino: rival.Ino(), ID: 1})
				p.want(f.TryLock(ctx, fsop.Lock{Type: fsop.Shared, First: 1, Last: 1}), nil)
				p.want(l.giveUpInACut(ctx, f, fsop.Lock{Type: fsop.Exclusive, Last: 2}), syscall.EINTR)
				if p.cluster.Net.HealAll(); crashes {
					f = l.crash(ctx, func() {})[1]
				}
				time.Sleep(2 * fsop.KeepLocksFor)
				p.want(rival.TryLock(ctx, fsop.Lock{Type: fsop.Shared, Last: 2}), nil)
				p.want(rival.TryLock(ctx, oneByte(0, fsop.Exclusive)), nil)
				p.want(rival.TryLock(ctx, fsop.Lock{Type: fsop.Exclusive, First: 1, Last: 1}), syscall.EAGAIN)
				must(f.Write(ctx, root, []byte("x"), 0))
			})
		})
	}
}

func TestAnUnlockThatIsOwedOutlivesACrashAndComesFirst(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		rival, l := p.create(ctx, "db", nil), newLineage(ctx, p)
		f := l.open(fsclient.Holding{Ino: rival.Ino(), ID: 1})
		p.want(f.TryLock(ctx, fsop.Lock{Owner: 7, Type: fsop.Exclusive, Last: 1}), nil)
		p.want(f.TryLock(ctx, oneByte(2, fsop.Exclusive)), nil)
		p.cluster.Net.Isolate(l.host)
		f.UnlockLater(fsop.Lock{Owner: 7, Last: 9})
		f = l.crash(ctx, func() {})[1]
		p.want(f.TryLock(ctx, fsop.Lock{Owner: 7, Type: fsop.Exclusive}), nil)
		time.Sleep(time.Second)
		p.want(rival.TryLock(ctx, oneByte(1, fsop.Exclusive)), nil)
		p.want(rival.TryLock(ctx, oneByte(0, fsop.Exclusive)), syscall.EAGAIN)
	})
}

func TestALockWhoseCallFailsAfterACrashIsGivenBack(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		rival, l := p.create(ctx, "db", nil), newLineage(ctx, p)
		f := l.open(fsclient.Holding{Ino: rival.Ino(), ID: 1})
		must(f.Write(ctx, root, []byte("x"), 0))
		l.loseAnswers()
		go func() { _ = f.WaitLock(ctx, exclusiveFlock) }()
		time.Sleep(100 * time.Millisecond)
		l.crash(ctx, func() {}) // and the call is given up before it is repeated
		time.Sleep(2 * fsop.KeepLocksFor)
		p.want(rival.TryLock(ctx, exclusiveFlock), nil)
	})
}

func TestADowngradeThatIsInterruptedInACutSucceeds(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		rival, l, sharedFlock := p.create(ctx, "db", nil), newLineage(ctx, p), fsop.Lock{Flock: true, Type: fsop.Shared}
		f := l.open(fsclient.Holding{Ino: rival.Ino(), ID: 1})
		p.want(f.TryLock(ctx, exclusiveFlock), nil)
		p.want(l.giveUpInACut(ctx, f, sharedFlock), nil)
		p.want(rival.TryLock(ctx, sharedFlock), nil)
		p.cluster.Net.HealAll()
		time.Sleep(2 * fsop.KeepLocksFor)
		must(f.Write(ctx, root, []byte("x"), 0))
		p.want(rival.TryLock(ctx, exclusiveFlock), syscall.EAGAIN)
	})
}

func TestUndoingAnUpgradeTakesNoLockThatACloseHasGivenUp(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		rival, l := p.create(ctx, "db", nil), newLineage(ctx, p)
		f := l.open(fsclient.Holding{Ino: rival.Ino(), ID: 1})
		p.want(f.TryLock(ctx, oneByte(1, fsop.Shared)), nil)
		time.AfterFunc(time.Second, func() { f.UnlockLater(oneByte(1, fsop.Unlocked)) })
		p.want(l.giveUpInACut(ctx, f, oneByte(1, fsop.Exclusive)), syscall.EINTR)
		p.cluster.Net.HealAll()
		time.Sleep(2 * fsop.KeepLocksFor)
		p.want(rival.TryLock(ctx, oneByte(1, fsop.Exclusive)), nil)
	})
}

func TestADowngradeThatIsInterruptedAfterACrashSucceeds(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{0, time.Second} { // before the successor has made it, and after
		inPair(t, func(ctx context.Context, p pair) {
			rival, l, sharedFlock := p.create(ctx, "db", nil), newLineage(ctx, p), fsop.Lock{Flock: true, Type: fsop.Shared}
			f := l.open(fsclient.Holding{Ino: rival.Ino(), ID: 1})
			p.want(f.TryLock(ctx, exclusiveFlock), nil)
			l.loseAnswers()
			go func() { _ = f.WaitLock(ctx, sharedFlock) }()
			time.Sleep(100 * time.Millisecond)
			replayed := l.crash(ctx, func() {})[1]
			time.Sleep(wait)
			interrupted, cancel := context.WithCancel(ctx)
			cancel()
			p.want(replayed.WaitLock(interrupted, sharedFlock), nil)
			p.want(replayed.WaitLock(interrupted, fsop.Lock{Owner: 1, Flock: true, Type: fsop.Shared}), syscall.EINTR)
			p.want(rival.TryLock(ctx, sharedFlock), nil)
		})
	}
}

// The crash comes as the upgrade gives its shared lock up in order to wait.
func TestACrashInAnUpgradeLosesNoLock(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		rival, l, sharedFlock := p.create(ctx, "db", nil), newLineage(ctx, p), fsop.Lock{Flock: true, Type: fsop.Shared}
		f := l.open(fsclient.Holding{Ino: rival.Ino(), ID: 1})
		p.want(errors.Join(f.TryLock(ctx, sharedFlock), rival.TryLock(ctx, sharedFlock)), nil)
		go func() { _ = f.WaitLock(ctx, exclusiveFlock) }()
		for unlocking := false; !unlocking && ctx.Err() == nil; time.Sleep(10 * time.Microsecond) {
			l.mu.Lock()
			unlocking = l.saved[1].InDoubt
			l.mu.Unlock()
		}
		l.loseAnswers()
		time.Sleep(100 * time.Millisecond)
		p.want(rival.TryLock(ctx, exclusiveFlock), nil)
		replayed := l.crash(ctx, func() {})[1]
		time.Sleep(time.Second)
		p.want(rival.UnlockAll(ctx), nil)
		p.want(replayed.WaitLock(ctx, exclusiveFlock), nil)
	})
}

func TestACrashInAPartialDowngradeLosesNoLock(t *testing.T) {
	knownbug.Open(t, "L31", "input/output error")
	withPair(t, func(ctx context.Context, p pair) {
		rival, l, wider := p.create(ctx, "db", nil), newLineage(ctx, p), fsop.Lock{Owner: 1, Type: fsop.Shared, Last: 2}
		f := l.open(fsclient.Holding{Ino: rival.Ino(), ID: 1})
		p.want(f.TryLock(ctx, oneByte(1, fsop.Exclusive)), nil)
		l.loseAnswers()
		go func() { _ = f.WaitLock(ctx, wider) }()
		time.Sleep(100 * time.Millisecond)
		p.want(rival.TryLock(ctx, oneByte(1, fsop.Shared)), nil)
		p.want(l.crash(ctx, func() {})[1].WaitLock(ctx, wider), nil)
	})
}

func TestALockWhoseCallFailsAfterACrashIsFreeAtOnce(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		rival, l := p.create(ctx, "db", nil), newLineage(ctx, p)
		f := l.open(fsclient.Holding{Ino: rival.Ino(), ID: 1})
		must(f.Write(ctx, root, []byte("x"), 0))
		l.loseAnswers()
		go func() { _ = f.WaitLock(ctx, exclusiveFlock) }()
		time.Sleep(100 * time.Millisecond)
		interrupted, cancel := context.WithCancel(ctx)
		cancel()
		p.want(l.crash(ctx, func() {})[1].WaitLock(interrupted, exclusiveFlock), syscall.EINTR)
		if conflict := must(rival.TestLock(ctx, exclusiveFlock)); conflict.Type != fsop.Unlocked {
			p.Errorf("the rival still meets %+v", conflict)
		}
	})
}

func TestNobodyIsRefusedForALockWhoseUnlockWasLeftForLater(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		rival := p.create(ctx, "db", nil)
		holder := must(p.cluster.ClientWith(ctx, "holder", fsclient.Options{AwaitCloses: func(context.Context, ident.Shard) ([]fsop.LingeringRead, error) { return nil, nil }}))
		const jobs = 50
		f := holder.Open(rival.Ino())
		for job := range uint64(jobs) {
			p.want(f.TryLock(ctx, fsop.Lock{Owner: job, Type: fsop.Shared}), nil)
		}
		for job := range uint64(jobs) {
			f.UnlockLater(fsop.Lock{Owner: job})
		}
		p.want(rival.TryLock(ctx, fsop.Lock{Type: fsop.Exclusive}), nil)
	})
}
