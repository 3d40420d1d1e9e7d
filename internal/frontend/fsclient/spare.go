package fsclient

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A mount needs one more lease for each folder that is opened, and for each file that is mapped. A far client takes those
// ahead, and keeps them as spares until the mount asks.

// RuleRevokeSpares keeps a mount from relying on a lease that ended before it asked.
var RuleRevokeSpares = rule.Declare("a revocation ends a lease on a folder's owners that was taken ahead")

// spareLasts is how long a spare must still run. A mount takes no lease that is about to run out.
const spareLasts = clock.LeaseTerm / 3

// takeSpareOwners calls LeaseOwners ahead. The mount meets any error again.
func (c *Client) takeSpareOwners(ctx context.Context, dir ident.Ino) {
	_, held, _ := c.insist(ctx, fsop.LeaseOwners, fsop.SizeKey(dir))
	c.meta.spares.putLeased(uint64(dir), held, &entry[struct{}]{})
}

// spareOwners answers LeaseOwners, or returns no lease. This client's own changes leave a spare standing, so the attributes
// come from the cache of inodes, and are read after it.
func (c *Client) spareOwners(dir ident.Ino) (fsop.Attr, Lease) {
	if _, held := c.meta.spares.leased(c.holder, uint64(dir), fsop.SizeKey(dir)); c.lasts(held) {
		if attr, current := c.CachedAttr(dir); c.lasts(current) {
			return attr, held
		}
	}
	return fsop.Attr{}, Lease{}
}

// sparePages answers a far client's LeasePages, or returns no lease. LeaseContents takes such a spare.
func (c *Client) sparePages(file ident.Ino) Lease {
	packed, held := c.meta.contents.leased(c.holder, uint64(file), fsop.DataKey(file))
	if packed == nil || packed.attr.writer() != 0 || !c.lasts(held) || c.distance.roundTrip() == 0 {
		return Lease{}
	}
	return held
}

func (c *Client) lasts(held Lease) bool { return held.Until() > c.clock.Now().Add(spareLasts) }
