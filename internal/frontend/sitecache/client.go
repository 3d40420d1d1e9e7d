package sitecache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/cache"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

// RuleCheckSiteReplies keeps a cache's bad memory, or its answer to another question, from reaching a program.
var RuleCheckSiteReplies = rule.Declare("bytes from a site cache are used only if they match their checksum")

// retryEvery spaces the tries of a cache that has failed. No program waits for those.
const retryEvery = time.Second

var (
	errWrongBytes = errors.New("it sent bytes that fail their checksum")
	errSlow       = errors.New("its disk or its network is slow")
)

// Client is the way into an office's site caches, which share the chunks by rendezvous hashing. A nil Client has none.
type Client struct {
	wire     *wire.Client
	router   *route.Router
	watchdog cache.SiteWatchdog
	clock    clock.Clock
	log      *slog.Logger
	sites    []*site
	nodes    pace

	epoch            atomic.Uint64 // of the table whose revocations wire has
	hitBytes, misses atomic.Uint64
	retrying         sync.WaitGroup
	closeMu          sync.Mutex // orders retries and Close
	closed           bool
}

type site struct {
	addr    string
	hash    uint64
	failing atomic.Bool
	triedAt atomic.Int64 // a clock.Instant, while it is failing
	trying  atomic.Bool
	pace    pace
	// spell ends when the cache is found slow, which sends the reads that wait for it to the nodes.
	spell atomic.Pointer[spell]
}

type spell struct {
	context.Context //nolint:containedctx // It only carries the end.
	end             context.CancelFunc
}

func (s *site) newSpell() {
	ctx, end := context.WithCancel(context.Background())
	if last := s.spell.Swap(&spell{ctx, end}); last != nil {
		last.end()
	}
}

// CheckAddrs refuses addresses that could never be a site cache's.
func CheckAddrs(addrs []string) error {
	for _, addr := range addrs {
		_, port, _ := net.SplitHostPort(addr) // which leaves the port empty if it fails
		if _, err := strconv.ParseUint(port, 10, 16); err != nil {
			return fmt.Errorf("%q is not the address of a site cache: write host:port, such as cache1:7460", addr)
		}
	}
	return nil
}

// NewClient returns nil if there are no addresses. Of o it needs Network and Credential, and the Name under which the nodes
// know the client. It makes connections of its own, so that no cache learns the secret with which the client speaks to the nodes.
func NewClient(addrs []string, o wire.ClientOptions, router *route.Router, log *slog.Logger) *Client {
	if len(addrs) == 0 {
		return nil
	}
	o.OfSiteCaches, o.Clock = true, cmp.Or[clock.Clock](o.Clock, clock.System{})
	o.DemandsCacheRole = func() bool { return router.Table().Policy.CacheRole }
	c := &Client{wire: wire.NewClient(o), router: router, clock: o.Clock, log: cmp.Or(log, slog.New(slog.DiscardHandler))}
	c.watchdog = cache.NewSiteWatchdog(c.wire)
	for _, addr := range addrs {
		c.sites = append(c.sites, &site{addr: addr, hash: xxh3.HashString(addr)})
		c.sites[len(c.sites)-1].newSpell()
	}
	return c
}

// Close fails every call.
func (c *Client) Close() {
	if c == nil {
		return
	}
	c.closeMu.Lock()
	c.closed = true
	c.closeMu.Unlock()
	c.wire.Close()
	c.retrying.Wait()
}

// FromNodes is a client's other way to a range of a chunk.
type FromNodes func(context.Context) ([]byte, error)

