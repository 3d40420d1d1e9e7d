package mount

import (
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// forever is a timeout that no mount outlives.
	forever = 10 * 365 * 24 * time.Hour

	// These are the flags for the open of a file, and of a folder, that never changes. Such a file names no backing file, and
	// can be mapped shared on any kernel. Its close needs no FLUSH, since nobody can want a lock that a reader's would hinder.
	unchangingFile   = fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH
	unchangingFolder = fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_CACHE_DIR
)

// unchanging answers about what can never change, as immutable inodes and those of snapshots cannot. The kernel keeps those
// answers under no lease, so they hold through any cut or freeze, and a successor need know nothing of them.
//
// The kernel does not know that a credential squashes root. So it must go on asking wherever the mount would refuse root.
type unchanging struct{ *services }

// keepsNames reports whether the kernel may keep the names in such a folder, present or absent.
func (u unchanging) keepsNames(dir *fsop.Attr) bool {
	return !u.client.Facts().SquashRoot || openToAll(dir, unix.X_OK)
}

// keepsAttr reports whether the kernel may keep the attributes of such an inode.
func (u unchanging) keepsAttr(attr *fsop.Attr) bool {
	want := uint32(unix.R_OK)
	if attr.IsDir() || attr.Mode&0o111 != 0 {
		want |= unix.X_OK
	}
	return !u.client.Facts().SquashRoot || openToAll(attr, want)
}

// replyAbsent answers a look-up that has found nothing.
func (u unchanging) replyAbsent(r *request, dir *fsop.Attr) {
	var out fuse.EntryOut
	if u.keepsNames(dir) {
		out.SetEntryTimeout(forever)
	}
	r.Reply(fusedev.Bytes(&out))
}

// replyEntry answers a look-up whose name the kernel may keep. That takes keepsNames of the folder, and keepsAttr of the inode.
func (unchanging) replyEntry(r *request, out fuse.EntryOut, attrTimeout time.Duration) {
	out.SetEntryTimeout(forever)
	out.SetAttrTimeout(attrTimeout)
	r.Reply(fusedev.Bytes(&out))
}

// filler is an open file, such as an fsclient.File.
type filler interface {
	Fill(ctx context.Context, buf []byte, offset uint64) ([]byte, error)
}

// fill answers a request for pages. The kernel must have the file's true size.
func (unchanging) fill(ctx context.Context, r *request, file filler) error {
	in, _ := fusedev.Parse[fuse.ReadIn](r)
	data, err := file.Fill(ctx, r.Space(in.Size), in.Offset)
	if err == nil {
		r.Reply(data)
	}
	return err
}
