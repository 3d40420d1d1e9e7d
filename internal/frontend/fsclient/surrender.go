package fsclient

import (
	"slices"
	"strings"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
)

// RuleHeedPredecessor covers the surrenders that a successor does not know of.
var RuleHeedPredecessor = rule.Declare("a successor takes no lease that its predecessor may have surrendered")

// surrender is what a client has given up for one change, so that the owner need revoke nothing from it.
type surrender struct {
	*lease.Surrender
	listings map[ident.Ino]*entry[listing] // as they were, to be brought up to date
}

// outdated guesses the keys that a change will revoke on its own shard. The owner revokes any that it misses. A file's
// DataKey is never among them, since pages may be held under it.
func (c *Client) outdated(change *fsop.Change) (keys []fsop.Key) {
	if change.Background { // Its answer is to bring no leases.
		return nil
	}
	shard := change.Subject().Shard()
	add := func(key fsop.Key) {
		if key.Ino != 0 && key.Ino.Shard() == shard && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	name := func(dir ident.Ino, name string) {
		add(fsop.NameKey(dir, name))
		add(fsop.ListingKey(dir))
		add(fsop.AttrKey(dir))
		found, _ := c.meta.name(c.holder, fsop.NameKey(dir, name), name)
		if add(fsop.AttrKey(found.Ino)); found.Type == syscall.S_IFDIR {
			add(fsop.AccessKey(found.Ino))
		}
	}
	switch {
	case change.Create != nil:
		name(change.Create.Dir, change.Create.Name)
	case change.Remove != nil:
		name(change.Remove.Dir, change.Remove.Name)
	case change.Link != nil:
		name(change.Link.Dir, change.Link.Name)
		add(fsop.AttrKey(change.Link.Ino))
	case change.Rename != nil:
		name(change.Rename.Dir, change.Rename.Name)
		name(change.Rename.NewDir, change.Rename.NewName)
	case change.SetAttr != nil:
		add(fsop.AttrKey(change.Subject()))
		add(fsop.AccessKey(change.Subject()))
	case change.Write != nil && !change.Write.IsWriteBack(), change.Allocate != nil, change.SetXattr != nil,
		change.LeaseWrites != nil && change.LeaseWrites.Unsaved:
		add(fsop.AttrKey(change.Subject()))
	}
	return keys
}

// surrender sets change.Surrendered, unless the second cache cannot let go of the keys. renew must follow.
func (c *Client) surrender(change *fsop.Change) (s surrender) {
	keys := c.outdated(change)
	s.Surrender = c.holder.Surrender(keys, func() {
		for _, key := range keys {
			if e := c.meta.listings.get(uint64(key.Ino)); key.Kind == fsop.KindListing && e != nil {
				if s.listings == nil {
					s.listings = map[ident.Ino]*entry[listing]{}
				}
				s.listings[key.Ino] = e
			}
		}
	})
	if change.Surrendered = nil; len(keys) > 0 && c.letGo(keys) {
		change.Surrendered = keys
	}
	return s
}

// renew ends a surrender, and caches what the answer has leased.
func (c *Client) renew(s surrender, renewal *fsop.Renewal, granted lease.Granted) {
	if granted = s.End(granted); renewal == nil {
		return
	}
	for i := range renewal.Inodes {
		c.meta.keepInode(&renewal.Inodes[i], granted)
	}
	for _, named := range renewal.Names {
		c.meta.keepName(named, granted.Lease(fsop.NameKey(named.Dir, named.Name)))
	}
	// Within one term, any other change to the directory would have voided the lease.
	for dir, old := range s.listings {
		if held := granted.Lease(fsop.ListingKey(dir)); held.Standing() == old.tenure {
			changed := slices.DeleteFunc(slices.Clone(renewal.Names), func(n fsop.Named) bool { return n.Dir != dir })
			c.meta.listings.putLeased(uint64(dir), held, old.value.with(changed, renewal.Grant.Pos).entry())
		}
	}
}

func (m *metadata) keepName(named fsop.Named, held Lease) {
	if held.Standing() != nil { // the clone keeps a whole path, or a request's buffer, from staying alive
		e := &entry[name]{extra: uint32(len(named.Name)), value: name{named.Dir, strings.Clone(named.Name), named.Entry}}
		m.names.putLeased(nameID(held.Key), held, e)
	}
}

// withoutInherited leaves out of a grant what a predecessor's change may yet outdate with no revocation.
func (c *Client) withoutInherited(shard ident.Shard, asked clock.Instant, grant fsop.Grant) fsop.Grant {
	if asked < c.inDoubtUntil[shard] && RuleHeedPredecessor.Kept() {
		grant.Keys = slices.DeleteFunc(grant.Keys, func(k fsop.Key) bool { return k.Kind != fsop.KindData && !k.Retaken() })
	}
	return grant
}
