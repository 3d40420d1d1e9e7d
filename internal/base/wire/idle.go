package wire

import (
	"maps"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/limit"
)

// idleAfter is the least time for which a node has had no call before its connections are closed. The most is twice that.
var idleAfter = limit.Declare("time for which idle connections stay", 2*time.Minute, time.Second)

// errIdle never reaches a caller, whose call goes over a new connection instead.
var errIdle = Errorf(Unreachable, "the connection was idle")

// CloseIdle has the client close its connections to each node that it has stopped calling, unless keep is true of that.
// The lanes to a node stay while any is in use, but for those of streams, which each stay only while they are.
func (c *Client) CloseIdle(keep func(addr string) bool) {
	c.goroutines.Go(func() {
		var lastCalls map[*clientConn]callID
		for clock.Sleep(c.ctx, idleAfter.Value()) == nil {
			lastCalls = c.closeIdle(lastCalls, keep)
		}
	})
}

// closeIdle takes and returns the last call of each connection that has none open.
func (c *Client) closeIdle(before map[*clientConn]callID, keep func(addr string) bool) map[*clientConn]callID {
	c.mu.RLock()
	conns := maps.Clone(c.conns)
	c.mu.RUnlock()
	now, used, busy := map[*clientConn]callID{}, map[string]bool{}, map[*clientConn]bool{}
	for _, conn := range conns {
		conn.mu.Lock()
		last, quiet := conn.lastCall, conn.established.Load() && len(conn.calls) == 0
		conn.mu.Unlock()
		if quiet {
			now[conn] = last
		}
		if earlier, wasQuiet := before[conn]; !quiet || !wasQuiet || earlier != last {
			used[conn.addr], busy[conn] = true, true
		}
	}
	for to, conn := range conns {
		if to.lane >= Stream && !busy[conn] || !used[to.addr] && !keep(to.addr) {
			c.retire(to, conn, now[conn])
		}
	}
	return now
}

// retire closes a connection, unless it has had a call after the one given. Whoever then finds it closed has sent nothing.
func (c *Client) retire(to endpoint, conn *clientConn, last callID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	conn.mu.Lock()
	defer conn.mu.Unlock()
	if conn.lastCall == last && conn.failure == nil {
		idleAfter.Reached(idleAfter.Value())
		conn.fail(errIdle)
		conn.abort(errIdle)
		delete(c.conns, to)
	}
}

// Connected reports whether a call in the Control lane would need no handshake.
func (c *Client) Connected(addr string) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	conn := c.conns[endpoint{addr, Control}]
	return conn != nil && conn.established.Load()
}
