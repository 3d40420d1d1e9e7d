package lease

import (
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const revokedAtBits = 11

// Mark is a point in the sequence of a holder's revocations.
type Mark uint64

// Mark is taken before looking in the cache.
func (h *Holder) Mark() Mark { return Mark(h.mark.Load()) }

func hashOf(key fsop.Key) uint64 {
	return (uint64(key.Ino)<<3 + uint64(key.Kind) + uint64(key.Name)) * 0x9e3779b97f4a7c15 >> (64 - revokedAtBits)
}

func (h *Holder) revocationOf(key fsop.Key) *atomic.Uint64 { return &h.revokedAt[hashOf(key)] }

// Tenure is a holder's side of one term. Whatever is cached points to the Tenure that it was granted in.
type Tenure struct {
	holder *Holder
	until  atomic.Int64 // a clock.Instant, less the drift margin; zero once the term has ended
	used   atomic.Bool  // since the last heartbeat
	term   fsop.Term
	link   *link // where it is renewed; nil while that is unknown
	shard  ident.Shard
}

// Use returns the lease on a key that was found in the cache after mark was taken, if the cache may answer now.
func (t *Tenure) Use(key fsop.Key, mark Mark) (Lease, bool) {
	if t.holder.Clock.Now() >= clock.Instant(t.until.Load()) {
		return Lease{}, false
	}
	if !t.used.Load() {
		t.used.Store(true)
	}
	return Lease{Key: key, tenure: t, mark: mark}, true
}

// Until returns when the leases of the term run out, unless they are renewed. It is zero for nil, and once the term has ended.
func (t *Tenure) Until() clock.Instant {
	if t == nil {
		return 0
	}
	return clock.Instant(t.until.Load())
}

// Keep counts as a use, so that the term goes on being renewed for a cache that is read unseen.
func (t *Tenure) Keep() {
	t.holder.mu.Lock()
	defer t.holder.mu.Unlock()
	if t.link != nil {
		t.link.keepRenewing(t.holder.Clock.Now())
	}
}

// Ended reports whether the term is over for good.
func (t *Tenure) Ended() bool { return t.until.Load() == 0 }

func (t *Tenure) extend(until clock.Instant) bool {
	if int64(until) <= t.until.Load() {
		return false
	}
	t.until.Store(int64(until))
	return true
}

func (t *Tenure) attach(to *link) {
	if t.link == to {
		return
	}
	if t.link != nil {
		delete(t.link.tenures, t.shard)
	}
	if t.link = to; to != nil {
		to.tenures[t.shard] = t
	}
}

func (t *Tenure) end() {
	t.until.Store(0)
	t.attach(nil)
	delete(t.holder.tenures, t.shard)
}

// Lease says how long an answer stays true. The zero Lease is none.
type Lease struct {
	// Key is the key whose revocation ends the lease.
	Key    fsop.Key
	tenure *Tenure
	mark   Mark
}

// Until returns the instant up to which the answer stays true unless Key is revoked; the drift margin is already taken
// off. It looks afresh at each call, without a lock, and is zero if there was no lease, Key may have been revoked since,
// or the term has ended. It may be in the past.
func (l Lease) Until() clock.Instant {
	if l.tenure == nil || l.tenure.holder.hasSurrendered(l.Key) { // first, since its end voids the key
		return 0
	}
	// In this order, a renewal that follows a confirmed revocation is never seen without it.
	until := clock.Instant(l.tenure.until.Load())
	if Mark(l.tenure.holder.revocationOf(l.Key).Load()) > l.mark && RuleVoidInFlight.Kept() {
		return 0
	}
	return until
}

// Standing returns the tenure under which the answer may be cached, or nil if it may not be.
func (l Lease) Standing() *Tenure {
	if l.Until() == 0 {
		return nil
	}
	return l.tenure
}
