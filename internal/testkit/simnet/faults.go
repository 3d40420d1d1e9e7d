package simnet

import (
	"syscall"
	"time"
)

// Cut silently holds back all that one host sends to another, until Heal. The other direction still flows, though no
// new connection can be made either way.
func (n *Net) Cut(from, to string) { n.change(func() { n.path(from, to).cut = true }) }

// Heal undoes Cut. Streams carry on where they stopped, as they do with TCP.
func (n *Net) Heal(from, to string) { n.change(func() { n.path(from, to).cut = false }) }

// Partition cuts both directions between each host of one side and each of the other.
func (n *Net) Partition(side, otherSide []string) {
	n.change(func() {
		for _, a := range side {
			for _, b := range otherSide {
				n.path(a, b).cut, n.path(b, a).cut = true, true
			}
		}
	})
}

// Isolate cuts a host off from all others, until Rejoin.
func (n *Net) Isolate(name string) { n.change(func() { n.machine(name).isolated = true }) }

// Rejoin undoes Isolate.
func (n *Net) Rejoin(name string) { n.change(func() { n.machine(name).isolated = false }) }

// SetFirewall holds back all that other hosts send to a host's ports, while the connections that it dials go on working.
func (n *Net) SetFirewall(name string, closed bool) {
	n.change(func() { n.machine(name).walled = closed })
}

// HealAll undoes every Cut, Partition, Isolate and SetFirewall.
func (n *Net) HealAll() {
	n.change(func() {
		for _, p := range n.paths {
			p.cut = false
		}
		for _, m := range n.machines {
			m.isolated, m.walled = false, false
		}
	})
}

// SetMTU holds back each write to or from a host that is over so many bytes, and with it the rest of its stream, as when
// large packets are lost. Zero is no limit.
func (n *Net) SetMTU(name string, in, out int) {
	n.change(func() { n.machine(name).mostIn, n.machine(name).mostOut = in, out })
}

// SetSpeed limits what a host sends on each of its connections, as a full link does. Zero is no limit.
func (n *Net) SetSpeed(name string, bytesPerSecond int) {
	n.change(func() { n.machine(name).speed = bytesPerSecond })
}

// Pause blocks a host's reads, writes, dials and accepts, until Resume. Its kernel still takes connections, and bytes
// while it has room. Its goroutines and timers do run, so a deadline or Close still ends a blocked call.
func (n *Net) Pause(name string) { n.change(func() { n.machine(name).paused = true }) }

// Resume undoes Pause.
func (n *Net) Resume(name string) { n.change(func() { n.machine(name).paused = false }) }

// Crash fails all that a host has open, and all that it tries later. With resets it is a killed process, whose peers
// are told. Without, it is a power cut: they hear nothing until Host has started it again and they send to it.
func (n *Net) Crash(name string, resets bool) {
	n.change(func() {
		m := n.machine(name)
		m.process, m.paused, m.off = nil, false, !resets
		for _, l := range n.listeners {
			if l.host.machine == m {
				l.closed = true
			}
		}
		for _, c := range n.conns {
			if c.out.from != m {
				continue
			}
			if resets {
				c.shut(syscall.ECONNRESET)
			} else {
				c.vanish()
			}
		}
	})
}

// Reset breaks every connection between two hosts at once, and loses what is on its way.
func (n *Net) Reset(a, b string) {
	n.change(func() {
		for _, c := range n.conns {
			if c.out == n.path(a, b) || c.out == n.path(b, a) {
				c.inbox, c.buffered, c.ending = nil, 0, nil
				c.peer.sendEnding(syscall.ECONNRESET)
				c.ending.arrives = time.Now()
			}
		}
	})
}

func (n *Net) change(apply func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	apply()
	n.settle()
}

// settle brings every connection and waiter up to date with the faults.
func (n *Net) settle() {
	for _, c := range n.conns {
		c.settle()
	}
	for _, l := range n.listeners {
		l.changed.Broadcast()
	}
	close(n.changed)
	n.changed = make(chan struct{})
}
