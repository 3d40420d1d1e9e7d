package fsclient_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var (
	exclusiveFlock = fsop.Lock{Flock: true, Type: fsop.Exclusive}
	noFlock        = fsop.Lock{Flock: true}
)

func (p pair) slowLinksOf(client string) {
	const delay = 5 * time.Millisecond
	for _, node := range p.cluster.Names(simcluster.AllNodes) {
		p.cluster.Net.SetLinkDelay(client, string(node), delay, delay)
		p.cluster.Net.SetLinkDelay(string(node), client, delay, delay)
	}
}

func TestAWaiterGetsALockThatItsHolderKeepsTakingAgain(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		busy := p.create(ctx, "lock", nil)
		waiter := p.b.Open(busy.Ino())
		p.slowLinksOf("b")
		p.want(busy.WaitLock(ctx, exclusiveFlock), nil)
		limited, cancel := context.WithTimeout(ctx, 3*time.Second)
		var holding sync.WaitGroup
		defer holding.Wait()
		defer cancel()
		holding.Go(func() {
			for time.Sleep(20 * time.Millisecond); busy.TryLock(limited, noFlock) == nil && busy.WaitLock(limited, exclusiveFlock) == nil; {
				time.Sleep(20 * time.Millisecond)
			}
		})
		p.want(waiter.WaitLock(limited, exclusiveFlock), nil)
	})
}

func TestACrowdGetsALockInTurn(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		const crowd = 700
		holder := p.create(ctx, "lock", nil)
		p.want(holder.WaitLock(ctx, exclusiveFlock), nil)
		p.slowLinksOf("b")
		var turns sync.WaitGroup
		var last atomic.Uint64
		for owner := uint64(1); owner <= crowd; owner++ {
			f := p.b.Open(holder.Ino())
			turns.Go(func() {
				p.want(f.WaitLock(ctx, fsop.Lock{Owner: owner, Flock: true, Type: fsop.Exclusive}), nil)
				if before := last.Swap(owner); before != owner-1 {
					p.Errorf("waiter %d had its turn after waiter %d", owner, before)
				}
				p.want(f.TryLock(ctx, fsop.Lock{Owner: owner, Flock: true}), nil)
			})
			time.Sleep(100 * time.Millisecond)
		}
		began := time.Now()
		p.want(holder.TryLock(ctx, noFlock), nil)
		if turns.Wait(); time.Since(began) > crowd*100*time.Millisecond {
			p.Errorf("%d turns took %v", crowd, time.Since(began))
		}
	})
}

// The first waiter needs the byte that the second shares, and the second wants the same lock.
func TestAWaiterThatHoldsWhatItsLeaderNeedsGoesFirst(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f := p.create(ctx, "db", nil)
		wait := func(owner uint64) <-chan error {
			waited := make(chan error, 1)
			go func() { waited <- p.b.Open(f.Ino()).WaitLock(ctx, fsop.Lock{Owner: owner, Type: fsop.Exclusive}) }()
			time.Sleep(100 * time.Millisecond)
			return waited
		}
		p.want(f.TryLock(ctx, fsop.Lock{Type: fsop.Shared}), nil)
		upgrader := p.b.Open(f.Ino())
		p.want(upgrader.TryLock(ctx, fsop.Lock{Owner: 2, Type: fsop.Shared}), nil)
		first, second, began := wait(1), wait(2), time.Now()
		p.want(f.TryLock(ctx, fsop.Lock{}), nil)
		if p.want(<-second, nil); time.Since(began) > time.Second {
			p.Errorf("the upgrade took %v", time.Since(began))
		}
		p.want(upgrader.TryLock(ctx, fsop.Lock{Owner: 2}), nil)
		p.want(<-first, nil)
	})
}

func TestAThreadThatHasHadItsTurnHoldsNobodyUp(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		holder := p.create(ctx, "db", nil)
		job, record := p.b.Open(holder.Ino()), func(at uint64, kind fsop.LockType) fsop.Lock { return fsop.Lock{Type: kind, First: at, Last: at} }
		p.want(holder.TryLock(ctx, fsop.Lock{Type: fsop.Exclusive, Last: 1}), nil)
		waited := make(chan error)
		for at := range uint64(2) {
			go func() { waited <- job.WaitLock(ctx, record(at, fsop.Exclusive)) }()
			time.Sleep(50 * time.Millisecond)
		}
		p.want(errors.Join(holder.TryLock(ctx, record(1, fsop.Unlocked)), <-waited, job.TryLock(ctx, record(1, fsop.Unlocked))), nil)
		began := time.Now()
		if p.want(holder.WaitLock(ctx, record(1, fsop.Exclusive)), nil); time.Since(began) > 100*time.Millisecond {
			p.Errorf("a free lock took %v", time.Since(began))
		}
		p.want(errors.Join(holder.UnlockAll(ctx), <-waited), nil)
	})
}

