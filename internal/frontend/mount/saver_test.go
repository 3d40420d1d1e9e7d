package mount_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// startFrame opens a new file, and makes the writes that wait for their commits even with --save-on-close.
func (f folder) startFrame(name string, flags int) *os.File {
	file := f.open(name, os.O_CREATE|flags)
	add(f.t, file, "a")
	add(f.t, file, "b")
	return file
}

func add(t testing.TB, file *os.File, text string) {
	t.Helper()
	_, err := file.WriteString(text)
	must(t, err)
}

func (f folder) holdSaves() (release func()) {
	must(f.t, os.WriteFile(mount.HoldSaves(f.dir), nil, 0o644))
	release = func() { _ = os.Remove(mount.HoldSaves(f.dir)) }
	f.t.Cleanup(release)
	return release
}

// looks return how much of a file there is.
var looks = map[string]func(f folder, name string) int64{
	"stat": func(f folder, name string) int64 { return f.stat(name).Size },
	"a listing": func(f folder, name string) int64 {
		for _, other := range f.names(".") {
			f.stat(other)
		}
		return f.stat(name).Size
	},
	"read": func(f folder, name string) int64 {
		n, err := unix.Pread(int(f.open(name, os.O_RDONLY).Fd()), make([]byte, 100), 0)
		must(f.t, err)
		return int64(n)
	},
	"seek": func(f folder, name string) int64 {
		end, err := f.open(name, os.O_RDONLY).Seek(0, unix.SEEK_HOLE)
		must(f.t, err)
		return end
	},
	"a mapping": func(f folder, name string) int64 {
		pages, err := unix.Mmap(int(f.open(name, os.O_RDONLY).Fd()), 0, 100, unix.PROT_READ, unix.MAP_PRIVATE)
		must(f.t, err)
		defer func() { must(f.t, unix.Munmap(pages)) }()
		return int64(strings.IndexByte(string(pages), 0))
	},
	"an append": func(f folder, name string) int64 {
		add(f.t, f.open(name, os.O_WRONLY|os.O_APPEND), "!")
		text, err := os.ReadFile(f.path(name))
		must(f.t, err)
		return int64(strings.IndexByte(string(text), '!'))
	},
}

func TestAnUnsavedWriteShowsOnEveryMount(t *testing.T) {
	seenAndUnseen(t, func(t *testing.T, a, b folder) {
		for how, look := range looks {
			for where, f := range map[string]folder{" elsewhere": a, " here": b} {
				file := b.startFrame(how+where, os.O_WRONLY)
				f.stat(how + where)
				for _, piece := range []string{"c", "de", "f"} {
					add(t, file, piece)
				}
				wantEqual(t, "the length by "+how+where, look(f, how+where), 6)
			}
		}
	}, mount.RuleSaveAtOnce, mount.RulePromptSaves)
}

func TestWithoutWaitingAnUnsavedWriteIsNotRead(t *testing.T) {
	_, b := twoMounts(t, mount.RuleSaveAtOnce, mount.RulePromptSaves, mount.RuleAwaitUnsaved)
	defer b.holdSaves()()
	add(t, b.startFrame("frame", os.O_WRONLY), "c")
	wantEqual(t, "the length", looks["read"](b, "frame"), 2)
}

// Each seek would wait for ever if it waited for the writes, and so would the large write if it were saved at once.
func TestASeekToTheEndWaitsForNoUnsavedWrite(t *testing.T) {
	a, b := twoMounts(t, mount.RuleSaveAtOnce, mount.RulePromptSaves)
	release, want := b.holdSaves(), strings.Repeat("a", 128<<10)
	file := b.open("texture", os.O_CREATE|os.O_WRONLY)
	add(t, file, want)
	for _, piece := range []string{"b", "cd", "e"} {
		writeAt(t, file, 0, "a")
		end, err := file.Seek(0, io.SeekEnd)
		must(t, err)
		wantEqual(t, "the end", end, int64(len(want)))
		add(t, file, piece)
		want += piece
	}
	release()
	add(t, a.open("texture", os.O_WRONLY|os.O_APPEND), "!")
	end, err := file.Seek(0, io.SeekEnd)
	must(t, err)
	wantEqual(t, "the end after another mount's append", end, int64(len(want)+1))
	a.wantContent("texture", want+"!")
}

