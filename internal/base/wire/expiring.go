package wire

import (
	"cmp"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/creds"
)

// expiring counts, by client id, the connections of each credential that has an end. Server.mu guards it.
type expiring map[creds.Identity]connCounts

func (e expiring) add(c *serverConn) {
	if c.from.Expires == 0 {
		return
	}
	if e[c.from] == nil {
		e[c.from] = connCounts{}
	}
	e[c.from][c.client.String()]++
}

func (e expiring) remove(c *serverConn) {
	if clients := e[c.from]; clients != nil {
		if clients.remove(c.client.String()); len(clients) == 0 {
			delete(e, c.from)
		}
	}
}

// Holders is how many connected clients have one credential.
type Holders struct {
	creds.Identity
	Clients int
}

// Expiring returns the credentials in use that have an end, the soonest first.
func (s *Server) Expiring() (all []Holders) {
	s.mu.Lock()
	for credential, clients := range s.expiring {
		all = append(all, Holders{credential, len(clients)})
	}
	s.mu.Unlock()
	slices.SortFunc(all, func(a, b Holders) int {
		return cmp.Or(cmp.Compare(a.Expires, b.Expires), cmp.Compare(a.Serial, b.Serial))
	})
	return all
}
