package tether

import (
	"context"
	"net"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// HubFile is the tether of an office's site cache. It also has the state of the long link, whether or not that process runs.
const HubFile = "site-cache.tether"

// segmentsOnLongLink lets many small messages be on their way at once.
const segmentsOnLongLink = 2048

// Office is the long link between an office and the cluster. The zero Office is for a process that is in none.
type Office struct {
	RoundTrip time.Duration
	// BytesPerSecond, unless it is zero, bounds each direction of all the office's processes together.
	BytesPerSecond int64
	Inside         bool
}

// longLink is shared by the processes of an office.
type longLink struct {
	in, out direction
	bytesIn atomic.Int64
}

// SetOffice applies to the process's next run.
func (t *Tether) SetOffice(office Office) { t.shared.office = office }

// BytesIn is for the hub, and counts what the long link has brought to the office.
func (t *Tether) BytesIn() int64 { return t.shared.longLink.bytesIn.Load() }

func (t *Tether) openHub() (*Tether, error) {
	return Open(filepath.Join(filepath.Dir(t.file.Name()), HubFile))
}

// leaveOffice takes a new connection over the long link, unless it is to the site cache.
func (t *Tether) leaveOffice(ctx context.Context, outer net.Conn, addr string) (net.Conn, error) {
	hub, err := t.hub()
	if err == nil && addr == hub.Addr() {
		return outer, nil
	}
	office := t.shared.office
	if err == nil {
		err = clock.Sleep(ctx, office.RoundTrip) // This stands for TCP's handshake.
	}
	if err != nil {
		outer.Close()
		return nil, err
	}
	link := &hub.shared.longLink
	in := way{&link.in, office.BytesPerSecond, office.RoundTrip / 2, segmentsOnLongLink, &link.bytesIn}
	out := way{&link.out, office.BytesPerSecond, office.RoundTrip / 2, segmentsOnLongLink, nil}
	return interpose(outer, in, out)
}