// Each of these would wait for ever if its write were answered early, since that could not be saved.
func TestSomeWritesAreSavedAtOnceWithSaveOnClose(t *testing.T) {
	a, b := twoMounts(t, mount.RuleSaveAtOnce, mount.RulePromptSaves)
	defer b.holdSaves()()
	add(t, b.startFrame("synced", os.O_WRONLY|os.O_SYNC), "c")
	a.wantContent("synced", "abc")

	_, err := unix.Pwritev2(int(b.startFrame("by flag", os.O_WRONLY).Fd()), [][]byte{[]byte("c")}, 2, unix.RWF_DSYNC)
	must(t, err)
	a.wantContent("by flag", "abc")

	file, follower := b.startFrame("followed", os.O_WRONLY), a.open("followed", os.O_RDONLY)
	add(t, file, "c")
	wantEqual(t, "the other kernel's size", kernelsSize(t, follower), 3)
}

func TestAnAsynchronousWriteIsNotTakenForItsThreadsNextCall(t *testing.T) {
	a, b := twoMounts(t, mount.RuleSaveAtOnce, mount.RulePromptSaves)
	defer b.holdSaves()()
	frame, pipe := b.startFrame("frame", os.O_WRONLY), make([]int, 2)
	must(t, unix.Pipe2(pipe, unix.O_CLOEXEC))
	defer unix.Close(pipe[1])
	room, err := unix.FcntlInt(uintptr(pipe[1]), unix.F_GETPIPE_SZ, 0)
	must(t, err)
	_, err = unix.Write(pipe[1], make([]byte, room))
	must(t, err)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	awaits, done := make(chan func() (int, error), 1), make(chan error, 1)
	go func() {
		_, err := (<-awaits)()
		done <- errors.Join(err, unix.Close(pipe[0]))
	}()
	await, err := submitAIO(asyncCall{fd: frame.Fd(), buffer: []byte("B"), offset: 1})
	must(t, err)
	awaits <- await
	_, _ = unix.Write(pipe[1], []byte("x")) // It sleeps until the other end is closed.
	must(t, <-done)
	a.wantContent("frame", "aB")
}

func TestChangesFollowTheUnsavedWritesBeforeThem(t *testing.T) {
	a, b := twoMounts(t, mount.RuleSaveAtOnce, mount.RulePromptSaves)
	file, then := b.startFrame("frame", os.O_WRONLY), time.Unix(1e9, 0)
	add(t, file, "cdef")
	must(t, file.Truncate(3))
	writeAt(t, file, 3, "gh")
	must(t, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 3, 1))
	for range 8 {
		writeAt(t, file, 0, "A")
	}
	must(t, os.Chtimes(b.path("frame"), then, then))
	must(t, file.Close())
	a.wantContent("frame", "Abc\x00h")
	wantEqual(t, "the time", a.stat("frame").Mtim.Sec, then.Unix())
}

