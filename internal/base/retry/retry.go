// Package retry computes the pauses between the tries of something that keeps failing.
//
// It leaves the loop to its caller, because each caller has its own rules for what is worth another try. It draws from a
// source of randomness that it is given, so that a simulation decides the pauses by its seed.
package retry

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// Backoff is a series of pauses that doubles from First up to Longest. It is not safe for concurrent use.
type Backoff struct {
	First, Longest time.Duration
	// Eager suits a loop that pauses before each try. The pauses are then 0, 1, 3, 7 and so on times First.
	Eager bool
	// Random, if set, shortens each pause by up to a half, so that those who failed together do not retry together.
	Random *rand.Rand

	begun bool
	last  time.Duration // It is the last pause, before any shortening.
}

// Next returns the next pause.
func (b *Backoff) Next() time.Duration {
	b.advance()
	if b.Random != nil {
		return Jitter(b.Random, b.last)
	}
	return b.last
}

func (b *Backoff) advance() {
	if !b.Eager {
		b.last = Double(b.last, b.First, b.Longest)
	} else if b.begun {
		b.last = min(2*b.last+b.First, b.Longest)
	}
	b.begun = true
}

// Wait sleeps for the next pause, or returns the cause of ctx's end.
func (b *Backoff) Wait(ctx context.Context) error { return clock.Sleep(ctx, b.Next()) }

// Skip passes over so many pauses. It is for a caller that keeps a count of its tries instead of a Backoff.
func (b *Backoff) Skip(pauses int) {
	for range pauses {
		b.advance()
	}
}

// Reset starts the series again, as after a success.
func (b *Backoff) Reset() { b.begun, b.last = false, 0 }

// Double returns the pause that follows another, which is zero at the start. It is for a caller that stores only the last
// pause, or whose bounds vary.
func Double(last, first, longest time.Duration) time.Duration {
	return min(max(2*last, first), longest)
}

// Jitter returns a random duration that is over half of d, and at most d.
func Jitter(random *rand.Rand, d time.Duration) time.Duration {
	return d - time.Duration(random.Int64N(max(int64(d/2), 1)))
}
