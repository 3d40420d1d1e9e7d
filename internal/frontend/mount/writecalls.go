package mount

import (
	"math"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// leastPiece is the fewest bytes after which the kernel splits a call: a request holds so many parts of pages.
	leastPiece  = 256
	rwfNoAppend = 0x20
)

// writeCall is what is known of the call behind a write.
type writeCall struct {
	appends   bool
	onlyAtEnd bool             // it may be an append by flag, or a plain write at the same offset
	waits     bool             // its thread is known to wait for the reply
	whole     *wholeWrite      // if it is made at once
	plain     *thread.Transfer // if it waits, and does not append
	split     bool             // it may have other pieces, and is to be one change with them
	left      uint64           // its bytes from this piece on, or zero if that is not known
	mayGoOn   bool             // it is unseen, and its request is as long as a piece of one longer buffer is
}

// writeRequest finds out what a write's request does not say of its call. It reads the caller's memory, so it needs actFor.
type writeRequest struct {
	*request
	node  *node
	in    *fuse.WriteIn
	data  []byte
	sizes *sizes
}

func (w *writeRequest) length() uint64 { return uint64(len(w.data)) }

// hasAppendFlag reports whether the descriptor has O_APPEND.
func (w *writeRequest) hasAppendFlag() bool { return w.in.Flags&unix.O_APPEND != 0 }

// mayBeLinked reports whether the thread's call may be another's. With O_DIRECT, io_uring makes a linked write as its thread leaves any call.
func (w *writeRequest) mayBeLinked() bool { return w.in.Flags&unix.O_DIRECT != 0 }

func appendsByFlag(t thread.Transfer) bool { return t.Flags&unix.RWF_APPEND != 0 }

// appendsIn reports whether a transfer through the request's descriptor appends.
func (w *writeRequest) appendsIn(t *thread.Transfer) bool {
	return w.hasAppendFlag() && t.Flags&rwfNoAppend == 0 || appendsByFlag(*t)
}

// call returns once the earlier pieces of what may be an append are over.
func (w *writeRequest) call() (writeCall, error) {
	n, offset := w.node, w.in.Offset
	var seen []thread.Transfer
	call, unseen := w.Thread().Call(w.Context())
	if unseen == nil {
		seen = slices.DeleteFunc(w.Thread().Transfers(call), func(t thread.Transfer) bool { return !t.Writes })
	}
	isPlain := unseen == nil && w.isSplicedBy(call) || unseen != nil && w.Thread().IsKernels()
	n.mu.Lock()
	mayFollow := w.hasAppendFlag() || offset > n.ends.Sizes.least && !isPlain
	if n.mu.Unlock(); mayFollow && (len(seen) == 0 || seen[0].Async || w.mayBeLinked()) {
		if err := w.AwaitEarlierPieces(); err != nil {
			return writeCall{}, err
		}
	}

	n.mu.Lock()
	var last wholeCall
	if c := n.lastCall; c != nil && c.caller == w.Thread() && c.next == offset {
		last = *c
	}
	extends, mayBeEnd, followsRefusal := offset+w.length() > n.size.Newest(), n.ends.has(offset), n.ends.refused == piece{w.in.Fh, offset}
	mayBeEnd = mayBeEnd || w.hasAppendFlag() && w.Unique == n.ends.Since // it is replayed, and has itself narrowed the range
	if n.mu.Unlock(); last.failed && last.appends {
		return writeCall{}, unix.EIO // it would follow a gap
	} else if last.left > 0 {
		return last.writeCall, nil
	}
	for _, t := range seen {
		if c, fits := w.fit(&t, seen, extends, mayBeEnd); fits {
			return c, nil
		}
	}
	if isPlain = isPlain || w.isPlainIn(seen); followsRefusal && !isPlain {
		return writeCall{}, fsop.EndMoved
	}
	c, err := w.unseenCall(mayBeEnd, isPlain)
	c.split = c.split || last.mayGoOn
	return c, err
}

// unseenCall is for a request that no transfer of its thread explains.
func (w *writeRequest) unseenCall(mayBeEnd, isPlain bool) (writeCall, error) {
	c := writeCall{appends: w.hasAppendFlag()}
	switch {
	case c.appends && !mayBeEnd && w.endsElsewhere():
		return c, errNoAppend // if the range were wrong, a write in place would destroy records
	case c.appends || !mayBeEnd || isPlain:
	case w.in.Offset > fsop.MaxFileSize: // only a raised size leads there
		c.appends = true
	default:
		c.onlyAtEnd = RuleOldEnds.Kept()
	}
	isUnaligned := !w.Thread().IsVisible() && w.length() < fusedev.MaxIO
	c.mayGoOn = w.length() > fusedev.MaxIO-pageSize && (isUnaligned || c.onlyAtEnd)
	c.split = c.appends && w.length() >= leastPiece || c.mayGoOn
	return c, nil
}

