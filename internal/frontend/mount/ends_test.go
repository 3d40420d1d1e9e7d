package mount_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// repeated makes a call again while it gives EINTR, as most libraries do.
func repeated(call func() (int, error)) (int, error) {
	for end := time.Now().Add(time.Minute); ; {
		if count, err := call(); !errors.Is(err, unix.EINTR) || time.Now().After(end) {
			return count, err
		}
	}
}

func appendByFlag(file *os.File, record string) (int, error) {
	return unix.Pwritev2(int(file.Fd()), [][]byte{[]byte(record)}, 0, unix.RWF_APPEND)
}

// overtakeAppend has a append to a log after b's kernel has chosen the offset of its own append. It returns the error of that.
func overtakeAppend(a, b folder) (log *os.File, _ error) {
	a.write("log", "old")
	log = b.open("log", os.O_WRONLY)
	finish := b.heldUp(mount.AtWrite, "3", func() error { _, err := appendByFlag(log, "OWN"); return err })
	writeAt(a.t, a.open("log", os.O_WRONLY), 3, "new")
	return log, finish()
}

func wantOvertakenAppendRefused(a, b folder) {
	log, err := overtakeAppend(a, b)
	wantError(a.t, err, unix.EINTR)
	a.wantContent("log", "oldnew")
	_, err = repeated(func() (int, error) { return appendByFlag(log, "OWN") })
	must(a.t, err)
	a.wantContent("log", "oldnewOWN")
}

func TestAnUnseenAppendThatIsOvertakenIsRefused(t *testing.T) {
	wantOvertakenAppendRefused(inNewFolder(t, startMount(t), startBoxed(t, mount.RuleNoGates)))
}

func TestWithoutItsRuleAnUnseenAppendThatIsOvertakenOverwrites(t *testing.T) {
	a, b := inNewFolder(t, startMount(t), startBoxed(t, mount.RuleNoGates, mount.RuleOldEnds))
	_, err := overtakeAppend(a, b)
	must(t, err)
	a.wantContent("log", "oldOWN")
}

// The kernel's size is too large, so the write lets go of the inode's lock. So does an append by flag if the size is raised within
// its call, which no test can stage, and its request is the same. Others then have the lock before the write is judged.
func TestAWriteThatHasLetGoOfTheLockKeepsItsOldEnd(t *testing.T) {
	needAsync(t)
	a, b := withKeeper(t, mount.RuleNoGates, mount.RuleNoStagedLapse)
	for name, meanwhile := range map[string]func(*os.File){
		"the mount": func(*os.File) {},
		"a write":   func(log *os.File) { writeAt(t, log, 0, "o") },
		"a chmod":   func(log *os.File) { must(t, log.Chmod(0o600)) },
		"a crash":   func(log *os.File) { b.crash(); writeAt(t, log, 0, "o") },
	} {
		a.write(name, "old")
		log := b.open(name, os.O_WRONLY|unix.O_DIRECT)
		must(t, log.Sync())
		call := asyncCall{fd: log.Fd(), buffer: []byte("OWN"), offset: 3}
		finish := b.heldUp(mount.AtWrite, "3", func() error { _, err := asyncWays["io_uring"].do(call); return err })
		writeAt(t, a.open(name, os.O_WRONLY), 3, "new")
		meanwhile(log)
		if err := finish(); !errors.Is(err, unix.EINTR) || string(a.content(name)) != "oldnew" {
			t.Errorf("after %s, the write gave %v and left %q", name, err, a.content(name))
		}
	}
}

