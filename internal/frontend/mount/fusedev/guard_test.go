package fusedev

import (
	"context"
	"log/slog"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/mount/shm"
)

// slowAbsence says that every name is absent for an hour, and stalls between deciding that and replying.
type slowAbsence struct {
	stall   atomic.Int64
	lookups atomic.Int32
}

func (*slowAbsence) Forget(NodeID, uint64) {}

func (*slowAbsence) Discard(*[NotesSize]byte)                 {}
func (*slowAbsence) Context(*[NotesSize]byte) context.Context { return context.Background() }

func newInbox(t *testing.T) *Inbox {
	file, err := shm.New("test")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	inbox, err := OpenInbox(file)
	if err != nil {
		t.Fatal(err)
	}
	return inbox
}

func (s *slowAbsence) Handle(r *Request) {
	switch r.Op() {
	case Getattr:
		r.Reply(Bytes(&fuse.AttrOut{Attr: fuse.Attr{Ino: 1, Mode: unix.S_IFDIR | 0o755, Nlink: 2}}))
	case Lookup:
		s.lookups.Add(1)
		var out fuse.EntryOut
		r.ReplyCached(Bytes(&out), func(deadline clock.Instant) bool {
			if out.EntryValid = 0; deadline != 0 {
				out.SetEntryTimeout(time.Hour)
				time.Sleep(time.Duration(s.stall.Load()))
			}
			return deadline != 0
		})
	default:
		r.Fail(unix.ENOSYS)
	}
}

func TestTheKernelRefusesLateTimeouts(t *testing.T) {
	if err := Available(); err != nil {
		t.Skipf("FUSE is not available: %v", err)
	}
	dir := t.TempDir()
	conn, err := Mount(Options{Dir: dir, Subtype: "test", Source: "test", Inbox: newInbox(t), Log: slog.Default()})
	if err != nil {
		t.Fatal(err)
	}
	fs, served := &slowAbsence{}, make(chan error)
	go func() { served <- conn.Serve(context.Background(), fs) }()
	defer func() {
		if _, err := conn.Unmount(); err != nil {
			t.Fatal(err)
		}
		if err := <-served; err != nil {
			t.Error(err)
		}
		conn.Close()
	}()
	// cached looks for a name five times from another process, and reports whether the kernel kept any answer.
	cached := func(name string, stall time.Duration) bool {
		fs.stall.Store(int64(stall))
		fs.lookups.Store(0)
		if err := exec.Command("sh", "-c", `for i in 1 2 3 4 5; do test ! -e "$0" || exit 1; done`, filepath.Join(dir, name)).Run(); err != nil {
			t.Fatal(err)
		}
		return fs.lookups.Load() < 5
	}

	if cached("late", 3*Lateness) {
		t.Error("the kernel kept a reply that came after its deadline")
	}
	if !cached("prompt", 0) {
		t.Error("the kernel kept no prompt reply")
	}
	defer RuleRefuseLateReplies.Omit()()
	if !cached("unguarded", 3*Lateness) {
		t.Error("the kernel refused a late reply without the guard")
	}
}

func TestTheGuardOutlastsItsRing(t *testing.T) {
	g, err := newGuard(new(atomic.Int64))
	if err != nil {
		t.Fatal(err)
	}
	defer g.close()
	for range 2 * 8 * 128 { // the ring has 8 events for each processor, in whole pages
		if err := g.advance(); err != nil {
			t.Fatal(err)
		}
		if err := unix.TimerfdSettime(g.timer, 0, &unix.ItimerSpec{Value: unix.Timespec{Nsec: 1}}, nil); err != nil {
			t.Fatal(err)
		}
		for start := time.Now(); g.fired.Load() == 0; {
			if time.Since(start) > 10*time.Second {
				t.Fatal("the poll completed somewhere else in the ring")
			}
		}
	}
}
