package lease

import (
	"context"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// A parcel is the heartbeats that a holder sends to a relay together. A slow answer usually means that the nodes are busy,
// so a holder then sends less:
//
//   - It has one parcel on its way at a time, and waits for as long as the answer could be of use.
//   - After a late one, the next leaves only on the holder's beat, and goes to one contact alone.
//   - In a crowd it goes round its relays only if those are late themselves, and then in turn with the others. All would
//     otherwise turn to the same slow owner.
//   - It stops polling an owner at which calls queue, and has its contacts carry the revocations.
const (
	leastParcelGap = heartbeatBatchEvery / 2
	parcelTimeout  = leastRelayedLease
	// directAfter is when a heartbeat goes directly, if it may. Both contacts have had their time by then.
	directAfter = heartbeatBatchGathers + 2*heartbeatBatchTimeout

	// A holder that is short of time finds its relays late. If it then asked all its nodes directly, it would stay so.
	directEachSecond, directAtOnce = 4, 32
	// From holdersInTurn on, holders are a crowd. So many of them may ask directly during one beat.
	holdersInTurn = 250
)

// parcel has its other fields set before done is closed.
type parcel struct {
	heartbeatBatch
	sent, ended clock.Instant
	// late is set if no contact has answered within heartbeatBatchTimeout of being asked.
	late bool
}

// beat returns how far the holder's own count of time has come. Holders differ in it, so that they do not act together.
func (h *Holder) beat(now clock.Instant) uint64 { return uint64(now) + uint64(h.ID)>>1 }

// nextBeat returns the first instant after another at which the holder's heartbeats fall due.
func (h *Holder) nextBeat(after clock.Instant) clock.Instant {
	return after.Add(heartbeatBatchEvery - time.Duration(h.beat(after)%uint64(heartbeatBatchEvery)))
}

// hasTurn reports whether the holder is among those that may now go round their relays.
func (h *Holder) hasTurn() bool {
	turns := uint64(1 + h.crowd()/holdersInTurn)
	return turns == 1 || h.relaysLate.Load() && h.beat(h.Clock.Now())/uint64(heartbeatBatchEvery)%turns == 0
}

// leastGap keeps a crowd from sending a node more heartbeats because its leases have grown short.
func (h *Holder) leastGap() time.Duration {
	return min(max(minRenewGap, heartbeatBatchEvery*time.Duration(h.crowd())/(4*holdersInTurn)), heartbeatBatchEvery)
}

func (h *Holder) crowd() int {
	if h.Crowd == nil {
		return 0
	}
	return h.Crowd()
}

// post adds a heartbeat to the next parcel.
func (h *Holder) post(addr string, req *renewRequest) (p *parcel, index int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if p = h.gathering; p == nil {
		previous := h.lastParcel
		p = &parcel{heartbeatBatch: heartbeatBatch{done: make(chan struct{})}}
		h.gathering, h.lastParcel = p, p
		h.running.Go(func() { h.dispatch(p, previous) })
	}
	p.Addrs = append(p.Addrs, addr)
	return p, p.add(req)
}

// dispatch sends a parcel once it is its turn. The previous one may be nil.
func (h *Holder) dispatch(p, previous *parcel) {
	defer close(p.done)
	due, wary := h.Clock.Now(), false
	if previous != nil {
		<-previous.done
		if due, wary = max(due, previous.sent.Add(leastParcelGap)), previous.late; wary {
			due = max(due, h.nextBeat(previous.ended))
		}
	}
	_ = clock.Sleep(h.life, due.Add(heartbeatBatchGathers).Sub(h.Clock.Now())) // The call sees the close.
	h.mu.Lock()
	h.gathering = nil
	chosen := h.contacts.chosen
	h.mu.Unlock()
	relays := chosen
	if wary {
		relays = chosen[:min(1, len(chosen))]
	}

	ctx, cancel := context.WithTimeout(h.life, parcelTimeout)
	defer cancel()
	p.sent = h.Clock.Now()
	best := p.deliver(ctx, relayMethod, h.Client, relays...)
	p.ended = h.Clock.Now()
	asked := p.sent.Add(time.Duration(slices.Index(relays, best)) * heartbeatBatchTimeout)
	if p.late = best == "" || p.ended.Sub(asked) >= heartbeatBatchTimeout; p.late && len(chosen) > 1 {
		best = chosen[1] // It may be quicker.
	}
	h.relaysLate.Store(p.late)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.contacts.prefer(best)
}