// The write has let go of the inode's lock in the same way, and its thread is asleep in a call that writes to a full pipe.
func TestAWriteAtAnOldEndIsNotTakenForALaterCall(t *testing.T) {
	devtest.NeedLinux(t, 6, 18) // An older one may wait within io_submit, unless the descriptor has O_DIRECT.
	needAsync(t)
	a, b := twoMounts(t, mount.RuleNoGates, mount.RuleNoStagedLapse)
	source, err := os.Open(os.Args[0])
	must(t, err)
	defer source.Close()
	for name, later := range map[string]func(pipe int) (int, error){
		"write":    func(pipe int) (int, error) { return unix.Write(pipe, []byte("log")) },
		"sendfile": func(pipe int) (int, error) { return unix.Sendfile(pipe, int(source.Fd()), nil, 3) },
	} {
		a.write(name, "old")
		log := b.open(name, os.O_WRONLY)
		must(t, log.Sync())
		var pipe [2]int
		must(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
		room, err := unix.FcntlInt(uintptr(pipe[1]), unix.F_GETPIPE_SZ, 0)
		must(t, err)
		_, err = unix.Write(pipe[1], make([]byte, room))
		must(t, err)
		finish := b.heldUp(mount.AtWrite, "3", func() error {
			defer unix.Close(pipe[1])
			await, err := submitAIO(asyncCall{fd: log.Fd(), buffer: []byte("OWN"), offset: 3})
			if err != nil {
				return err
			}
			var reaper errgroup.Group
			reaper.Go(func() error { _, err := await(); return errors.Join(err, unix.Close(pipe[0])) })
			_, _ = repeated(func() (int, error) { return later(pipe[1]) }) // It ends with EPIPE.
			return reaper.Wait()
		})
		writeAt(t, a.open(name, os.O_WRONLY), 3, "new")
		if err := finish(); !errors.Is(err, unix.EINTR) || string(a.content(name)) != "oldnew" {
			t.Errorf("beside %s, the write gave %v and left %q", name, err, a.content(name))
		}
	}
}

// The mount gives up waiting for the thread that is to raise the kernel's size, so the append begins at the old end.
func TestAnUnseenAppendBeforeALateRaiseOverwritesNothing(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t, mount.RuleNoGates)
	a.write("log", "old")
	call := asyncCall{fd: b.open("log", os.O_WRONLY).Fd(), buffer: []byte("OWN"), flags: unix.RWF_APPEND}
	add := func() (int, error) { return asyncWays["io_uring"].do(call) }
	gate := mount.GatePath(b.dir, mount.AtRaise, "file")
	must(t, os.WriteFile(gate, nil, 0o644))
	t.Cleanup(func() { _ = os.Remove(gate) })
	writeAt(t, a.open("log", os.O_WRONLY), 3, "new")
	_, err := add()
	if must(t, os.Remove(gate)); errors.Is(err, unix.EINTR) {
		_, err = repeated(add)
	}
	must(t, err)
	a.wantContent("log", "oldnewOWN")
}

// Each write is under way when the serving process dies. Only the ledger says which of them may be an append.
func TestASuccessorJudgesUnseenWritesAsItsPredecessorWould(t *testing.T) {
	needAsync(t)
	a, b := withKeeper(t, mount.RuleNoGates)
	for name, c := range map[string]struct {
		call    asyncCall
		offset  string
		err     error
		content string
	}{
		"append": {asyncCall{flags: unix.RWF_APPEND}, "3", unix.EINTR, "oldnew"},
		"header": {asyncCall{}, "0", nil, "OWNnew"},
	} {
		a.write(name, "old")
		c.call.fd, c.call.buffer = b.open(name, os.O_WRONLY).Fd(), []byte("OWN")
		finish := b.heldUp(mount.AtWrite, c.offset, func() error { _, err := asyncWays["io_uring"].do(c.call); return err })
		writeAt(t, a.open(name, os.O_WRONLY), 3, "new")
		b.crash()
		wantError(t, finish(), c.err)
		a.wantContent(name, c.content)
	}
}

// The other mount adds as much as the first piece has, so the second piece begins at the file's end.
func TestNoPieceOfARefusedAppendLands(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t, mount.RuleNoGates)
	a.write("log", "")
	record := anonymous(t, fusedev.MaxIO+4096, unix.PROT_READ|unix.PROT_WRITE)
	call, other := asyncCall{fd: b.open("log", os.O_WRONLY).Fd(), buffer: record, flags: unix.RWF_APPEND}, strings.Repeat("n", fusedev.MaxIO)
	finish := b.heldUp(mount.AtWrite, "0", func() error { _, err := asyncWays["io_uring"].do(call); return err })
	writeAt(t, a.open("log", os.O_WRONLY), 0, other)
	wantError(t, finish(), unix.EINTR)
	a.wantContent("log", other)
}

// wantLoneRewrites has the only writer of each of some files write at its end just after a lapse, and then at that offset again.
func wantLoneRewrites(a, b folder, way asyncWay, files int, stillRaised bool) {
	again := strings.ToUpper(mount.AfterLapse)
	for i := range files {
		name := fmt.Sprint(i)
		file := b.open(name, os.O_RDWR|os.O_CREATE)
		if stillRaised {
			must(b.t, file.Sync())
		}
		for _, record := range []string{mount.AfterLapse, again} {
			_, err := way.do(asyncCall{fd: file.Fd(), buffer: []byte(record)})
			must(b.t, err)
		}
		a.wantContent(name, again)
	}
}

// The kernel takes the first write for an overwrite, so that write does not keep the inode's lock.
func TestALoneUnseenWriterCanRewriteItsEndAfterALapse(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t, mount.RuleNoStagedLapse, mount.RuleShortSettling)
	wantLoneRewrites(a, b, asyncWays["io_uring"], 10, true)
}

// The first write keeps the inode's lock, but the mount cannot know that. The second must not get the lock before the mount does.
func TestALoneUnseenWriterCanRewriteItsEndAsALapseEnds(t *testing.T) {
	needAsync(t)
	needRealTime(t)
	a, b := twoMounts(t, mount.RuleNoStagedLapse, mount.RuleShortSettling)
	wantLoneRewrites(a, b, asyncWays["AIO"], 100, false)
}

