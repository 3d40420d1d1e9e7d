package mount

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// mostCopied returns how much one request of copy_file_range may copy. The caller asks again for the rest.
func (fs *fileSystem) mostCopied(r *request) uint64 {
	if r.Replayed() || fs.client.IsSlowed(r.Uid) || !fs.mayChain() {
		return fusedev.MaxIO
	}
	return chainBytes
}

// copyRange answers copy_file_range with writes of up to MaxIO bytes, where the kernel would write 64 KiB at a time. They are one chain.
func copyRange(fs *fileSystem, r *request, _ *node) error {
	if fs.conn.MapsDirect() { // After the reply the kernel discards the pages at both ends, with any stores in them.
		return unix.ENOSYS
	}
	in, _ := fusedev.Parse[fuse.CopyFileRangeIn](r)
	from, to := fs.handle(in.FhIn), fs.handle(in.FhOut)
	if from == nil || to == nil {
		return unix.EOPNOTSUPP // The kernel then copies by itself.
	}
	to.writesOn()
	to.node.lockPassed(r)
	if err := to.checkSaved(r.Context()); err != nil {
		return err
	}
	from.trial.noteRead()
	data, err := fs.view(r, from, r.Space(uint32(min(in.Len, fusedev.MaxIO))), in.OffIn, nil)
	if err != nil {
		return err
	}
	earlier, err := fs.client.SettleRepeat(r.Context(), len(data))
	if err != nil {
		return err
	}
	c := &chain{}
	if length := min(in.Len, fs.mostCopied(r)); len(data) == fusedev.MaxIO && length > fusedev.MaxIO && fs.chainRoom.take(c) {
		defer fs.chainRoom.release(c)
		c.pieces = []fsclient.Piece{{Data: data}}
		for room := range slices.Chunk(c.buffer[len(data):length], fusedev.MaxIO) {
			more, err := fs.view(r, from, room, in.OffIn+uint64(len(c.pieces))*fusedev.MaxIO, nil)
			if err == nil && len(more) > 0 { // The next request meets an error again.
				c.pieces = append(c.pieces, fsclient.Piece{Data: more})
			}
			if err != nil || len(more) < len(room) {
				break
			}
		}
		c.addReceipts(r)
	}
	written := earlier
	if earlier.Bytes > 0 || len(data) > 0 {
		to.node.changers.addAnyone()
		change := fileChange{bytes: true, resizes: true, reach: in.OffOut + max(uint64(len(data)), c.length()), reached: &written.End, locked: true}
		if _, err := fs.changeFile(r, to.node, change, func() (_ fsop.Attr, err error) {
			if c.pieces != nil {
				written, err = c.write(r, to, userOf(r), in.OffOut)
			} else if earlier.Bytes == 0 {
				written, err = to.Write(r.Context(), userOf(r), data, in.OffOut)
			}
			if err == nil && r.Replayed() {
				written, err = resumeChain(r, to, written)
			}
			return written.Attr, err
		}); err != nil {
			return err
		}
	}
	r.Reply(fusedev.Bytes(&fuse.WriteOut{Size: uint32(written.Bytes)}))
	return nil
}