// fit returns the call of one of the thread's transfers, if the request is known to belong to it and that makes a difference.
func (w *writeRequest) fit(t *thread.Transfer, seen []thread.Transfer, extends, mayBeEnd bool) (c writeCall, fits bool) {
	c.appends = w.appendsIn(t)
	// The thread may have gone on to this call from one that was asynchronous. Those extend the file only after another mount's truncation.
	switch {
	case !t.Async && !w.mayBeLinked() && c.appends && w.hasAppendFlag() && mayBeEnd:
		fits = true
	case !t.Async && !w.mayBeLinked() && !c.appends && !w.hasAppendFlag():
		fits = extends || w.liesIn(t)
	case !c.appends && t.Async && !w.hasAppendFlag():
		isSplit := w.length() < t.Length() && t.Length() <= fusedev.MaxIO
		fits = isSplit && w.liesIn(t) && (!mayBeEnd || w.isPlainIn(seen))
	case !c.appends:
		fits = w.liesIn(t)
	case !w.isOfFile(t):
	case t.Async:
		fits = mayBeEnd && t.StartsWith(w.data) && !w.isNamedIn(seen)
	default:
		mayFit := w.hasAppendFlag() || extends && !w.mayBeLinked() || t.StartsWith(w.data)
		fits = w.hasAppendFlag() && mayBeEnd || mayFit && !isFollowed(w.request)
	}
	if !fits {
		return c, false
	}
	if c.waits, c.left = !t.Async, t.Length(); c.waits && !c.appends {
		c.plain = t
	}
	if c.split = c.left > w.length() && (c.appends || c.left <= fusedev.MaxIO); c.split && w.length() >= leastPiece {
		c.whole = w.wholeOf(t, c.appends)
	}
	return c, true
}

func (w *writeRequest) offsetOf(t *thread.Transfer) (offset uint64, isOfFile bool) {
	return t.In(w.sizes.conn.Device(), uint64(w.node.ino))
}

func (w *writeRequest) isOfFile(t *thread.Transfer) bool {
	_, ok := w.offsetOf(t)
	return ok
}

// isSplicedBy reports whether the request belongs to a call that copies between descriptors, which takes no flag that appends.
func (w *writeRequest) isSplicedBy(call thread.Call) bool {
	target, splices := w.Thread().SpliceTarget(call)
	return splices && !w.mayBeLinked() && w.isOfFile(&target)
}

// liesIn reports whether the request may be the whole or a piece of a transfer that does not append.
func (w *writeRequest) liesIn(t *thread.Transfer) bool {
	start, ok := w.offsetOf(t)
	return ok && start <= w.in.Offset && w.in.Offset+w.length() <= start+t.Length()
}

// isPlainIn reports whether the request belongs to a batch of AIO in which nothing appends by flag.
func (w *writeRequest) isPlainIn(seen []thread.Transfer) bool {
	return !slices.ContainsFunc(seen, appendsByFlag) && slices.ContainsFunc(seen, func(t thread.Transfer) bool { return t.Async && w.liesIn(&t) })
}

// isNamedIn reports whether one of the transfers that does not append was given the request's offset.
func (w *writeRequest) isNamedIn(seen []thread.Transfer) bool {
	return !w.hasAppendFlag() && slices.ContainsFunc(seen, func(t thread.Transfer) bool {
		start, ok := w.offsetOf(&t)
		return ok && start == w.in.Offset && !appendsByFlag(t)
	})
}

// endsElsewhere reports whether the kernel's size is known not to be the request's offset.
func (w *writeRequest) endsElsewhere() bool {
	kernel, err := w.sizes.own.kernelStat(w.node)
	return err == nil && kernel.Size != w.in.Offset
}

// mayReach reports whether the kernel is known to cut the call at no limit of size before an end (generic_write_check_limits).
func (w *writeRequest) mayReach(end uint64) bool {
	return (end <= math.MaxInt32 || w.in.Flags&thread.LargeFile != 0) && w.Thread().MayGrowFilesTo(end)
}

// wholeOf returns all that a call writes, if the request is its first piece and the kernel will send all the rest.
func (w *writeRequest) wholeOf(t *thread.Transfer, appends bool) *wholeWrite {
	if t.Async || t.Length() > fusedev.MaxIO || !w.mayReach(w.in.Offset+t.Length()) {
		return nil
	}
	// An asynchronous request can have the same bytes as the start of its thread's call.
	if t.PagesIn(w.length()) < leastPiece || isFollowed(w.request) {
		return nil
	}
	whole := w.Space(uint32(t.Length()))
	if start, ok := w.offsetOf(t); !ok || !appends && start != w.in.Offset || !t.Load(whole) || string(whole[:len(w.data)]) != string(w.data) {
		return nil
	}
	return &wholeWrite{whole, t.Buffers, appends}
}

// isFollowed lets a test make that look late.
var isFollowed = (*request).IsFollowed
