package fsclient

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A chain is adjacent writes to one file that are in flight together, so that the network, the nodes and their disks all work at
// once. Each piece names the ticket of the one before, and is refused unless that has been made. So at any moment, and after any
// fault, the file has the first so many pieces and none of the others. See journal/long-writes.md.

const (
	// MaxChain is the most pieces in a chain.
	MaxChain = 8

	// A chain that is broken or takes slowChain has met a queue, which more bytes in flight only lengthen. The client then
	// makes none for restFactor times as long, up to longestRest.
	slowChain   = 2 * time.Second
	restFactor  = 10
	longestRest = time.Minute
)

// Piece is one write of a chain, with at most fsop.MaxIO bytes.
type Piece struct {
	Data []byte
	// Receipt is as in WithReceipt, and must not be a predecessor's. It may be nil.
	Receipt *Receipt
}

// chains is what a client's chains share.
type chains struct {
	running   atomic.Int64
	restUntil atomic.Int64 // a clock.Instant
}

// link is a piece on its way. The chain holds its slot until all are over, since the next piece needs the answer that is kept there.
type link struct {
	change fsop.Change
	lane   wire.Lane
	ticket fsop.Ticket // for its first try, after which Seq is zero
	// sent is closed once the next piece can no longer overtake it.
	sent     chan struct{}
	markSent func()
	result   fsop.Result
	err      error
}

type linkKey struct{}

// linkOf returns the link that a change is, or nil.
func linkOf(ctx context.Context, change *fsop.Change) *link {
	if w := change.Write; w == nil || !w.IsChained() {
		return nil
	}
	l, _ := ctx.Value(linkKey{}).(*link)
	return l
}

// MayChain reports whether WriteChain is worth the preparing of several pieces.
func (c *Client) MayChain() bool {
	return c.background == nil && int64(c.clock.Now()) >= c.chains.restUntil.Load()
}

// WriteChain writes pieces one after another from an offset, and may stop after any of them. MayChain must have allowed it.
// If it fails with EIO or EINTR, some more of them may have been made than it says.
func (f *File) WriteChain(ctx context.Context, user fsop.User, offset uint64, pieces []Piece) (Written, error) {
	c, written := f.client, Written{End: offset}
	endTurn, err := c.shareTurn(ctx, &fsop.Change{Write: &fsop.Write{Ino: f.ino}})
	if err != nil {
		return written, err
	}
	defer endTurn()
	links, err := f.reserveLinks(ctx, user, offset, pieces)
	if err != nil {
		return written, err
	}
	lane, began := wire.Wide+wire.Lane((c.chains.running.Add(1)-1)%wire.WideLanes), c.clock.Now()
	var all sync.WaitGroup
	for i, l := range links {
		l.lane = lane
		all.Go(func() {
			defer l.markSent()
			if l.change.Write.Sum = chunk.Sum(pieces[i].Data); i > 0 {
				<-links[i-1].sent
			}
			ctx := context.WithValue(context.WithValue(WithReceipt(ctx, pieces[i].Receipt), hasTurn{}, true), linkKey{}, l)
			l.result, l.err = f.change(ctx, &l.change, pieces[i].Data)
		})
	}
	all.Wait()
	c.chains.running.Add(-1)

	made := 0 // A piece that is made shows that all before it are, whatever their callers have heard.
	for i, l := range links {
		if c.tickets.slots.settle(&fsop.Change{Write: l.change.Write, Ticket: l.ticket}); l.err == nil {
			made, written.Attr, written.End = i+1, l.result.Attr, l.result.Offset+uint64(len(pieces[i].Data))
		}
	}
	if written.Bytes = int(written.End - offset); made > 0 {
		c.forecast.wrote(f.ino, written.End)
	}
	c.chains.note(began, c.clock.Now(), made < len(links))
	return written, failureOf(links[made:])
}

// SettleChain withdraws the pieces that a predecessor has left unmade, and frees their receipts for others. It returns the
// furthest piece that has been made, if any has.
func (f *File) SettleChain(ctx context.Context, pieces []*Receipt) (last Written, _ error) {
	for _, piece := range pieces {
		written, err := f.client.SettleRepeat(ctx, piece)
		if err != nil {
			return Written{}, err
		} else if written.Bytes == 0 {
			continue
		} else if f.client.noteMade(&fsop.Change{Write: &fsop.Write{Ino: f.ino}}, &written.Attr); written.End > last.End {
			last = written
		}
	}
	return last, nil
}

// reserveLinks waits only for the first piece's slot, since a chain that held some and waited for more could wait for ever.
func (f *File) reserveLinks(ctx context.Context, user fsop.User, offset uint64, pieces []Piece) (links []*link, _ error) {
	t := &f.client.tickets
	for _, piece := range pieces[:min(len(pieces), MaxChain)] {
		l := &link{sent: make(chan struct{})}
		l.markSent = sync.OnceFunc(func() { close(l.sent) })
		l.change = fsop.Change{User: user, Write: &fsop.Write{Ino: f.ino, Offset: offset, Followed: true, Unrenewed: f.run.needsNoRenewal(f)}}
		slot, err := t.slots.take(ctx, &l.change)
		if err != nil && len(links) == 0 {
			return nil, err
		} else if err != nil {
			break
		}
		if l.ticket = (fsop.Ticket{Slot: slot, Seq: t.seq.Add(1)}); len(links) > 0 {
			prior := links[len(links)-1].ticket
			l.change.Write.PriorSlot, l.change.Write.PriorSeq = prior.Slot, prior.Seq
		}
		links, offset, ctx = append(links, l), offset+uint64(len(piece.Data)), impatient
	}
	return links, nil
}

// impatient is a context that has ended.
var impatient = func() context.Context {
	ctx, end := context.WithCancel(context.Background())
	end()
	return ctx
}()

// failureOf returns the error of the pieces that are not known to be made. One that leaves any of them in doubt comes first.
func failureOf(unmade []*link) (failure error) {
	for _, l := range slices.Backward(unmade) {
		if !errors.Is(l.err, fsop.OutOfTurn) && !LeavesDoubt(failure) {
			failure = cmp.Or(l.err, failure)
		}
	}
	return failure
}

// LeavesDoubt reports whether a change that has failed with err may have been made.
func LeavesDoubt(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EINTR) || errors.Is(err, syscall.ENOTCONN)
}

func (c *chains) note(began, ended clock.Instant, broken bool) {
	if took := ended.Sub(began); broken || took >= slowChain {
		c.restUntil.Store(int64(ended.Add(min(restFactor*took, longestRest))))
	}
}

// piecesOf cuts the start of data into a chain.
func piecesOf(data []byte) (pieces []Piece) {
	for part := range slices.Chunk(data[:min(len(data), MaxChain*fsop.MaxIO)], fsop.MaxIO) {
		pieces = append(pieces, Piece{Data: part})
	}
	return pieces
}
