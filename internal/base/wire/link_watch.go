package wire

import (
	"fmt"
	"time"
)

// watchTick is the unit in which a peer's silence is counted. Ticks are counted, not time, so a process that was
// itself paused does not blame its peers.
const watchTick = 500 * time.Millisecond

// mostExcused is how many more ticks a patient caller waits.
const mostExcused = 60

// timeout says after how many silent ticks a peer is pinged, and after how many it is given up.
type timeout struct {
	ping, giveUp int
	// pausesReading is set where the reading goroutine is the one that waits for room. Silence then means nothing,
	// and writeStall judges the peer.
	pausesReading bool
	// needsPong is set where only a pong ends a silence. Replies to earlier calls, and the peer's own pings, come even if
	// nothing reaches it any more. A tick in which a reply comes is not counted, though, since the pong may be behind that.
	needsPong bool
}

var (
	callerTimeout = timeout{ping: 2, giveUp: 6, needsPong: true}
	// A waiting caller pings first, so a server hardly ever has to.
	serverTimeout = timeout{ping: 10, giveUp: 20, pausesReading: true}
)

// startWatch is called, with mu held, when a call opens or is given up. The watch runs until no reply is due and the peer has been
// heard from, so calls that each give up quickly still uncover a dead link. An idle link has no timer.
func (l *link) startWatch() {
	if l.watching || !l.gaveUp && !l.expectsReply() {
		return
	}
	l.watching, l.silent = true, 0
	l.heard.Store(false)
	l.ponged.Store(false)
	// Most watches end at their first tick, so that shares a wake-up. The second makes up for the shift, before any silence counts.
	first := l.grid.Round(watchTick)
	if l.shift = first - watchTick; l.watch == nil {
		l.watch = time.AfterFunc(first, l.tick)
	} else {
		l.watch.Reset(first)
	}
}

func (l *link) tick() {
	l.mu.Lock()
	heard, ponged := l.heard.Swap(false), l.ponged.Swap(false)
	switch {
	case ponged, heard && !l.timeout.needsPong, l.timeout.pausesReading && l.room != nil:
		l.silent = 0
	case !heard && l.silent == l.timeout.giveUp-1 && l.excused < mostExcused && l.isPatient != nil && l.isPatient():
		l.excused++
	case !heard:
		l.silent++
	}
	if l.silent == 0 {
		l.excused = 0
	}
	silent := l.silent
	l.watching = l.failure == nil && (silent > 0 || l.gaveUp || l.expectsReply())
	l.gaveUp = false
	if l.watching {
		l.watch.Reset(watchTick - l.shift)
	}
	l.shift = 0
	l.mu.Unlock()
	if l.onTick != nil {
		l.onTick()
	}
	if silent == l.timeout.ping && l.onSilence != nil {
		l.onSilence()
	}
	switch {
	case silent == l.timeout.giveUp:
		_ = l.close(fmt.Errorf("no answer for %v", time.Duration(silent)*watchTick))
	case silent == l.timeout.ping, silent > 0 && heard:
		l.send(header{kind: framePing}, outgoing{})
	}
}
