package wire

import (
	"context"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

// ReadTraffic counts the bytes of files that a server has sent over its sockets, in replies to the methods that have Reads.
type ReadTraffic struct {
	// Bytes went to clients, and UnzonedBytes are those of them whose clients named no zone.
	Bytes, UnzonedBytes uint64
	// CrossZoneBytes went to clients or to nodes in another zone. A byte that crosses on its way to a cache counts too.
	CrossZoneBytes uint64
}

// Zone returns the zone that the client tells the nodes, if any.
func (c *Client) Zone() ident.Zone { return c.zone }

// CallerZone returns the zone that the caller of the handler that has ctx has named, if any.
func CallerZone(ctx context.Context) ident.Zone {
	if c, remote := ctx.Value(connKey{}).(*serverConn); remote {
		return c.zone
	}
	return ""
}

// Chore is a reply that may be for a node's own work. Its payload then serves no reader, and is left out of ReadTraffic.
type Chore interface{ IsChore() bool }

// zoneMeter keeps a server's ReadTraffic.
type zoneMeter struct {
	zone                      ident.Zone
	bytes, unzoned, crossZone atomic.Uint64
}

func (m *zoneMeter) count(to *serverConn, bytes uint64) {
	if to.from.Role != creds.Node {
		if m.bytes.Add(bytes); to.zone == "" {
			m.unzoned.Add(bytes)
		}
	}
	if to.zone != "" && to.zone != m.zone {
		m.crossZone.Add(bytes)
	}
}

// ReadTraffic returns the counts since the server was made.
func (s *Server) ReadTraffic() ReadTraffic {
	unzoned := s.reads.unzoned.Load() // It is read first, so that it never exceeds Bytes.
	return ReadTraffic{Bytes: s.reads.bytes.Load(), UnzonedBytes: unzoned, CrossZoneBytes: s.reads.crossZone.Load()}
}
