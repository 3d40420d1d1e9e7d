package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/check/workload"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// holdings is the part of the load that takes locks and write leases. It runs beside the recorded history, since a
// wait for either is no stall, and has its own checks.
type holdings struct {
	log   lockedLog
	page  sharedPage
	flock bool // and not a range

	ctx     context.Context // ends when the holders are to stop
	stop    context.CancelFunc
	working sync.WaitGroup
}

// holder is one client's part in that.
type holder struct {
	run                *run
	ctx                context.Context
	number             int
	name               string
	c                  *fsclient.Client
	clock              clock.Clock
	random, pageRandom *rand.Rand
	mapping            mapping
	doomed             atomic.Bool
}

func (h *holdings) init(ctx context.Context) { h.ctx, h.stop = context.WithCancel(ctx) }

func (r *run) prepareHoldings(c *fsclient.Client) error {
	h := &r.holdings
	h.flock, h.log.entries = r.shape.load.Seed%2 == 0, map[int]uint64{}
	log, err := c.Create(r.ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: "locked", Mode: syscall.S_IFREG | 0o644})
	if err != nil {
		return err
	}
	page, err := c.Create(r.ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: "mapped", Mode: syscall.S_IFREG | 0o644})
	if err != nil {
		return err
	}
	h.log.ino, h.page.ino = log.Ino, page.Ino
	_, err = c.SetAttr(r.ctx, fsop.User{}, fsop.SetAttr{Ino: page.Ino, Size: new(uint64(mostCounters * entrySize))})
	return err
}

func (r *run) newHolder(number int, name string) *holder {
	stream := func(n uint64) *rand.Rand { return rand.New(rand.NewPCG(r.shape.load.Seed, n<<40|uint64(number))) }
	return &holder{
		run: r, ctx: r.holdings.ctx, number: number, name: name, clock: r.Clock(name), random: stream(1), pageRandom: stream(2),
		mapping: mapping{turn: make(chan struct{}, 1), trusted: map[*fsclient.WriteLease]clock.Instant{}},
	}
}

func (h *holder) start(c *fsclient.Client) {
	h.c = c
	h.run.holdings.working.Go(func() {
		for h.pause() && h.complain(h.useLock()) {
		}
	})
	h.run.holdings.working.Go(func() {
		f := c.Open(h.run.holdings.page.ino)
		defer f.Close()
		for clock.Sleep(h.ctx, between(h.pageRandom, 0, 4*h.run.shape.load.Pace)) == nil && h.complain(h.usePage(f)) {
		}
		h.mapping.turn <- struct{}{}
		defer func() { <-h.mapping.turn }()
		if h.complain(h.dropPage()) && h.mapping.lease != nil {
			go func(l *fsclient.WriteLease) { _ = l.Release(h.run.ctx) }(h.mapping.lease) // a recall may be waiting for the turn
		}
	})
}

// pause reports false once the holder is to stop.
func (h *holder) pause() bool {
	return clock.Sleep(h.ctx, between(h.random, 0, 4*h.run.shape.load.Pace)) == nil
}

// complain fails the run for an error, unless it comes of being killed or stopped. It reports whether there was none.
func (h *holder) complain(err error) bool {
	_, refusal := errors.AsType[syscall.Errno](err)
	ended := h.doomed.Load() && refusal || h.ctx.Err() != nil && (errors.Is(err, syscall.EINTR) || errors.Is(err, syscall.ENOTCONN))
	if err != nil && !ended && !h.run.load.Allowed(err, h.run.load.Now()-history.StallLimit) {
		h.run.load.Fail("%s, beside the recorded load: %v", h.name, err)
	}
	return err == nil
}

func (h *holdings) end(ctx context.Context) error {
	if h.stop(); workload.Within(ctx, h.working.Wait) != nil {
		return errors.New("the calls with locks and write leases did not end")
	}
	return nil
}

// audit checks what was acknowledged, through a client that has cached nothing.
func (h *holdings) audit(ctx context.Context, fresh *fsclient.Client) error {
	log, page := fresh.Open(h.log.ino), fresh.Open(h.page.ino)
	defer log.Close()
	defer page.Close()
	_, logErr := h.log.read(ctx, log)
	_, pageErr := h.page.read(ctx, page)
	return errors.Join(logErr, pageErr)
}
