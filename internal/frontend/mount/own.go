package mount

import (
	"context"
	"errors"
	"math"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Some things that the mount needs of the kernel have no notification, so it makes calls on its own files. It finds them
// by node id in a folder that only it can see. It keeps no descriptor, which would stand in the way of umount.

const (
	ownFolder fusedev.NodeID = math.MaxUint64 - 1
	ownHandle                = math.MaxUint64
)

// ownName is too long to be anybody's file.
var ownName = strings.Repeat("-", fsop.MaxName+1)

var processID = os.Getpid()

// isOwn reports whether a request comes from a thread of this process.
func isOwn(r *request) bool { return r.Pid != 0 && unix.Tgkill(processID, int(r.Pid), 0) == nil }

func pathOf(fd int) string { return "/proc/self/fd/" + strconv.Itoa(fd) }

// reopenRoot is OpenRoot with other flags than O_PATH.
func (fs *selfCalls) reopenRoot(flags int) (int, error) {
	root, err := fs.conn.OpenRoot()
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Close(root) }()
	return unix.Openat(root, ".", flags|unix.O_CLOEXEC, 0)
}

// ownTurns bounds the threads that wait for this process's own answers. A lapse of all leases starts a task for each file.
var ownTurns = make(chan struct{}, 64)

// openOwn opens a file. While the kernel lacks the mount's own folder, the way there takes the root's lock, whose holder may
// be waiting for this very call. So that wait is bounded, and a handle, which takes no lock, comes next.
func (fs *selfCalls) openOwn(n *node, flags int) (int, error) {
	ownTurns <- struct{}{}
	defer func() { <-ownTurns }()
	byName, abandon := openAside(func() (int, error) { return fs.openByName(n, flags) })
	defer abandon()
	select {
	case own := <-byName:
		return own.fd, own.err
	case <-time.After(followWait):
	}
	if own, err := fs.openByHandle(n, flags); errors.Is(err, unix.ESTALE) {
		return 0, unix.ENOENT // the kernel does not have it
	} else if err == nil {
		return own, nil
	}
	select {
	case own := <-byName:
		return own.fd, own.err
	case <-time.After(followFor):
		return 0, unix.EDEADLK
	}
}

// openOwnAtOnce is openOwn for a lapse, which has no time for that wait.
func (fs *selfCalls) openOwnAtOnce(n *node, flags int) (int, error) {
	ownTurns <- struct{}{}
	own, err := fs.openByHandle(n, flags)
	if <-ownTurns; err != nil {
		return fs.openOwn(n, flags)
	}
	return own, nil
}

type opened struct {
	fd  int
	err error
}

// asideTurns bounds the threads of openAside, which stay after their callers have given up.
var asideTurns = make(chan struct{}, 1024)

// openAside begins an open that may block. After abandon, a descriptor that has not been received is closed.
func openAside(open func() (int, error)) (result <-chan opened, abandon func()) {
	done, abandoned := make(chan opened), make(chan struct{})
	go func() {
		select {
		case asideTurns <- struct{}{}:
		case <-abandoned:
			return
		}
		fd, err := open()
		<-asideTurns
		select {
		case done <- opened{fd, err}:
		case <-abandoned:
			if err == nil {
				_ = unix.Close(fd)
			}
		}
	}()
	return done, func() { close(abandoned) }
}

// openByHandle fails with EPERM unless the mount is root's, and with ESTALE if the kernel lacks the node.
func (fs *selfCalls) openByHandle(n *node, flags int) (int, error) {
	if fs.withheld.Handles {
		return 0, unix.EPERM
	}
	fs.ownCalls.Add(1)
	defer fs.ownCalls.Add(-1)
	root, err := fs.reopenRoot(unix.O_RDONLY | unix.O_DIRECTORY)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Close(root) }()
	return unix.OpenByHandleAt(root, fs.identity.Generation.fileHandle(fs.conn, n.id), flags|unix.O_CLOEXEC)
}

func (fs *selfCalls) openByName(n *node, flags int) (int, error) {
	fs.ownCalls.Add(1)
	defer fs.ownCalls.Add(-1)
	root, err := fs.conn.OpenRoot()
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Close(root) }()
	return unix.Openat(root, ownName+"/"+strconv.FormatUint(uint64(n.id), 10), flags|unix.O_CLOEXEC|unix.O_NOFOLLOW, 0)
}

// reachByID needs no lock. For a directory it fails with EPERM unless the mount is root's.
func (fs *selfCalls) reachByID(n *node) (int, error) {
	if !n.isDir {
		return fs.openOwn(n, unix.O_PATH)
	}
	if n.id == fusedev.RootID {
		return fs.conn.OpenRoot()
	}
	return fs.openByHandle(n, unix.O_PATH|unix.O_DIRECTORY)
}

// kernelStat returns the attributes that the kernel has of an inode.
func (fs *selfCalls) kernelStat(n *node) (stat unix.Statx_t, _ error) {
	own, err := fs.reachByID(n)
	if err != nil {
		return stat, err
	}
	defer func() { _ = unix.Close(own) }()
	err = unix.Statx(own, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &stat)
	return stat, err
}

func (fs *selfCalls) sizeOf(own, sync int) (uint64, error) {
	fs.ownCalls.Add(1)
	defer fs.ownCalls.Add(-1)
	var stat unix.Statx_t
	err := unix.Statx(own, "", unix.AT_EMPTY_PATH|sync, unix.STATX_SIZE, &stat)
	return stat.Size, err
}

