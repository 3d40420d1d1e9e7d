// Package probe times a little useful work on a node, four times a second: waking up, a sync of the journal, and a large
// message to another node and back. It judges nothing. The planner compares one node's figures with the others'.
package probe

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Report Sample Timing Trial Way
//msgp:limit arrays:65536
//msgp:replace config.Fault with:uint8

const (
	// Interval is the time between two probes.
	Interval = 250 * time.Millisecond
	// Timeout is the most that any part of a probe counts for. One that fails counts for as much.
	Timeout = time.Second
	// Window is how far back a Report goes.
	Window = 15 * time.Second
	// PulseTimeout is as Timeout, for the small object that each node keeps storing in the bucket.
	PulseTimeout = 2 * time.Second
)

// Millis is a short time in milliseconds. Every report carries hundreds.
type Millis uint16

// Duration returns m as a time.Duration.
func (m Millis) Duration() time.Duration { return time.Duration(m) * time.Millisecond }

// ToMillis takes up to a minute.
func ToMillis(d time.Duration) Millis { return Millis(d.Milliseconds()) }

// Report is a node's recent probes.
type Report struct {
	Samples []Sample // the newest first
	// Unproven is the first thing that this boot has yet to show that it can do, or config.Sound.
	Unproven config.Fault
	// Barred is set while the node's writes to the bucket are refused, or keep failing.
	Barred bool
	// Timings are of any node, by clients.
	Timings []Timing
	// These are the least and the most that the node's last few pulses took to store. One that failed counts for PulseTimeout.
	// So does the slowest while the store throttles any of the node's requests.
	QuickestPulse, SlowestPulse Millis
	// Storing is set if the store has taken or throttled each of those.
	Storing bool
	// Denied is set if the store has refused the keys for any of those, or for the last probe.
	Denied bool
	Ways   []Way
}

const lossSpans = 3

// Way counts the packets that a node has sent to a peer in each of LossSpans, and the repeats among them.
type Way struct {
	Peer         ident.Boot
	Sent, Resent [lossSpans]uint32
}

// Trial asks a node whether it can store an object of a size that the asker cannot.
type Trial struct {
	Bytes int64
	// Throttled is set if the asker was throttled. A node that is being throttled itself then proves nothing.
	Throttled bool
	// Within is set if the asker's request stalled. The object must then be read back too, and neither request take longer.
	Within Millis
}

// Timing is how long a client waited for an echo.
type Timing struct {
	Age, Echo Millis
	Of        ident.Boot
	Client    uint32 // tells one from another
}

// Sample is one probe. A part that is still running counts for what it has taken so far.
type Sample struct {
	Age   Millis // since it was due
	Late  Millis // from then until it began
	Sync  Millis
	Cache Millis // what reads of the cache disk were taking
	Echo  Millis
	Peer  ident.Boot // that was asked for the echo, or zero
	// Sent counts the packets to Peer since its last probe, and Resent those of them that were repeats.
	Sent, Resent uint32
}

// EchoesFail reports whether each of the last few echoes that have had their time has failed.
func (r *Report) EchoesFail() bool { return r.timesOut(func(s Sample) Millis { return s.Echo }) }

// SyncsHang is EchoesFail for the syncs of the journal.
func (r *Report) SyncsHang() bool { return r.timesOut(func(s Sample) Millis { return s.Sync }) }

func (r *Report) timesOut(part func(Sample) Millis) bool {
	const few = 3
	failed := 0
	for _, sample := range r.Samples {
		if sample.Age.Duration() < Timeout || failed == few {
			continue
		}
		if part(sample).Duration() < Timeout {
			return false
		}
		failed++
	}
	return failed == few
}
