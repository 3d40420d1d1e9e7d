package lease

import (
	"context"
	"slices"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A holder gives leases back by asking to have them revoked, so the request may be lost, late or repeated. It counts among
// their holders until it has confirmed, so a change meanwhile recalls them as ever.

// RuleKeepRegranted keeps an owner from forgetting a lease that was taken again while it was being given back.
var RuleKeepRegranted = rule.Declare("a holder that gives a key back stays its holder if that has been leased again since")

// GiveBack ends this holder's leases on keys, so that changes need not wait for it. A lease stands if its owner does not hear.
func (h *Holder) GiveBack(ctx context.Context, keys []fsop.Key) {
	byNode := map[string][]fsop.Key{}
	for _, key := range keys {
		addr := h.Routes.Addr(key.Ino.Shard())
		byNode[addr] = append(byNode[addr], key)
	}
	delete(byNode, "")
	var calls sync.WaitGroup
	for addr, keys := range byNode {
		calls.Go(func() {
			_, _, _ = giveBackMethod.Call(ctx, h.Client, addr, &giveBackRequest{Holder: h.ID, Unwanted: keys})
		})
	}
	calls.Wait()
}

func (g *Grantor) serveGiveBack(ctx context.Context, _ creds.Identity, req *giveBackRequest, _ []byte) (*wire.Empty, [][]byte, error) {
	s, byShard := g.knownSession(req.Holder), map[ident.Shard][]fsop.Key{}
	for _, key := range req.Unwanted {
		byShard[key.Ino.Shard()] = append(byShard[key.Ino.Shard()], key)
	}
	var tables sync.WaitGroup
	for shard, keys := range byShard {
		if t := g.places[shard].table.Load(); t != nil && s != nil {
			tables.Go(func() { t.takeBack(ctx, s, keys) })
		}
	}
	tables.Wait()
	return &wire.Empty{}, nil, nil
}

func (t *Table) takeBack(ctx context.Context, s *session, keys []fsop.Key) {
	r, held, at, asked := t.askBack(s, keys)
	if r == nil || r.Wait(ctx) != nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stopped || t.members[at].session != s {
		return
	}
	for _, key := range held {
		if t.sets.peek(key).granted < asked || !RuleKeepRegranted.Kept() {
			t.sets.remove(key, at)
			t.missed(at, key) // It may have opened the file under that lease.
		}
	}
	t.reweigh()
}

// askBack revokes those of the keys that a holder has, from it alone. Whatever is leased later has a tick of asked or more.
func (t *Table) askBack(s *session, keys []fsop.Key) (_ *Recall, held []fsop.Key, at slot, asked tick) {
	t.mu.Lock()
	defer t.mu.Unlock()
	found := slices.IndexFunc(t.members, func(m member) bool { return m.session == s })
	if t.stopped || found < 0 {
		return nil, nil, 0, 0
	}
	at = slot(found)
	held = slices.DeleteFunc(keys, func(key fsop.Key) bool {
		set := t.sets.peek(key)
		return key.Kind == fsop.KindOpen || !set.has(at) || t.holderAt(at, set.granted) == nil
	})
	if len(held) == 0 {
		return nil, nil, 0, 0
	}
	t.tick++
	r := t.newRecall() // Like an eviction, it closes itself and holds up no handoff. No change waits for it.
	r.evicts, r.closing = int64(len(held)), true
	t.grantor.evicting.Add(r.evicts)
	asked = t.tick
	r.send(t.draft(nil, at, held), t.grantor.clock.Now())
	return r, held, at, asked
}
