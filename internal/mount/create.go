package mount

import (
	"context"
	"errors"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/mount/thread"
)

// birth is a create that has been answered ahead of its commit.
//
// The kernel holds the directory's lock until CREATE is answered. It then lets go, and checks permission on the new file
// with a GETATTR, whose error fails the open. So the caller waits there, and the next change to the directory can start.
// Every other request about the node, its name or the directory's listing waits too.
type birth struct {
	name   string
	caller thread.ID
	giveUp context.CancelFunc
	done   chan struct{} // closed once the node and the handle are complete, or err is set
	err    error
}

func (fs *fileSystem) create(r *request, dir *node) error {
	in, rest := fusedev.Parse[fuse.CreateIn](r)
	name, _ := fusedev.CutName(rest)
	at, op := place{dir, name}, fsop.Create{Name: name, Mode: in.Mode}
	// Only open is known to check permission, and it repeats only once.
	call, err := r.Thread().WaitingCall()
	early := err == nil && call.Creates() && !fs.mayHaveRetried(r.Thread())
	return fs.changeNames(r, true, func() error {
		if early {
			fs.createEarly(r, at, op, in.Flags)
			return nil
		}
		return fs.createOrOpen(r, at, op, in.Flags)
	}, at)
}

// createEarly answers first, with a node that has no inode yet.
func (fs *fileSystem) createEarly(r *request, at place, op fsop.Create, flags uint32) {
	ctx, giveUp := context.WithCancel(r.Context())
	defer giveUp()
	b := &birth{name: at.name, caller: r.Thread(), giveUp: giveUp, done: make(chan struct{})}
	expected := fsop.Attr{Mode: op.Mode, Nlink: 1, UID: r.Uid, GID: r.Gid}
	n := fs.referenceUnborn(&expected, b)
	at.dir.mu.Lock()
	at.dir.births = append(at.dir.births, b)
	at.dir.mu.Unlock()
	out := fuse.CreateOut{EntryOut: entryOut(n, &expected), OpenOut: fs.opened(r, n, nil, flags)}
	h := fs.handle(out.Fh)
	r.Reply(fusedev.Bytes(&out))

	attr, err := fs.newInode(ctx, r, at.dir, op)
	switch {
	case err == nil:
		h.File = fs.client.Open(attr.Ino)
		n.setCreator(r.Thread())
		fs.born(n, &attr, at)
	case errors.Is(err, unix.EEXIST) && flags&unix.O_EXCL == 0:
		fs.noteBounce(b.caller, at)
		b.err = unix.ESTALE // the kernel looks the name up again, and opens what it finds
	default:
		b.err = err
	}
	at.dir.mu.Lock()
	defer at.dir.mu.Unlock()
	at.dir.births = slices.DeleteFunc(at.dir.births, func(other *birth) bool { return other == b })
	close(b.done)
}

// await returns once a request about the node may be handled.
func (b *birth) await(r *request) error {
	creating := r.Op() == fusedev.Getattr && r.Thread() == b.caller
	select {
	case <-b.done:
	default:
		if creating {
			r.StandsFor(fusedev.Create)
			defer context.AfterFunc(r.Context(), b.giveUp)()
			<-b.done
		} else if err := b.wait(r.Context()); err != nil {
			return err
		}
	}
	if b.err == nil || r.Op() == fusedev.Release {
		return nil
	}
	if creating {
		r.StandsFor(fusedev.Create)
		return b.err
	}
	return unix.ESTALE
}

func (b *birth) wait(ctx context.Context) error {
	select {
	case <-b.done:
		return nil
	case <-ctx.Done():
		return unix.EINTR
	}
}

// awaitBirths waits for the directory's creates of a name, or with no name for all.
func (n *node) awaitBirths(ctx context.Context, name string) error {
	n.mu.Lock()
	births := slices.Clone(n.births)
	n.mu.Unlock()
	for _, b := range births {
		if name != "" && name != b.name {
			continue
		}
		if err := b.wait(ctx); err != nil {
			return err
		}
	}
	return nil
}

// setCreator records that the caller's next GETATTR is part of its open, unless a timeout may spare it that request.
func (n *node) setCreator(caller thread.ID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.passes == 0 {
		n.creator = caller
	}
}

// takeCreator reports, once, whether a GETATTR is that of the open that made the file.
func (n *node) takeCreator(caller thread.ID) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	creator := n.creator
	n.creator = 0
	return creator != 0 && creator == caller
}

// createOrOpen answers once the file exists.
func (fs *fileSystem) createOrOpen(r *request, at place, op fsop.Create, flags uint32) error {
	for {
		attr, err := fs.newInode(r.Context(), r, at.dir, op)
		if err == nil {
			n, _ := fs.reference(r.Thread(), &attr, at)
			n.setCreator(r.Thread())
			out := fuse.CreateOut{EntryOut: entryOut(n, &attr), OpenOut: fs.opened(r, n, fs.client.Open(n.ino), flags)}
			r.Reply(fusedev.Bytes(&out))
			return nil
		}
		if !errors.Is(err, unix.EEXIST) || flags&unix.O_EXCL != 0 {
			return err
		}
		if err := fs.openExisting(r, at.dir, at.name, flags); !errors.Is(err, unix.ENOENT) {
			return err
		}
	}
}

// openExisting answers a CREATE that another mount came before. The kernel takes the file for new, so it checks no
// permission and truncates nothing.
func (fs *fileSystem) openExisting(r *request, dir *node, name string, flags uint32) error {
	found, err := fs.client.Lookup(r.Context(), dir.ino, name)
	switch {
	case err != nil:
		return err
	case found.Ino == 0:
		return unix.ENOENT
	case found.Type == unix.S_IFDIR:
		return unix.EISDIR
	case found.Type != unix.S_IFREG:
		return unix.ESTALE // only a fresh look-up can follow a link or open a special file
	}
	inode, _, err := fs.inodeOf(r.Context(), &found)
	if err != nil {
		return err
	}
	attr := inode.Attr
	if user := fs.userOf(r); !user.May(&attr, accessFor(flags)) {
		return unix.EACCES
	}
	n, _ := fs.reference(r.Thread(), &attr, place{dir, name})
	file := fs.client.Open(attr.Ino)
	if flags&unix.O_TRUNC != 0 {
		attr, err = fs.empty(r, n, file)
	} else {
		err = fs.changedHere(r, n, &attr, attr.Size)
	}
	if err != nil {
		file.Close()
		fs.Forget(n.id, 1)
		return err
	}
	r.Reply(fusedev.Bytes(&fuse.CreateOut{EntryOut: entryOut(n, &attr), OpenOut: fs.opened(r, n, file, flags)}))
	return nil
}
