package fsclient

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// RuleNoReadAroundWriter keeps an inode that came without a recall from being used to read the file.
var RuleNoReadAroundWriter = rule.Declare("a client reads no chunk of a file that another has the write lease on")

const (
	// trustWritesFor is how long a write lease is relied on after a renewal was sent.
	trustWritesFor = fsop.WriteLeaseTerm - 2*clock.DriftMargin
	// stuckAfter is how long a recalled lease is renewed without progress, so that a holder lapses if it hangs, or if only
	// its small messages get through.
	stuckAfter = 4 * time.Second
	// renewAgainAfter is the pause after a renewal that was refused.
	renewAgainAfter = 500 * time.Millisecond
)

// WriteObserver keeps the pages that are changed under a client's write leases.
type WriteObserver interface {
	// Recall writes the file's dirty pages back and drops all its pages. It is called at most once for a lease, on a
	// goroutine of its own, when another client wants the file or the lease is lost. The lease is released once it returns.
	Recall(*WriteLease)
	// Renewed says that Until has moved on. It must not block.
	Renewed(*WriteLease)
}

// WriteLease is the sole right to a file's bytes. While it is open no other client reads or changes them, so they may be
// changed in memory and written back later. The holder's own calls go on as usual. It is safe for concurrent use.
type WriteLease struct {
	client *Client
	name   fsop.WriteLease // its Grant is set before granted is closed
	user   fsop.User

	granted chan struct{} // closed once the owner has answered
	err     error         // its refusal

	forCall        bool // it was asked for by LeaseCall
	allowsUnsaved  bool
	attr           fsop.Attr // of the file at the grant
	spoilt, mapped atomic.Bool
	renewed        chan struct{} // closed once Until has first been in the future
	gone           chan struct{} // closed once the lease is out of the client's table

	until    atomic.Int64  // a clock.Instant
	recalled atomic.Bool   // or released: it is on its way out
	wanted   chan struct{} // closed at a recall
	release  context.CancelFunc
	released context.Context //nolint:containedctx // ends when the pages are gone

	abandoned   atomic.Bool // some stores are lost
	writingBack atomic.Int64
	progressed  atomic.Int64 // the clock.Instant of the recall, or of the last sign that the holder is not at fault

	superseded atomic.Bool
}

// writeLeases has at most one lease for each inode, from when it is asked for until it is closed.
type writeLeases struct {
	observer WriteObserver // or nil
	uplink   uplink
	mu       sync.Mutex
	byInode  map[ident.Ino]*WriteLease
	pleading map[string]int // It counts the leases that plead through each node.
}

// writeLease returns the inode's lease, and whether the caller has added it and so must start it.
func (c *Client) writeLease(ino ident.Ino, user fsop.User) (l *WriteLease, added bool) {
	t := &c.writeLeases
	t.mu.Lock()
	defer t.mu.Unlock()
	if l = t.byInode[ino]; l != nil {
		return l, false
	}
	l = &WriteLease{
		client: c, name: fsop.WriteLease{Client: c.id, Ino: ino}, user: user,
		granted: make(chan struct{}), renewed: make(chan struct{}), gone: make(chan struct{}), wanted: make(chan struct{}),
	}
	l.released, l.release = context.WithCancel(c.life)
	l.until.Store(1) // long past, but not closed
	if t.byInode == nil {
		t.byInode = map[ident.Ino]*WriteLease{}
	}
	t.byInode[ino] = l
	return l, true
}

// LeaseWrites returns this client's write lease on a file that is open for writing. It waits out one that is being
// recalled. A new lease has revoked every lease on the file's AttrKey and DataKey, this client's too. It may be recalled
// at any moment, also before the call returns. After EINTR the client may come to hold it all the same.
func (f *File) LeaseWrites(ctx context.Context, user fsop.User) (*WriteLease, error) {
	return f.leaseWrites(ctx, user, fsop.LeaseWrites{})
}

// LeaseCall is LeaseWrites only to keep other clients out. Either may return a lease that is not Mapped.
// With no WriteObserver, this one outlasts a recall until it is released.
func (f *File) LeaseCall(ctx context.Context, user fsop.User) (*WriteLease, error) {
	return f.leaseWrites(ctx, user, fsop.LeaseWrites{Unmapped: true})
}

