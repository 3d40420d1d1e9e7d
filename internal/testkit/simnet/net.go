// Package simnet is a network in memory, with seeded delays and faults. All its waits are durable in the sense of
// testing/synctest, so a Net must be made inside the bubble that uses it.
package simnet

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/wire"
)

// Net joins any number of hosts, which are known by name.
type Net struct {
	seed uint64

	mu        sync.Mutex    // guards everything in the package
	changed   chan struct{} // closed and replaced at each fault, for those who dial
	delay     delay
	machines  map[string]*machine
	paths     map[[2]string]*path
	listeners map[string]*listener // by address; the latest, even if closed
	conns     []*conn              // in order of birth; ends that are finished are weeded out
	weedAt    int
	lastPort  int
}

type delay struct{ least, most time.Duration }

// machine is what lasts of a host through its crashes.
type machine struct {
	name     string
	process  *host // nil from a crash until the next call of Net.Host
	off      bool  // not even its kernel answers
	paused   bool
	isolated bool
	walled   bool // only the connections that it has dialled work
	// A write of more bytes than these is held back, unless they are zero.
	mostIn, mostOut int
	speed           int // of what it sends on each connection, in bytes a second, unless that is zero
	sent            Traffic
}

// Traffic counts writes to connections, their bytes, and the connections that have been made.
type Traffic struct{ Messages, Bytes, Dials int }

// Connections counts the open connections that a machine has an end of.
func (n *Net) Connections(name string) (open int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	m := n.machine(name)
	for _, c := range n.conns {
		if !c.closed && c.out.from == m {
			open++
		}
	}
	return open
}

// Sent returns all that a host has sent so far.
func (n *Net) Sent(name string) Traffic {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.machine(name).sent
}

// path is one direction between two machines.
type path struct {
	losesOneIn uint32 // of its packets, or zero
	stalls     bool   // a loss holds up its connection

	from, to *machine
	random   *rand.Rand
	delay    *delay // nil for the Net's
	cut      bool
}

// New makes a network whose one-way delays are 50 to 250 microseconds.
func New(seed uint64) *Net {
	n := &Net{
		seed:      seed,
		delay:     delay{50 * time.Microsecond, 250 * time.Microsecond},
		machines:  make(map[string]*machine),
		paths:     make(map[[2]string]*path),
		listeners: make(map[string]*listener),
	}
	n.changed = make(chan struct{})
	return n
}

// Host returns the network as the named host sees it. After a Crash it starts the host again, while what it returned
// earlier stays dead. A host may listen on any address; port 0 picks a free one.
func (n *Net) Host(name string) wire.Network {
	n.mu.Lock()
	defer n.mu.Unlock()
	m := n.machine(name)
	if m.process == nil {
		m.process = &host{net: n, machine: m}
		if m.off {
			m.off = false
			n.settle()
		}
	}
	return m.process
}

// SetDelay sets the range from which the delay of each write is drawn. A connection keeps its bytes in order, but
// connections overtake each other.
func (n *Net) SetDelay(least, most time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.delay = delay{least, most}
}

// SetLinkDelay overrides SetDelay for what one host sends to another.
func (n *Net) SetLinkDelay(from, to string, least, most time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.path(from, to).delay = &delay{least, most}
}

// SetLinkLoss has one host count one in so many of its packets to another as sent twice. That delays none, as if TCP had
// mended each loss at once. Packets are counted only on such links.
func (n *Net) SetLinkLoss(from, to string, oneIn uint32) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.path(from, to).losesOneIn, n.path(from, to).stalls = oneIn, false
}

// SetLinkStalls is SetLinkLoss, but each loss of a write holds up its connection, for twice as long as the one before.
func (n *Net) SetLinkStalls(from, to string, oneIn uint32) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.path(from, to).losesOneIn, n.path(from, to).stalls = oneIn, oneIn > 0
}

// drawStall returns how long a write waits until it has been sent often enough.
func (n *Net) drawStall(p *path) (stall time.Duration) {
	for timeout := 200 * time.Millisecond; p.stalls && p.random.Uint32N(p.losesOneIn) == 0; timeout *= 2 {
		stall += timeout
	}
	return stall
}

func (n *Net) machine(name string) *machine {
	if n.machines[name] == nil {
		n.machines[name] = &machine{name: name}
	}
	return n.machines[name]
}

func (n *Net) path(from, to string) *path {
	key := [2]string{from, to}
	if n.paths[key] == nil {
		source := rand.NewPCG(n.seed, xxh3.HashString(from+"\x00"+to))
		n.paths[key] = &path{from: n.machine(from), to: n.machine(to), random: rand.New(source)}
	}
	return n.paths[key]
}

func (p *path) open() bool {
	return !p.cut && (p.from == p.to || !p.from.isolated && !p.to.isolated)
}

// passes reports whether a write of so many bytes gets through.
func (p *path) passes(bytes int) bool {
	fits := func(most int) bool { return most == 0 || bytes <= most || p.from == p.to }
	return p.open() && fits(p.from.mostOut) && fits(p.to.mostIn)
}

func (n *Net) drawDelay(p *path) time.Duration {
	d := n.delay
	if p.delay != nil {
		d = *p.delay
	}
	return d.least + time.Duration(p.random.Int64N(int64(d.most-d.least)+1))
}

// wait sleeps on cond until it is woken, or until the earliest of the times that are not zero.
func wait(cond *sync.Cond, times ...time.Time) {
	var earliest time.Time
	for _, t := range times {
		if !t.IsZero() && (earliest.IsZero() || t.Before(earliest)) {
			earliest = t
		}
	}
	if !earliest.IsZero() {
		defer time.AfterFunc(time.Until(earliest), func() { wake(cond) }).Stop()
	}
	cond.Wait()
}

func wake(cond *sync.Cond) {
	cond.L.Lock()
	defer cond.L.Unlock()
	cond.Broadcast()
}

// passed takes the zero time for never.
func passed(t time.Time) bool { return !t.IsZero() && !time.Now().Before(t) }
