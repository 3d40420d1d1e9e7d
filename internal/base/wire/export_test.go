package wire

import (
	"testing"

	"github.com/tinylib/msgp/msgp"

	"github.com/shoal-fs/shoal/internal/base/level"
)

const smallCall = callCost + 64

// ShrinkBudgets leaves clients room for so many small calls of a method, until the test ends.
func ShrinkBudgets(t *testing.T, perConnection, perMethod int64) {
	saved := budgets
	t.Cleanup(func() { budgets = saved })
	for _, class := range []class{clientClass, readerClass} {
		budgets[class].connection, budgets[class].method = perConnection*smallCall, perMethod*smallCall
	}
}

// ShrinkServer leaves a server room for so many connections, and so many small calls of clients, until the test ends.
func ShrinkServer(t *testing.T, connections int, calls int64) {
	savedLimit, savedBudget := connectionsLimit, budgets[clientClass]
	t.Cleanup(func() { connectionsLimit, budgets[clientClass] = savedLimit, savedBudget })
	connectionsLimit, budgets[clientClass].server = connections, calls*smallCall
}

// Recode encodes and decodes a message as a call does, and returns its size.
func Recode(from msgp.Marshaler, to msgp.Unmarshaler) (int, error) {
	out, err := encode(from, nil, MaxFrame)
	if err != nil {
		return 0, err
	}
	size := len(out.message.bytes)
	return size, out.deliver().decode(to)
}

// Held returns how much of a server's budget for clients is in use.
func Held(s *Server) int64 { return s.held[clientClass].Load() }

const ProtocolVersion = byte(level.Current)

// SpeakPreviousVersion has a server that no client has called yet greet as the previous release does.
func SpeakPreviousVersion(s *Server) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.version = level.Previous
}
