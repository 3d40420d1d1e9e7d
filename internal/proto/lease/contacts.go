package lease

import (
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// A holder always polls two nodes, its contacts, and any other only for a while after it has asked that for something.
// Its heartbeats go through the first and name both, so an owner knows who can carry a revocation. An idle holder thus
// does the same work in a cluster of any size.
//
// A contact is a relay and a forwarder, so it keeps no lease, and the loss of both costs only time: the reply to the next
// heartbeat says that a revocation waits, and the holder fetches it from the owner.

// shunFor is how long a node is passed over after a poll of it has failed.
const shunFor = 30 * time.Second

func contactIDOf(addr string) contactID { return contactID(xxh3.HashString(addr)) | 1 }

// contacts is a holder's choice. The holder's mu guards it.
type contacts struct {
	ranked  []string
	chosen  []string
	shunned map[string]clock.Instant // until when
}

// SetContacts gives the nodes that may be contacts, the best first.
func (h *Holder) SetContacts(ranked []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.contacts.ranked = ranked
	h.chooseContacts()
}

// chooseContacts needs mu. A former contact is polled until the owners have heard of the change.
func (h *Holder) chooseContacts() {
	c, now := &h.contacts, h.Clock.Now()
	maps.DeleteFunc(c.shunned, func(_ string, until clock.Instant) bool { return until <= now })
	former := c.chosen
	c.chosen = nil
	for _, takeShunned := range []bool{false, true} {
		for i := 0; i < len(c.ranked) && len(c.chosen) < len(contactIDs{}); i++ {
			if _, shunned := c.shunned[c.ranked[i]]; shunned == takeShunned {
				c.chosen = append(c.chosen, c.ranked[i])
			}
		}
	}
	for _, addr := range slices.Concat(former, c.chosen) {
		if _, shunned := c.shunned[addr]; c.has(addr) || !shunned && h.Routes.Has(addr) {
			h.link(addr).keepPolling(now)
		}
	}
}

func (c *contacts) has(addr string) bool { return slices.Contains(c.chosen, addr) }

func (c *contacts) ids() (ids contactIDs) {
	for i, addr := range c.chosen {
		ids[i] = contactIDOf(addr)
	}
	return ids
}

// notePoll replaces a contact whose poll has failed, and otherwise goes back to any that has been shunned for long enough.
func (h *Holder) notePoll(addr string, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if c := &h.contacts; slices.Contains(c.chosen, addr) && (err != nil || len(c.shunned) > 0) {
		if err != nil {
			c.shunned[addr] = h.Clock.Now().Add(shunFor)
		}
		h.chooseContacts()
	}
}

// prefer puts a contact first. The caller holds the holder's mu.
func (c *contacts) prefer(addr string) {
	if slices.Index(c.chosen, addr) > 0 {
		c.chosen = []string{addr, c.chosen[0]}
	}
}

// polls reports whether the holder has a poll here, or is about to. The caller holds the session's lock.
func (s *session) polls(now clock.Instant) bool { return s.wake != nil || now < s.nextPollBy }
