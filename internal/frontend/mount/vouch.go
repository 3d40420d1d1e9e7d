package mount

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// The kernel starts a timeout when the caller wakes, and a starved program may wake at any later time. So a real-time thread of
// the mount, the voucher, asks for a folder's attributes in the program's place, and only its reply has a timeout. No signal and
// no frozen cgroup stops a thread between that reply and the start of the timeout.

// RuleVouch is what keeps a folder's old attributes, and the names behind them, from a caller that stalls with its mount.
var RuleVouch = rule.Declare("only the mount's own thread gets a timeout on a folder's attributes")

const (
	// mostHeld bounds the folders that the voucher has open.
	mostHeld = 4096
	// spareDescriptors stay free in its table, for the runtime's, the root and the one that ends a name.
	spareDescriptors = 32
	// heldFor is how long it keeps one that is no longer used. Each is noted as used once a sweep at most.
	heldFor = 3 * sweepEvery
	// voucherPatience is how long a request waits for the voucher before it goes on without a timeout.
	voucherPatience = 50 * time.Millisecond
)

// vouching says who gets timeouts on the attributes of folders. It only ever falls.
type vouching = int32

const (
	vouchesNot  vouching = iota // programs get them, so the kernel keeps no name but a busy folder's
	vouchesLast                 // nobody gets them, until the names that the kernel has kept have expired
	vouches
)

// voucher has a thread that opens folders by their handles. That ends the timeout of a folder's name (fuse_get_dentry in
// fs/fuse/inode.c), so it keeps each descriptor while the folder is in use. They are on a mount of their own, which is in no tree.
type voucher struct {
	*selfCalls
	state   atomic.Int32 // a vouching
	calls   chan func()  // nil if there is no thread
	thread  int
	answers atomic.Pointer[vouchedReply] // for the call that the thread is making

	mu   sync.Mutex    // guards held, which only the thread changes
	held map[*node]int // descriptors in the thread's own table
	// Only the thread changes these. A handle needs the root.
	root    int
	hasRoot atomic.Bool
}

// vouchedReply answers the voucher's GETATTR of a folder.
type vouchedReply struct {
	dir    *node
	answer func(*request)
}

// start says why the mount cannot vouch, if it cannot. It may still have a thread then, to end what a predecessor has left.
func (v *voucher) start() error {
	if os.Geteuid() != 0 || v.withheld.Handles {
		return errors.New("the mount is not root's")
	}
	calls, started := make(chan func()), make(chan error)
	if err := thread.RunApart(calls); err != nil {
		return err
	}
	v.calls, v.held = calls, map[*node]int{}
	calls <- func() {
		v.thread = unix.Gettid()
		started <- thread.BecomeRealTime()
	}
	switch err := <-started; {
	case err != nil:
		return fmt.Errorf("the mount may not have a real-time thread: %w", err)
	case !v.conn.GivesTimeouts():
		return errors.New("the mount cannot set deadlines for its replies")
	case !thread.ID(v.thread).ShowsStack():
		return errors.New("the mount cannot read kernel stacks")
	}
	return nil
}

func (v *voucher) isOn() bool { return v.state.Load() == vouches && v.conn.GivesTimeouts() }

// do runs a call on the thread, and reports whether that was over before the end. If not, it may still be made.
func (v *voucher) do(end <-chan time.Time, call func()) bool {
	done := make(chan struct{})
	own := func() {
		v.ownCalls.Add(1)
		defer v.ownCalls.Add(-1)
		defer close(done)
		call()
	}
	for calls := v.calls; ; calls = nil {
		select {
		case calls <- own:
			continue
		case <-done:
			return true
		case <-end:
		case <-v.ctx.Done():
		}
		return false
	}
}

// open runs on the thread.
func (v *voucher) open(dir *node) (int, error) {
	if err := v.ctx.Err(); err != nil { // It must stay closed after stop.
		return 0, err
	} else if !v.hasRoot.Load() {
		if err := v.openRoot(); err != nil {
			return 0, err
		}
	}
	return unix.OpenByHandleAt(v.root, v.identity.Generation.fileHandle(v.conn, dir.id), unix.O_PATH|unix.O_CLOEXEC)
}

