package mount

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/ledger"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// RuleAwaitUnsaved is what makes a write that has returned show on its own mount, and a close mean that it is saved.
var RuleAwaitUnsaved = rule.Declare("a call waits for its file's unsaved writes")

const (
	unsavedRecords ledger.Kind[unsavedRecord] = 41
	runRecords     ledger.Kind[runRecord]     = 42
	// lossRecords has the leases whose lost writes their owners have yet to hear of.
	lossRecords ledger.Kind[fsop.WriteLease] = 44

	// These bound one file's runs, and so the time that a reader waits for them.
	mostRuns, mostRunBytes = 64, 8 << 20
	// runsAtOnce is how many of them are in flight.
	runsAtOnce = 8
)

// unsavedRecord is a file that may have unsaved writes, or has lost some. It counts as one of the kernel's references to its node.
type unsavedRecord struct {
	Node fusedev.NodeID
	// Last names the last request that was taken, so that its replay is not written again.
	Last requestTag
	// Failure is the error of the last write that was lost, or zero. Handles from before that get it.
	Failure syscall.Errno
	// Short is set from such a loss until a later handle changes the file's bytes.
	Short bool
	// VersionsAfter is Last if the two versions count. 0.4.0 sets none of the three.
	VersionsAfter requestTag
	// ShortAt is the version of the bytes that are Short.
	ShortAt ident.Pos
	// SavedAt is the version of the bytes after this mount's last change. It is zero if that is unknown.
	SavedAt ident.Pos
}

func (s *State) keepLoss(l fsop.WriteLease) (erase func()) {
	return lossRecords.Add(s.ledger, l).Delete
}

// requestTag is the end of a request's number. It leaves room for a length in the same word.
type requestTag uint64

const lengthBits = 21

func tagOf(r *request) requestTag { return requestTag(r.Unique << lengthBits) }

// runRecord is writes that have been answered, each beginning where the last ended. They are saved as one.
type runRecord struct {
	Node   fusedev.NodeID
	Serial uint64 // It gives the place of the bytes in State.kept.
	Number uint64 // It rises from one run of a file to the next.
	Offset uint64
	// Extent has the run's length and the tag of its last request, so that a crash leaves both old or both new.
	Extent   uint64
	UID, GID uint32
}

func (r *runRecord) length() uint64   { return r.Extent & (1<<lengthBits - 1) }
func (r *runRecord) last() requestTag { return requestTag(r.Extent - r.length()) }
func (r *runRecord) end() uint64      { return r.Offset + r.length() }
func (r *runRecord) place() int64     { return keptRecord{Serial: r.Serial}.place() }

type run struct {
	runRecord
	record *ledger.Record[runRecord]
	sealed bool          // It may have been sent, so it must not grow.
	sent   chan struct{} // It is closed as fsclient.Numbered.Sent is called.
	fresh  bool          // No predecessor can have sent it.
}

// runPlaces has the serials of saved runs whose memory is kept for the next. New pages take longer than the copy into them.
type runPlaces struct {
	mu   sync.Mutex
	left []uint64
}

func (p *runPlaces) take(state *State) (serial uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.left) == 0 {
		return state.keptSoFar.Add(1)
	}
	serial, p.left = p.left[len(p.left)-1], p.left[:len(p.left)-1]
	return serial
}

// leave follows the deletion of the run's record.
func (p *runPlaces) leave(state *State, serial uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.left) < runsAtOnce {
		p.left = append(p.left, serial)
	} else {
		state.freeKept(keptRecord{Serial: serial}.place())
	}
}

func (p *runPlaces) free(state *State) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, serial := range p.left {
		state.freeKept(keptRecord{Serial: serial}.place())
	}
	p.left = nil
}

// unsaved is the writes to one file that have been answered and are not yet durable. The node's lock guards it.
type unsaved struct {
	unsavedRecord
	record *ledger.Record[unsavedRecord] // It is nil unless the file has had a lease for such writes.

	runs    []*run      // They are in order, and leave from the front.
	any     atomic.Bool // It says whether there are runs, and needs no lock.
	bytes   uint64
	reach   uint64 // The file is at least this long once they are saved. It is zero if there are none.
	sending int    // So many of the first runs are in flight.
	newest  uint64 // It is the number of the last request that this process has taken.
	// outOfTurn is set from when a run has overtaken another until none is in flight.
	outOfTurn bool

	lease *fsclient.WriteLease // It is the last under which the owner has allowed such writes.
	taken int                  // This many writes were taken under it.
	// A lease costs about two writes. So it is asked for only after some that have waited, and after more if the last was of no use.
	waited, mustWait int
}

// tail returns the run that a write would lengthen, or nil.
func (u *unsaved) tail(r *request, offset, length uint64) *run {
	if len(u.runs) == 0 {
		return nil
	}
	last := u.runs[len(u.runs)-1]
	if last.sealed || last.end() != offset || last.length()+length > fusedev.MaxIO || last.UID != r.Uid || last.GID != r.Gid {
		return nil
	}
	return last
}

func (u *unsaved) noteSaved(version ident.Pos) {
	if u.record != nil && u.SavedAt != 0 && u.SavedAt < version {
		u.SavedAt = version
		u.save()
	}
}

func (u *unsaved) isFull() bool { return len(u.runs) >= mostRuns || u.bytes >= mostRunBytes }

// next returns a run that is due to be sent, or nil. The last one gathers writes for as long as another is in flight.
func (u *unsaved) next() *run {
	if u.sending == len(u.runs) || u.sending == runsAtOnce || u.outOfTurn {
		return nil
	}
	due := u.runs[u.sending]
	if u.sending > 0 && u.sending == len(u.runs)-1 && due.length() <= fusedev.MaxIO/2 {
		return nil
	}
	return due
}

func (u *unsaved) save() { u.record.Update(func(r *unsavedRecord) { *r = u.unsavedRecord }) }

// awaitSaved returns once each write to the file that had been answered is durable or lost.
func (n *node) awaitSaved(ctx context.Context) error {
	u := &n.unsaved
	if !u.any.Load() || !RuleAwaitUnsaved.Kept() {
		return nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(u.runs) == 0 {
		return nil
	}
	for last := u.runs[len(u.runs)-1].Number; len(u.runs) > 0 && u.runs[0].Number <= last; {
		if err := n.await(ctx); err != nil {
			return err
		}
	}
	return nil
}

// lostWrite returns the error of a write that was lost while the handle was open. It needs the node's lock.
func (h *handle) lostWrite() error {
	if n := h.node; n.unsaved.Failure != 0 && h.writes() && h.lost != n.lost {
		return n.unsaved.Failure
	}
	return nil
}

// checkSaved returns once the file's writes are durable, or fails if one was lost while the handle was open.
func (h *handle) checkSaved(ctx context.Context) error {
	if err := h.node.awaitSaved(ctx); err != nil {
		return err
	}
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.lostWrite()
}
