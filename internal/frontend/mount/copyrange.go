package mount

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// copyRange answers copy_file_range with writes of up to MaxIO bytes, where the kernel would write 64 KiB at a time. It copies
// all that is asked, chain after chain, since programs such as Java's do not ask again.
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
	first, err := c.read()
	if err == nil && (c.copied() > 0 || len(first) > 0) {
		c.to.node.changers.addAnyone()
		change := fileChange{bytes: true, resizes: true, reach: in.OffOut + in.Len, reached: &c.written.End, locked: true}
		_, err = fs.changeFile(r, c.to.node, change, func() (fsop.Attr, error) {
			err := c.writeAll(first)
			return c.written.Attr, err
		})
	}
	if errors.Is(err, errGivesWay) {
		return unix.EOPNOTSUPP
	} else if err == nil {
		r.Reply(fusedev.Bytes(&fuse.WriteOut{Size: uint32(c.copied())}))
	}
	return err
}

// errGivesWay leaves a copy to the kernel, which begins again and releases the file's lock after each piece. A short count would
// cut the copy off. It is an EIO, after which the mount asks for the size anew.
var errGivesWay = fmt.Errorf("other calls wait for the copy's lock: %w", unix.EIO)

// copier is one request of copy_file_range.
type copier struct {
	fs       *fileSystem
	r        *request
	in       *fuse.CopyFileRangeIn
	from, to *handle
	buffer   *chainBuffer // It is nil until there is room for a chain.

	// written is the last piece that is known to be made. All before it are made too.
	written fsclient.Written
	// proof is the receipt of that piece, or nil. No later piece may use it, so a successor always finds how far the copy has come.
	proof *fsclient.Receipt
	spare []*fsclient.Receipt
}

func (c *copier) copied() uint64 { return c.written.End - c.in.OffOut }

// resume takes the request's receipts, and goes past the pieces that a predecessor has made.
func (c *copier) resume() error {
	c.spare = []*fsclient.Receipt{receiptIn(c.r.Notes())}
	if c.r.FurtherNotes() == nil {
		c.r.BeginFurtherNotes()
	}
	for _, notes := range c.r.FurtherNotes() {
		c.spare = append(c.spare, receiptIn(notes))
	}
	last, proof, err := c.to.SettleChain(c.r.Context(), c.spare)
	if proof != nil {
		c.advance(last, proof)
	}
	return err
}

func (c *copier) advance(to fsclient.Written, proof *fsclient.Receipt) {
	if c.spare = slices.DeleteFunc(c.spare, func(r *fsclient.Receipt) bool { return r == proof }); c.proof != nil {
		c.spare = append(c.spare, c.proof)
	}
	c.written, c.proof = to, proof
}

// read returns the next chain, which is empty at the end. It fails only if it has no piece.
func (c *copier) read() (pieces []fsclient.Piece, _ error) {
	at, left := c.in.OffIn+c.copied(), c.in.Len-c.copied()
	room := c.r.Space(uint32(min(left, fusedev.MaxIO)))
	if left > fusedev.MaxIO && !c.fs.client.IsSlowed(c.r.Uid) && c.fs.client.MayChain() && c.fs.chainRoom.take(&c.buffer) {
		room = c.buffer[:min(left, uint64(len(c.spare))*fusedev.MaxIO)]
	}
	for part := range slices.Chunk(room, fusedev.MaxIO) {
		data, err := c.fs.view(c.r, c.from, part, at, nil)
		if err != nil && len(pieces) == 0 {
			return nil, err
		} else if err == nil && len(data) > 0 {
			pieces, at = append(pieces, fsclient.Piece{Data: data, Receipt: c.spare[len(pieces)]}), at+uint64(len(data))
		}
		if err != nil || len(data) < len(part) {
			break
		}
	}
	return pieces, nil
}

// writeAll writes a chain, and then the rest. As on a local disk, a refusal after some bytes gives their count, and the next call
// meets it again. A fault fails the call.
func (c *copier) writeAll(pieces []fsclient.Piece) (err error) {
	if c.in.Len > chainBytes {
		defer c.r.Park()()
	}
	for len(pieces) > 0 && err == nil {
		if err = c.write(pieces); err == nil && c.holdsUpOthers() {
			return errGivesWay
		} else if err == nil {
			pieces, err = c.read()
		}
	}
	if c.copied() > 0 && !fsclient.LeavesDoubt(err) {
		return nil
	}
	return err
}

// holdsUpOthers reports whether the copy has far to go, and keeps a new mode or owner from the kernel. Every stat waits for that.
func (c *copier) holdsUpOthers() bool {
	n := c.to.node
	n.mu.Lock()
	defer n.mu.Unlock()
	return c.in.Len-c.copied() > chainBytes && n.accessPush != nil && n.accessPush.wantsLock
}

// write makes as many pieces as it can. A chain may stop early with no error.
func (c *copier) write(pieces []fsclient.Piece) (err error) {
	var made fsclient.Written
	if len(pieces) == 1 {
		made, err = c.to.Write(fsclient.WithReceipt(c.r.Context(), pieces[0].Receipt), userOf(c.r), pieces[0].Data, c.written.End)
	} else {
		made, err = c.to.WriteChain(c.r.Context(), userOf(c.r), c.written.End, pieces)
	}
	if made.Bytes > 0 { // Only a chain's last piece can be short.
		c.advance(made, pieces[(made.Bytes-1)/fusedev.MaxIO].Receipt)
		c.fs.jobs.admitCopied(c.r, made.Bytes)
	}
	return err
}
