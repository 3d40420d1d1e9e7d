package wire

import (
	"errors"
	"io"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

// mostHangUps is how many a server remembers before it forgets them all.
const mostHangUps = 1 << 16

// hangUps tells a process that has ended from one that is cut off. The kernel closes the connections of the first, and nothing
// at all comes from the second. The server's mu guards it.
type hangUps struct {
	open map[ident.Client]int
	at   map[ident.Client]clock.Instant
}

func (h hangUps) connected(client ident.Client) {
	h.open[client]++
	delete(h.at, client)
}

func (h hangUps) disconnected(client ident.Client, cause error, now clock.Instant) {
	if h.open[client]--; h.open[client] > 0 {
		return
	}
	if delete(h.open, client); len(h.at) >= mostHangUps {
		clear(h.at)
	}
	byPeer := []error{io.EOF, io.ErrUnexpectedEOF, syscall.ECONNRESET, syscall.EPIPE}
	if slices.ContainsFunc(byPeer, func(end error) bool { return errors.Is(cause, end) }) {
		h.at[client] = now
	}
}

// HungUp returns when a client's last connection was closed from the far end, unless it has made another since.
func (s *Server) HungUp(client ident.Client) (_ clock.Instant, has bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at, has := s.hangUps.at[client]
	return at, has
}
