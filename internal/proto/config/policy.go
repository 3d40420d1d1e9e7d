package config

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/level"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Policy Slowing PolicyChange
//msgp:limit arrays:65536

const (
	// AnyUser is the User of a Slowing that holds for all of a host's users together.
	AnyUser = -1
	// MaxSlowings keeps routing tables small.
	MaxSlowings = 256
)

// Policy is what operators have set for the tree's users. Clients get it with their routing tables.
type Policy struct {
	Slowings []Slowing
	// ACLs lets files have POSIX ACLs. It is off because the kernel then asks a mount twice as often in each walk of a path, even
	// where there is no ACL. Turn it on if modes cannot say who may use a show. It cannot be turned off. See journal/acls.md.
	ACLs bool
	// Audit has the nodes keep the audit log. It is off because the log grows until a rule of the bucket expires it, and records what
	// each person does. Turn it on if you must be able to say who removed something. See journal/audit-log.md.
	Audit bool
	// CacheRole has mounts take bytes only from a site cache whose credential has that role. It is set for good as the first
	// such credential is issued, since until then the caches have others. See journal/bugs/W117-a-read-only-credential-can-pose-as-a-cache.md.
	CacheRole bool
}

// Slowing limits the calls of a user, of a host, or of a user on a host. Each client keeps to it apart.
type Slowing struct {
	User int64  `json:"user"`
	Host string `json:"host,omitempty"`
	// Ops and Bytes are for each second.
	Ops   int64 `json:"ops"`
	Bytes int64 `json:"bytes"`
	Until int64 `json:"until"` // in Unix seconds
}

// Equal reports whether two policies are the same.
func (p *Policy) Equal(other *Policy) bool {
	return slices.Equal(p.Slowings, other.Slowings) && p.ACLs == other.ACLs && p.Audit == other.Audit && p.CacheRole == other.CacheRole
}

// PolicyChange changes the parts of a Policy that it sets.
type PolicyChange struct {
	// Slow replaces any slowing of the same user and host. Those that have ended by Now are dropped, which may include this one.
	Slow *Slowing
	Now  int64

	AllowACLs bool
	Audit     *bool

	DemandCacheRole bool
}

// ChangePolicy changes a draft, or refuses and leaves it alone.
func (c *Config) ChangePolicy(change *PolicyChange) (changed bool, _ error) {
	next := c.Policy
	next.ACLs, next.Audit = next.ACLs || change.AllowACLs, *cmp.Or(change.Audit, &next.Audit)
	if change.DemandCacheRole {
		if err := level.CacheRole.Check(c.Level); err != nil {
			return false, err
		}
		next.CacheRole = true
	}
	if slow := change.Slow; slow != nil {
		next.Slowings = slices.DeleteFunc(slices.Clone(next.Slowings), func(s Slowing) bool { return s.User == slow.User && s.Host == slow.Host })
		next.Slowings = slices.DeleteFunc(append(next.Slowings, *slow), func(s Slowing) bool { return s.Until <= change.Now })
	}
	if len(next.Slowings) > MaxSlowings {
		return false, fmt.Errorf("at most %d users and hosts can be slowed at once", MaxSlowings)
	}
	if changed = !next.Equal(&c.Policy); changed && c.Outdated() { // An earlier release could still start, and drop the setting.
		return false, errors.New("the tree is of an earlier release, so nothing was changed: first start its nodes with this one")
	}
	c.Policy = next
	return changed, nil
}
