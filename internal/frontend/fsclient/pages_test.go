package fsclient_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/shard"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// sizeKeeper keeps a file's size as a mount does for its kernel.
type sizeKeeper struct {
	client *fsclient.Client
	clock  clock.Clock
	ino    ident.Ino
	slow   time.Duration // how long it takes to act on a revocation

	mu     sync.Mutex
	size   uint64
	tenure *fsclient.Tenure
}

func (p pair) sizeKeeper(ctx context.Context, name string, ino ident.Ino, slow time.Duration) *sizeKeeper {
	k := &sizeKeeper{clock: p.cluster.Clock(name), ino: ino, slow: slow}
	k.client = must(p.cluster.ClientWith(ctx, name, fsclient.Options{Zone: "a", Observer: k}))
	k.renew(ctx)
	return k
}

func (k *sizeKeeper) renew(ctx context.Context) {
	for {
		attr, held, err := k.client.LeaseSize(ctx, k.ino)
		k.mu.Lock()
		tenure := held.Standing()
		if tenure != nil || err != nil {
			k.size, k.tenure = max(k.size, attr.Size), tenure
		}
		if k.mu.Unlock(); tenure != nil || err != nil {
			return
		}
	}
}

// trusted returns the size, unless its lease has run out.
func (k *sizeKeeper) trusted() (size uint64, leased bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if leased = k.tenure.Until() > k.clock.Now(); leased {
		k.tenure.Keep()
	}
	return k.size, leased
}

func (k *sizeKeeper) Revoke(keys []fsop.Key) {
	if keys[0].Kind != fsop.KindSize {
		return
	}
	time.Sleep(k.slow)
	k.renew(context.Background())
}

func (*sizeKeeper) Extended(ident.Shard, clock.Instant) {}
func (*sizeKeeper) Ended(ident.Shard)                   {}

// appendUntil has several clients append at once, and tells of each acknowledged end.
func (p pair) appendUntil(ctx context.Context, ino ident.Ino, pause time.Duration, acknowledged func(end uint64)) (stop func()) {
	var (
		stopped atomic.Bool
		writers sync.WaitGroup
	)
	for i := range 6 {
		f := must(p.cluster.Client(ctx, fmt.Sprint("writer", i), "b")).Open(ino)
		writers.Go(func() {
			for !stopped.Load() {
				acknowledged(must(f.Append(ctx, root, []byte{1})).End)
				time.Sleep(time.Duration(i) * pause)
			}
		})
	}
	return func() { stopped.Store(true); writers.Wait() }
}

// Appends overlap each other's announcements, through handoffs, a takeover, and a keeper that is cut off.
func TestALeasedSizeCoversEachAcknowledgedAppend(t *testing.T) {
	if simcluster.RaceDetector {
		t.Skip("it takes ten minutes under the race detector, so CI runs it without")
	}
	run := func() (checked, short int64) {
		var checks, shorts atomic.Int64
		inPair(t, func(ctx context.Context, p pair) {
			ino := p.create(ctx, "log", nil).Ino()
			keepers := []*sizeKeeper{p.sizeKeeper(ctx, "quick", ino, 0), p.sizeKeeper(ctx, "slow", ino, 60*time.Millisecond)}
			defer p.appendUntil(ctx, ino, 20*time.Millisecond, func(end uint64) {
				for _, k := range keepers {
					if size, leased := k.trusted(); leased && checks.Add(1) > 0 && size < end {
						shorts.Add(1)
					}
				}
			})()
			faults := []func(){
				func() { p.want(p.cluster.Scale(ctx, 5), nil) },
				func() { p.cluster.Net.Isolate("quick"); time.Sleep(5 * time.Second); p.cluster.Net.Rejoin("quick") },
			}
			for i := range 3 {
				node := simcluster.Target(simcluster.Name(i))
				faults = append(faults, func() { p.cluster.Kill(node); p.cluster.Start(node); p.want(p.cluster.AwaitSettled(ctx), nil) })
			}
			for _, fault := range faults {
				fault()
				for _, k := range keepers {
					k.renew(ctx)
				}
				time.Sleep(time.Second)
			}
		})
		return checks.Load(), shorts.Load()
	}
	if checked, short := run(); checked < 100 || short > 0 {
		t.Errorf("%d of %d leased sizes were short", short, checked)
	}
	defer shard.RuleAnnounceSizes.Omit()()
	if _, short := run(); short == 0 {
		t.Error("without the rule no size was short")
	}
}

