package wire

import (
	"net"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/creds"
)

// callCost is charged for each call beside its bytes, so that one budget also bounds the number of calls.
const callCost = 8 << 10

// lingerCost takes its place for a call that waits for news, of which each of 100,000 clients may have one.
const lingerCost = 1 << 10

func (s *service) callCost() int {
	if s.lingers {
		return lingerCost
	}
	return callCost
}

// class separates callers, so that clients cannot crowd out replication, nor those who may only read crowd out writers.
type class uint8

const (
	clientClass class = iota
	nodeClass
	readerClass
	classes
)

func classOf(role creds.Role) class {
	switch role {
	case creds.Node:
		return nodeClass
	case creds.ReadOnly:
		return readerClass
	default:
		return clientClass
	}
}

// budgets bound what running calls may hold. Each method has its own, so that calls which block for long cannot
// starve another method. A call over budget is answered with Busy, or queued: to stop reading instead would hold up the
// cancellations and calls behind it, which may be the very ones that free the budget.
var budgets = [classes]struct {
	connection int64 // for one method on one connection
	method     int64 // for one method
	server     int64
}{
	clientClass: {connection: 64 << 20, method: 256 << 20, server: 1 << 30},
	readerClass: {connection: 64 << 20, method: 256 << 20, server: 512 << 20},
	nodeClass:   {connection: 256 << 20, method: 512 << 20, server: 2 << 30},
}

// The last eighth of the readers' budgets is kept for the hosts that hold up to modestHost. One host then shuts out no
// other, however many connections it opens.
const modestHost = 4 << 20

// ownRoom is what a reader's connection has for each method outside the shared budgets. It fits one small call, so nobody can
// shut a reader out, even from the same address.
const ownRoom = callCost + 4<<10

// shared returns how much of cost, on top of what a connection holds for a method, counts against the shared budgets.
func (k class) shared(held, cost int64) int64 {
	if k != readerClass {
		return cost
	}
	return min(cost, max(0, held+cost-ownRoom))
}

// hostHoldings counts what readers hold, by a hash of their hosts' addresses.
type hostHoldings [4096]atomic.Int64

func (h *hostHoldings) of(addr net.Addr) *atomic.Int64 {
	host, _, _ := net.SplitHostPort(addr.String()) // Addresses that have no port share a count.
	return &h[xxh3.HashString(host)%uint64(len(h))]
}

// charge takes cost from the budgets, if they all have it. mu is held.
func (c *serverConn) charge(s *service, cost int64) bool {
	class := classOf(c.from.Role)
	budget, held := budgets[class], c.held[s.id]
	if held > 0 {
		budget.method -= budget.method / 4 // the rest is kept for connections that have no such call running
	}
	if class == readerClass && c.heldByHost.Load() > modestHost {
		budget.method, budget.server = min(budget.method, budgets[class].method/8*7), budget.server/8*7
	}
	shared := class.shared(held, cost)
	if held+cost > budget.connection || !take(&s.held[class], shared, budget.method) {
		return false
	}
	if !take(&c.server.held[class], shared, budget.server) {
		s.held[class].Add(-shared)
		return false
	}
	if c.held[s.id] += cost; class == readerClass {
		c.heldByHost.Add(shared)
	}
	return true
}

// refund undoes charge. mu is held.
func (c *serverConn) refund(s *service, cost int64) {
	class := classOf(c.from.Role)
	c.held[s.id] -= cost
	shared := class.shared(c.held[s.id], cost)
	if class == readerClass {
		c.heldByHost.Add(-shared)
	}
	s.held[class].Add(-shared)
	c.server.held[class].Add(-shared)
	c.server.waiting.wake()
}

func take(held *atomic.Int64, cost, limit int64) bool {
	if cost > 0 && held.Add(cost) > limit {
		held.Add(-cost)
		return false
	}
	return true
}
