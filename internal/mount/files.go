package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/chunk"
	"github.com/shoal-fs/shoal/internal/fsclient"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/mount/fusedev"
)

// handle is an open file.
type handle struct {
	*fsclient.File
	writes bool
	cached bool   // reads go through the page cache; otherwise each is a request
	trial  *trial // or nil
}

func (fs *fileSystem) handle(id uint64) *handle {
	fs.mu.RLock()
	defer fs.mu.RUnlock()
	return fs.handles[id]
}

// opened makes a handle of a file that the kernel is about to get.
func (fs *fileSystem) opened(r *request, n *node, file *fsclient.File, flags uint32) fuse.OpenOut {
	h := &handle{File: file, writes: flags&unix.O_ACCMODE != unix.O_RDONLY}
	fs.choosePageCache(r, n, h, flags)
	out := fuse.OpenOut{OpenFlags: fuse.FOPEN_KEEP_CACHE} // pages are dropped by version, never by an open
	if !h.cached {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
	// FLUSH serves only to unlock at close. Without it, a lock that is taken later goes with RELEASE, a moment after.
	if !h.writes && !fs.client.HasLocks(n.ino) {
		out.OpenFlags |= fuse.FOPEN_NOFLUSH
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.lastHandle++
	out.Fh = fs.lastHandle
	fs.handles[out.Fh] = h
	return out
}

func (fs *fileSystem) open(r *request, n *node) error {
	in, _ := fusedev.Parse[fuse.OpenIn](r)
	if err := fs.checkSquashed(r, n, in.Flags); err != nil {
		return err
	}
	file := fs.client.Open(n.ino)
	if in.Flags&unix.O_TRUNC != 0 {
		if _, err := fs.empty(r, n, file); err != nil {
			file.Close()
			return err
		}
	}
	r.Reply(fusedev.Bytes(new(fs.opened(r, n, file, in.Flags))))
	return nil
}

// accessFor returns the permissions that opening with flags takes.
func accessFor(flags uint32) (want uint32) {
	if flags&unix.O_ACCMODE != unix.O_WRONLY {
		want |= unix.R_OK
	}
	if flags&unix.O_ACCMODE != unix.O_RDONLY || flags&unix.O_TRUNC != 0 {
		want |= unix.W_OK
	}
	return want
}

// userOf returns the caller as owners will see it.
func (fs *fileSystem) userOf(r *request) fsop.User {
	user := fsop.User{UID: r.Uid, GID: r.Gid, Groups: r.Thread().Groups()}
	if fs.client.Facts().SquashRoot {
		return user.Squashed()
	}
	return user
}

// checkSquashed checks an open by a root who counts as nobody, since the kernel lets root open anything.
func (fs *fileSystem) checkSquashed(r *request, n *node, flags uint32) error {
	if r.Uid != 0 || !fs.client.Facts().SquashRoot {
		return nil
	}
	inode, _, err := fs.client.Stat(r.Context(), n.ino)
	if user := fs.userOf(r); err == nil && !user.May(&inode.Attr, accessFor(flags)) {
		return unix.EACCES
	}
	return err
}

// empty is O_TRUNC, once permission has been checked.
func (fs *fileSystem) empty(r *request, n *node, file *fsclient.File) (attr fsop.Attr, err error) {
	err = asCaller(r, n.isSetgidFile(), func(user fsop.User) (err error) {
		attr, err = file.SetAttr(r.Context(), user, fsop.SetAttr{Size: new(uint64(0)), MtimeNow: true})
		return err
	})
	if err == nil {
		err = fs.changedHere(r, n, &attr, attr.Size)
	}
	return attr, err
}

func (fs *fileSystem) release(r *request, n *node) error {
	in, _ := fusedev.Parse[fuse.ReleaseIn](r)
	fs.mu.Lock()
	h := fs.handles[in.Fh]
	delete(fs.handles, in.Fh)
	fs.mu.Unlock()
	n.closed(h)
	h.trial.end(h)
	err := fs.unlockAtRelease(r, n, h, in)
	h.Close()
	return acknowledge(r, err)
}

func (fs *fileSystem) read(r *request, n *node) error {
	in, _ := fusedev.Parse[fuse.ReadIn](r)
	h, buf := fs.handle(in.Fh), r.Space(in.Size)
	h.trial.noteRead(h, in.Size)
	var (
		data []byte
		err  error
	)
	if direct := in.ReadFlags&fuse.READ_LOCKOWNER != 0; direct {
		release := n.hold(r.Thread())
		data, err = h.View(r.Context(), buf, in.Offset)
		release()
	} else {
		data, err = fs.fillPages(r, n, h, buf, in.Offset)
	}
	if err == nil {
		r.Reply(data)
	}
	return err
}

func (fs *fileSystem) write(r *request, n *node) error {
	in, data := fusedev.Parse[fuse.WriteIn](r)
	h := fs.handle(in.Fh)
	user := fsop.User{UID: r.Uid, GID: r.Gid}
	if n.isSetgidFile() {
		user.Groups = r.Thread().Groups()
	}
	var (
		written fsclient.Written
		err     error
	)
	writeBack := in.WriteFlags&fuse.WRITE_CACHE != 0 // of a shared mapping
	if writeBack {
		n.writeBacks.Add(1)
		defer n.writeBacks.Add(-1)
	}
	if in.Flags&unix.O_APPEND != 0 && !writeBack {
		written, err = h.Append(r.Context(), user, data)
	} else {
		written, err = h.Write(r.Context(), user, data, in.Offset)
	}
	if err == nil && !writeBack {
		err = fs.changedHere(r, n, &written.Attr, in.Offset+uint64(len(data)))
	}
	if err == nil {
		r.Reply(fusedev.Bytes(&fuse.WriteOut{Size: uint32(written.Bytes)}))
	}
	return err
}

func (fs *fileSystem) fallocate(r *request, n *node) error {
	defer n.serveResize(r.Thread())()
	in, _ := fusedev.Parse[fuse.FallocateIn](r)
	const zeroing = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_ZERO_RANGE
	if in.Mode&^(zeroing|unix.FALLOC_FL_KEEP_SIZE) != 0 {
		return unix.EOPNOTSUPP
	}
	op := fsop.Allocate{Offset: in.Offset, Length: in.Length, Zero: in.Mode&zeroing != 0, KeepSize: in.Mode&unix.FALLOC_FL_KEEP_SIZE != 0}
	var reach uint64
	if !op.KeepSize {
		reach = op.Offset + op.Length
	}
	return acknowledge(r, asCaller(r, n.isSetgidFile(), func(user fsop.User) error {
		attr, err := fs.handle(in.Fh).Allocate(r.Context(), user, op)
		if err != nil {
			return err
		}
		return fs.changedHere(r, n, &attr, reach)
	}))
}

func (fs *fileSystem) lseek(r *request, n *node) error {
	in, _ := fusedev.Parse[fuse.LseekIn](r)
	inode, _, err := fs.client.Stat(r.Context(), n.ino)
	if err != nil {
		return err
	}
	offset, err := seekExtent(&inode, in.Offset, in.Whence == unix.SEEK_HOLE)
	if err == nil {
		r.Reply(fusedev.Bytes(&fuse.LseekOut{Offset: offset}))
	}
	return err
}

// seekExtent finds the next hole, or the next data. What lies beyond the chunks that an Inode lists counts as data.
func seekExtent(inode *fsop.Inode, offset uint64, hole bool) (uint64, error) {
	if offset >= inode.Size {
		return 0, unix.ENXIO
	}
	const listed = fsop.ChunksPerPage * chunk.Size
	for _, ref := range inode.Chunks {
		start := ref.Index * chunk.Size
		end := start + uint64(ref.Length)
		switch {
		case end <= offset:
		case !hole:
			return max(offset, start), nil
		case start <= offset:
			offset = end
		}
	}
	switch {
	case hole && offset >= listed:
		return inode.Size, nil
	case hole:
		return min(offset, inode.Size), nil
	case inode.Size <= listed:
		return 0, unix.ENXIO
	}
	return max(offset, listed), nil
}
