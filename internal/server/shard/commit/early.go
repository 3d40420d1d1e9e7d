package commit

import (
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// An early record is one whose maker may hear of its commit from the replicas, before the owner does. It must therefore
// need nothing but that commit, and no read may pass it from the moment that it is logged.

// The rules of early records.
var (
	RuleEarlyRevokesNothing = rule.Declare("a change is answered early only if it revokes nothing")
	RuleEarlyOnEarly        = rule.Declare("a change is answered early only if every hidden change beneath it is")
	RuleAwaitEarly          = rule.Declare("a read waits for the changes that may have been answered early")
)

// MarkEarly makes a record early if it needs only its commit, and reports whether it has. It also refuses while a read
// waits for one of the record's keys, or a steady writer would keep that read waiting, and for contendedFor afterwards.
// Only a Proposal's Answer calls it.
func (p *Pipeline) MarkEarly(r *Record) bool {
	switch {
	case r.recall != nil && RuleEarlyRevokesNothing.Kept():
	case r.BuildsOn(func(beneath *Record) bool { return !beneath.early }) && RuleEarlyOnEarly.Kept():
	case slices.ContainsFunc(r.outdated, func(key fsop.Key) bool { return p.pending.awaited[key] > 0 || r.logged < *p.pending.contended(key) }):
	default:
		r.early = true
	}
	return r.early
}

// MarkUnseen is the Answer of a record that changes only what later changes read, unless it outdates a key. No read can
// tell whether it has passed such a record, so the changes that build on it may be early. Its own maker waits as usual.
func (p *Pipeline) MarkUnseen(r *Record, _ *namespace.Txn) {
	if len(r.outdated) == 0 {
		p.MarkEarly(r)
	}
}

// contendedFor spares the readers of a busy file most waits, and costs a writer little if others look only now and then.
const contendedFor = 30 * time.Millisecond

// contended returns where it is noted until when the key's changes are not early. Many inodes share each place.
func (s *pendingSet) contended(key fsop.Key) *clock.Instant {
	return &s.contendedUntil[uint64(key.Ino)%uint64(len(s.contendedUntil))]
}

// EarlyError means that a read needs a key whose change may already have been acknowledged. A read that returns it is
// run again once that change is visible.
type EarlyError struct {
	key    fsop.Key
	record *Record
}

func (*EarlyError) Error() string { return "a change may have been answered early" }

// settled is a reader's namespace.View.Settled.
func (s *pendingSet) settled(key fsop.Key) error {
	if r := s.early[key]; r != nil && RuleAwaitEarly.Kept() {
		return &EarlyError{key, r}
	}
	return nil
}
