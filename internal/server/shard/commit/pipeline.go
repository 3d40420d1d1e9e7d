// Package commit is the path that every change to a shard takes, from its proposal until readers may see it.
//
// A record goes through four steps:
//
//  1. It is built on the latest state, which includes the records that are still pending.
//  2. It is staged: it gets the next position, changes the store, and enters the log. Readers still get the old values.
//  3. It waits for its commit, for the holders of the leases that it revokes, and for the records that it builds on.
//  4. It is published, and readers get the new values.
//
// The first two steps share one hold of the shard's lock, so the store and the log have the records in one order. Records
// that share no key are published in any order, so a slow holder delays only what it holds.
//
// The pipeline asserts three invariants, and panics if one is broken, since stopping is better than a wrong answer:
// positions rise by one, no record is published before its commit, and no record is pending at an export.
package commit

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// The safety rules that a pipeline keeps.
var (
	RuleCommitFirst = rule.Declare("a change is acknowledged only once it is committed")
	RuleHidden      = rule.Declare("readers get the old value while a change is pending")
	RuleCheckLease  = rule.Declare("an owner checks its lease after reading and before replying")
	RuleHold        = rule.Declare("an intent holds back reads and changes")
	RuleWanted      = rule.Declare("a change is logged only before its deadline")
	RuleOnlyAt      = rule.Declare("a shard logs a mark only if its log still ends where it was paused")
	RuleOverdue     = rule.Declare("a read waits for a change that has been hidden for a lease term")
)

// Log is the part of a journal.Log that a pipeline uses.
type Log interface {
	Admit(ctx context.Context, from ident.Client, bytes int) (release func(), err error)
	TryAdmit(bytes int) (release func())
	Stage(header, payload []byte) ident.Pos
	Send()
	Wait(ctx context.Context, pos ident.Pos) error
	Then(pos ident.Pos, fn func())
	Last() ident.Pos
	Committed() ident.Pos
	LeaseUntil() clock.Instant
	NoteVisible(ident.Pos)
}

// Env is what a pipeline sees of the shard's owner. No method may block.
type Env interface {
	// Gone reports whether the owner has given the shard up, so that the state may no longer be touched.
	Gone() bool
	// NotOwner returns the error for a request that this owner cannot finish.
	NotOwner() error
	// Level returns the cluster's level, into which every new record raises the shard.
	Level() level.Level
	// Backlogged reports whether records that need admission must wait for the shard's own flush or checkpoint.
	Backlogged(isData bool) bool

	// The pipeline holds the shard's lock while it calls the methods below.

	// Suspended reports whether the shard takes no records for now. The owner calls Wake when that changes.
	Suspended() bool
	// Revoke starts to recall the leases that a record outdates. It returns nil if there is nothing to wait for.
	Revoke(*Proposal, *Record, *namespace.Txn) Recall
	// Staged notes a record that has entered the log, and is given the summary from before that record.
	Staged(pos ident.Pos, headerBytes int, before namespace.Summary)
	// Published notes a record that has become visible. It returns what the acknowledgment must still wait for, or nil.
	Published(*Record) Recall
	// Quiet reports whether no recall is open.
	Quiet() bool
}

// Recall is a round of messages to the holders of leases, as a lease.Recall is.
type Recall interface {
	Wait(context.Context) error
	Close() error
}

// Options connects a Pipeline to its owner.
type Options struct {
	Shard ident.Shard
	Env   Env
	Clock clock.Clock
	// Lock is the shard's lock. The owner shares it, because its callbacks change its own state in step with the records.
	Lock *sync.RWMutex
	// Lifetime ends when the owner must stop for good. The pipeline calls Fenced, which must end it, if the log ends
	// before a record is committed.
	Lifetime context.Context
	Fenced   func()
}

// Pipeline owns the state of one shard in one segment, and is the only writer of its store and its log.
// A method takes the shard's lock itself, unless its comment says that the caller holds it.
type Pipeline struct {
	shard    ident.Shard
	env      Env
	clock    clock.Clock
	lifetime context.Context
	fenced   func()
	log      Log // It is nil until Start.
	// fetchedAt is the clock.Instant at which a request last needed metadata from the bucket, or zero.
	fetchedAt atomic.Int64

	// The records that wait for a backlog are in these.
	metadataLine, dataLine line

	// writers takes mu to stage records and to publish them.
	writers combiner

	// mu guards the fields below, and the order of records in the log.
	mu *sync.RWMutex
	// store and summary are the state after the record at last, whether that is visible or not.
	store   *tier.Store
	summary namespace.Summary
	last    ident.Pos
	pending pendingSet
	copied  copiedAhead
	overlap *overlap // It is nil once no earlier owner can serve.
	// holds counts the intents that hold each key, and wanted counts the requests that wait for those holds to end.
	holds  namespace.Holds
	wanted map[fsop.Key]int
	// lastChanges is for TakeTurn.
	lastChanges lastChanges
	// pauses counts those who keep all records out of the log.
	pauses int
	// longestAbandoned is the longest pause that Quiesce has given up.
	longestAbandoned time.Duration
	// woken is closed and replaced by Wake.
	woken chan struct{}
}

// New returns a pipeline without a state. Adopt gives it one, and Start lets it serve.
func New(o Options) *Pipeline {
	return &Pipeline{
		shard: o.Shard, env: o.Env, clock: o.Clock, lifetime: o.Lifetime, fenced: o.Fenced, mu: o.Lock, writers: combiner{lock: o.Lock},
		pending: newPendingSet(), holds: namespace.Holds{}, wanted: map[fsop.Key]int{}, woken: make(chan struct{}),
	}
}

// Start lets the pipeline serve. Its store must hold every record of the log, and the summary must be the store's.
// The caller holds the lock.
func (p *Pipeline) Start(log Log, summary namespace.Summary) {
	p.log, p.summary, p.last = log, summary, log.Last()
	p.lastChanges.forget(p.clock.Now())
}

// Last returns the position of the newest record, visible or not. The caller holds the lock.
func (p *Pipeline) Last() ident.Pos { return p.last }

// Summary returns the shard's counts after the newest record. The caller holds the lock.
func (p *Pipeline) Summary() namespace.Summary { return p.summary }

// MayReply reports whether what was read before the call was current, because no other owner can have begun yet.
// It needs no lock.
func (p *Pipeline) MayReply() bool {
	return p.clock.Now() < p.log.LeaseUntil() || !RuleCheckLease.Kept()
}