// Read returns a range of blocks of a chunk, verified. lent is as in wire.Method.Borrow. If no cache gives the bytes, it turns to the nodes.
func (c *Client) Read(ctx context.Context, name chunk.Name, ref fsop.ChunkRef, from, to int, lent *wire.Lent, fromNodes FromNodes) ([]byte, error) {
	if c == nil {
		return fromNodes(ctx)
	}
	req := &cache.SiteRequest{Name: name, Length: ref.Length, Fresh: ref.Fresh, From: uint32(from), To: uint32(to)}
	var refusal error
	chosen := c.choose(req)
	if chosen != nil {
		var data []byte
		if data, refusal = c.readFrom(ctx, chosen, req, lent); data != nil {
			c.hitBytes.Add(uint64(len(data)))
			return data, nil
		}
	}
	c.misses.Add(1)
	if isAboutChunk(refusal) {
		return c.timeNodes(ctx, to-from, fromNodes)
	}
	data, viaNodes, err := c.race(ctx, req, fromNodes)
	if viaNodes && errors.Is(refusal, cache.ErrOverdue) { // Only now is it clear that the cache was at fault, and not the bucket.
		c.fail(chosen, refusal)
	}
	return data, err
}

// choose returns the working cache for a request, or nil. A failed one that would be better is tried in the background.
func (c *Client) choose(req *cache.SiteRequest) *site {
	chosen := c.best(req.Name, false)
	if first := c.best(req.Name, true); first != chosen {
		c.retry(first, req)
	}
	return chosen
}

// race reads from the nodes. If they take long it also asks any cache that works by then, since that may have what they must
// get from a bucket that is down.
func (c *Client) race(ctx context.Context, req *cache.SiteRequest, fromNodes FromNodes) (data []byte, viaNodes bool, _ error) {
	ctx, decided := context.WithCancel(ctx)
	var cached []byte
	var asking sync.WaitGroup
	asking.Go(func() {
		for err := error(nil); cached == nil && !isAboutChunk(err) && clock.Sleep(ctx, retryEvery) == nil; {
			if at := c.choose(req); at != nil {
				cached, err = c.readFrom(ctx, at, req, nil)
			}
		}
		if cached != nil {
			decided()
		}
	})
	data, err := c.timeNodes(ctx, int(req.To-req.From), fromNodes)
	decided()
	if asking.Wait(); err != nil && cached != nil {
		c.hitBytes.Add(uint64(len(cached)))
		return cached, false, nil
	}
	return data, err == nil, err
}

// Expect has a cache fetch a chunk that will probably be read soon. It reports whether there is a working cache for that.
func (c *Client) Expect(ctx context.Context, name chunk.Name, ref fsop.ChunkRef) bool {
	if c == nil {
		return false
	}
	chosen := c.best(name, false)
	if chosen != nil {
		_ = c.load(ctx, chosen, &cache.SiteRequest{Name: name, Length: ref.Length, Fresh: ref.Fresh, Guess: true}) // The read meets any error again.
	}
	return chosen != nil
}

// Load returns once the chunk is on the disk of the cache where mounts look first.
func (c *Client) Load(ctx context.Context, name chunk.Name, ref fsop.ChunkRef) error {
	return c.load(ctx, c.best(name, true), &cache.SiteRequest{Name: name, Length: ref.Length, Fresh: ref.Fresh})
}

// Has reports whether a chunk that was loaded is still there.
func (c *Client) Has(ctx context.Context, name chunk.Name, ref fsop.ChunkRef) (bool, error) {
	at := c.best(name, true)
	reply, _, err := cache.SiteHas.Call(ctx, c.wire, at.addr, &cache.SiteRequest{Name: name, Length: ref.Length})
	if err != nil {
		return false, fmt.Errorf("the site cache at %s: %w", at.addr, err)
	}
	return reply.Has, nil
}

func (c *Client) load(ctx context.Context, at *site, req *cache.SiteRequest) error {
	c.noteRevoked()
	if _, _, err := cache.SiteLoad.Call(ctx, c.wire, at.addr, req); err != nil {
		return fmt.Errorf("the site cache at %s: %w", at.addr, err)
	}
	return nil
}

// Works reports whether any cache answered when it was last asked.
func (c *Client) Works() bool { return c != nil && c.best(chunk.Name{}, false) != nil }

