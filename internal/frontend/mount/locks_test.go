package mount_test

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// pester signals the calling goroutine's thread over and over, until the returned function is called.
func pester(signal unix.Signal) (stop func()) {
	runtime.LockOSThread()
	thread, stopped := unix.Gettid(), make(chan struct{})
	go func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(time.Millisecond):
				_ = unix.Tgkill(os.Getpid(), thread, signal)
			}
		}
	}()
	return func() {
		close(stopped)
		runtime.UnlockOSThread()
	}
}

func TestRangeLocks(t *testing.T) {
	a, b := twoMounts(t)
	first, second := a.open("db", os.O_RDWR|os.O_CREATE), b.open("db", os.O_RDWR)
	lock := func(file *os.File, command int, start int64) error {
		return unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: unix.F_WRLCK, Start: start, Len: 10})
	}
	must(t, lock(first, unix.F_SETLK, 0))
	wantError(t, lock(second, unix.F_SETLK, 5), unix.EAGAIN)
	must(t, lock(second, unix.F_SETLK, 10))
	conflict := unix.Flock_t{Type: unix.F_RDLCK}
	must(t, unix.FcntlFlock(second.Fd(), unix.F_GETLK, &conflict))
	wantEqual(t, "the conflict", conflict, unix.Flock_t{Type: unix.F_WRLCK, Len: 10})

	writeAt(t, first, 0, "locked")
	must(t, a.open("db", os.O_RDONLY).Close()) // any close gives up the process's locks
	must(t, lock(second, unix.F_SETLK, 0))
	wantEqual(t, "the holder's bytes", readAt(t, second, 0, 10), "locked")

	got := make(chan error)
	go func() {
		defer pester(unix.SIGURG)()
		got <- lock(first, unix.F_SETLKW, 0)
	}()
	select {
	case err := <-got:
		t.Fatalf("the wait for a held lock ended with %v", err)
	case <-time.After(200 * time.Millisecond):
	}
	must(t, second.Close())
	must(t, <-got)
}

