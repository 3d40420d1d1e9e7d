// Package limit names the sizes at which code takes another path, such as a full batch, so that the simulator can make
// them small and show that each is then reached. Outside a test binary every limit has its usual value.
package limit

import (
	"slices"
	"sync/atomic"
	"testing"
)

// Limit is one size. Each package declares its own beside the code that keeps them.
type Limit[N ~int | ~int32 | ~int64 | ~uint32 | ~uint64] struct{ *Declared }

// Declared is a Limit of any type.
type Declared struct {
	name         string
	usual, least int64
	shrunk       atomic.Int64 // zero for the usual value
	reached      atomic.Bool
}

var declared []*Declared

// Declare names a limit. Call it only to initialise a package variable. The code must be right, if slower, with any
// value from least to twice that, whichever other limits are small too.
func Declare[N ~int | ~int32 | ~int64 | ~uint32 | ~uint64](name string, usual, least N) Limit[N] {
	d := &Declared{name: name, usual: int64(usual), least: int64(least)}
	declared = append(declared, d)
	return Limit[N]{d}
}

// All returns every limit that is linked into the program.
func All() []*Declared { return slices.Clone(declared) }

// Value returns the limit.
func (l Limit[N]) Value() N {
	if small := l.shrunk.Load(); small != 0 {
		return N(small)
	}
	return N(l.usual)
}

// Reached reports whether n is at or over the limit.
func (l Limit[N]) Reached(n N) bool { return l.note(n >= l.Value()) }

// Exceeded reports whether n is over the limit.
func (l Limit[N]) Exceeded(n N) bool { return l.note(n > l.Value()) }

// Cap returns n, or the limit if that is less.
func (l Limit[N]) Cap(n N) N {
	if l.Exceeded(n) {
		return l.Value()
	}
	return n
}

// Multiples returns how many times n holds the limit.
func (l Limit[N]) Multiples(n float64) float64 {
	l.Reached(N(n))
	return n / float64(l.Value())
}

func (d *Declared) note(reached bool) bool {
	if reached && !d.reached.Load() {
		d.reached.Store(true)
	}
	return reached
}

// String says what is limited.
func (d *Declared) String() string { return d.name }

// Least returns the smallest value that the code must bear.
func (d *Declared) Least() int64 { return d.least }

// WasReached reports whether the limit has had an effect since it was last shrunk.
func (d *Declared) WasReached() bool { return d.reached.Load() }

// Shrink changes the limit for the whole process until restore is called, so the test must not run in parallel.
func (d *Declared) Shrink(to int64) (restore func()) {
	if !testing.Testing() || to < d.least {
		panic("limit: only a test may shrink " + d.name + ", and not below its least value")
	}
	d.reached.Store(false)
	d.shrunk.Store(min(to, d.usual))
	return func() { d.shrunk.Store(0) }
}
