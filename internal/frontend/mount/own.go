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
func (calls *selfCalls) reopenRoot(flags int) (int, error) {
	root, err := calls.conn.OpenRoot()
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
func (calls *selfCalls) openOwn(n *node, flags int) (int, error) {
	ownTurns <- struct{}{}
	defer func() { <-ownTurns }()
	byName, abandon := openAside(func() (int, error) { return calls.openByName(n, flags) })
	defer abandon()
	select {
	case own := <-byName:
		return own.fd, own.err
	case <-time.After(followWait):
	}
	if own, err := calls.openByHandle(n, flags); errors.Is(err, unix.ESTALE) {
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
func (calls *selfCalls) openOwnAtOnce(n *node, flags int) (int, error) {
	ownTurns <- struct{}{}
	own, err := calls.openByHandle(n, flags)
	if <-ownTurns; err != nil {
		return calls.openOwn(n, flags)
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
func (calls *selfCalls) openByHandle(n *node, flags int) (int, error) {
	if calls.withheld.Handles {
		return 0, unix.EPERM
	}
	calls.ownCalls.Add(1)
	defer calls.ownCalls.Add(-1)
	root, err := calls.reopenRoot(unix.O_RDONLY | unix.O_DIRECTORY)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Close(root) }()
	return unix.OpenByHandleAt(root, calls.identity.Generation.fileHandle(calls.conn, n.id), flags|unix.O_CLOEXEC)
}

func (calls *selfCalls) openByName(n *node, flags int) (int, error) {
	calls.ownCalls.Add(1)
	defer calls.ownCalls.Add(-1)
	root, err := calls.conn.OpenRoot()
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Close(root) }()
	return unix.Openat(root, ownName+"/"+strconv.FormatUint(uint64(n.id), 10), flags|unix.O_CLOEXEC|unix.O_NOFOLLOW, 0)
}

// reachByID needs no lock. For a directory it fails with EPERM unless the mount is root's.
func (calls *selfCalls) reachByID(n *node) (int, error) {
	if !n.isDir {
		return calls.openOwn(n, unix.O_PATH)
	}
	if n.id == fusedev.RootID {
		return calls.conn.OpenRoot()
	}
	return calls.openByHandle(n, unix.O_PATH|unix.O_DIRECTORY)
}

// kernelStat returns the attributes that the kernel has of an inode.
func (calls *selfCalls) kernelStat(n *node) (stat unix.Statx_t, _ error) {
	own, err := calls.reachByID(n)
	if err != nil {
		return stat, err
	}
	defer func() { _ = unix.Close(own) }()
	err = unix.Statx(own, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &stat)
	return stat, err
}

func (calls *selfCalls) sizeOf(own, sync int) (uint64, error) {
	calls.ownCalls.Add(1)
	defer calls.ownCalls.Add(-1)
	var stat unix.Statx_t
	err := unix.Statx(own, "", unix.AT_EMPTY_PATH|sync, unix.STATX_SIZE, &stat)
	return stat.Size, err
}

// lockWaiters wait behind jobs' calls, which no signal ends. They lack the device, so that it is closed if the mount is killed.
var lockWaiters thread.Pool

// awaitInodeLock makes a call that takes the inode's lock in the kernel, and is then refused. It reports false if the
// kernel may have the inode, and the mount cannot reach it.
func (calls *selfCalls) awaitInodeLock(n *node) (locked bool) {
	shunned := calls.conn.ShunsDir.Load()
	own, err := calls.openOwn(n, unix.O_PATH)
	if err != nil {
		return errors.Is(err, unix.ENOENT)
	}
	defer func() { _ = unix.Close(own) }()
	calls.ownCalls.Add(1)
	defer calls.ownCalls.Add(-1)
	path := pathOf(own)
	lockWaiters.Do(func() { err = n.ends.queue(func() error { return unix.Removexattr(path, "system.shoal") }) })
	if errors.Is(err, unix.EROFS) && !shunned && !calls.client.Facts().ReadOnly { // programs may still write through a bind mount
		calls.conn.ShunsDir.Store(true)
		return calls.awaitInodeLock(n)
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
	case fs.gates.answerDropper(r):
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
		r.Reply(fusedev.Bytes(new(fs.entryOut(n, new(n.lastAttr()), unwanted)))) // a reply that set the size could block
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
	if fs.voucher.answer(r, n) || fs.answerPush(r, n) {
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
		fs.replyAttrs(r, n, &attr, unwanted)
	} else {
		fs.replyAttrs(r, n, &attr, current)
	}
}

func isDot(r *request) bool {
	_, name := fusedev.Parse[fuse.InHeader](r)
	return name[0] == '.'
}

// actFor comes before each use of a caller's memory. The page faults of that then end when the caller gives up, who could
// not be killed otherwise.
func (calls *selfCalls) actFor(r *request) (done func()) {
	runtime.LockOSThread()
	tid := thread.ID(unix.Gettid())
	calls.actingFor.Store(tid, r.Context())
	return func() {
		calls.actingFor.Delete(tid)
		runtime.UnlockOSThread()
	}
}

// fillContext returns the context of a fill, which actFor may have caused.
func (calls *selfCalls) fillContext(r *request) (context.Context, func()) {
	value, _ := calls.actingFor.Load(r.Thread())
	callers, ok := value.(context.Context)
	if !ok {
		return r.Context(), func() {}
	}
	ctx, cancel := context.WithCancel(r.Context())
	stop := context.AfterFunc(callers, cancel)
	return ctx, func() { stop(); cancel() }
}