// openRoot runs on the thread, which lacks the device that a new mount takes. So it borrows a descriptor from the process.
func (v *voucher) openRoot() (err error) {
	lent, borrowed := make(chan opened), make(chan struct{})
	defer close(borrowed)
	go func() {
		root, err := v.conn.OpenRootApart()
		if lent <- (opened{root, err}); err == nil {
			<-borrowed
			_ = unix.Close(root)
		}
	}()
	root := <-lent
	if err = root.err; err == nil {
		v.root, err = unix.Open(pathOf(root.fd), unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	}
	if v.hasRoot.Store(err == nil); err != nil {
		return fmt.Errorf("open the root: %v", err) //nolint:errorlint // an ESTALE must not pass for the folder's
	}
	return nil
}

func (v *voucher) descriptorOf(dir *node) (fd int, held bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	fd, held = v.held[dir]
	return fd, held
}

// isFull reads the limit each time, since prlimit can change it.
func (v *voucher) isFull() bool {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It cannot fail.
	v.mu.Lock()
	defer v.mu.Unlock()
	return len(v.held) >= mostHeld || uint64(len(v.held)+spareDescriptors) >= limit.Cur
}

func (v *voucher) holds(dir *node) bool {
	_, held := v.descriptorOf(dir)
	return held
}

// vouch holds a folder that the kernel has, and reports whether it does. Unless answer is nil, it then asks for the folder's
// attributes, as sync tells statx. The kernel takes that reply for newer than those to earlier requests, so it discards their attributes.
func (v *voucher) vouch(dir *node, sync int, answer func(*request)) bool {
	if held := v.holds(dir); held && answer == nil || !held && v.isFull() {
		return held
	}
	return v.do(time.After(voucherPatience), func() {
		fd, held := v.descriptorOf(dir)
		if !held && v.isFull() { // Many calls may have queued.
			return
		} else if !held {
			var err error
			if fd, err = v.open(dir); err != nil {
				return
			}
			v.mu.Lock()
			v.held[dir] = fd
			v.mu.Unlock()
		}
		if answer != nil {
			beforeVouching(dir)
			v.answers.Store(&vouchedReply{dir, answer})
			defer v.answers.Store(nil)
			_, _ = v.sizeOf(fd, sync) // The next request tries again.
		}
	}) && v.holds(dir)
}

// beforeVouching lets a test make the voucher late.
var beforeVouching = func(*node) {}

// answer reports whether a GETATTR was the voucher's.
func (v *voucher) answer(r *request, dir *node) bool {
	reply := v.answers.Load()
	if reply == nil || reply.dir != dir || int(r.Pid) != v.thread {
		return false
	}
	reply.answer(r)
	return true
}

// expireName ends the timeout of a folder's name, wherever the kernel has that, and takes no lock. It fails only once the mount stops.
func (v *voucher) expireName(dir *node) error {
	for ; ; time.Sleep(pollEvery) {
		var err error
		if !v.do(nil, func() {
			var fd int
			if fd, err = v.open(dir); err == nil {
				_ = unix.Close(fd)
			}
		}) {
			return unix.EINTR
		} else if err == nil || errors.Is(err, unix.ESTALE) { // The kernel has let the folder go, or has it under no name.
			return nil
		}
	}
}

// release closes the folders that pick chooses, and the root with the last of them.
func (v *voucher) release(end <-chan time.Time, pick func(*node) bool) {
	v.do(end, func() { v.closeAll(pick) })
}

// closeAll runs on the thread.
func (v *voucher) closeAll(pick func(*node) bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for dir, fd := range v.held {
		if pick(dir) {
			delete(v.held, dir)
			_ = unix.Close(fd)
		}
	}
	if len(v.held) == 0 && v.hasRoot.Swap(false) {
		_ = unix.Close(v.root)
	}
}

func everyFolder(*node) bool { return true }

// stop lets the file system end with its last mount. It comes once the mount's context has ended.
func (v *voucher) stop() {
	if v.calls == nil {
		return
	}
	closed := make(chan struct{})
	select {
	case v.calls <- func() { v.closeAll(everyFolder); close(closed) }:
		<-closed
	case <-time.After(followWait): // The descriptors end with the process.
	}
}
