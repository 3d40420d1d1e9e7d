package wire

import (
	"context"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

// A site cache is a server that is no node. It has a read-only credential, and asks the nodes whom it may serve.

// WouldServe fails as the server would for a caller with that name and credential. An inode, unless it is zero, must be in the
// credential's project if it has one.
func (s *Server) WouldServe(ctx context.Context, name string, serial uint64, project ident.Project, ino ident.Ino) error {
	s.mu.Lock()
	revoked, evicted := s.revoked[serial], Evicts(s.evicted, name)
	s.mu.Unlock()
	switch {
	case revoked:
		return errRevoked
	case evicted:
		return errEvicted
	case project == 0 || ino == 0:
		return nil
	case s.isIn == nil:
		return syscall.ESTALE
	}
	return s.admit(ctx, project, ino, Strict)
}

// checkServer refuses a server whose credential does not fit what the client takes it for.
func (c *Client) checkServer(server creds.Identity) error {
	switch {
	case !c.ofSiteCaches && server.Role != creds.Node:
		return foreignPeerError{Errorf(Denied, "it has the credential of a %v, not of a node", server.Role)}
	case c.ofSiteCaches && server.Project != 0 && server.Project != c.identity.Project:
		return foreignPeerError{Errorf(Denied, "its credential %q is for one project, and this client's is not for the same", server.Name)}
	case !server.SiteCache && c.demandsCacheRole != nil && c.demandsCacheRole():
		return foreignPeerError{WrongCacheRole(server)}
	}
	if expired := CheckExpiry(server, c.clock.Wall()); expired != nil {
		return foreignPeerError{expired}
	}
	return nil
}

// WrongCacheRole is the refusal of a site cache that has another role's credential.
func WrongCacheRole(server creds.Identity) *Error {
	return Errorf(Denied, "its credential %q has the role %v: give it one from `shoal credential issue --role %s`", server.Name, server.Role, creds.CacheRole)
}

// NameAtNodes returns the name under which the nodes know a named client.
func (c *Client) NameAtNodes() string { return c.name + ":" + c.ID().String()[:tagDigits] }