func TestASizeLeaseOutlivesItsHoldersOwnChanges(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f := p.create(ctx, "frame", nil)
		_, held, err := p.a.LeaseSize(ctx, f.Ino())
		p.want(err, nil)
		must(f.Append(ctx, root, []byte("own")))
		must(p.b.SetAttr(ctx, root, fsop.SetAttr{Ino: f.Ino(), Mode: new(uint32(0o600))}))
		if held.Until() == 0 {
			p.Error("an append of the holder's own, or a chmod, revoked the lease")
		}
		if must(p.b.Open(f.Ino()).Append(ctx, root, []byte("other"))); held.Until() != 0 {
			p.Error("another client's append left the lease")
		}
		_, _, err = p.a.LeaseSize(ctx, ident.Root)
		p.want(err, syscall.EINVAL)
	})
}

// The writers leave no moment without a hidden change, and neither side starves.
func TestPagesAreLeasedBetweenEndlessChanges(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		const asks = 50
		ino := p.create(ctx, "log", nil).Ino()
		var appends atomic.Int64
		stop := p.appendUntil(ctx, ino, 0, func(uint64) { appends.Add(1) })
		usable := 0
		for range asks {
			held := must(p.b.LeasePages(ctx, ino))
			if held.Until() != 0 {
				usable++
			}
			for held.Until() != 0 {
				time.Sleep(time.Millisecond)
			}
		}
		if stop(); usable < asks/2 || appends.Load() < asks {
			p.Errorf("%d of %d leases were usable, between %d appends", usable, asks, appends.Load())
		}
	})
}

// An append is visible, but a keeper of the size has yet to act on its announcement, or made it and has no answer yet.
func TestAnOverwriteWaitsOnlyForSizesThatAreUnheard(t *testing.T) {
	short := func() (count int) {
		inPair(t, func(ctx context.Context, p pair) {
			for i := range 2 {
				f := p.create(ctx, fmt.Sprint(i), nil)
				k := p.sizeKeeper(ctx, fmt.Sprint("keeper", i), f.Ino(), 50*time.Millisecond)
				var appending sync.WaitGroup
				appending.Go(func() { must([]*fsclient.File{f, k.client.Open(f.Ino())}[i].Append(ctx, root, []byte("old"))) })
				time.Sleep(20 * time.Millisecond)
				other := p.b.Open(f.Ino())
				must(other.Write(ctx, root, []byte("new"), 0))
				if size, _ := k.trusted(); size < 3 {
					count++
				}
				appending.Wait()
				if sent := requestsOf(k.client, func() { must(other.Write(ctx, root, []byte("NEW"), 0)) }); sent > 0 {
					p.Errorf("a later overwrite cost the keeper %d requests", sent)
				}
			}
		})
		return count
	}
	if count := short(); count > 0 {
		t.Errorf("%d keepers had a size that ends before an acknowledged write", count)
	}
	defer shard.RuleAnnounceUnheard.Omit()()
	if count := short(); count != 2 {
		t.Errorf("without the rule %d had", count)
	}
}

// Like the files of a burst, most folders are born on other shards, by an intent that is open when the create returns.
func TestLeasingASizeFindsAnInodeThatIsBeingBorn(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		for i := range 20 {
			dir := must(p.a.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: fmt.Sprint(i), Mode: syscall.S_IFDIR | 0o755}))
			_, _, err := p.a.LeaseSize(ctx, dir.Ino)
			p.want(err, syscall.EINVAL)
		}
	})
}
