package fsclient

import (
	"context"
	"errors"
	"sync"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
)

// RuleShareOnlyLater keeps merged misses linearizable.
var RuleShareOnlyLater = rule.Declare("a caller shares no unleased reply to a request sent before its call")

// corruptTries is how often a message that fails its checksum is sent or asked for.
const corruptTries = 3

// errno turns the outcome of a call into what a program sees.
func (c *Client) errno(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	// The caller may have ended its context with any error, and that is nobody's answer.
	if errno, bare := err.(syscall.Errno); bare && !errors.Is(context.Cause(ctx), errno) { //nolint:errorlint // a wrapped errno is the network's trouble
		return errno
	}
	refusal, fromNode := errors.AsType[*wire.Error](err)
	switch {
	case fromNode && refusal.Code == wire.Posix:
		return syscall.Errno(refusal.Errno)
	case c.life.Err() != nil:
		return syscall.ENOTCONN
	case ctx.Err() != nil:
		return syscall.EINTR
	case wire.Is(err, wire.Denied):
		return syscall.EACCES
	}
	c.log.Error("a call failed, and the program gets EIO", "error", err)
	return syscall.EIO
}

// await waits for a channel to close, or to give a value.
func await[T any](ctx context.Context, ready <-chan T) (value T, err error) {
	select {
	case value = <-ready:
		return value, nil
	default:
	}
	select {
	case value = <-ready:
		return value, nil
	case <-ctx.Done():
		return value, syscall.EINTR
	}
}

// toOwner runs try against the shard's owner until it has an answer.
func (c *Client) toOwner(ctx context.Context, shard ident.Shard, try func(ctx context.Context, addr string) error) error {
	c.requests.Add(1)
	damaged := 0
	retryingDamage := func(ctx context.Context, addr string) error {
		if err := c.testify(ctx, shard, addr); err != nil {
			return err
		}
		if err := c.tellLosses(ctx, shard, addr); err != nil {
			return err
		}
		err := try(ctx, addr)
		if wire.Is(err, wire.Corrupt) || wire.Is(err, wire.Garbled) {
			if damaged++; damaged < corruptTries {
				return wire.Errorf(wire.Busy, "%v", err)
			}
		}
		return err
	}
	return c.errno(ctx, c.router.Traced(ctx, func(ctx context.Context) error { return c.router.Do(ctx, shard, retryingDamage) }))
}

// call makes a request that asks for no lease.
func call[Req, Resp any](ctx context.Context, c *Client, method wire.Method[Req, Resp], shard ident.Shard, req *Req) (reply *Resp, err error) {
	err = c.toOwner(ctx, shard, func(ctx context.Context, addr string) (err error) {
		reply, _, err = method.Call(ctx, c.wire, addr, req)
		return err
	})
	return reply, err
}

// untilAdmitted repeats a message that no caller waits for while the nodes shut this client out, since an eviction can be undone.
func (c *Client) untilAdmitted(send func() error) {
	for errors.Is(send(), syscall.EACCES) && clock.Sleep(c.life, keepLocksEvery) == nil {
		continue
	}
}

// callLeased makes a request whose reply has a grant.
func callLeased[Req, Resp any](ctx context.Context, c *Client, method wire.Method[Req, Resp], shard ident.Shard, req *Req,
	grantOf func(*Resp) fsop.Grant,
) (reply *Resp, granted lease.Granted, err error) {
	err = c.toOwner(ctx, shard, func(ctx context.Context, addr string) (err error) {
		ask, asked := c.holder.Ask(), c.clock.Now()
		reply, _, err = method.Call(ctx, c.wire, addr, req)
		if err == nil {
			c.timeAnswer(addr, asked)
			grant := c.withoutInherited(shard, asked, grantOf(reply))
			granted = c.holder.Accept(ask, shard, addr, grant)
			c.finality.note(shard, grant.Stored)
			c.tickets.noteGrant(shard, grant, c.clock.Now())
			err = c.testify(ctx, shard, addr) // before the reply is used, since it may lack what this client has written
		} else if ctx.Err() != nil || wire.Is(err, wire.Unreachable) {
			c.holder.Follow(addr)
		}
		return err
	})
	return reply, granted, err
}

// flights merges misses: there is one request in flight for each question.
type flights struct {
	mu      sync.Mutex
	started uint64
	running map[question]*flight
}

type question struct {
	method   wire.MethodID
	ino      ident.Ino
	name     string
	page     uint64
	snapshot ident.Epoch
}

type flight struct {
	number uint64
	done   chan struct{}
	answer any
	err    error
}

// merged answers a question that the cache could not. A request that was already in flight may have read the state
// before this call began, so its reply counts only by way of the cache, under a lease.
func merged[T any](ctx context.Context, f *flights, q question, cached func() (T, bool), fetch func() (T, error)) (T, error) {
	f.mu.Lock()
	earlier := f.started
	for running := f.running[q]; running != nil; running = f.running[q] {
		f.mu.Unlock()
		if _, err := await(ctx, running.done); err != nil {
			return *new(T), err
		}
		if answer, hit := cached(); hit {
			return answer, nil
		}
		if (running.number > earlier || !RuleShareOnlyLater.Kept()) && !errors.Is(running.err, syscall.EINTR) {
			answer, _ := running.answer.(T)
			return answer, running.err
		}
		f.mu.Lock()
	}
	f.started++
	own := &flight{number: f.started, done: make(chan struct{})}
	if f.running == nil {
		f.running = map[question]*flight{}
	}
	f.running[q] = own
	f.mu.Unlock()

	answer, err := fetch()
	own.answer, own.err = answer, err
	f.mu.Lock()
	delete(f.running, q)
	f.mu.Unlock()
	close(own.done)
	return answer, err
}

func (f *flights) has(q question) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.running[q] != nil
}