func (f *File) leaseWrites(ctx context.Context, user fsop.User, asked fsop.LeaseWrites) (*WriteLease, error) {
	c := f.client
	asked.Ino = f.ino
	for {
		if err := f.checkFence(); err != nil {
			return nil, err
		}
		l, added := c.writeLease(f.ino, user)
		if added {
			c.spawn(func() {
				sent := c.clock.Now()
				result, err := f.change(c.life, &fsop.Change{User: user, LeaseWrites: &asked}, nil)
				l.spoilt.Store(result.Spoilt)
				l.mapped.Store(!asked.Unmapped)
				l.forCall, l.allowsUnsaved, l.attr = asked.Unmapped, result.Alone, result.Attr
				if l.name.Grant, l.err = result.Token, err; err == nil {
					l.extend(sent)
				}
				l.run(asked.Unsaved)
			})
		}
		if _, err := await(ctx, l.granted); err != nil {
			return nil, err
		}
		if l.err != nil && added {
			return nil, l.err
		}
		usable := l.renewed
		if l.Recalled() && !added { // its first caller gets a turn, however many others wait for the file
			usable = nil
		}
		select {
		case <-usable:
			return l, nil
		case <-l.gone:
		case <-ctx.Done():
			return nil, syscall.EINTR
		}
	}
}

// AdoptWriteLease carries on the lease of an earlier process that had this client's id. It needs no message. until is
// an Until that the lease has had, from when it was not being released.
func (c *Client) AdoptWriteLease(ino ident.Ino, grant ident.Pos, until clock.Instant, user fsop.User) *WriteLease {
	l, added := c.writeLease(ino, user)
	if added {
		l.name.Grant = grant
		l.extend(until.Add(-trustWritesFor))
		c.spawn(func() { l.run(true) })
	}
	<-l.granted
	return l
}

// Ino returns the file's inode number.
func (l *WriteLease) Ino() ident.Ino { return l.name.Ino }

// Grant returns what AdoptWriteLease needs.
func (l *WriteLease) Grant() ident.Pos { return l.name.Grant }

// Spoilt reports whether stores under this lease would rest on others that may be lost, as fsop.Lock.Spoilt says.
func (l *WriteLease) Spoilt() bool { return l.spoilt.Load() }

// Mapped reports whether the owner knows that stores may be made under the lease. None may be before that.
func (l *WriteLease) Mapped() bool { return l.mapped.Load() }

// Map makes the lease Mapped, unless it has been closed.
func (l *WriteLease) Map(ctx context.Context) error {
	result, err := l.client.change(ctx, &fsop.Change{User: l.user, LeaseWrites: &fsop.LeaseWrites{Ino: l.name.Ino, Grant: l.name.Grant}}, nil)
	if err == nil && result.Token == l.name.Grant {
		l.spoilt.Store(result.Spoilt)
		l.mapped.Store(true)
	}
	return err
}

// Abandon says that some of the lease's stores are lost. Its close then counts as if the owner had made it.
func (l *WriteLease) Abandon() { l.abandoned.Store(true) }

// Recalled reports whether the lease has been recalled, lost or released.
func (l *WriteLease) Recalled() bool { return l.recalled.Load() }

// Until returns the instant up to which the file's pages may be used. It is in the past while the owner cannot be
// reached, and may then move on again. It is zero once the lease is closed.
func (l *WriteLease) Until() clock.Instant { return clock.Instant(l.until.Load()) }

// WriteBack returns once data is durable. It leaves out what lies past the end of the file. It needs no running lease,
// only an open one: once another client has had the file, it fails with EIO.
func (l *WriteLease) WriteBack(ctx context.Context, data []byte, offset uint64) error {
	defer l.Working()()
	for len(data) > 0 {
		piece := data[:min(len(data), fsop.MaxIO)]
		op := &fsop.Write{Ino: l.name.Ino, Offset: offset, Sum: chunk.Sum(piece), Grant: l.name.Grant}
		if _, err := l.client.change(ctx, &fsop.Change{User: l.user, Write: op}, piece); errors.Is(err, fsop.Fenced) {
			return syscall.EIO
		} else if err != nil {
			return err
		}
		data, offset = data[len(piece):], offset+uint64(len(piece))
	}
	return nil
}

