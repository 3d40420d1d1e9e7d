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

// mostMadeEarly bounds the work of one MarkEarly.
const mostMadeEarly = 16

// MarkEarly makes a record early if it needs only its commit, and reports whether it has. It also refuses while a read
// waits for one of the record's keys, or a steady writer would keep that read waiting, and for contendedFor afterwards.
// Only a Proposal's Answer calls it.
//
// The hidden records beneath become early with it, if they have only been refused for reasons that have passed. Changes to a
// busy folder always overlap, so one revocation there would otherwise keep all later ones from being early.
func (p *Pipeline) MarkEarly(r *Record) bool {
	if r.recall != nil && RuleEarlyRevokesNothing.Kept() {
		return false
	}
	r.mayBeEarly = r.Announces.Ino == 0 // A lease on a size can be granted while the record is hidden.
	isContended := func(key fsop.Key) bool { return p.pending.awaited[key] > 0 || r.logged < *p.pending.contended(key) }
	chain := append(make([]*Record, 0, mostMadeEarly), r)
	for i := 0; i < len(chain); i++ {
		if slices.ContainsFunc(chain[i].outdated, isContended) {
			return false
		}
		for _, beneath := range chain[i].after {
			if beneath.shown || beneath.early || slices.Contains(chain, beneath) || !RuleEarlyOnEarly.Kept() {
				continue
			} else if !beneath.mayBeEarly || len(chain) == mostMadeEarly {
				return false
			}
			chain = append(chain, beneath)
		}
	}
	for _, record := range chain {
		p.pending.markEarly(record)
	}
	return true
}

// MayBeEarly reports whether a record is early, or can still become so. The caller holds the lock.
func (r *Record) MayBeEarly() bool { return r.early || r.mayBeEarly }

func (s *pendingSet) markEarly(r *Record) {
	r.early = true
	for _, key := range r.outdated {
		if newest := s.early[key]; newest == nil || newest.pos < r.pos {
			s.early[key] = r
		}
	}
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
	// passesLater is set if the read will wait for no later record.
	passesLater bool
}

func (*EarlyError) Error() string { return "a change may have been answered early" }

// settled is a reader's namespace.View.Settled.
func (s *pendingSet) settled(key fsop.Key) error {
	if r := s.early[key]; r != nil && RuleAwaitEarly.Kept() {
		return &EarlyError{key: key, record: r}
	}
	return nil
}
