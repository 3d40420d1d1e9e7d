package fsclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	keepLocksEvery = 2 * time.Second
	keepOpenEvery  = 20 * time.Second
	// behindAfter allows for one round that fails, and leaves time to tell the nodes before an open file could be purged.
	behindAfter = 2*keepOpenEvery + 5*time.Second
	// maxKeep bounds the open inodes, and the locked ones, in one request.
	maxKeep = 16384

	openStripes = 8
)

// File is one opening of an inode. It keeps the inode from being purged, and has its own read-ahead. It is safe for
// concurrent use. Once a lock taken through it is lost, its reads and changes fail with EIO. So do the changes of any
// other that was open on the inode, until it takes a lock of its own.
type File struct {
	client *Client
	ino    ident.Ino
	// snapshot is the one that the file is read in, or zero for the live tree.
	snapshot ident.Epoch
	stream   stream
	scatter  scatter
	run      writeRun
	// willClose is set by WillClose, before the file is in use.
	willClose bool
	changing  changing

	sourceIsFar atomic.Bool
	readOnce    atomic.Bool
	closed      atomic.Bool
	triedToLock atomic.Bool
	locked      atomic.Bool // some lock taken through it is held
	lostLock    atomic.Bool
	under       atomic.Pointer[tenure] // the last that it may have relied on
	began       atomic.Uint64          // as in fsop.Change
	opened      atomic.Uint64          // a version of the file from when it was opened or first read, or zero
	// confirmedUntil is a clock.Instant before which no salvage can have given up a change that was made through the file.
	confirmedUntil atomic.Int64

	// For a successor. The lock table's mu guards inDoubt.
	id      uint64
	save    func(Holding)
	inDoubt bool
}

// Open needs no message and checks nothing.
func (c *Client) Open(ino ident.Ino) *File { return c.open(ino, 0, nil) }

// Hold keeps a removed inode from being purged until release is called. Unlike an open File, it delays no refund.
func (c *Client) Hold(ino ident.Ino) (release func()) {
	c.opened.count(ino, 0, 1)
	return func() {
		if c.opened.count(ino, 0, -1) { // a write has been answered after its file's close
			c.refund(ino)
		}
	}
}

func (c *Client) open(ino ident.Ino, id uint64, save func(Holding)) *File {
	c.opened.count(ino, 1, 0)
	f := &File{client: c, ino: ino, id: id, save: save}
	f.under.Store(c.locks.tenure(ino))
	c.files.Store(f, nil)
	return f
}

// Ino returns the file's inode number.
func (f *File) Ino() ident.Ino { return f.ino }

// Close never blocks. Locks that were taken through f and are still held are given up in the background; UnlockAll first
// to have them gone on return.
func (f *File) Close() {
	if f.closed.Swap(true) {
		return
	}
	f.client.files.Delete(f)
	f.endStream()
	if f.client.opened.count(f.ino, -1, 0) {
		f.client.refund(f.ino)
	}
	if f.client.forecast.closed(f.ino) {
		f.client.trees.closedSmallFile()
	}
	if f.triedToLock.Load() {
		f.client.spawn(f.releaseLocks)
	}
	f.StopWriting()
}

// openFiles counts the openings of each inode.
type openFiles [openStripes]struct {
	mu     sync.Mutex
	inodes map[ident.Ino]openings
	_      [48]byte // gives each stripe its own cache line
}

type openings struct {
	files, holds int
	aged         bool // it was open at the last look too
	charged      bool // it has grown here without a name
}

// count reports whether it has counted the last close of a charged file.
func (o *openFiles) count(ino ident.Ino, files, holds int) (refund bool) {
	stripe := bucketOf(o[:], uint64(ino))
	stripe.mu.Lock()
	defer stripe.mu.Unlock()
	open := stripe.inodes[ino]
	if open.files, open.holds = open.files+files, open.holds+holds; open.files == 0 {
		refund, open.charged = open.charged, false
	}
	if open.files == 0 && open.holds == 0 {
		delete(stripe.inodes, ino)
		return refund
	}
	if stripe.inodes == nil {
		stripe.inodes = map[ident.Ino]openings{}
	}
	stripe.inodes[ino] = open
	return refund
}

// aged returns the inodes that have stayed open since its last call.
func (o *openFiles) aged() (inodes []ident.Ino) {
	for i := range o {
		stripe := &o[i]
		stripe.mu.Lock()
		for ino, open := range stripe.inodes {
			if open.aged {
				inodes = append(inodes, ino)
			}
			open.aged = true
			stripe.inodes[ino] = open
		}
		stripe.mu.Unlock()
	}
	return inodes
}

// keep tells owners which inodes are still open or locked. A shard that does not answer delays no other.
func (c *Client) keep() {
	for round := 1; clock.Sleep(c.life, keepLocksEvery) == nil; round++ {
		c.retryUnlocks()
		c.inBatches(c.locks.inodes(), fsop.KeepLocksFor, c.keepLocks)
		c.keepMaking()
		if round%int(keepOpenEvery/keepLocksEvery) == 0 {
			c.nameOpenFiles()
			c.checkDrafts()
		}
	}
}

// nameOpenFiles sends one round of Keeps, and notes it once every owner has answered.
func (c *Client) nameOpenFiles() {
	began, open := c.clock.Now(), c.opened.aged()
	var named atomic.Int64
	note := func(more int) {
		if named.Add(int64(more)) == int64(len(open)) {
			c.namedAt.Store(int64(began))
		}
	}
	note(0)
	c.inBatches(open, keepOpenEvery, func(ctx context.Context, batch []ident.Ino) error {
		err := c.keepOpen(ctx, batch)
		if err == nil {
			note(len(batch))
		}
		return err
	})
}

// behind reports whether owners may lack some open inode. Polls, which are smaller, may still reach them.
func (c *Client) behind() bool {
	return c.clock.Now().Sub(clock.Instant(c.namedAt.Load())) > behindAfter
}

func (c *Client) keepOpen(ctx context.Context, open []ident.Ino) error {
	shard := open[0].Shard()
	_, err := call(ctx, c, fsop.Keep, shard, &fsop.KeepRequest{Client: c.id, Shard: shard, Open: open})
	return err
}

// inBatches sends the inodes of each shard in the background. The next round makes up for a failure.
func (c *Client) inBatches(inodes []ident.Ino, timeout time.Duration, send func(context.Context, []ident.Ino) error) {
	if len(inodes) == 0 {
		return
	}
	byShard := map[ident.Shard][]ident.Ino{}
	for _, ino := range inodes {
		byShard[ino.Shard()] = append(byShard[ino.Shard()], ino)
	}
	for _, all := range byShard {
		for batch := range slices.Chunk(all, maxKeep) {
			c.spawn(func() {
				ctx, cancel := context.WithTimeout(c.life, timeout)
				defer cancel()
				_ = send(ctx, batch)
			})
		}
	}
}
