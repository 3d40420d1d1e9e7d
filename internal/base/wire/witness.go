package wire

import "github.com/shoal-fs/shoal/internal/base/creds"

// Witness is told what a server's callers do, for an audit log. It must not block.
type Witness interface {
	// Connected follows each greeting. A peer that is refused has an Identity only if its credential is of this cluster.
	Connected(peer Peer, refusal error)
	// Commanded comes before each call that an operator's credential makes of a method for operators.
	Commanded(peer Peer, method string, request any)
}

func (s *Server) witnessGreeting(c *serverConn, refusal error) {
	if s.witness == nil {
		return
	}
	peer := PeerOf(c.ctx)
	if refusal != nil {
		peer.Identity, _ = s.credential.Verify(c.tls.ConnectionState().PeerCertificates) // it is zero for a stranger
	}
	s.witness.Connected(peer, refusal)
}

func (s *Server) isWitnessed(method, caller creds.Role) bool {
	return s.witness != nil && method == creds.Admin && caller == creds.Admin
}
