package mount

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// copyRange answers copy_file_range with a chain of writes of up to MaxIO bytes, where the kernel would write 64 KiB at a time.
//
// The kernel holds the target's lock until the reply, and a rename that waits for it holds up whole folders. So a request makes
// one chain at most. Programs such as Java's do not ask again after a short count, so a longer copy is left to the kernel.
func copyRange(fs *fileSystem, r *request, _ *node) error {
	if fs.conn.MapsDirect() { // After the reply the kernel discards the pages at both ends, with any stores in them.
		return unix.ENOSYS
	}
	in, _ := fusedev.Parse[fuse.CopyFileRangeIn](r)
	c := copier{fs: fs, r: r, in: in, from: fs.handle(in.FhIn), to: fs.handle(in.FhOut), written: fsclient.Written{End: in.OffOut}}
	if c.from == nil || c.to == nil {
		return unix.EOPNOTSUPP // The kernel then copies by itself.
	}
	c.to.writesOn()
	c.to.node.lockPassed(r)
	if err := c.to.checkSaved(r.Context()); err != nil {
		return err
	}
	c.from.trial.noteRead()
	defer fs.chainRoom.release(&c.buffer)
	if err := c.resume(); err != nil {
		return err
	}
	if c.length = min(in.Len, chainBytes); c.copied() == 0 && c.goesAlone() {
		c.length = min(in.Len, fusedev.MaxIO)
	}
	if c.length < in.Len && c.copied() == 0 && !asksAgain(r) {
		return unix.EOPNOTSUPP
	}
	first, err := c.read()
	if err == nil && (c.copied() > 0 || len(first) > 0) {
		c.to.node.changers.addAnyone()
		change := fileChange{bytes: true, resizes: true, reach: in.OffOut + c.length, reached: &c.written.End, locked: true}
		_, err = fs.changeFile(r, c.to.node, change, func() (fsop.Attr, error) {
			err := c.writeAll(first)
			return c.written.Attr, err
		})
	}
	if err == nil {
		r.Reply(fusedev.Bytes(&fuse.WriteOut{Size: uint32(c.copied())}))
	}
	return err
}

// asksAgain reports whether the caller is known to go on after a short count. Any other only has a slower copy.
func asksAgain(r *request) bool {
	name := r.Thread().Name()
	return (name == "cp" || name == "mv" || name == "install") && r.Thread().RunsUtility(name, "--target-directory")
}

// copier is one request of copy_file_range.
type copier struct {
	fs       *fileSystem
	r        *request
	in       *fuse.CopyFileRangeIn
	from, to *handle
	length   uint64              // is the part of the call that this request makes
	buffer   *chainBuffer        // It is nil until there is room for a chain.
	receipts []*fsclient.Receipt // one for each piece
	// written is the last piece that is known to be made. All before it are made too, and are full.
	written fsclient.Written
}

func (c *copier) copied() uint64 { return c.written.End - c.in.OffOut }

// goesAlone reports whether pieces are to be written one at a time. Otherwise there is a buffer for all.
func (c *copier) goesAlone() bool {
	return c.length-c.copied() <= fusedev.MaxIO || c.fs.client.IsSlowed(c.r.Uid) || !c.fs.client.MayChain() || !c.fs.chainRoom.take(&c.buffer)
}

// resume takes the request's receipts, and goes past the pieces that a predecessor has made.
func (c *copier) resume() error {
	if c.r.FurtherNotes() == nil {
		c.r.BeginFurtherNotes()
	}
	c.receipts = append([]*fsclient.Receipt{receiptIn(c.r.Notes())}, furtherReceipts(c.r)...)
	last, err := c.to.SettleChain(c.r.Context(), c.receipts)
	if last.Bytes > 0 {
		c.written = last
	}
	return err
}

// read returns the next pieces, or none at the end. It fails only if it has none.
func (c *copier) read() (pieces []fsclient.Piece, _ error) {
	done := c.copied()
	if done%fusedev.MaxIO != 0 || done >= c.length {
		return nil, nil
	}
	var room []byte
	if c.goesAlone() {
		room = c.r.Space(uint32(c.length - done))
	} else {
		room = c.buffer[done:c.length]
	}
	for part := range slices.Chunk(room, fusedev.MaxIO) {
		data, err := c.fs.view(c.r, c.from, part, c.in.OffIn+done, nil)
		if err != nil && len(pieces) == 0 {
			return nil, err
		} else if err == nil && len(data) > 0 {
			pieces, done = append(pieces, fsclient.Piece{Data: data, Receipt: c.receipts[done/fusedev.MaxIO]}), done+uint64(len(data))
		}
		if err != nil || len(data) < len(part) {
			break
		}
	}
	return pieces, nil
}

// writeAll writes some pieces, and then the rest, since a chain may stop early with no error. As on a local disk, a refusal after
// some bytes gives their count, and the next call meets it again. A fault fails the call.
func (c *copier) writeAll(pieces []fsclient.Piece) (err error) {
	for len(pieces) > 0 && err == nil {
		if err = c.write(pieces); err == nil {
			pieces, err = c.read()
		}
	}
	if c.copied() > 0 && !fsclient.LeavesDoubt(err) {
		return nil
	}
	return err
}

func (c *copier) write(pieces []fsclient.Piece) (err error) {
	var made fsclient.Written
	if len(pieces) == 1 {
		made, err = c.to.Write(fsclient.WithReceipt(c.r.Context(), pieces[0].Receipt), userOf(c.r), pieces[0].Data, c.written.End)
	} else {
		made, err = c.to.WriteChain(c.r.Context(), userOf(c.r), c.written.End, pieces)
	}
	if made.Bytes > 0 {
		c.written = made
		c.fs.jobs.admitCopied(c.r, made.Bytes)
	}
	return err
}
