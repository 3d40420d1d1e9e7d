package wire

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/fdreserve"
)

// crowdedFor is how long a server counts as Crowded after it has turned a client away.
const crowdedFor = 30 * time.Second

var errCrowded = Errorf(Unreachable, "it has no file descriptors to spare for clients")

// Census describes a server's callers.
type Census struct {
	// Clients counts those with a name that are connected.
	Clients int
	// Crowded is set if one has lately been turned away for want of descriptors.
	Crowded bool
	// Bytes counts all requests and replies so far, with callCost for each call.
	Bytes uint64
}

// Census returns the present counts.
func (s *Server) Census() Census {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Census{len(s.clients), !s.crowdedAt.IsZero() && time.Since(s.crowdedAt) < crowdedFor, s.bytes.Load()}
}

// CallerName returns the name of the client whose call a handler is answering, if it has one.
func CallerName(ctx context.Context) string { return PeerOf(ctx).Name }

// enrol counts a connection of a named client, unless its descriptor is one of those kept for other uses. mu is held.
func (s *Server) enrol(c *serverConn, name string) *Error {
	if fdreserve.Reserved(c.socket.Conn) {
		s.crowdedAt = time.Now()
		return errCrowded
	}
	if s.builds[c.build] == nil {
		s.builds[c.build] = connCounts{}
	}
	s.clients[name]++
	s.builds[c.build][name]++
	c.name, c.enrolled = name, time.Now()
	return nil
}

// unenrol undoes enrol, if that was done. mu is held.
func (s *Server) unenrol(c *serverConn) {
	if c.name == "" {
		return
	}
	s.clients.remove(c.name)
	if s.builds[c.build].remove(c.name); len(s.builds[c.build]) == 0 {
		delete(s.builds, c.build)
	}
}

// shed closes the newest connection of a client, to free its descriptor.
func (s *Server) shed() {
	var newest *serverConn
	for _, c := range oldestFirst(s.namedConns()) {
		if newest == nil || c.enrolled.After(newest.enrolled) {
			newest = c
		}
	}
	if newest != nil {
		_ = newest.close(errCrowded)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.crowdedAt = time.Now()
	}
}