func TestWhatSavesWritesHasThemOutliveTheirWorker(t *testing.T) {
	a, b := twoMounts(t, mount.RuleSaveAtOnce, mount.RulePromptSaves)
	for how, save := range map[string]func(*os.File) error{
		"close":  (*os.File).Close,
		"fsync":  (*os.File).Sync,
		"unlock": func(f *os.File) error { return unix.Flock(int(f.Fd()), unix.LOCK_UN) },
		"rename": func(f *os.File) error { return os.Rename(f.Name(), f.Name()+".exr") },
		"link":   func(f *os.File) error { return os.Link(f.Name(), f.Name()+".exr") },
	} {
		file, release := b.startFrame(how, os.O_WRONLY), b.holdSaves()
		must(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
		add(t, file, "c")
		var released atomic.Bool
		time.AfterFunc(100*time.Millisecond, func() { released.Store(true); release() })
		must(t, save(file))
		wantEqual(t, "whether the write was sent before the end of "+how, released.Load(), true)
	}
	a.wantContent("rename.exr", "abc")
}

// The mount makes no progress, so the other's look at the file breaks its lease.
func TestALostWriteFailsAllThatFollowsIt(t *testing.T) {
	a, b := withKeeper(t, mount.RuleSaveAtOnce, mount.RulePromptSaves)
	file := b.startFrame("draft", os.O_WRONLY)
	release := b.holdSaves()
	add(t, file, "lost")
	writeAt(t, file, 0, "also lost")
	a.wantContent("draft", "ab")
	release()
	for range 2 {
		wantError(t, file.Sync(), unix.EIO)
		_, err := file.WriteString("later")
		wantError(t, err, unix.EIO)
		wantError(t, file.Truncate(100), unix.EIO)
		wantEqual(t, "the size", b.stat("draft").Size, 2)
		b.crash()
	}
	wantError(t, file.Close(), unix.EIO)
	for range 2 {
		wantError(t, b.rename("draft", "frame"), unix.EIO)
		wantError(t, os.Link(b.path("draft"), b.path("frame")), unix.EIO)
		b.crash()
	}
	b.wantContent("draft", "ab")
	b.write("draft", "again")
	must(t, b.rename("draft", "frame"))
	a.wantContent("frame", "again")
}

func TestAFileThatWasRewrittenBeforeItsWriterLearntOfALossIsRenamed(t *testing.T) {
	a, b := withKeeper(t, mount.RuleSaveAtOnce, mount.RulePromptSaves)
	names, release := []string{"early", "late", "short"}, b.holdSaves()
	var files []*os.File
	for _, name := range names {
		file := b.startFrame(name, os.O_WRONLY)
		add(t, file, "lost")
		files = append(files, file)
	}
	var breaks errgroup.Group
	for _, name := range names {
		breaks.Go(func() error { _, err := os.ReadFile(a.path(name)); return err })
	}
	must(t, breaks.Wait())
	a.write("early", "again")
	release()
	for _, file := range files {
		wantError(t, file.Close(), unix.EIO)
	}
	must(t, b.rename("early", "early.exr"))
	b.wantContent("early.exr", "again")
	wantError(t, b.rename("late", "late.exr"), unix.EIO)
	a.write("late", "again")
	b.restart()
	must(t, b.rename("late", "late.exr"))
	wantError(t, b.rename("short", "short.exr"), unix.EIO)
}

func TestAFileThatWasRewrittenBeforeASuccessorLearntOfALossIsRenamed(t *testing.T) {
	a, b := withKeeper(t, mount.RuleSaveAtOnce, mount.RulePromptSaves)
	release := b.holdSaves()
	frame, short := b.startFrame("frame", os.O_WRONLY), b.startFrame("short", os.O_WRONLY)
	add(t, frame, "lost")
	add(t, short, "lost")
	var look errgroup.Group
	look.Go(func() error { _, err := os.ReadFile(a.path("short")); return err })
	a.write("frame", "again")
	must(t, look.Wait())
	must(t, unix.Kill(b.server, unix.SIGKILL))
	release()
	b.awaitServer(t)
	wantError(t, frame.Close(), unix.EIO)
	wantError(t, short.Close(), unix.EIO)
	must(t, b.rename("frame", "frame.exr"))
	b.wantContent("frame.exr", "again")
	wantError(t, b.rename("short", "short.exr"), unix.EIO)
}

func TestASuccessorTellsOfTheWritesThatAnEvictionHasLost(t *testing.T) {
	a, b := withKeeper(t, mount.RuleSaveAtOnce, mount.RulePromptSaves)
	operator, err := cluster.Admin(t.Context())
	host, unnamed := os.Hostname()
	must(t, errors.Join(err, unnamed))
	defer operator.Client.Close()
	worker := fmt.Sprint(host, ":", b.server) // Its successor has another name, and so is let in.
	frame, short := b.startFrame("frame", os.O_WRONLY), b.startFrame("short", os.O_WRONLY)
	release := b.holdSaves()
	add(t, frame, "lost")
	add(t, short, "lost")
	must(t, operator.Evict(t.Context(), worker))
	for _, err := b.statFresh(); !errors.Is(err, unix.EACCES); _, err = b.statFresh() {
		time.Sleep(50 * time.Millisecond)
	}
	release()
	wantError(t, frame.Close(), unix.EIO)
	wantError(t, short.Close(), unix.EIO)
	a.write("frame", "again")
	b.crash()
	must(t, operator.Admit(t.Context(), worker))
	b.wantContent("short", "ab")
	wantError(t, a.rename("short", "short.exr"), unix.EIO)
	must(t, b.rename("frame", "frame.exr"))
}

func TestASuccessorThatIsShutOutFromItsStartTellsOfLostWrites(t *testing.T) {
	own, start := withACLs(t, false)
	dir, err := os.MkdirTemp(scratch, "mnt-")
	self, unknown := os.Executable()
	must(t, errors.Join(err, unknown, os.Symlink(self, installedFor(dir))))
	rules := []*rule.Rule{mount.RuleSaveAtOnce, mount.RulePromptSaves}
	a, b := inNewFolder(t, start(), startChild(t, own, kept, dir, own.CredentialFile(creds.Client), rules))
	operator, err := own.Admin(t.Context())
	host, unnamed := os.Hostname()
	must(t, errors.Join(err, unnamed))
	defer operator.Client.Close()
	awaitAccess := func(f folder, granted bool) {
		for _, err := f.statFresh(); errors.Is(err, unix.EACCES) == granted; _, err = f.statFresh() {
			time.Sleep(50 * time.Millisecond)
		}
	}
	short := b.startFrame("short", os.O_WRONLY)
	release := b.holdSaves()
	add(t, short, "lost")
	must(t, operator.Evict(t.Context(), host))
	awaitAccess(b, false)
	time.Sleep(time.Second) // for the other nodes to hear of it
	b.crash()
	release()
	wantError(t, short.Close(), unix.EIO)
	must(t, operator.Admit(t.Context(), host))
	time.Sleep(time.Second)
	awaitAccess(a, true)
	awaitAccess(b, true)
	b.wantContent("short", "ab")
	wantError(t, a.rename("short", "short.exr"), unix.EIO)
}

// statFresh asks for a name that no cache knows.
func (f folder) statFresh() (os.FileInfo, error) { return os.Stat(f.path(fmt.Sprint(rand.Uint64()))) }

func TestUnsavedWritesOutliveTheServingProcess(t *testing.T) {
	a, b := withKeeper(t, mount.RuleSaveAtOnce, mount.RulePromptSaves)
	for how, replace := range map[string]func(){"crash": b.crash, "restart": b.restart} {
		file := b.startFrame(how, os.O_WRONLY)
		release := b.holdSaves()
		add(t, file, "cd")
		add(t, file, "ef")
		writeAt(t, file, 1, "BC")
		replace()
		release()
		must(t, file.Close())
		a.wantContent(how, "aBCdef")
	}
}

func TestEachUnsavedWriteIsMadeOnceThroughCrashes(t *testing.T) {
	a, b := withKeeper(t, mount.RuleSaveAtOnce)
	var writers errgroup.Group
	var over atomic.Bool
	var writes atomic.Int64
	log, frame := b.open("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND), b.open("frame", os.O_WRONLY|os.O_CREATE)
	var logged strings.Builder
	writers.Go(func() (err error) {
		for i := 0; err == nil && !over.Load(); i++ {
			_, err = fmt.Fprintln(io.MultiWriter(log, &logged), i)
			writes.Add(1)
		}
		return err
	})
	image := make([]byte, 64<<10)
	must(t, frame.Truncate(int64(len(image))))
	writers.Go(func() (err error) {
		for i := 0; err == nil && !over.Load(); i++ {
			offset, piece := rand.IntN(len(image)/2), randomText(byte(i), 1+rand.IntN(len(image)/2))
			copy(image[offset:], piece)
			_, err = frame.WriteAt([]byte(piece), int64(offset))
		}
		return err
	})
	for range 10 {
		before := writes.Load()
		eventually(t, "more is written", func() bool { return writes.Load() > before+50 })
		b.crash()
	}
	over.Store(true)
	must(t, errors.Join(writers.Wait(), log.Close(), frame.Close()))
	a.wantContent("log", logged.String())
	a.wantContent("frame", string(image))
}

func TestAMountThatStopsSavesItsWrites(t *testing.T) {
	a, b := twoMounts(t, mount.RuleSaveAtOnce, mount.RulePromptSaves)
	add(t, b.startFrame("frame", os.O_WRONLY), "c")
	b.signal(t, unix.SIGTERM)
	must(t, b.process.Wait())
	a.wantContent("frame", "abc")
}

func TestAQuotaLeavesAPrefixOfTheUnsavedWrites(t *testing.T) {
	_, c, a, shoal := ownCluster(t)
	a.mkdirs("show")
	shoal("project", "create", "/show")
	shoal("project", "quota", "/show", "--bytes", "1MiB")
	b := mountOf(t, c, mount.RuleSaveAtOnce, mount.RulePromptSaves, mount.RuleKeepPace) // It promises as much as after fast writes.
	file, release := b.startFrame("show/draft", os.O_WRONLY), b.holdSaves()
	add(t, file, "c")
	for range 8 {
		add(t, file, strings.Repeat("x", 256<<10))
	}
	writeAt(t, file, 0, "A") // This needs no room.
	release()
	wantError(t, file.Close(), unix.EDQUOT)
	wantError(t, b.rename("show/draft", "show/frame"), unix.EDQUOT)
	saved := int(a.stat("show/draft").Size) / (256 << 10)
	a.wantContent("show/draft", "abc"+strings.Repeat("x", min(saved, 3)*256<<10))
	wantError(t, b.rename("show/draft", "show/frame"), unix.EDQUOT)
	a.write("show/draft", "again")
	must(t, b.rename("show/draft", "show/frame"))
}

func TestAMappingFromBeforeAnUnsavedWriteShowsIt(t *testing.T) {
	needBacking(t)
	_, b := twoMounts(t, mount.RuleSaveAtOnce, mount.RulePromptSaves)
	file, text := b.startFrame("frame", os.O_WRONLY), "ab"
	view := b.mapShared("frame")
	for _, piece := range []string{"c", randomText(1, 2*pageBytes)} {
		release := b.holdSaves()
		add(t, file, piece)
		time.AfterFunc(100*time.Millisecond, release)
		text += piece
		must(t, errors.Join(checkView(view, text), file.Sync(), checkView(view, text)))
	}
}

func TestAMountThatSavesNothingSoonPromisesNothing(t *testing.T) {
	a, b := twoMounts(t, mount.RuleSaveAtOnce, mount.RulePromptSaves)
	file, release, piece := b.startFrame("frame", os.O_WRONLY), b.holdSaves(), strings.Repeat("x", 64<<10)
	var promised atomic.Int64
	var writer errgroup.Group
	writer.Go(func() (err error) {
		for ; err == nil && promised.Load() < 32; promised.Add(1) {
			_, err = file.WriteString(piece)
		}
		return err
	})
	eventually(t, "a write returns", func() bool { return promised.Load() > 0 })
	time.Sleep(time.Second)
	if pieces := promised.Load(); pieces > 2 {
		t.Errorf("%d pieces of 64 KiB have returned, and none is saved", pieces)
	}
	release()
	must(t, errors.Join(writer.Wait(), file.Close()))
	a.wantContent("frame", "ab"+strings.Repeat(piece, 32))
}

func TestAQuotaLeavesAPrefixOfPacedWrites(t *testing.T) {
	_, c, a, shoal := ownCluster(t)
	a.mkdirs("show")
	shoal("project", "create", "/show")
	shoal("project", "quota", "/show", "--bytes", "1MiB")
	b := mountOf(t, c, mount.RuleSaveAtOnce, mount.RulePromptSaves)
	file, saved, piece := b.startFrame("show/draft", os.O_WRONLY), strings.Repeat("s", 928<<10), strings.Repeat("x", 64<<10)
	add(t, file, saved)
	must(t, file.Sync())
	release := b.holdSaves()
	add(t, file, piece)
	add(t, file, piece)
	writeAt(t, file, 0, "A") // This needs no room.
	release()
	wantError(t, file.Close(), unix.EDQUOT)
	wantError(t, b.rename("show/draft", "show/frame"), unix.EDQUOT)
	a.wantContent("show/draft", "ab"+saved+piece)
	a.write("show/draft", "again")
	must(t, b.rename("show/draft", "show/frame"))
}
