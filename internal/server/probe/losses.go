package probe

import (
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// LossSpans are the ages at which the spans of a Way end. TCP repeats packets for up to 2 s around a cut that costs no node its
// place, so no such cut shows in both the first span and the last.
var LossSpans = [lossSpans]time.Duration{1250 * time.Millisecond, 3250 * time.Millisecond, 4500 * time.Millisecond}

// lossMeter keeps the counts of packets to each peer, as read at every probe.
type lossMeter struct {
	readings []reading // the oldest first
	// unsampled has the counts that no Sample has yet.
	unsampled map[ident.Boot]reading
}

type reading struct {
	at           time.Time
	peer         ident.Boot
	sent, resent uint32
}

// read takes the counts since the last call, and forgets the nodes that are no longer peers.
func (m *lossMeter) read(peers []*config.Node, counts func(addr string) (sent, resent uint32)) {
	now, unsampled := time.Now(), make(map[ident.Boot]reading, len(peers))
	m.readings = slices.DeleteFunc(m.readings, func(r reading) bool { return now.Sub(r.at) >= LossSpans[lossSpans-1] })
	for _, peer := range peers {
		sent, resent := counts(peer.Addr)
		soFar, known := m.unsampled[peer.Boot]
		if known { // A first reading may cover any time.
			m.readings = append(m.readings, reading{now, peer.Boot, sent, resent})
		}
		unsampled[peer.Boot] = reading{sent: soFar.sent + sent, resent: soFar.resent + resent}
	}
	m.unsampled = unsampled
}

// sample returns the counts since it was last called for a peer that has just been read.
func (m *lossMeter) sample(peer ident.Boot) (sent, resent uint32) {
	soFar := m.unsampled[peer]
	m.unsampled[peer] = reading{}
	return soFar.sent, soFar.resent
}

func (m *lossMeter) ways(now time.Time) (ways []Way) {
	for _, r := range m.readings {
		span := slices.IndexFunc(LossSpans[:], func(end time.Duration) bool { return now.Sub(r.at) < end })
		if span < 0 || r.sent == 0 {
			continue
		}
		at := slices.IndexFunc(ways, func(w Way) bool { return w.Peer == r.peer })
		if at < 0 {
			at, ways = len(ways), append(ways, Way{Peer: r.peer})
		}
		ways[at].Sent[span] += r.sent
		ways[at].Resent[span] += r.resent
	}
	return ways
}
