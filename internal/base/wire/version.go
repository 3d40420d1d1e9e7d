package wire

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/rule"
)

// Each connection has a version, which is a level. A caller greets with its own, and dials again with the one before if
// the node answers in that. A node answers in its caller's version. Nothing is remembered, so a node that comes back with
// another release needs no special case.

// otherVersion begins every refusal of a version. Earlier releases look for these words too.
const otherVersion = "it speaks protocol version"

// RuleShutOutOld keeps a node or a command of the previous release from taking a finalized configuration from a peer,
// and storing it again without the fields that it does not know.
var RuleShutOutOld = rule.Declare("once an upgrade is finalized, no node talks to a node or an operator of the previous release")

var (
	errOldCaller = Errorf(Invalid, otherVersion+" %v, and the cluster's upgrade to level %v has been finalized: "+
		"install the release that the cluster's nodes run", level.Previous, level.Current)
	// errOldServer is Unreachable, so that callers turn to other nodes as they would if this one were down.
	errOldServer = Errorf(Unreachable, "it runs the previous release, and the cluster's upgrade has been finalized")
)

// OtherVersion reports whether a call failed because the peer is of this cluster, and of an incompatible release.
func OtherVersion(err error) bool {
	return Is(err, Invalid) && strings.Contains(err.Error(), otherVersion)
}

// versionError means that a peer has greeted in a version that this end does not take.
type versionError struct{ theirs, ours uint16 }

func (e versionError) Error() string {
	return fmt.Sprintf(otherVersion+" %d, not %d: run matching releases of Shoal", e.theirs, e.ours)
}

func (e versionError) Unwrap() error { return &Error{Code: Invalid, Message: e.Error()} }

// fallBack lowers a version, and reports that it has, if the failure says that the node speaks the previous one.
func fallBack(version *level.Level, failure error) bool {
	if other, is := errors.AsType[versionError](failure); !is || other.theirs != uint16(level.Previous) {
		return false
	}
	*version = level.Previous
	return true
}

func shutsOutOld(at level.Level) bool { return level.OnlyNewPeers.Open(at) && RuleShutOutOld.Kept() }

// SetLevel tells the server of the cluster's level, which never falls. Once it has returned with the current level, no
// node or operator of the previous release is answered, even in a call that has begun. Its mounts still are.
func (s *Server) SetLevel(at level.Level) {
	if !shutsOutOld(at) || s.onlyNew.Swap(true) {
		return
	}
	s.mu.Lock()
	conns := slices.DeleteFunc(slices.Collect(maps.Keys(s.conns)), func(c *serverConn) bool { return !c.oldNode })
	s.mu.Unlock()
	for _, c := range conns {
		_ = c.close(errOldCaller)
	}
}

// admitVersion refuses an old node once the upgrade is finalized, and otherwise marks it for SetLevel.
func (s *Server) admitVersion(c *serverConn, isNode bool) *Error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.oldNode = isNode && c.version < level.Current; c.oldNode && s.onlyNew.Load() {
		return errOldCaller
	}
	return nil
}

// shutOut reports whether a call must be refused for the connection's version. It goes by the method and not by the
// credential, since a mount may have been given an operator's.
func (c *serverConn) shutOut(called *service) bool {
	return c.version < level.Current && (c.oldNode || called.role >= creds.Admin) && c.server.onlyNew.Load()
}

// SetLevel tells the client of the cluster's level, which never falls. Once it has returned with the current level, the
// client sends nothing to a node of the previous release.
func (c *Client) SetLevel(at level.Level) {
	if !shutsOutOld(at) {
		return
	}
	c.mu.Lock()
	c.onlyNew = true
	conns := slices.DeleteFunc(slices.Collect(maps.Values(c.conns)), func(conn *clientConn) bool { return !conn.oldNode })
	c.mu.Unlock()
	for _, conn := range conns {
		_ = conn.close(errOldServer)
	}
}

// admitVersion refuses an old node once the upgrade is finalized, and otherwise marks it for SetLevel.
func (c *Client) admitVersion(conn *clientConn, version level.Level) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if version < level.Current && c.onlyNew {
		return errOldServer
	}
	conn.oldNode = version < level.Current
	return nil
}
