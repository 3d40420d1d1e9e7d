package wire

import (
	"context"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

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

// SpeakVersion has a server that no client has called yet greet as an earlier release does.
func SpeakVersion(s *Server, version level.Level) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.version = version
}

// Served is a method that a server answers.
type Served struct {
	Name     string
	Request  reflect.Type
	Confined Confinement
	// Call returns the whole reply, as it was sent.
	Call func(ctx context.Context, c *Client, addr string, req any) ([]byte, error)
}

// AllServed returns every method of a server.
func AllServed(s *Server) (all []Served) {
	for _, m := range *s.services.Load() {
		all = append(all, Served{m.name, m.request, m.confined, func(ctx context.Context, c *Client, addr string, req any) ([]byte, error) {
			request, err := req.(msgp.Marshaler).MarshalMsg(nil)
			if err != nil {
				return nil, err
			}
			reply, payload, err := Method[msgp.Raw, msgp.Raw]{ID: m.id, Name: m.name, Lane: m.lane}.Call(ctx, c, addr, (*msgp.Raw)(&request))
			if err != nil {
				return nil, err
			}
			return append(*reply, payload...), nil
		}})
	}
	slices.SortFunc(all, func(a, b Served) int { return strings.Compare(a.Name, b.Name) })
	return all
}

// SlowTurnstile gives a server that has no connections the turnstile of one processor, whose every round takes so long.
func SlowTurnstile(s *Server, round time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.turnstile = SimulatedTurnstile(round)
	s.tls.GetConfigForClient = s.turnstile.awaitHandshake
}

// IdleAfter is the time between two looks for idle connections.
func IdleAfter() time.Duration { return idleAfter.Value() }

// RetireUnder starts a call, and closes its connection as idle once the call has had time to find that.
func RetireUnder(c *Client, addr string, call func()) {
	conn, _ := c.findOrDial(endpoint{addr, Control})
	conn.mu.Lock()
	defer conn.mu.Unlock()
	go call()
	for range 10_000 {
		runtime.Gosched()
	}
	conn.fail(errIdle)
	conn.abort(errIdle)
}

// Resumed reports whether a client's connection to a node has resumed an earlier session.
func Resumed(c *Client, addr string) bool {
	conn, _ := c.findOrDial(endpoint{addr, Control})
	return conn.tls.ConnectionState().DidResume
}
