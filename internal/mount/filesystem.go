package mount

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/fsclient"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/mount/thread"
)

var leaseClock clock.System

const sweepEvery = time.Second

type request = fusedev.Request

// fileSystem answers the kernel's requests, and the client's revocations.
type fileSystem struct {
	client     *fsclient.Client
	conn       *fusedev.Conn
	log        *slog.Logger
	ctx        context.Context // ends when the mount stops
	background sync.WaitGroup

	mu         sync.RWMutex // guards what follows; may be taken under a node's lock
	nodes      map[ident.Ino]*node
	handles    map[uint64]*handle
	lastHandle uint64
	busy       map[*node]struct{}      // nodes that the sweep must visit: with cached names, or open with pages
	processes  map[thread.ID]thread.ID // of recent callers; zero for one that cannot be watched
	bounced    map[thread.ID]bounce
	subdirs    map[place]*node // the directories, by where the kernel has them
}

// node is an inode that the kernel knows, and what it may have cached of it.
type node struct {
	ino     ident.Ino
	lookups uint64 // the kernel's references; guarded by fileSystem.mu
	place   place  // of a directory; guarded by fileSystem.mu

	mu sync.Mutex // guards what follows
	attrCache
	nameCache
	pageCache
	unlocks unlocks
}

func newFileSystem(log *slog.Logger) *fileSystem {
	return &fileSystem{
		log:       log,
		nodes:     map[ident.Ino]*node{ident.Root: {ino: ident.Root, lookups: 1}},
		handles:   map[uint64]*handle{},
		busy:      map[*node]struct{}{},
		processes: map[thread.ID]thread.ID{},
		subdirs:   map[place]*node{},
		bounced:   map[thread.ID]bounce{},
	}
}

// Inode numbers are never reused, so they serve as node ids. Only the root has an id of its own.

func (n *node) id() fusedev.NodeID {
	if n.ino == ident.Root {
		return fusedev.RootID
	}
	return fusedev.NodeID(n.ino)
}

func inoOf(id fusedev.NodeID) ident.Ino {
	if id == fusedev.RootID {
		return ident.Root
	}
	return ident.Ino(id)
}

// find returns nil for an inode that the kernel does not know.
func (fs *fileSystem) find(ino ident.Ino) *node {
	fs.mu.RLock()
	defer fs.mu.RUnlock()
	return fs.nodes[ino]
}

// reference counts the reference that a reply is about to give the kernel.
func (fs *fileSystem) reference(attr *fsop.Attr) *node {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	n := fs.nodes[attr.Ino]
	if n == nil {
		n = &node{ino: attr.Ino}
		n.inode.Attr, n.shown, n.sized = *attr, attr.DataVersion, true
		fs.nodes[attr.Ino] = n
	}
	n.lookups++
	return n
}

// Forget implements fusedev.Handler.
func (fs *fileSystem) Forget(id fusedev.NodeID, count uint64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	n := fs.nodes[inoOf(id)]
	if n == nil || id == fusedev.RootID {
		return
	}
	n.installed.Store(false)
	if n.lookups -= count; n.lookups == 0 {
		delete(fs.nodes, n.ino)
		fs.relocate(n, place{})
		delete(fs.busy, n)
	}
}

// operations answer their request, or return the error to answer it with. Any other request gets ENOSYS, after which
// the kernel stops sending it. That is right for fsync, because every write is durable when it returns.
var operations = [...]func(*fileSystem, *request, *node) error{
	fusedev.Lookup:      (*fileSystem).lookup,
	fusedev.Getattr:     (*fileSystem).getattr,
	fusedev.Setattr:     (*fileSystem).setattr,
	fusedev.Readlink:    (*fileSystem).readlink,
	fusedev.Statfs:      (*fileSystem).statfs,
	fusedev.Symlink:     (*fileSystem).symlink,
	fusedev.Mknod:       (*fileSystem).mknod,
	fusedev.Mkdir:       (*fileSystem).mkdir,
	fusedev.Link:        (*fileSystem).link,
	fusedev.Unlink:      (*fileSystem).remove,
	fusedev.Rmdir:       (*fileSystem).remove,
	fusedev.Rename:      (*fileSystem).rename,
	fusedev.Rename2:     (*fileSystem).rename,
	fusedev.Opendir:     (*fileSystem).opendir,
	fusedev.Readdir:     (*fileSystem).readdir,
	fusedev.Releasedir:  (*fileSystem).releasedir,
	fusedev.Create:      (*fileSystem).create,
	fusedev.Open:        (*fileSystem).open,
	fusedev.Read:        (*fileSystem).read,
	fusedev.Write:       (*fileSystem).write,
	fusedev.Fallocate:   (*fileSystem).fallocate,
	fusedev.Lseek:       (*fileSystem).lseek,
	fusedev.Ioctl:       func(*fileSystem, *request, *node) error { return unix.ENOTTY },
	fusedev.Flush:       (*fileSystem).flush,
	fusedev.Release:     (*fileSystem).release,
	fusedev.Getlk:       (*fileSystem).getlk,
	fusedev.Setlk:       (*fileSystem).setlk,
	fusedev.Setlkw:      (*fileSystem).setlk,
	fusedev.Setxattr:    (*fileSystem).setxattr,
	fusedev.Getxattr:    (*fileSystem).getxattr,
	fusedev.Listxattr:   (*fileSystem).listxattr,
	fusedev.Removexattr: (*fileSystem).removexattr,
}