// A plain write at the raised size would send the same request.
func TestALoneUnseenAppendAtARaisedSizeIsMade(t *testing.T) {
	knownbug.Open(t, "A46", "interrupted system call")
	needAsync(t)
	_, b := twoMounts(t, mount.RuleNoStagedLapse)
	file := b.open("log", os.O_RDWR|os.O_CREATE)
	must(t, file.Sync())
	_, err := asyncWays["io_uring"].do(asyncCall{fd: file.Fd(), buffer: []byte(mount.AfterLapse), flags: unix.RWF_APPEND})
	must(t, err)
}

// Each call names a size that the file has had, and none is repeated.
func TestUnseenCallsThatRaceNoChangeAreNeverRefused(t *testing.T) {
	a, b := inNewFolder(t, startMount(t), startBoxed(t, mount.RuleShortSettling))
	for round := range 10 {
		name := fmt.Sprint(round)
		own, other := int(b.open(name, os.O_WRONLY|os.O_CREATE).Fd()), a.open(name, os.O_WRONLY)
		write := func(offset int64, data string) {
			t.Helper()
			_, err := unix.Pwrite(own, []byte(data), offset)
			must(t, err)
		}
		write(0, "....")
		write(4, "body")
		write(0, "head")
		writeAt(t, other, 8, "more")
		write(8, "MO")
		a.wantContent(name, "headbodyMOre")
		writeAt(t, other, 12, "tail")
		must(t, unix.Ftruncate(own, 12))
		must(t, other.Truncate(4))
		write(12, "far")
		a.wantContent(name, "head\x00\x00\x00\x00\x00\x00\x00\x00far")
	}
}

// Each write begins at what its kernel takes for the end. Go repeats one that is refused, and would hang after EAGAIN.
func TestProgramsInContainersRewriteOneFileWithNoError(t *testing.T) {
	a, b := inNewFolder(t, startBoxed(t), startBoxed(t))
	var writers errgroup.Group
	for _, f := range []folder{a, b} {
		writers.Go(func() (err error) {
			for i := 0; i < 100 && err == nil; i++ {
				err = os.WriteFile(f.path("stamp"), []byte("stamp"), 0o644)
			}
			return err
		})
	}
	must(t, writers.Wait())
	a.wantContent("stamp", "stamp")
}

// An AIO write that extends the file waits inside io_submit, where the mount can see it.
func TestAnAIOWriteAtTheEndThatIsOvertakenIsMade(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t, mount.RuleNoGates)
	for flags, want := range map[uint32]string{0: "oldOWN", unix.RWF_APPEND: "oldnewOWN"} {
		a.write(want, "old")
		call := asyncCall{fd: b.open(want, os.O_WRONLY|unix.O_DIRECT).Fd(), buffer: []byte("OWN"), offset: 3, flags: flags}
		finish := b.heldUp(mount.AtWrite, "3", func() error { _, err := asyncWays["AIO"].do(call); return err })
		writeAt(t, a.open(want, os.O_WRONLY), 3, "new")
		must(t, finish())
		a.wantContent(want, want)
	}
}

func TestAnUnseenTruncationToTheSameSizeClearsTheSetIDBit(t *testing.T) {
	a, b := inNewFolder(t, startMount(t), startBoxed(t))
	a.write("program", "code")
	must(t, unix.Chmod(a.path("program"), 0o4777))
	file, before := b.open("program", os.O_WRONLY), a.stat("program").Mtim
	must(t, as(present, present, nil, func() error { return file.Truncate(4) }))
	wantEqual(t, "the mode", a.stat("program").Mode&0o7777, 0o777)
	wantEqual(t, "whether the time has changed", a.stat("program").Mtim != before, true)
	a.wantContent("program", "code")
}

// The mount cannot take the inode's lock, so a repeat would be refused too.
func TestAMountThatCannotReachItselfAsksForNoRepeat(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t, fusedev.RuleMountAgain)
	b = b.detach()
	a.write("log", "old")
	call := asyncCall{fd: b.open("log", os.O_WRONLY).Fd(), buffer: []byte("OWN"), offset: 3}
	writeAt(t, a.open("log", os.O_WRONLY), 3, "new")
	_, err := repeated(func() (int, error) { return asyncWays["io_uring"].do(call) })
	wantError(t, err, unix.EBUSY)
	a.wantContent("log", "oldnew")
}

func needRealTime(t *testing.T) {
	var policy uint32
	must(t, thread.Unovertaken(func(thread.ID) error {
		attr, err := unix.SchedGetAttr(0, 0)
		if err == nil {
			policy = attr.Policy
		}
		return err
	}))
	if policy != unix.SCHED_FIFO {
		t.Skip("this process may not use real-time priority")
	}
}