func TestWaitersThatAreCutOffHoldAFreeLockUpForLessThanALease(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		holder := p.create(ctx, "lock", nil)
		p.want(holder.TryLock(ctx, exclusiveFlock), nil)
		wanted, giveUp := context.WithCancel(ctx)
		var waiters sync.WaitGroup
		for owner := range uint64(8) {
			waiters.Go(func() {
				_ = p.b.Open(holder.Ino()).WaitLock(wanted, fsop.Lock{Owner: owner, Flock: true, Type: fsop.Exclusive})
			})
		}
		time.Sleep(100 * time.Millisecond)
		p.cluster.Cut("b")
		began := time.Now()
		if p.want(errors.Join(holder.TryLock(ctx, noFlock), holder.WaitLock(ctx, exclusiveFlock)), nil); time.Since(began) >= clock.LeaseTerm {
			p.Errorf("a free lock took %v", time.Since(began))
		}
		giveUp()
		waiters.Wait()
	})
}

// The first waiter needs two bytes, of which one is held by the client that then wants the other.
func TestNobodyYieldsToAWaiterThatCannotGoOn(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		holder := p.create(ctx, "db", nil)
		p.want(holder.TryLock(ctx, fsop.Lock{Type: fsop.Exclusive}), nil)
		waited := make(chan error)
		go func() { waited <- p.b.Open(holder.Ino()).WaitLock(ctx, fsop.Lock{Type: fsop.Exclusive, Last: 1}) }()
		time.Sleep(time.Second)
		brief, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		defer cancel()
		p.want(holder.WaitLock(brief, fsop.Lock{Type: fsop.Exclusive, First: 1, Last: 1}), nil)
		p.want(holder.TryLock(ctx, fsop.Lock{Last: 1}), nil)
		p.want(<-waited, nil)
	})
}

// The rival unlocks between the upgrades of two threads, at each moment in turn.
func TestARefusedFlockTakesNoGrantFromAnotherThread(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		rival := p.create(ctx, "lock", nil)
		shared := p.b.Open(rival.Ino())
		p.slowLinksOf("b")
		for delay := time.Duration(0); delay < 100*time.Millisecond; delay += 5 * time.Millisecond {
			for _, f := range []*fsclient.File{rival, shared} {
				p.want(f.WaitLock(ctx, fsop.Lock{Flock: true, Type: fsop.Shared}), nil)
			}
			granted := make(chan error, 2)
			for range 2 {
				go func() { granted <- shared.WaitLock(ctx, exclusiveFlock) }()
			}
			time.Sleep(delay)
			p.want(rival.TryLock(ctx, noFlock), nil)
			p.want(<-granted, nil)
			for range 50 {
				p.want(rival.TryLock(ctx, exclusiveFlock), syscall.EAGAIN)
				time.Sleep(2 * time.Millisecond)
			}
			p.want(<-granted, nil)
			p.want(shared.TryLock(ctx, noFlock), nil)
		}
	})
}

// The kernel ends a wait for a lock at each signal, and then begins it again.
func TestAWaiterThatIsOftenInterruptedKeepsItsPlace(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		waiter := p.b.Open(p.create(ctx, "lock", nil).Ino())
		busy, stop := context.WithTimeout(ctx, 5*time.Second)
		var others sync.WaitGroup
		for owner := range uint64(4) {
			f, lock := p.a.Open(waiter.Ino()), fsop.Lock{Owner: owner, Flock: true, Type: fsop.Exclusive}
			others.Go(func() {
				for f.WaitLock(busy, lock) == nil {
					time.Sleep(100 * time.Millisecond)
					p.want(f.UnlockAll(ctx), nil)
				}
			})
		}
		time.Sleep(time.Second)
		var err error = syscall.EINTR
		for errors.Is(err, syscall.EINTR) {
			brief, cancel := context.WithTimeout(ctx, 70*time.Millisecond)
			err = waiter.WaitLock(brief, exclusiveFlock)
			cancel()
		}
		if p.want(err, nil); busy.Err() != nil {
			p.Error("the waiter had no turn until the others had gone")
		}
		stop()
		others.Wait()
	})
}

// Each waiter gives up less than a second after the one before it, and comes back at the end of the queue.
func TestWaitersWithATimeLimitGetALockThatHasComeFree(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		holder := p.create(ctx, "lock", nil)
		p.want(holder.TryLock(ctx, exclusiveFlock), nil)
		freed := time.Now().Add(8 * time.Second)
		var jobs sync.WaitGroup
		for job := range uint64(16) {
			jobs.Go(func() {
				time.Sleep(time.Duration(job) * 310 * time.Millisecond)
				for try := uint64(0); time.Since(freed) < 5*time.Second; try++ {
					f := p.b.Open(holder.Ino())
					brief, cancel := context.WithTimeout(ctx, 3*time.Second)
					err := f.WaitLock(brief, fsop.Lock{Owner: job<<32 | try, Flock: true, Type: fsop.Exclusive})
					if cancel(); err == nil {
						p.want(f.UnlockAll(ctx), nil)
						return
					}
					time.Sleep(2 * time.Second)
				}
				p.Errorf("job %d has not had the lock", job)
			})
		}
		time.Sleep(time.Until(freed))
		p.want(holder.UnlockAll(ctx), nil)
		jobs.Wait()
	})
}
