package wire

import (
	"cmp"
	"context"
	"net"
	"slices"
	"strings"
	"unicode"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/level"
)

const (
	longestCallerName = 128
	// tagDigits of a client's id end its name, since clones of one machine may share all the rest.
	tagDigits = 6
)

var errEvicted = Errorf(Denied, "it has been evicted: an operator can let it back in with `shoal evict --undo`")

// Caller is a client that has given its name.
type Caller struct {
	Name       string // as host:process:tag
	Credential string
}

// Peer is the far end of a connection.
type Peer struct {
	Name     string // as in Caller, or empty
	Addr     net.Addr
	Identity creds.Identity
}

// PeerOf returns the caller of the handler that has ctx. It is zero for a node's call to itself.
func PeerOf(ctx context.Context) Peer {
	if c, remote := ctx.Value(connKey{}).(*serverConn); remote {
		return Peer{c.name, cmp.Or(c.origin, c.socket.RemoteAddr()), c.from}
	}
	return Peer{}
}

// CallerLevel returns the level of the release of the caller of the handler that has ctx.
func CallerLevel(ctx context.Context) level.Level {
	if c, remote := ctx.Value(connKey{}).(*serverConn); remote {
		return c.version
	}
	return level.Current
}

// Traffic counts calls, and the bytes of their requests and of their replies' payloads.
type Traffic struct{ Calls, BytesIn, BytesOut uint64 }

// printable makes a peer's text fit for a terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsGraphic(r) {
			return r
		}
		return '?'
	}, text[:min(len(text), longestCallerName)])
}

// Callers returns the traffic so far on the open connections of each named client.
func (s *Server) Callers() map[Caller]Traffic {
	callers := map[Caller]Traffic{}
	for c, caller := range s.namedConns() {
		sum := callers[caller]
		c.mu.Lock()
		callers[caller] = Traffic{sum.Calls + c.traffic.Calls, sum.BytesIn + c.traffic.BytesIn, sum.BytesOut + c.traffic.BytesOut}
		c.mu.Unlock()
	}
	return callers
}

func (s *Server) namedConns() map[*serverConn]Caller {
	s.mu.Lock()
	defer s.mu.Unlock()
	named := make(map[*serverConn]Caller, len(s.conns))
	for c := range s.conns {
		if c.name != "" {
			named[c] = Caller{c.name, c.from.Name}
		}
	}
	return named
}

// SetEvicted replaces the set of clients that are refused, and closes their connections. Each is a client's name, or
// the part of it before a colon. A client says its own name, so this stops a mistake, and not an intruder.
func (s *Server) SetEvicted(names []string) {
	s.mu.Lock()
	same := slices.Equal(s.evicted, names)
	s.evicted = names
	s.mu.Unlock()
	if same {
		return
	}
	named := s.namedConns()
	for _, c := range oldestFirst(named) {
		if Evicts(names, named[c].Name) {
			_ = c.close(errEvicted)
		}
	}
}

// Evicts reports whether SetEvicted of the names would refuse the client.
func Evicts(names []string, client string) bool {
	return client != "" && slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(client+":", name+":") })
}
