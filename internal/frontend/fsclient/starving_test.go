package fsclient_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// leaseInTurns has some clients take a file's write lease again and again, and write under it for a while. stop returns the longest wait for it.
func (p pair) leaseInTurns(ctx context.Context, file ident.Ino, clients int, hold time.Duration) (stop func() time.Duration) {
	var all sync.WaitGroup
	var over atomic.Bool
	var longest longestWait
	for i := range clients {
		f := must(p.cluster.Client(ctx, fmt.Sprint("appender", i), "a")).Open(file)
		all.Go(func() {
			for !over.Load() {
				began := time.Now()
				lease := must(f.LeaseCall(ctx, root))
				longest.note(began)
				time.Sleep(hold)
				must(f.Append(ctx, root, []byte("x")))
				must(0, lease.Release(ctx))
			}
		})
	}
	return func() time.Duration {
		over.Store(true)
		all.Wait()
		return longest.took
	}
}

type longestWait struct {
	mu   sync.Mutex
	took time.Duration
}

func (l *longestWait) note(began time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.took = max(l.took, time.Since(began))
}

func (p pair) delay(client string, oneWay time.Duration) {
	for _, node := range p.cluster.Names(simcluster.AllNodes) {
		p.cluster.Net.SetLinkDelay(client, string(node), oneWay, oneWay)
	}
}

func TestNobodyStarvesBesideEndlessWriteLeases(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		const clients, hold = 8, 100 * time.Millisecond
		const fair = 2 * (clients + 1) * hold
		log := p.create(ctx, "log", nil).Ino()
		p.delay("b", 70*time.Millisecond)
		stop := p.leaseInTurns(ctx, log, clients, hold)
		for range 10 {
			time.Sleep(time.Second)
			brief, cancel := context.WithTimeout(ctx, fair)
			if _, err := p.b.SetAttr(brief, root, fsop.SetAttr{Ino: log, Size: new(uint64(0))}); err != nil {
				p.Errorf("a truncation gave %v", err)
			}
			cancel()
		}
		if took := stop(); took > fair {
			p.Errorf("a request for the lease took %v", took)
		}
	})
}

func TestADeadRivalHoldsWriteLeasesUpOnlyBriefly(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		const hold = time.Second / 2
		log := p.create(ctx, "log", nil).Ino()
		p.delay("b", 70*time.Millisecond)
		stop := p.leaseInTurns(ctx, log, 2, hold)
		time.Sleep(2 * hold)
		go func() { _, _ = p.b.SetAttr(ctx, root, fsop.SetAttr{Ino: log, Size: new(uint64(0))}) }()
		time.Sleep(hold / 2)
		p.cluster.Cut("b")
		defer p.cluster.Heal("b")
		time.Sleep(20 * time.Second)
		if took := stop(); took > 2*hold+time.Second+hold/2 {
			p.Errorf("a request for the lease took %v", took)
		}
	})
}

// folderAwayFrom returns a new folder on another shard than an inode's.
func folderAwayFrom(ctx context.Context, c *fsclient.Client, ino ident.Ino, name string) (dir ident.Ino) {
	for dir = ino; dir.Shard() == ino.Shard(); name += "+" {
		dir = must(c.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: name, Mode: syscall.S_IFDIR | 0o755})).Ino
	}
	return dir
}

func TestLinksToOneFileGoInTurn(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		const tasks, rounds = 48, 12
		texture := p.create(ctx, "texture", nil).Ino()
		var dirs []ident.Ino
		for i := range tasks {
			dirs = append(dirs, folderAwayFrom(ctx, p.a, texture, fmt.Sprint(i)))
		}
		p.cluster.Net.SetDelay(time.Millisecond/2, time.Millisecond)
		var all sync.WaitGroup
		var longest longestWait
		start := time.Now()
		for _, dir := range dirs {
			all.Go(func() {
				for i := range rounds {
					began := time.Now()
					if i%3 == 2 {
						must(0, p.a.Remove(ctx, root, fsop.Remove{Dir: dir, Name: fmt.Sprint(i - 1)}))
					} else {
						must(p.a.Link(ctx, root, fsop.Link{Ino: texture, Dir: dir, Name: fmt.Sprint(i)}))
					}
					longest.note(began)
				}
			})
		}
		all.Wait()
		p.Logf("all took %v, and the slowest %v", time.Since(start), longest.took)
		if round := time.Since(start) / rounds; longest.took > 2*round {
			p.Errorf("a change took %v, and a round of all tasks takes %v", longest.took, round)
		}
		if inode, _, _ := p.b.Stat(ctx, texture); inode.Nlink != 1+tasks*rounds/3 {
			p.Errorf("the file has %d names", inode.Nlink)
		}
	})
}
