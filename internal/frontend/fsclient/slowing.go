package fsclient

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// longestSlowing is under a lease term, since a call that waits may hold a lock of the kernel's which a revocation needs.
const longestSlowing = 2 * time.Second

// slowings has a pair of token buckets for each slowing that has applied to a call.
type slowings struct {
	host string

	mu      sync.Mutex
	buckets map[config.Slowing]tokenBuckets
}

type tokenBuckets struct{ ops, bytes *rate.Limiter }

// Policy returns the tree's policy, as it is last known.
func (c *Client) Policy() *config.Policy { return &c.router.Table().Policy }

// Slowing counts one call of a user, and returns by how long an operator wants it delayed.
func (c *Client) Slowing(user uint32, bytes int) time.Duration {
	if all := c.Policy().Slowings; len(all) > 0 {
		return c.slowings.delay(all, c.clock.Wall(), user, bytes)
	}
	return 0
}

// Slow waits out Slowing. A client in the background holds no lock of the kernel's, so it waits however long its turn takes.
func (c *Client) Slow(ctx context.Context, user uint32, bytes int) {
	if c.background != nil {
		for _, slowing := range c.Policy().Slowings {
			c.awaitTurn(ctx, slowing, user, bytes)
		}
	} else if delay := c.Slowing(user, bytes); delay > 0 {
		_ = clock.Sleep(ctx, delay) // the call itself will find that ctx has ended
	}
}

// awaitTurn gives up if the slowing ends meanwhile, or ctx does.
func (c *Client) awaitTurn(ctx context.Context, slowing config.Slowing, user uint32, bytes int) {
	binds := func() bool {
		return c.slowings.binds(slowing, c.clock.Wall(), user) && slices.Contains(c.Policy().Slowings, slowing)
	}
	if !binds() {
		return
	}
	buckets, now := c.slowings.bucketsOf(slowing, c.Policy().Slowings), time.Now()
	for _, turn := range []*rate.Reservation{buckets.ops.ReserveN(now, 1), buckets.bytes.ReserveN(now, bytes)} {
		for turn.OK() && turn.Delay() > 0 {
			if !binds() || clock.Sleep(ctx, min(turn.Delay(), longestSlowing)) != nil {
				turn.Cancel()
				break
			}
		}
	}
}

// IsSlowed reports whether any slowing binds a user.
func (c *Client) IsSlowed(user uint32) bool {
	return slices.ContainsFunc(c.Policy().Slowings, func(s config.Slowing) bool { return c.slowings.binds(s, c.clock.Wall(), user) })
}

func (s *slowings) binds(slowing config.Slowing, now time.Time, user uint32) bool {
	return (slowing.User == config.AnyUser || slowing.User == int64(user)) && (slowing.Host == "" || slowing.Host == s.host) && now.Unix() < slowing.Until
}

func (s *slowings) delay(all []config.Slowing, now time.Time, user uint32, bytes int) (longest time.Duration) {
	for _, slowing := range all {
		if s.binds(slowing, now, user) {
			b := s.bucketsOf(slowing, all)
			longest = max(longest, takeTokens(b.ops, 1), takeTokens(b.bytes, bytes))
		}
	}
	return longest
}

func (s *slowings) bucketsOf(slowing config.Slowing, all []config.Slowing) tokenBuckets {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.buckets[slowing].ops == nil {
		maps.DeleteFunc(s.buckets, func(old config.Slowing, _ tokenBuckets) bool { return !slices.Contains(all, old) })
		s.buckets[slowing] = tokenBuckets{rate.NewLimiter(rate.Limit(slowing.Ops), 1+int(slowing.Ops/10)), rate.NewLimiter(rate.Limit(slowing.Bytes), fsop.MaxIO+int(slowing.Bytes))}
	}
	return s.buckets[slowing]
}

// takeTokens runs up no debt beyond the longest wait, so a slowing ends with the job that caused it.
func takeTokens(bucket *rate.Limiter, tokens int) time.Duration {
	turn := bucket.ReserveN(time.Now(), tokens)
	if turn.Delay() > longestSlowing {
		turn.Cancel()
	}
	return min(turn.Delay(), longestSlowing)
}
