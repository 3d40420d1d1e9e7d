package sitecache

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/cache"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

// RulePassesEnd keeps a revoked or evicted client from reading on, even from a cache that is cut off from the cluster.
var RulePassesEnd = rule.Declare("a site cache serves a client only while a node has lately said that it may")

const (
	// passTerm is how long a node's word counts, from when it was asked for.
	passTerm = clock.LeaseTerm
	// A pass that is in use is renewed through another node each renewEvery, so that a node's death goes unnoticed.
	renewEvery = passTerm / 4
	// forgetFrom is the number of passes from which the ended ones are dropped.
	forgetFrom = 1 << 12
)

var errNoWord = wire.Errorf(wire.Unreachable, "the cluster does not answer it")

// door decides whom the cache serves. It knows no rule itself, and asks the nodes.
type door struct {
	router   *route.Router
	client   *wire.Client
	clock    clock.Clock
	random   *rand.Rand
	log      *slog.Logger
	complain rate.Sometimes
	own      creds.Identity // of the cache
	refusals atomic.Uint64

	mu     sync.Mutex // guards passes and their fields
	passes map[cache.SiteCaller]*pass
}

type pass struct {
	until, asked clock.Instant
	latest       *question // or nil
}

type question struct {
	done chan struct{}
	err  error
}

func newDoor(o *Options, router *route.Router, client *wire.Client) *door {
	return &door{
		router: router, client: client, clock: o.Clock, random: o.Random, log: o.Log, complain: rate.Sometimes{Interval: time.Minute},
		own: o.Credential.Identity(), passes: map[cache.SiteCaller]*pass{},
	}
}

func callerOf(ctx context.Context) cache.SiteCaller {
	peer := wire.PeerOf(ctx)
	return cache.SiteCaller{Name: peer.Name, Serial: peer.Identity.Serial, Project: peer.Identity.Project}
}

// admit fails unless the caller has a pass, or gets one now.
func (d *door) admit(ctx context.Context) error {
	caller, now := callerOf(ctx), d.clock.Now()
	d.mu.Lock()
	p := d.passes[caller]
	if p == nil {
		if len(d.passes) >= forgetFrom && len(d.passes)%forgetFrom == 0 {
			maps.DeleteFunc(d.passes, func(_ cache.SiteCaller, p *pass) bool { return now.Sub(p.asked) > passTerm })
		}
		p = &pass{}
		d.passes[caller] = p
	}
	if p.latest == nil || now.Sub(p.asked) >= renewEvery {
		p.asked, p.latest = now, &question{done: make(chan struct{})}
		go d.renew(caller, p, p.latest, now)
	}
	valid, latest := now < p.until || p.until != 0 && !RulePassesEnd.Kept(), p.latest
	d.mu.Unlock()
	if valid {
		return nil
	}
	select {
	case <-latest.done: // It was asked less than renewEvery before this call.
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if latest.err != nil {
		d.refusals.Add(1)
	}
	return latest.err
}

func (d *door) renew(caller cache.SiteCaller, p *pass, q *question, asked clock.Instant) {
	defer close(q.done)
	q.err = d.ask(context.Background(), &caller)
	d.mu.Lock()
	defer d.mu.Unlock()
	if q.err == nil {
		p.until = max(p.until, asked.Add(passTerm))
	}
}

// isIn is the cache's wire.Membership. A file can leave its project at any moment, so the answer is not kept. A cache
// with the same project's credential has only what that could read.
func (d *door) isIn(ctx context.Context, project ident.Project, ino ident.Ino, _ wire.Leeway) (bool, error) {
	if project == d.own.Project {
		return true, nil
	}
	caller := callerOf(ctx)
	caller.Ino = ino
	err := d.ask(ctx, &caller)
	if err != nil {
		d.refusals.Add(1)
	}
	if errors.Is(err, syscall.ESTALE) {
		return false, nil
	}
	return err == nil, err
}

// ask turns to the inode's owner, or else to any.
func (d *door) ask(ctx context.Context, caller *cache.SiteCaller) error {
	ctx, cancel := context.WithTimeout(ctx, passTerm)
	defer cancel()
	err := d.router.Ready(ctx)
	if err == nil {
		shard := caller.Ino.Shard()
		if caller.Ino == 0 {
			shard = ident.Shard(d.random.IntN(d.router.Table().Shards()))
		}
		_, err = route.Call(ctx, d.router, d.client, cache.MayServe, shard, caller)
	}
	if err != nil && !wire.Is(err, wire.Posix) && !errors.Is(err, context.Canceled) {
		d.complain.Do(func() {
			d.log.Warn("the cluster has not let this cache serve a client", "client", caller.Name, "cause", err)
		})
	}
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return errNoWord
	}
	return err
}
