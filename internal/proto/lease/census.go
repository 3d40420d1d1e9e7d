package lease

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// censusLasts is small beside silentAfter.
	censusLasts = 2 * time.Second
	// keepSentFor is how long a successor is sent only the holders that have newly fallen silent.
	keepSentFor = 30 * time.Second

	// longAgo is before every reading of a clock, and can be subtracted from one.
	longAgo = clock.Instant(math.MinInt64 / 4)
)

// census is the awaited holders at one moment. All the node's tables share it, so a dead holder costs only those that it has used.
// It is never changed.
type census struct {
	serial    uint64 // It differs between nodes, and is never zero.
	at        clock.Instant
	holders   []counted // Those that were heard last come first.
	silent    map[ident.Client]bool
	leastTold clock.Instant
}

type counted struct {
	holder ident.Client
	heard  clock.Instant // It is longAgo if only the bucket's list tells.
	told   clock.Instant // It is presence.toldThrough.
	silent bool
}

type censusTaker struct {
	mu     sync.Mutex
	latest *census // It is nil once it is outdated.
	taken  uint64
	sent   map[string]sentCensus // It says what each successor has lately been told.
	got    map[string]gotCensus  // It says what each earlier owner has last told this node.
}

// sentCensus counts as known only what the successor has named since, because a handoff may fail at any point.
type sentCensus struct {
	wholeAt        clock.Instant
	known, offered *census
}

type gotCensus struct {
	serial uint64
	at     clock.Instant
}

func (g *Grantor) takeCensus() *census {
	c := &g.census
	c.mu.Lock()
	defer c.mu.Unlock()
	now := g.clock.Now()
	if c.latest != nil && now.Sub(c.latest.at) < censusLasts {
		return c.latest
	}
	c.taken++
	all := &census{serial: (uint64(g.id) + 2*c.taken) | 1, at: now, silent: map[ident.Client]bool{}, leastTold: math.MaxInt64}
	g.eachAwaited(func(s *session, now clock.Instant) {
		h := counted{holder: s.holder, heard: s.heard, told: s.toldThrough(), silent: s.silent(now)}
		if s.rough {
			h.heard = longAgo
		} else if s.heardHere != 0 {
			h.heard = max(h.heard, s.heardHere)
		}
		if all.holders, all.leastTold = append(all.holders, h), min(all.leastTold, h.told); h.silent {
			all.silent[h.holder] = true
		}
	})
	slices.SortFunc(all.holders, func(a, b counted) int { return cmp.Or(cmp.Compare(b.heard, a.heard), cmp.Compare(a.holder, b.holder)) })
	maps.DeleteFunc(c.sent, func(_ string, sent sentCensus) bool { return now.Sub(sent.wholeAt) >= keepSentFor })
	c.latest = all
	return all
}

// outdate follows the news of holders that were not awaited.
func (c *censusTaker) outdate() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.latest = nil
}

// newlySilent returns the silent holders that a successor is not known to have heard of.
func (c *censusTaker) newlySilent(all *census, successor Successor) (holders []ident.Client) {
	c.mu.Lock()
	defer c.mu.Unlock()
	sent := c.sent[successor.Addr]
	switch {
	case sent.offered != nil && sent.offered.serial == successor.Census:
		sent.known = sent.offered
	case sent.known == nil || sent.known.serial != successor.Census:
		sent = sentCensus{wholeAt: all.at, known: &census{}}
	}
	for i := 0; sent.known != all && i < len(all.holders); i++ {
		if h := &all.holders[i]; h.silent && !sent.known.silent[h.holder] {
			holders = append(holders, h.holder)
		}
	}
	sent.offered = all
	c.sent[successor.Addr] = sent
	return holders
}

// noteGot follows a handoff that has told this node all the silent holders of a census.
func (c *censusTaker) noteGot(from string, serial uint64, now clock.Instant) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.got, func(_ string, got gotCensus) bool { return now.Sub(got.at) >= keepSentFor })
	c.got[from] = gotCensus{serial, now}
}

// CensusFrom returns what Successor.Census is for the node at addr.
func (g *Grantor) CensusFrom(addr string) uint64 {
	g.census.mu.Lock()
	defer g.census.mu.Unlock()
	return g.census.got[addr].serial
}

// Senders sorts the node's silent holders by whether a change of theirs may be on its way to one shard. A client sends one
// only within minutes of an answer, a lease or an inquiry there.
type Senders struct {
	// Silent has them all. It must not be changed.
	Silent map[ident.Client]bool
	// Known have used the shard.
	Known []ident.Client
	// unknown ends with those of which a takeover has left no trace.
	unknown []counted
}

// Senders takes time only for the table's own holders.
func (t *Table) Senders() Senders {
	t.mu.Lock()
	defer t.mu.Unlock()
	all := t.grantor.takeCensus()
	found := Senders{Silent: all.silent}
	for i := range t.members {
		if s := t.members[i].holder(); s != nil && all.silent[s.holder] {
			found.Known = append(found.Known, s.holder)
		}
	}
	first, _ := slices.BinarySearchFunc(all.holders, t.takeover.at.Add(fsop.KeepRepliesFor), func(h counted, before clock.Instant) int {
		return cmp.Compare(before, h.heard)
	})
	found.unknown = all.holders[first:]
	return found
}

// Unknown returns the silent holders that may have used the shard before a takeover, unless there are more than most.
func (s Senders) Unknown(most int) (holders []ident.Client, complete bool) {
	for _, h := range s.unknown {
		if h.silent {
			if holders = append(holders, h.holder); len(holders) > most {
				return nil, false
			}
		}
	}
	return holders, true
}
