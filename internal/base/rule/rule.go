// Package rule names safety rules, so that a test can leave one out and prove that some check then fails.
// Outside a test binary every rule is kept, and nothing can change that.
package rule

import (
	"slices"
	"sync/atomic"
	"testing"
)

// Rule is one safety rule. Each package declares its own beside the code that keeps them.
type Rule struct {
	name    string
	omitted atomic.Bool
}

var declared []*Rule

// Declare names a rule. Call it only to initialise a package variable.
func Declare(name string) *Rule {
	r := &Rule{name: name}
	declared = append(declared, r)
	return r
}

// All returns every rule that is linked into the program.
func All() []*Rule { return slices.Clone(declared) }

// Name says what the rule demands.
func (r *Rule) Name() string { return r.name }

// Kept reports whether the code must follow the rule.
func (r *Rule) Kept() bool { return !r.omitted.Load() }

// Omit leaves the rule out of the whole process until restore is called, so the test must not run in parallel.
func (r *Rule) Omit() (restore func()) {
	if !testing.Testing() {
		panic("rule: only a test may leave out " + r.name)
	}
	r.omitted.Store(true)
	return func() { r.omitted.Store(false) }
}
