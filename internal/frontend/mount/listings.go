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

// A 32-bit program without large files takes an offset of over 31 bits for the end of the folder. So, as on ext4, every 32-bit
// program gets only a cookie's upper bits. shortHandle marks its open, which a successor therefore need not know of.
const (
	shortHandle   = 1 << 62
	shortShift    = 31
	shortAfterAll = afterAll>>shortShift - 1
)

// shorten returns the short offset that follows all the names whose cookies begin as this one does.
func shorten(cookie fsop.Cookie) fsop.Cookie {
	if cookie <= afterDotDot {
		return cookie
	}
	return min(max(cookie>>shortShift, afterDotDot+1), shortAfterAll-1)
}

// lengthen returns the highest cookie that has a short offset.
func lengthen(short fsop.Cookie) fsop.Cookie {
	switch {
	case short <= afterDotDot:
		return short
	case short >= shortAfterAll-1:
		return afterAll
	}
	return (short+1)<<shortShift - 1
}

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
	after, end, short := fsop.Cookie(in.Offset), afterAll, in.Fh&shortHandle != 0
	if short {
		after, end = lengthen(after), shortAfterAll
	}
	if after >= afterAll {
		r.Reply(nil)
		return nil
	}
	space := r.Space(in.Size)
	out, last, fits := dirents(space[:0:len(space)]), 0, true
	var shared fsop.Cookie // the short offset of the reply's first names, if they have the same
	err := listFrom(r.Context(), tree, dir, after, func(name string, entry fsop.Entry, offset fsop.Cookie) bool {
		if note != nil {
			note(offset, entry)
		}
		if short {
			if offset = shorten(offset); len(out) > 0 && out[last:].offset() == offset {
				// No offset lies between such names. They begin a reply, so that a program takes them all in one call.
				if fits = last == 0 || shared == offset; !fits {
					out = out[:last]
					return false
				}
				out[last:].setOffset(offset - 1)
				shared = offset
			}
		}
		last = len(out)
		fits = out.add(name, fsop.Entry{Ino: shown(entry.Ino), Type: entry.Type}, offset)
		return fits
	})
	if err != nil {
		return err
	} else if fits && len(out) > 0 {
		out[last:].setOffset(end)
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

// offset returns that of the first entry.
func (d dirents) offset() fsop.Cookie { return fsop.Cookie(binary.NativeEndian.Uint64(d[8:])) }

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