func TestAFlockEndsWithItsHolder(t *testing.T) {
	a, b := twoMounts(t)
	held := a.open("lock", os.O_RDWR|os.O_CREATE)
	must(t, unix.Flock(int(held.Fd()), unix.LOCK_EX))
	holder := exec.Command("sh", "-c", "echo started; exec sleep 60")
	holder.ExtraFiles = []*os.File{held}
	output, err := holder.StdoutPipe()
	must(t, err)
	must(t, holder.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	must(t, err)
	must(t, held.Close())

	waiter := b.open("lock", os.O_RDONLY)
	wantError(t, unix.Flock(int(waiter.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
	must(t, holder.Process.Kill())
	must(t, unix.Flock(int(waiter.Fd()), unix.LOCK_EX))
	_ = holder.Wait() // it was killed
}

// closeSoon fails if close waits for something that the test is holding back.
func closeSoon(t *testing.T, file *os.File) {
	t.Helper()
	closed := make(chan error, 1)
	go func() { closed <- file.Close() }()
	select {
	case err := <-closed:
		must(t, err)
	case <-time.After(30 * time.Second):
		t.Error("close waits for a lock request")
	}
}

func TestCloseDoesNotWaitForABlockedLock(t *testing.T) {
	a, b := twoMounts(t)
	// A local disk is the model.
	local := folder{t: t, root: t.TempDir()}
	for _, on := range [][2]folder{{local, local}, {a, b}, {b, b}} {
		holder, waiter := on[0].open("db", os.O_RDWR|os.O_CREATE), on[1].open("db", os.O_RDWR)
		must(t, errors.Join(lockAll(holder, unix.F_OFD_SETLK), unix.Flock(int(holder.Fd()), unix.LOCK_EX)))
		got := make(chan error, 2)
		go func() { got <- lockAll(waiter, unix.F_SETLKW) }()
		go func() { got <- unix.Flock(int(waiter.Fd()), unix.LOCK_EX) }()
		time.Sleep(200 * time.Millisecond)
		closeSoon(t, on[1].open("db", os.O_RDWR))
		wantEqual(t, "the waits that ended early", len(got), 0)
		must(t, errors.Join(holder.Close(), <-got, <-got, waiter.Close()))
	}
}

func TestCloseDoesNotWaitForAnUnansweredLock(t *testing.T) {
	f := startFarm(t)
	locker, bystander := f.b.open("db", os.O_RDWR|os.O_CREATE), f.b.open("db", os.O_RDWR)
	f.fault(devcluster.Cut, "mount-1")
	got := make(chan error, 1)
	go func() { got <- unix.Flock(int(locker.Fd()), unix.LOCK_EX) }()
	time.Sleep(500 * time.Millisecond)
	closeSoon(t, bystander)
	f.fault(devcluster.Heal, "mount-1")
	must(t, <-got)
	wantError(t, unix.Flock(int(f.a.open("db", os.O_RDWR).Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EAGAIN)
}

// Nobody hears how the closes of an exit end. One that waited would take 5 s.
func TestAJobThatHasWrittenFilesExitsDuringACut(t *testing.T) {
	f := startFarm(t)
	job := exec.Command("bash", "-c", `for i in {1..40}; do exec {fd}>"$1/$i"; echo x >&$fd; done; echo; read -r`, "-", f.b.root)
	stdin, err := job.StdinPipe()
	must(t, err)
	stdout, err := job.StdoutPipe()
	must(t, errors.Join(err, job.Start()))
	_, err = stdout.Read(make([]byte, 1))
	must(t, err)
	f.fault(devcluster.Cut, "mount-1")
	time.Sleep(clock.LeaseTerm + time.Second)
	exited := make(chan error, 1)
	go func() { exited <- job.Wait() }()
	_, err = stdin.Write([]byte("\n"))
	must(t, err)
	select {
	case err := <-exited:
		must(t, err)
	case <-time.After(30 * time.Second):
		t.Error("the job has not gone")
	}
	f.fault(devcluster.Heal, "mount-1")
}

// Each close of the exit waits 6.2 s for its unlock.
func TestAJobWithUnsavedStoresCanBeKilledAsItExitsDuringACut(t *testing.T) {
	knownbug.Open(t, "K24", "the killed job has gone is false")
	needStores(t)
	f := startFarm(t)
	f.b.write("eight stores", "")
	job := f.b.startJob("eight stores")
	f.fault(devcluster.Cut, "mount-1")
	job.goOn()
	if !job.endsWithin(time.Second) {
		must(t, job.process.Kill())
	}
	ended := job.endsWithin(15 * time.Second)
	f.fault(devcluster.Heal, "mount-1")
	wantEqual(t, "whether the killed job has gone", ended, true)
}

func TestAJobThatHoldsLocksCanBeKilledDuringACut(t *testing.T) {
	f := startFarm(t)
	f.b.write("eight locks", "")
	job := f.b.startJob("eight locks")
	f.fault(devcluster.Cut, "mount-1")
	must(t, job.process.Kill())
	ended := job.endsWithin(15 * time.Second)
	f.fault(devcluster.Heal, "mount-1")
	wantEqual(t, "whether the killed job has gone", ended, true)
}

func TestClosingAnyDescriptorEndsAnFcntlLock(t *testing.T) {
	a, b := twoMounts(t)
	a.write("db", "")
	held := a.open("db", os.O_RDONLY)
	must(t, unix.FcntlFlock(held.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}))
	second, err := unix.FcntlInt(held.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	must(t, errors.Join(err, unix.Close(second)))
	must(t, lockAll(b.open("db", os.O_RDWR), unix.F_SETLK))
}

// It runs alone, since another test's child would keep the file open until its exec.
func TestCloseFreesALockThoughTheKernelStillReadsAhead(t *testing.T) {
	a, b := twoMounts(t)
	const size = 512 << 10
	for round := range 10 {
		name := fmt.Sprint(round)
		b.write(name, strings.Repeat("x", size))
		allowForks := withoutForks(t) // a child would keep the file open
		rival, held := a.open(name, os.O_RDONLY), a.open(name, os.O_RDONLY)
		must(t, unix.Flock(int(held.Fd()), unix.LOCK_SH))
		must(t, unix.Fadvise(int(held.Fd()), 0, size, unix.FADV_WILLNEED))
		must(t, held.Close())
		err := unix.Flock(int(rival.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if allowForks(); err != nil {
			t.Fatalf("round %d: after a close, the next lock gave %v", round, err)
		}
	}
}

func TestCloseFreesALockBeforeTheNextCallCanSeeIt(t *testing.T) {
	a, b := inNewFolder(t, startMount(t), startMount(t))
	must(t, a.open("db", os.O_RDWR|os.O_CREATE).Close())
	byRange := func(command int) func(*os.File, int16) error {
		return func(f *os.File, kind int16) error { return unix.FcntlFlock(f.Fd(), command, &unix.Flock_t{Type: kind}) }
	}
	flock := func(f *os.File, kind int16) error {
		how := map[int16]int{unix.F_RDLCK: unix.LOCK_SH, unix.F_WRLCK: unix.LOCK_EX, unix.F_UNLCK: unix.LOCK_UN}
		return unix.Flock(int(f.Fd()), how[kind]|unix.LOCK_NB)
	}
	ofd := byRange(unix.F_OFD_SETLK)
	for name, kind := range map[string]struct{ hold, want func(*os.File, int16) error }{
		"flock": {flock, flock}, "open-file": {ofd, ofd}, "fcntl": {byRange(unix.F_SETLK), ofd},
	} {
		for _, on := range []folder{a, b} {
			rival := on.open("db", os.O_RDWR)
			for round := range 50 {
				held := a.open("db", os.O_RDONLY)
				must(t, kind.hold(held, unix.F_RDLCK))
				if round == 0 {
					wantError(t, kind.want(rival, unix.F_WRLCK), unix.EAGAIN)
				}
				must(t, held.Close())
				if conflict := (unix.Flock_t{Type: unix.F_WRLCK}); round%2 == 1 {
					must(t, unix.FcntlFlock(rival.Fd(), unix.F_OFD_GETLK, &conflict))
					wantEqual(t, "the lock after close", conflict.Type, unix.F_UNLCK)
				}
				if err := kind.want(rival, unix.F_WRLCK); err != nil {
					t.Fatalf("round %d: after a close, a lock in place of the %s lock gave %v", round, name, err)
				}
				must(t, kind.want(rival, unix.F_UNLCK))
			}
			must(t, rival.Close())
		}
	}
}
