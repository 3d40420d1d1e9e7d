package simulation_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var makerSeeds = flag.Uint64("maker-seeds", 3, "how many seeds TestMakersThatShareAFolderSeeNothingOld runs")

// counter is a number in the tree that one thread at a time raises, and that can be read in several ways.
type counter struct {
	name  string
	raise func(ctx context.Context, c *fsclient.Client, to uint64) error
	reads []func(c *fsclient.Client) (uint64, error)

	mu      sync.Mutex
	raising bool
	// A call has returned least, and no call that may have taken effect has asked for more than most.
	least, most uint64
}

func (k *counter) read(c *fsclient.Client, way int) (uint64, error) {
	k.mu.Lock()
	least := k.least
	k.mu.Unlock()
	got, err := k.reads[way%len(k.reads)](c)
	k.mu.Lock()
	defer k.mu.Unlock()
	if err == nil && (got < least || got > k.most) {
		err = fmt.Errorf("way %d of reading the %s gave %d, not %d to %d", way%len(k.reads), k.name, got, least, k.most)
	}
	k.least = max(k.least, got)
	return got, err
}

func (k *counter) tryRaise(ctx context.Context, c *fsclient.Client) error {
	k.mu.Lock()
	if k.raising {
		k.mu.Unlock()
		return nil
	}
	k.raising, k.most = true, k.least+1
	to := k.most
	k.mu.Unlock()
	err := k.raise(ctx, c, to)
	if errors.Is(err, syscall.EINTR) { // it has either happened or never will
		to, err = k.read(c, 0)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.raising, k.least, k.most = false, to, to
	return err
}

// counters makes some that share the keys of one folder. The other folder is on another shard.
func (w world) counters(c *fsclient.Client, dir, other ident.Ino) []*counter {
	log := w.create(c, dir, "log", syscall.S_IFREG)
	stat := func(ino ident.Ino, field func(fsop.Attr) uint64) func(*fsclient.Client) (uint64, error) {
		return func(c *fsclient.Client) (uint64, error) {
			inode, _, err := c.Stat(w.ctx, ino)
			return field(inode.Attr), err
		}
	}
	group := func(a fsop.Attr) uint64 { return uint64(a.GID) }
	chgrp := func(ino ident.Ino) func(context.Context, *fsclient.Client, uint64) error {
		return func(ctx context.Context, c *fsclient.Client, to uint64) error {
			_, err := c.SetAttr(ctx, root, fsop.SetAttr{Ino: ino, GID: new(uint32(to))})
			return err
		}
	}
	// named is a counter whose value is the highest number after a prefix.
	named := func(prefix string, raise func(ctx context.Context, c *fsclient.Client, old, next string) error) *counter {
		name := func(n uint64) string { return fmt.Sprint(prefix, n) }
		w.create(c, dir, name(0), syscall.S_IFREG)
		k := &counter{name: prefix, raise: func(ctx context.Context, c *fsclient.Client, to uint64) error {
			return raise(ctx, c, name(to-1), name(to))
		}}
		listed := func(c *fsclient.Client) (highest uint64, _ error) {
			page, err := c.List(w.ctx, dir, 0, true)
			for _, line := range page.Entries {
				if number, has := strings.CutPrefix(line.Name, prefix); has {
					n, _ := strconv.ParseUint(number, 10, 64)
					highest = max(highest, n)
				}
			}
			return highest, err
		}
		lookedUp := func(c *fsclient.Client) (uint64, error) {
			k.mu.Lock()
			n := k.least
			k.mu.Unlock()
			next, err := c.Lookup(w.ctx, dir, name(n+1))
			if err != nil || next.Ino != 0 {
				return n + 1, err
			}
			if found, err := c.Lookup(w.ctx, dir, name(n)); err != nil || found.Ino != 0 {
				return n, err
			}
			got, err := listed(c)
			if err == nil && got <= n {
				err = fmt.Errorf("%s was absent, and is listed", name(n))
			}
			return got, err
		}
		k.reads = append(k.reads, listed, lookedUp)
		return k
	}
	return []*counter{
		{name: "size", raise: func(ctx context.Context, c *fsclient.Client, _ uint64) error {
			open := c.Open(log)
			defer open.Close()
			_, err := open.Append(ctx, root, []byte{1})
			return err
		}, reads: []func(*fsclient.Client) (uint64, error){
			stat(log, func(a fsop.Attr) uint64 { return a.Size }),
			func(c *fsclient.Client) (uint64, error) {
				open := c.Open(log)
				defer open.Close()
				n, err := open.Read(w.ctx, make([]byte, 4096), 0)
				return uint64(n), err
			},
			func(c *fsclient.Client) (uint64, error) {
				attr, _, err := c.LeaseSize(w.ctx, log)
				return attr.Size, err
			},
		}},
		{name: "file's group", raise: chgrp(log), reads: []func(*fsclient.Client) (uint64, error){stat(log, group)}},
		{name: "folder's group", raise: chgrp(dir), reads: []func(*fsclient.Client) (uint64, error){
			stat(dir, group),
			func(c *fsclient.Client) (uint64, error) {
				attr, _, err := c.Access(w.ctx, dir)
				return group(attr), err
			},
		}},
		{name: "links from afar", raise: func(ctx context.Context, c *fsclient.Client, to uint64) error {
			_, err := c.Link(ctx, root, fsop.Link{Ino: log, Dir: other, Name: fmt.Sprint(to)})
			return err
		}, reads: []func(*fsclient.Client) (uint64, error){stat(log, func(a fsop.Attr) uint64 { return uint64(a.Nlink - 1) })}},
		named("renamed", func(ctx context.Context, c *fsclient.Client, old, next string) error {
			return c.Rename(ctx, root, fsop.Rename{Dir: dir, Name: old, NewDir: dir, NewName: next})
		}),
		named("created", func(ctx context.Context, c *fsclient.Client, _, next string) error {
			_, err := c.Create(ctx, root, fsop.Create{Dir: dir, Name: next, Mode: syscall.S_IFREG})
			return err
		}),
		named("folder", func(ctx context.Context, c *fsclient.Client, _, next string) error {
			_, err := c.Create(ctx, root, fsop.Create{Dir: dir, Name: next, Mode: syscall.S_IFDIR})
			return err
		}),
	}
}

// disturb keeps every link slow in its own way, and now and then moves the shard or restarts a node.
func (w world) disturb(random *rand.Rand, clients []string) {
	nodes := w.nodesBut("")
	hosts := slices.Concat(clients, nodes)
	for range 4 {
		for _, from := range hosts {
			for _, to := range hosts {
				w.Net.SetLinkDelay(from, to, 0, time.Duration([]int{1, 1, 5, 60}[random.IntN(4)])*time.Millisecond)
			}
		}
		time.Sleep(4 * time.Second)
		switch victim := simcluster.Target(nodes[random.IntN(len(nodes))]); random.IntN(4) {
		case 0:
			_ = w.handOff() // the shard may be moving already
		case 1:
			w.Kill(victim)
			w.Start(victim)
		case 2:
			w.Net.Reset(clients[random.IntN(len(clients))], string(victim))
		}
		time.Sleep(6 * time.Second)
	}
}

// shareAFolder has one busy client with several threads, so that its changes are early and its leases are renewed, and
// one that seldom comes.
func shareAFolder(t *testing.T, seed uint64) (violation error) {
	inWorld(t, simcluster.Options{Seed: seed, Shards: 3}, func(w world) {
		busy, rare := w.client("busy"), w.client("rare")
		counters := w.counters(busy, ident.Root, w.dirApart(busy, ident.Root, "other", ident.Root))
		working, stop := context.WithCancel(w.ctx)
		defer stop()
		var threads []func() error
		for i, c := range []*fsclient.Client{busy, busy, busy, rare} {
			random, longestPause := ident.SeededRandom(seed<<8+uint64(i)), 200*time.Millisecond
			if c == rare {
				longestPause = 3 * time.Second
			}
			threads = append(threads, background(func() (err error) {
				for err == nil && working.Err() == nil {
					if random.IntN(4) == 0 {
						time.Sleep(time.Duration(random.Int64N(int64(longestPause))))
					}
					k, began := counters[random.IntN(len(counters))], time.Now()
					switch choice := random.IntN(40); {
					case choice == 0:
						brief, cancel := context.WithTimeout(w.ctx, time.Duration(random.Int64N(int64(5*time.Millisecond))))
						err = k.tryRaise(brief, c)
						cancel()
					case choice < 6:
						err = k.tryRaise(w.ctx, c)
					default:
						_, err = k.read(c, choice)
					}
					if took := time.Since(began); took > 10*time.Second {
						err = errors.Join(err, fmt.Errorf("a call on the %s took %v", k.name, took))
					}
				}
				return err
			}))
		}
		w.disturb(ident.SeededRandom(seed), []string{"busy", "rare"})
		stop()
		for _, wait := range threads {
			violation = errors.Join(violation, wait())
		}
		t.Logf("%d of the busy client's %d requests were answered early", busy.Stats().EarlyAnswers, busy.Stats().Requests)
	})
	return violation
}

func TestMakersThatShareAFolderSeeNothingOld(t *testing.T) {
	t.Parallel()
	for seed := range *makerSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if violation := shareAFolder(t, seed); violation != nil {
				t.Error(violation)
			}
		})
	}
}

func TestMakersThatShareAFolderNeedTheirRules(t *testing.T) {
	if ranAlone(t) {
		return
	}
	if simcluster.RaceDetector {
		t.Skip("it takes many seeds")
	}
	for _, r := range []*rule.Rule{lease.RuleSurrender, commit.RuleAwaitEarly} {
		t.Run(r.Name(), func(t *testing.T) {
			defer r.Omit()()
			for seed := range uint64(40) {
				if violation := shareAFolder(t, seed); violation != nil {
					t.Logf("seed %d: %v", seed, violation)
					return
				}
			}
			t.Error("no seed noticed")
		})
	}
}
