package commit

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Arrival is where the log stood when a read of one folder was first tried. The zero value is for a read that has yet to be.
//
// Such a read need not wait for the early records that follow. Each change to a folder rewrites its inode, so what is visible of
// it is always a state that it has had, and a change that was logged after the read came cannot have been answered before.
// Nothing is leased that such a record outdates. So those records stay early, however many read the folder.
type Arrival struct {
	last  ident.Pos
	known bool
}

// AsOf returns a view for a read of nothing but one folder's inode and entries. The caller holds the lock.
func (p *Pipeline) AsOf(arrival *Arrival, v View) View {
	if !arrival.known {
		*arrival = Arrival{p.last, true}
	}
	v.Settled = func(key fsop.Key) error {
		if p.pending.settled(key) == nil {
			return nil
		}
		for _, r := range slices.Backward(p.pending.records) {
			if r.pos <= arrival.last && r.early && r.Outdates(key) {
				return &EarlyError{key: key, record: r, passesLater: true}
			}
		}
		return nil
	}
	return v
}
