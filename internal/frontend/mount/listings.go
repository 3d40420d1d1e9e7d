package mount

import (
	"context"
	"encoding/binary"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The offsets after ".", ".." and the last entry. Every other offset is the cookie of the name before it.
const (
	afterDot    fsop.Cookie = 1
	afterDotDot fsop.Cookie = 2
	// afterAll lies above every cookie, and follows a listing's last entry, as on ext4. So a loop that has read a small folder in
	// one call does not meet the names that it makes.
	afterAll fsop.Cookie = 1 << 62
)

func (ops *nameOps) readdir(r *request, dir *node) error {
	if handleID(r) == restartHandle {
		return unix.EACCES
	}
	dir.gate.hold()
	defer dir.gate.release()
	note := ops.trailOf(r.Thread()).listing.begin(r, dir)
	if note != nil { // The look-ups that complete this listing must be seen.
		ops.keepNoNames()
	}
	return replyListing(r, ops.client, dir.ino, func(ino ident.Ino) ident.Ino { return ino }, note)
}

// replyListing answers a READDIR. shown turns an inode's number into the one that programs see. note, unless nil, is told of each entry.
func replyListing(r *request, tree fsclient.Tree, dir ident.Ino, shown func(ident.Ino) ident.Ino, note func(fsop.Cookie, fsop.Entry)) error {
	in, _ := fusedev.Parse[fuse.ReadIn](r)
	if fsop.Cookie(in.Offset) >= afterAll {
		r.Reply(nil)
		return nil
	}
	space := r.Space(in.Size)
	out, last, fits := dirents(space[:0:len(space)]), 0, true
	err := listFrom(r.Context(), tree, dir, fsop.Cookie(in.Offset), func(name string, entry fsop.Entry, offset fsop.Cookie) bool {
		if note != nil {
			note(offset, entry)
		}
		last = len(out)
		fits = out.add(name, fsop.Entry{Ino: shown(entry.Ino), Type: entry.Type}, offset)
		return fits
	})
	if err != nil {
		return err
	} else if fits && len(out) > 0 {
		out[last:].setOffset(afterAll)
	}
	r.Reply(out)
	return nil
}

func listFrom(ctx context.Context, tree fsclient.Tree, dir ident.Ino, after fsop.Cookie, add func(string, fsop.Entry, fsop.Cookie) (fits bool)) error {
	if after < afterDotDot {
		access, _, err := tree.Access(ctx, dir)
		if err != nil {
			return err
		}
		if after < afterDot {
			add(".", fsop.Entry{Ino: dir, Type: unix.S_IFDIR}, afterDot)
		}
		add("..", fsop.Entry{Ino: access.Parent, Type: unix.S_IFDIR}, afterDotDot)
	}
	if after <= afterDotDot {
		after = 0
	}
	for {
		page, err := tree.List(ctx, dir, after, false)
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			after = fsop.CookieOf(entry.Name)
			if !add(entry.Name, entry.Entry, after) {
				return nil
			}
		}
		if !page.More {
			return nil
		}
	}
}

// dirents is a run of struct fuse_dirent that stays within its capacity.
type dirents []byte

// setOffset changes that of the first entry.
func (d dirents) setOffset(offset fsop.Cookie) { binary.NativeEndian.PutUint64(d[8:], uint64(offset)) }

func (d *dirents) add(name string, entry fsop.Entry, offset fsop.Cookie) (fits bool) {
	const header = 24
	padding := -len(name) & 7
	if len(*d)+header+len(name)+padding > cap(*d) {
		return false
	}
	out := binary.NativeEndian.AppendUint64(*d, uint64(entry.Ino))
	out = binary.NativeEndian.AppendUint64(out, uint64(offset))
	out = binary.NativeEndian.AppendUint32(out, uint32(len(name)))
	out = binary.NativeEndian.AppendUint32(out, entry.Type>>12)
	*d = append(append(out, name...), make([]byte, padding)...)
	return true
}