// ClientStats counts since the start.
type ClientStats struct {
	HitBytes uint64 // that came through a cache
	PassedBy uint64 // reads that went to the nodes instead
	Failing  int    // caches, now
}

// Stats returns the counts so far.
func (c *Client) Stats() (stats ClientStats) {
	if c == nil {
		return stats
	}
	for _, s := range c.sites {
		if s.failing.Load() {
			stats.Failing++
		}
	}
	stats.HitBytes, stats.PassedBy = c.hitBytes.Load(), c.misses.Load()
	return stats
}

// best returns a chunk's cache, or nil.
func (c *Client) best(name chunk.Name, evenIfFailing bool) (best *site) {
	var highest uint64
	for _, s := range c.sites {
		if score := hashOf(s.hash, uint64(name.Ino), name.Index); score >= highest && (evenIfFailing || !s.failing.Load()) {
			best, highest = s, score
		}
	}
	return best
}

// retry repeats a read at a failing cache in the background, if that is due.
func (c *Client) retry(at *site, req *cache.SiteRequest) {
	now := c.clock.Now()
	if now.Sub(clock.Instant(at.triedAt.Load())) < retryEvery || at.trying.Swap(true) {
		return
	}
	at.triedAt.Store(int64(now))
	c.closeMu.Lock()
	defer c.closeMu.Unlock()
	if !c.closed {
		c.retrying.Go(func() {
			defer at.trying.Store(false)
			_, _ = c.readFrom(context.Background(), at, req, nil) // That notes whether it works.
		})
	}
}

func (c *Client) noteRevoked() {
	if table := c.router.Table(); c.epoch.Swap(uint64(table.Epoch)) != uint64(table.Epoch) {
		c.wire.SetRevoked(table.Revoked)
	}
}

// ask returns no data if the cache is still fetching it.
func (c *Client) ask(ctx context.Context, at *site, req *cache.SiteRequest, lent *wire.Lent) (data []byte, err error) {
	size := int(req.To - req.From)
	queued, began := at.pace.begin(size), c.clock.Now()
	defer at.pace.end(size)
	err = c.watchdog.Call(ctx, at.addr, func(ctx context.Context) error {
		reply, payload, err := cache.SiteRead.Borrow(ctx, c.wire, at.addr, req, lent)
		if err != nil || reply.Coming {
			return err
		} else if len(payload) != size || sumOf(req, payload) != reply.Sum && RuleCheckSiteReplies.Kept() {
			return errWrongBytes
		}
		now := c.clock.Now()
		at.pace.note(queued, now.Sub(began)-reply.Waited, now)
		data = payload
		return nil
	})
	return data, err
}

// readFrom may return both bytes and the reason why their cache is now passed by.
func (c *Client) readFrom(ctx context.Context, at *site, req *cache.SiteRequest, lent *wire.Lent) (data []byte, err error) {
	c.noteRevoked()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(at.spell.Load(), cancel)()
	for data == nil && err == nil {
		data, err = c.ask(ctx, at, req, lent)
	}
	if err == nil && c.isSlow(at) {
		err = errSlow
		defer at.newSpell()
	}
	switch {
	case err == nil:
		if at.failing.Swap(false) {
			c.log.Info("a site cache works again", "addr", at.addr)
		}
	case ctx.Err() == nil && !isAboutChunk(err) && !errors.Is(err, cache.ErrOverdue):
		c.fail(at, err)
	}
	return data, err
}

func isAboutChunk(err error) bool {
	return wire.Is(err, wire.Stale) || wire.Is(err, wire.Corrupt) || wire.Is(err, wire.Posix)
}

func (c *Client) fail(at *site, cause error) {
	if !at.failing.Swap(true) {
		at.triedAt.Store(int64(c.clock.Now()))
		c.log.Warn("a site cache has failed, so reads pass it by until it works again", "addr", at.addr, "cause", cause)
	}
}
