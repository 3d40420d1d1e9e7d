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

// Each connection has a version, which is a level. A caller greets with its own, and dials again with the previous one if
// the node answers in that. A node answers in its caller's version. Nothing is remembered, so a node that comes back with
// another release needs no special case.

// otherVersion begins every refusal of a version. Earlier releases look for these words too.
const otherVersion = "it speaks protocol version"

// RuleShutOutOld keeps a node or a command of the previous release from taking a finalized configuration from a peer,
// and storing it again without the fields that it does not know.
var RuleShutOutOld = rule.Declare("once an upgrade is finalized, no node talks to a node or an operator of the previous release")

// errOldServer is Unreachable, so that callers turn to other nodes as they would if this one were down.
var errOldServer = Errorf(Unreachable, "it runs the previous release, and the cluster's upgrade has been finalized")

func (c *serverConn) errOldCaller() *Error {
	if c.version < level.Previous {
		return errOutdatedCaller(c.version)
	}
	return Errorf(Invalid, otherVersion+" %v, and the cluster's upgrade to level %v has been finalized: "+
		"install the release that the cluster's nodes run", c.version, c.server.floorLevel())
}

// OtherVersion reports whether a call failed because the peer is of this cluster, and of an incompatible release.
func OtherVersion(err error) bool {
	return Is(err, Invalid) && strings.Contains(err.Error(), otherVersion)
}

// BelowLevel reports whether a call failed because the node's level is below the one that SetLevel has given.
func BelowLevel(err error) bool {
	return Is(err, Unreachable) && strings.Contains(err.Error(), errOldServer.Message)
}

// errOutdatedCaller is for a caller from before the previous release. It is sent in that caller's version, so that it is shown.
func errOutdatedCaller(version level.Level) *Error {
	return Errorf(Invalid, otherVersion+" %d, and this node needs release %s or later: install that, rebuild programs that use "+
		"the Go client, and send SIGUSR1 to each `shoal mount`, or unmount and mount again", uint8(version), level.PreviousRelease)
}

// The oldest mounts that nodes of the previous release serve have no Build in their greeting.
const (
	undescribedVersion level.Level = 3
	undescribedRelease             = "0.3.0"
)

// isOutdatedWorker reports whether a greeting from before the previous release is that of a named client, which comes directly.
// It may connect, and is refused all but echoes. Without those it would tell the old nodes that this one cannot be reached, and
// they would keep it out of service.
func isOutdatedWorker(version level.Level, greeting string) bool {
	token, name, _ := strings.Cut(greeting, " ")
	if version > undescribedVersion {
		_, name, _ = strings.Cut(name, " ")
	}
	token, _, _ = cutLife(token)
	_, boot := unsign(token)
	return version >= undescribedVersion && name != "" && boot == 0 && !strings.HasPrefix(greeting, tunnelTo)
}

// versionError means that a peer has greeted in a version that this end does not take.
type versionError struct{ theirs, ours uint16 }

func (e versionError) Error() string {
	if e.theirs < uint16(level.Previous) {
		return fmt.Sprintf(otherVersion+" %d, and %v", e.theirs, level.ErrOutdated)
	}
	return fmt.Sprintf(otherVersion+" %d, not %d: run matching releases of Shoal", e.theirs, e.ours)
}

func (e versionError) Unwrap() error { return &Error{Code: Invalid, Message: e.Error()} }

// fallBack lowers a version, and reports that it has, if the failure says that the node speaks the previous one.
func fallBack(version *level.Level, failure error) bool {
	other, is := errors.AsType[versionError](failure)
	if !is || other.theirs < uint16(level.Previous) || other.theirs >= uint16(*version) {
		return false
	}
	*version = level.Level(other.theirs)
	return true
}

func (s *Server) floorLevel() level.Level { return level.Level(s.floor.Load()) }

// SetLevel tells the server of the cluster's level, which never falls. Once it has returned, no node or operator of an
// earlier level is answered, even in a call that has begun. Such mounts still are.
func (s *Server) SetLevel(at level.Level) {
	if at <= s.floorLevel() || !RuleShutOutOld.Kept() {
		return
	}
	s.mu.Lock()
	s.floor.Store(uint32(max(at, s.floorLevel())))
	conns := slices.DeleteFunc(slices.Collect(maps.Keys(s.conns)), func(c *serverConn) bool { return !c.isNode || c.version >= at })
	s.mu.Unlock()
	for _, c := range conns {
		_ = c.close(c.errOldCaller())
	}
}

// admitVersion refuses an old node once the upgrade is finalized, and otherwise marks it for SetLevel.
func (s *Server) admitVersion(c *serverConn, isNode bool) *Error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.isNode = isNode; isNode && c.version < s.floorLevel() {
		return c.errOldCaller()
	}
	return nil
}

// shutOut reports whether a call must be refused for the connection's version. It goes by the method and not by the
// credential, since a mount may have been given an operator's.
func (c *serverConn) shutOut(called *service) bool {
	if c.version < level.Previous {
		return !called.echoes
	}
	return c.version < c.server.floorLevel() && (c.isNode || called.role >= creds.Admin)
}

// SetLevel tells the client of the cluster's level, which never falls. Once it has returned, the client sends nothing to a
// node of an earlier level. No connection's version is above this release's, so a later level counts as that.
func (c *Client) SetLevel(at level.Level) {
	if !RuleShutOutOld.Kept() {
		return
	}
	at = min(at, level.Current)
	c.mu.Lock()
	c.floor = max(c.floor, at)
	conns := slices.DeleteFunc(slices.Collect(maps.Values(c.conns)), func(conn *clientConn) bool { return conn.version == 0 || conn.version >= at })
	c.mu.Unlock()
	for _, conn := range conns {
		_ = conn.close(errOldServer)
	}
}

// admitVersion refuses an old node once the upgrade is finalized, and otherwise marks it for SetLevel.
func (c *Client) admitVersion(conn *clientConn, version level.Level) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if version < c.floor {
		return errOldServer
	}
	conn.version = version
	return nil
}