// Working is for a change that a recall must wait for, as it does for a write-back.
func (l *WriteLease) Working() (done func()) {
	l.writingBack.Add(1)
	return func() {
		l.noteProgress()
		l.writingBack.Add(-1)
	}
}

// Release closes the lease. The file's pages must be gone, and their write-backs over. After EINTR it is still closed.
func (l *WriteLease) Release(ctx context.Context) error {
	l.recalled.Store(true)
	l.release()
	_, err := await(ctx, l.gone)
	return err
}

func (l *WriteLease) noteProgress() { l.progressed.Store(int64(l.client.clock.Now())) }

// extend counts on the lease from when a message was sent that the owner took for a renewal.
func (l *WriteLease) extend(sent clock.Instant) {
	until := sent.Add(trustWritesFor)
	if until <= l.client.clock.Now() {
		return
	}
	if l.until.Swap(int64(until)) == 1 {
		close(l.renewed)
	}
}

// run sees a lease through, from the owner's answer to its close.
func (l *WriteLease) run(mayHaveUnsaved bool) {
	c := l.client
	close(l.granted)
	if l.err == nil {
		if mayHaveUnsaved {
			c.spawn(l.pleadWhenLate)
		}
		closed := l.renew()
		if closed {
			c.log.Warn("a write lease was lost, since another client wanted the file while this one was silent", "inode", l.name.Ino)
			l.until.Store(0)
			l.recall()
		}
		<-l.released.Done()
		if l.until.Store(0); !closed {
			release := fsop.ReleaseWrites
			if l.abandoned.Load() {
				release = fsop.AbandonWrites
			}
			_, _ = call(c.life, c, release, l.name.Ino.Shard(), &l.name) // or else it lapses
		}
	}
	l.release()
	c.writeLeases.mu.Lock()
	delete(c.writeLeases.byInode, l.name.Ino)
	c.writeLeases.mu.Unlock()
	close(l.gone)
}

// renew returns once the lease is released or closed.
func (l *WriteLease) renew() (closed bool) {
	c := l.client
	for l.released.Err() == nil {
		if l.stuck() {
			_ = clock.Sleep(l.released, renewAgainAfter)
			continue
		}
		var reply *fsop.RenewWritesReply
		var sent clock.Instant
		asked := c.clock.Now()
		err := c.router.Do(l.released, l.name.Ino.Shard(), func(ctx context.Context, addr string) (err error) {
			sent = c.clock.Now()
			req := &fsop.RenewWritesRequest{Lease: l.name, Recalled: l.Recalled(), AtOnce: l.Until().Sub(sent) < trustWritesFor/2}
			reply, _, err = fsop.RenewWrites.Call(ctx, c.wire, addr, req)
			return err
		})
		if err != nil || reply.Stalled || c.clock.Now().Sub(asked) > trustWritesFor/2 { // the owner is what holds things up
			l.noteProgress()
		}
		switch {
		case err != nil:
			_ = clock.Sleep(l.released, renewAgainAfter)
		case reply.Closed:
			return true
		default:
			if l.extend(sent); c.writeLeases.observer != nil {
				c.writeLeases.observer.Renewed(l)
			}
			if reply.Recalled {
				l.recall()
			}
		}
	}
	return false
}

func (l *WriteLease) stuck() bool {
	c, progressed := l.client, l.progressed.Load()
	if l.writingBack.Load() > 0 { // They wait for the client's other writes, on a thin link or for their shard's slots.
		progressed = max(progressed, int64(c.writeLeases.uplink.carriedAt(c)), c.tickets.slots.of(l.name.Ino.Shard()).wroteBack.Load())
	}
	return l.Recalled() && c.clock.Now().Sub(clock.Instant(progressed)) > stuckAfter
}

func (l *WriteLease) recall() {
	if l.recalled.Swap(true) {
		return
	}
	l.noteProgress()
	close(l.wanted)
	l.client.spawn(func() {
		if observer := l.client.writeLeases.observer; observer != nil {
			l.client.writeLeases.uplink.recalls.Add(1)
			defer l.client.writeLeases.uplink.recalls.Add(-1)
			observer.Recall(l)
		} else if l.forCall && l.Until() > 1 { // its caller has it, and it is not closed
			return
		}
		l.release()
	})
}
