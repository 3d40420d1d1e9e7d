// Package creds issues and checks the certificates by which the members of a cluster know each other.
package creds

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Role says what a credential may do. Each role may do all that the ones before it may.
type Role uint8

const (
	// ReadOnly may read the tree.
	ReadOnly Role = iota + 1
	// Client may also change the tree.
	Client
	// Admin may also drain, flush, check and stop the cluster.
	Admin
	// Node may also take part in the cluster.
	Node
)

// Identity is what a verified certificate says of its holder.
type Identity struct {
	Name   string
	Serial uint64
	Role   Role
	// SquashRoot makes user and group 0 count as nobody, so that root's jobs cannot change others' files by mistake. Its cost has not been measured.
	// It is off because root must be able to copy a tree in with its owners. Turn it on for workers that run jobs as root. See journal/client-identity.md.
	SquashRoot bool
	// Project, unless it is zero, is all of the tree that the holder can reach.
	Project ident.Project
	// Expires, unless it is zero, is the Unix time from which each node refuses the holder, by its own clock.
	Expires int64
	// SiteCache lets a holder that is ReadOnly serve file data to mounts. Operators know the two together as CacheRole.
	SiteCache bool
}

// CacheRole is what operators call the role of a site cache.
const CacheRole = "cache"

// RoleName returns the role as operators know it.
func (id Identity) RoleName() string {
	if id.SiteCache {
		return CacheRole
	}
	return id.Role.String()
}

// SetRole is the inverse of RoleName.
func (id *Identity) SetRole(name string) (err error) {
	if id.SiteCache = name == CacheRole; id.SiteCache {
		name = ReadOnly.String()
	}
	id.Role, err = ParseRole(name)
	return err
}

// roleNames is indexed by Role. The names are stored in certificates.
var roleNames = []string{ReadOnly: "read-only", Client: "client", Admin: "admin", Node: "node"}

func (r Role) String() string {
	if r < ReadOnly || r > Node {
		return fmt.Sprintf("role %d", uint8(r))
	}
	return roleNames[r]
}

// ParseRole is the inverse of Role.String.
func ParseRole(name string) (Role, error) {
	if i := slices.Index(roleNames, name); i > 0 {
		return Role(i), nil
	}
	return 0, fmt.Errorf("unknown role %q: use read-only, cache, client, admin or node", name)
}

// Root returns the folder that the holder sees as the root.
func (id Identity) Root() ident.Ino { return max(id.Project.Top(), ident.Root) }

func (id Identity) check() error {
	switch _, err := ParseRole(id.Role.String()); {
	case err != nil:
		return err
	case id.Project != 0 && id.Role > Client:
		return fmt.Errorf("the role %v reaches the whole tree: a project's credential is for the role %v or %v", id.Role, Client, ReadOnly)
	case id.SiteCache && id.Role != ReadOnly:
		return fmt.Errorf("a site cache's credential is %v", ReadOnly)
	case id.Expires != 0 && id.Role == Node:
		return errors.New("a node's credential cannot expire, since that would stop the cluster: revoke it instead")
	}
	return nil
}
