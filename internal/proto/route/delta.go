package route

import (
	"cmp"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// diff returns what turns base into t.
func diff(base, t *Table) *delta {
	d := &delta{Epoch: t.Epoch, Base: base.Epoch, CacheID: t.CacheID, Level: t.Level, Shards: uint16(len(t.shards))}
	if d.SameNodes = slices.Equal(base.Nodes, t.Nodes); !d.SameNodes {
		d.Nodes = t.Nodes
	}
	if !t.Policy.Equal(&base.Policy) {
		d.Policy = &t.Policy
	}
	if kept := len(base.Revoked); kept <= len(t.Revoked) && slices.Equal(base.Revoked, t.Revoked[:kept]) {
		d.KeptRevoked = uint32(kept)
	}
	d.Revoked = t.Revoked[d.KeptRevoked:]
	for i, now := range t.shards {
		if shard := ident.Shard(i); !t.sameOwners(base, shard) {
			d.Moves = append(d.Moves, move{Shard: shard, Serving: uint16(now.serving), Coming: uint16(now.coming)})
		}
	}
	return d
}

// apply is the inverse of diff. have is the table that the request named.
func (d *delta) apply(have *Table) (*Table, error) {
	base := have
	if d.Base == 0 {
		base = new(Table)
	}
	if d.Base != base.Epoch || d.Shards > ident.MaxShards || int(d.KeptRevoked) > len(base.Revoked) {
		return nil, wire.Errorf(wire.Invalid, "a routing table of %d shards after epoch %d does not follow epoch %d", d.Shards, d.Base, have.Epoch)
	}
	t := &Table{Epoch: d.Epoch, CacheID: d.CacheID, Level: d.Level, Nodes: d.Nodes, shards: make([]owners, d.Shards)}
	t.Revoked = append(slices.Clip(base.Revoked[:d.KeptRevoked]), d.Revoked...)
	t.Policy = *cmp.Or(d.Policy, &base.Policy)
	if d.SameNodes {
		t.Nodes = base.Nodes
	}
	renumbered := make([]nodeRef, len(base.Nodes)+1)
	for i, node := range base.Nodes {
		// Nodes keep their order, so each is nearly always just after the one before.
		if next := renumbered[i] + 1; int(next) <= len(t.Nodes) && t.addr(next) == node.Addr {
			renumbered[i+1] = next
		} else {
			renumbered[i+1] = t.ref(node.Addr)
		}
	}
	for i, old := range base.shards[:min(len(base.shards), len(t.shards))] {
		t.shards[i] = owners{serving: renumbered[old.serving], coming: renumbered[old.coming]}
	}
	for _, m := range d.Moves {
		if int(m.Shard) >= len(t.shards) || int(max(m.Serving, m.Coming)) > len(t.Nodes) {
			return nil, wire.Errorf(wire.Invalid, "the routing table of epoch %d names a shard or node that it lacks", d.Epoch)
		}
		t.shards[m.Shard] = owners{serving: nodeRef(m.Serving), coming: nodeRef(m.Coming)}
	}
	return t, nil
}
