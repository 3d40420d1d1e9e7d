package mount

import (
	"cmp"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// copyRange answers copy_file_range with one read and one write of up to MaxIO bytes, where the kernel would write 64 KiB at a
// time. A request thus still has one change, and its caller asks again for the rest.
func copyRange(fs *fileSystem, r *request, _ *node) error {
	if fs.conn.MapsDirect() { // After the reply the kernel discards the pages at both ends, with any stores in them.
		return unix.ENOSYS
	}
	in, _ := fusedev.Parse[fuse.CopyFileRangeIn](r)
	from, to := fs.handle(in.FhIn), fs.handle(in.FhOut)
	if from == nil || to == nil {
		return unix.EOPNOTSUPP // The kernel then copies by itself.
	}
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
	count := cmp.Or(earlier.Bytes, len(data))
	if count > 0 {
		to.node.changers.addAnyone()
		change := fileChange{bytes: true, resizes: true, reach: in.OffOut + uint64(count), locked: true}
		if _, err := fs.changeFile(r, to.node, change, func() (fsop.Attr, error) {
			if earlier.Bytes > 0 {
				return earlier.Attr, nil
			}
			written, err := to.Write(r.Context(), userOf(r), data, in.OffOut)
			return written.Attr, err
		}); err != nil {
			return err
		}
	}
	r.Reply(fusedev.Bytes(&fuse.WriteOut{Size: uint32(count)}))
	return nil
}