// awaitInodeLock makes a call that takes the inode's lock in the kernel, and is then refused. It reports false if the
// kernel may have the inode, and the mount cannot reach it.
func (fs *selfCalls) awaitInodeLock(n *node) (locked bool) {
	shunned := fs.conn.ShunsDir.Load()
	own, err := fs.openOwn(n, unix.O_PATH)
	if err != nil {
		return errors.Is(err, unix.ENOENT)
	}
	defer func() { _ = unix.Close(own) }()
	fs.ownCalls.Add(1)
	defer fs.ownCalls.Add(-1)
	path := pathOf(own)
	err = n.ends.queue(func() error { return unix.Removexattr(path, "system.shoal") })
	if errors.Is(err, unix.EROFS) && !shunned && !fs.client.Facts().ReadOnly { // programs may still write through a bind mount
		fs.conn.ShunsDir.Store(true)
		return fs.awaitInodeLock(n)
	}
	return errors.Is(err, unix.EOPNOTSUPP)
}

// answerOwn answers the requests of those calls, none of which may wait for the cluster or for a size. It reports
// whether the request was one.
func (fs *fileSystem) answerOwn(r *request) bool {
	switch op := r.Op(); {
	case op == fusedev.Read && handleID(r) == ownHandle:
		r.Fail(unix.EIO)
	case (op == fusedev.Release || op == fusedev.Flush) && handleID(r) == ownHandle:
		r.Reply(nil)
	case fs.ownCalls.Load() > 0 && (op == fusedev.Lookup || op == fusedev.Getattr || op == fusedev.Open) && isOwn(r) && !fs.isMover(r):
		fs.answerOwnCall(r)
	case r.Node() == ownFolder && op == fusedev.Getxattr:
		r.Fail(unix.ENODATA)
	case r.Node() == ownFolder:
		r.Fail(unix.ENOENT)
	default:
		return false
	}
	return true
}

func (fs *fileSystem) answerOwnCall(r *request) {
	folder := fuse.Attr{Ino: uint64(ownFolder), Mode: unix.S_IFDIR | 0o111, Nlink: 2}
	switch op := r.Op(); {
	case op == fusedev.Open:
		r.Reply(fusedev.Bytes(&fuse.OpenOut{Fh: ownHandle, OpenFlags: fuse.FOPEN_DIRECT_IO | fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH}))
	case op == fusedev.Lookup && isDot(r):
		r.Fail(unix.ESTALE)
	case op == fusedev.Lookup && r.Node() == fusedev.RootID:
		out := fuse.EntryOut{NodeId: uint64(ownFolder), Attr: folder}
		out.SetEntryTimeout(forever) // so that no later call needs the root's lock
		out.SetAttrTimeout(forever)
		r.Reply(fusedev.Bytes(&out))
	case op == fusedev.Lookup:
		_, rest := fusedev.Parse[fuse.InHeader](r)
		name, _ := fusedev.CutName(rest)
		id, _ := strconv.ParseUint(name, 10, 64)
		n := fs.referenceAgain(fusedev.NodeID(id))
		if n == nil {
			r.Fail(unix.ENOENT)
			return
		}
		_ = fs.conn.DropAttr(n.id) // a reply that set the size could block
		r.Reply(fusedev.Bytes(new(fs.identity.Generation.entry(n.id, new(n.lastAttr())))))
	case r.Node() == ownFolder:
		r.Reply(fusedev.Bytes(&fuse.AttrOut{Attr: folder}))
	default:
		fs.answerOwnGetattr(r, fs.node(r.Node()))
	}
}

// answerOwnGetattr sets no size but a dictated one. Any other call may be holding back the fills that a new size waits for.
func (fs *fileSystem) answerOwnGetattr(r *request, n *node) {
	if n == nil {
		r.Fail(unix.ESTALE)
		return
	}
	if fs.answerPush(r, n) {
		return
	}
	n.mu.Lock()
	attr, sets := n.inode.Attr, n.dictates(int(r.Pid))
	attr.Size = n.size.Newest()
	attr.Nlink += uint32(n.unlinking.Load())
	n.mu.Unlock()
	if n.isDir {
		attr.Mode |= unix.S_IFDIR // the root may not have been seen yet
	}
	if n.isDir || !sets {
		_ = fs.conn.DropAttr(n.id)
	}
	r.Reply(fusedev.Bytes(&fuse.AttrOut{Attr: kernelAttr(&attr)}))
}

func isDot(r *request) bool {
	_, name := fusedev.Parse[fuse.InHeader](r)
	return name[0] == '.'
}

// actFor comes before each use of a caller's memory. The page faults of that then end when the caller gives up, who could
// not be killed otherwise.
func (fs *selfCalls) actFor(r *request) (done func()) {
	runtime.LockOSThread()
	self := thread.ID(unix.Gettid())
	fs.actingFor.Store(self, r.Context())
	return func() {
		fs.actingFor.Delete(self)
		runtime.UnlockOSThread()
	}
}

// fillContext returns the context of a fill, which actFor may have caused.
func (fs *selfCalls) fillContext(r *request) (context.Context, func()) {
	value, _ := fs.actingFor.Load(r.Thread())
	callers, ok := value.(context.Context)
	if !ok {
		return r.Context(), func() {}
	}
	ctx, cancel := context.WithCancel(r.Context())
	stop := context.AfterFunc(callers, cancel)
	return ctx, func() { stop(); cancel() }
}