// Handle implements fusedev.Handler.
func (fs *fileSystem) Handle(r *request) {
	if int(r.Op()) >= len(operations) || operations[r.Op()] == nil {
		r.Fail(unix.ENOSYS)
		return
	}
	n := fs.find(inoOf(r.Node()))
	if n == nil {
		r.Fail(unix.ESTALE)
		return
	}
	err := operations[r.Op()](fs, r, n)
	if err == nil {
		return
	}
	errno, ok := errors.AsType[syscall.Errno](err)
	switch {
	case errno == unix.EINTR:
		errno = r.GaveUp()
	case !ok:
		fs.log.Error("a request failed", "opcode", r.Op(), "inode", n.ino, "error", err)
		errno = unix.EIO
	}
	r.Fail(errno)
}

// asCaller makes a change as the request's user. FUSE does not pass secondary groups and reading them is slow. The
// kernel has already checked permissions, so they are read only after a refusal, or if they decide the result.
func asCaller(r *request, groupsMatter bool, change func(fsop.User) error) error {
	user := fsop.User{UID: r.Uid, GID: r.Gid}
	if groupsMatter {
		user.Groups = r.Thread().Groups()
		return change(user)
	}
	err := change(user)
	if errors.Is(err, unix.EACCES) || errors.Is(err, unix.EPERM) {
		if user.Groups = r.Thread().Groups(); len(user.Groups) > 0 {
			return change(user)
		}
	}
	return err
}

// Revoke implements fsclient.Observer.
func (fs *fileSystem) Revoke(keys []fsop.Key) (pages bool) {
	var waits sync.WaitGroup
	for _, key := range keys {
		n := fs.find(key.Ino)
		if n == nil {
			continue
		}
		switch key.Kind {
		case fsop.KindAttr, fsop.KindAccess:
			fs.dropAttr(n)
			if n.mayBeRead() {
				waits.Go(func() { fs.drainLoose(n, revokeDrainLimit) })
			}
			pages = pages || n.mayGetPages()
		case fsop.KindName, fsop.KindListing:
			if names := n.namesUnder(key); len(names) > 0 {
				waits.Go(func() { fs.dropNames(n, key, names) })
			}
		}
	}
	waits.Wait()
	return pages
}

// Purge implements fsclient.Observer.
func (fs *fileSystem) Purge(keys []fsop.Key) {
	for _, key := range keys {
		if n := fs.find(key.Ino); n != nil && key.Kind == fsop.KindAttr {
			fs.purgeChanged(n)
		}
	}
}

// Extended implements fsclient.Observer. Each reply looks at its own lease.
func (*fileSystem) Extended(ident.Shard, clock.Instant) {}

// Ended implements fsclient.Observer. Timeouts end before their lease does, and pages are checked by version.
func (*fileSystem) Ended(ident.Shard) {}

func (fs *fileSystem) markBusy(n *node) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.busy[n] = struct{}{}
}

// sweep forgets what has expired, and checks the pages of open files, which may be mapped.
func (fs *fileSystem) sweep() {
	for clock.Sleep(fs.ctx, sweepEvery) == nil {
		now := leaseClock.Now()
		fs.mu.Lock()
		busy := slices.Collect(maps.Keys(fs.busy))
		clear(fs.processes)
		maps.DeleteFunc(fs.bounced, func(_ thread.ID, b bounce) bool { return now.Sub(b.at) > rememberBounceFor })
		fs.mu.Unlock()

		for _, n := range busy {
			n.mu.Lock()
			n.forgetExpiredNames(now)
			switch mapped := n.opens > 0 && n.hasPages(); {
			case mapped && !n.checking && (n.lease.Until() <= now || n.shown != n.inode.DataVersion):
				n.checking = true
				fs.background.Go(func() { fs.checkPages(n) })
			case !mapped && n.names == nil:
				fs.mu.Lock()
				delete(fs.busy, n)
				fs.mu.Unlock()
			}
			n.mu.Unlock()
		}
	}
}
