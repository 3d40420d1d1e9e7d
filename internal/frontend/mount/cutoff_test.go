package mount_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// startJobs gives each job a file of old bytes, on the mount that is to be cut off.
func (f farm) startJobs(names ...string) (started []*job) {
	for _, name := range names {
		f.a.write(name, strings.Repeat("o", jobFileSize))
		started = append(started, f.b.startJob(name))
	}
	return started
}

// The kernel sends no interrupt for any of the requests that these jobs wait for.
func TestKilledJobsEndAndTheirWritesNeverLand(t *testing.T) {
	needStores(t)
	needAsync(t)
	f := startFarm(t)
	jobs := f.startJobs("AIO read", "AIO write", "io_uring write", "io_uring growth", "write behind a fault", "store and unlock")
	f.fault(devcluster.Cut, "mount-1")
	for _, j := range jobs[:4] {
		j.goOn()
	}
	time.Sleep(clock.LeaseTerm)
	for _, j := range jobs[4:] {
		j.goOn()
	}
	time.Sleep(1500 * time.Millisecond)
	for _, j := range jobs {
		_ = j.process.Kill() // the read may have been answered
	}
	for _, j := range jobs {
		if !j.endsWithin(30 * time.Second) {
			t.Errorf("a job outlives SIGKILL in its %s", j.name)
			continue
		}
		f.a.write(j.name, "rerun")
	}
	f.fault(devcluster.Heal, "mount-1")
	f.b.write("later", "")
	time.Sleep(2 * time.Second)
	for _, j := range jobs {
		f.a.wantContent(j.name, "rerun")
	}
}

// The mount that serves the read stores into the mapping, and so waits for the one that is cut off.
func TestAJobThatReadsIntoAnotherMountsMappingCanBeKilled(t *testing.T) {
	needStores(t)
	f := startFarm(t)
	f.a.write("input", strings.Repeat("i", jobFileSize))
	must(t, os.Symlink(f.a.path("input"), f.a.path("source")))
	var jobs []*job
	for i := range 6 {
		f.a.write(fmt.Sprint(i), strings.Repeat("o", jobFileSize))
		jobs = append(jobs, f.b.startJobOn("read into a mapping", fmt.Sprint(i)))
	}
	for _, j := range jobs {
		j.goOn()
	}
	f.fault(devcluster.Cut, "mount-1")
	defer f.fault(devcluster.Heal, "mount-1")
	time.Sleep(clock.LeaseTerm + time.Second)
	for _, j := range jobs {
		_ = j.process.Kill()
	}
	for _, j := range jobs {
		wantEqual(t, "whether the job has ended", j.endsWithin(30*time.Second), true)
	}
}

// lostWithoutError has a job finish with its stores during a cut in which another mount takes the file.
func lostWithoutError(t *testing.T, name string) bool { return startFarm(t).losesWithoutError(name) }

func (f farm) losesWithoutError(name string) bool {
	t, j := f.t, f.startJobs(name)[0]
	f.fault(devcluster.Cut, "mount-1")
	j.goOn()
	time.Sleep(clock.LeaseTerm)
	stored := readAt(t, f.a.open(name, os.O_RDONLY), 0, 4) == "new."
	f.fault(devcluster.Heal, "mount-1")
	return <-j.ended == nil && !stored
}

func TestCloseConfirmsNoLostStore(t *testing.T) {
	needStores(t)
	wantEqual(t, "whether stores were lost with no error", lostWithoutError(t, "store and close"), false)
}

// No page can be written back during a truncation, so a drop stops at the dirty one.
func TestALapseDropsThePagesBehindADirtyOne(t *testing.T) {
	needStores(t)
	f := startFarm(t)
	j := f.startJobs("store and truncate")[0]
	f.fault(devcluster.Cut, "mount-1")
	j.goOn()
	writeAt(t, f.a.open(j.name, os.O_WRONLY), 5000, "n")
	time.Sleep(time.Second)
	j.goOn()
	time.Sleep(500 * time.Millisecond)
	f.fault(devcluster.Heal, "mount-1")
	must(t, <-j.ended)
}

func TestALapseDropsThousandsOfDirtyPagesDuringATruncation(t *testing.T) {
	needStores(t)
	wantNoOldPageInATruncation(t, func(*os.File, []byte) error { return nil })
}

func wantNoOldPageInATruncation(t *testing.T, beforeStores func(*os.File, []byte) error) {
	f := startFarm(t)
	const pages, page = 2048, 4096
	f.a.write("file", strings.Repeat("o", pages*page))
	file, view := f.b.mapFile("file", os.O_RDWR, pages*page)
	must(t, beforeStores(file, view))
	for i := range pages {
		poke(t, view, i*page, "s")
	}
	f.fault(devcluster.Cut, "mount-1")
	go func() { _ = file.Truncate(2 * pages * page) }()
	f.a.write("file", strings.Repeat("n", pages*page))
	var stale atomic.Int32
	var looks sync.WaitGroup
	for i := 0; i < pages; i += pages / 32 {
		looks.Go(func() {
			if peek(view, i*page+1) == "o" {
				stale.Add(1)
			}
		})
	}
	time.Sleep(time.Second)
	f.fault(devcluster.Heal, "mount-1")
	looks.Wait()
	wantEqual(t, "the pages with old bytes", stale.Load(), 0)
}

// The mount's way to its own files leads through the root, whose lock a mkdir holds while it waits for the cluster.
func TestALapseDoesNotWaitForTheRootsLock(t *testing.T) {
	needStores(t)
	f := startFarm(t)
	f.a.write("file", "old")
	f.a.write("log", "old")
	dir, err := os.MkdirTemp(scratch, "mnt-")
	must(t, err)
	b := folder{startMountWith(t, f.Cluster, dir, f.CredentialFile(creds.Client), mount.RuleHandles), t, dir}
	_, view := b.mapFile("file", os.O_RDWR, 3)
	b.open("log", os.O_WRONLY|os.O_APPEND)
	log := b.open("log", os.O_RDONLY)
	wantEqual(t, "the mapped byte", peek(view, 0), "o")
	f.fault(devcluster.Pause, "nodes")
	made := make(chan error, 1)
	go func() { made <- unix.Mkdir(b.path("new"), 0o755) }()
	time.Sleep(2 * clock.LeaseTerm)
	resident, size := isResident(t, view), kernelsSize(t, log)
	f.fault(devcluster.Resume, "nodes")
	must(t, <-made)
	wantEqual(t, "whether the page outlived its lease", resident, false)
	wantEqual(t, "whether the log's size did", size == 3, false)
}

func TestALapseHidesNoAppendAndLeavesNoWrongSize(t *testing.T) {
	f := startFarm(t)
	for _, name := range []string{"followed", "log", "source"} {
		f.a.write(name, "old")
	}
	f.b.open("followed", os.O_WRONLY|os.O_APPEND)
	_, view := f.b.mapFile("followed", os.O_RDONLY, 1<<20)
	log, source := f.b.open("log", os.O_WRONLY|os.O_APPEND), f.b.open("source", os.O_RDONLY)
	f.fault(devcluster.Cut, "mount-1")
	writeAt(t, f.a.open("followed", os.O_WRONLY), 100_000, "n")
	time.Sleep(time.Second)
	seen, logged := make(chan string, 1), make(chan error, 1)
	go func() { seen <- peek(view, 100_000) }()
	go func() { _, err := log.WriteString("new"); logged <- err }()
	time.Sleep(300 * time.Millisecond)
	f.fault(devcluster.Heal, "mount-1")

	wantEqual(t, "the byte that was appended during the cut", <-seen, "n")
	must(t, <-logged)
	offset, err := log.Seek(0, io.SeekCurrent)
	must(t, err)
	wantEqual(t, "the offset after an append during the cut", offset, 6)
	for left := 0; left != 3; time.Sleep(50 * time.Millisecond) { // which asks the mount nothing
		left, err = unix.IoctlGetInt(int(source.Fd()), unix.TIOCINQ)
		must(t, errors.Join(err, f.ctx.Err()))
	}
}

// The kernel checks an append against the program's limit before it asks, at an offset that is its own size.
func TestALapseSparesAnAppenderThatDidNotOpenAsOne(t *testing.T) {
	f := startFarm(t)
	var logs []*os.File
	for name, flags := range map[string]int{"written": os.O_WRONLY, "read too": os.O_RDWR} {
		log := f.b.open(name, flags|os.O_CREATE)
		f.b.open(name, os.O_RDONLY)
		_, err := unix.FcntlInt(log.Fd(), unix.F_SETFL, unix.O_APPEND)
		if must(t, err); flags == os.O_RDWR {
			_, err = log.WriteString("first")
			must(t, err)
		}
		logs = append(logs, log)
	}
	f.fault(devcluster.Cut, "mount-1")
	defer f.fault(devcluster.Heal, "mount-1")
	for _, log := range logs {
		eventually(t, "the size is raised", func() bool { return kernelsSize(t, log) > 5 })
		wantEqual(t, "whether an append would pass a limit of 1 GiB", kernelsSize(t, log) > 1<<30, false)
	}
}

// Programs do not expect EINTR from msync, and would take their stores for saved or lost.
func TestASyncOutlastsASignalThatIsHandled(t *testing.T) {
	needStores(t)
	f := startFarm(t)
	j := f.startJobs("store and sync")[0]
	f.fault(devcluster.Cut, "mount-1")
	j.goOn()
	time.Sleep(clock.LeaseTerm + 3*time.Second)
	f.fault(devcluster.Heal, "mount-1")
	must(t, <-j.ended)
	wantEqual(t, "the stored bytes", readAt(t, f.a.open(j.name, os.O_RDONLY), 0, 4), "new.")
}

// The kernel makes EFAULT of any error for a fault within a call.
func TestAFaultOutlastsASignalThatIsHandled(t *testing.T) {
	needStores(t)
	f := startFarm(t)
	j := f.startJobs("copy at random")[0]
	f.fault(devcluster.Cut, "mount-1")
	j.goOn()
	time.Sleep(8 * time.Second) // the kernel asks several times
	f.fault(devcluster.Heal, "mount-1")
	must(t, <-j.ended)
}

func TestALostLockLetsNoDescriptorChangeTheFile(t *testing.T) {
	needStores(t)
	f := startFarm(t)
	f.a.write("file", "first")
	f.a.write("unmapped", "texture")
	unmapped := f.b.open("unmapped", os.O_RDWR)
	must(t, unix.Flock(int(f.b.open("unmapped", os.O_WRONLY).Fd()), unix.LOCK_EX)) // Beside one that can read, no page is filled.
	other, reader := f.b.open("file", os.O_WRONLY), f.b.open("file", os.O_RDONLY)
	_, view := f.b.mapFile("file", os.O_RDWR, 5)
	must(t, unix.Flock(int(f.b.open("file", os.O_RDONLY).Fd()), unix.LOCK_EX))
	f.fault(devcluster.Cut, "mount-1")
	rival := f.a.open("file", os.O_RDWR)
	must(t, unix.Flock(int(rival.Fd()), unix.LOCK_EX))
	writeAt(t, rival, 0, "rival")
	must(t, unix.Flock(int(f.a.open("unmapped", os.O_RDONLY).Fd()), unix.LOCK_EX))
	f.fault(devcluster.Heal, "mount-1")
	_, err := unmapped.WriteString("stale")
	wantError(t, err, unix.EIO)
	_, texture := f.b.mapFile("unmapped", os.O_RDONLY, 1)
	wantEqual(t, "another job's mapping of a file that the holder has not mapped", peek(texture, 0), "t")
	for range 2 {
		_, err := other.WriteAt([]byte("stale"), 0)
		wantError(t, err, unix.EIO)
		wantError(t, copyMemory(view, []byte("stale")), unix.EFAULT)
		wantError(t, other.Chmod(0o600), unix.EIO)
		wantError(t, unix.Fsetxattr(int(other.Fd()), "user.done", nil, 0), unix.EIO)
		must(t, os.Chmod(f.b.path("file"), 0o644))
		wantEqual(t, "what a reader without a lock gets", readAt(t, reader, 0, 5), "rival")
		end, err := reader.Seek(0, io.SeekEnd)
		must(t, err)
		wantEqual(t, "the end", end, 5)
		f.fault(devcluster.Crash, "mount-1")
	}
}

// The mount would not see a store to a page that is there already, and would have no lease to write it back under.
func TestALaterJobGetsNoPageWhoseStoresWouldBeLost(t *testing.T) {
	needStores(t)
	f := startFarm(t)
	f.a.write("file", "first")
	lost := f.b.open("file", os.O_RDWR)
	must(t, unix.Flock(int(f.b.open("file", os.O_WRONLY).Fd()), unix.LOCK_EX)) // Beside one that can read, no page is filled.
	f.fault(devcluster.Cut, "mount-1")
	must(t, unix.Flock(int(f.a.open("file", os.O_RDONLY).Fd()), unix.LOCK_EX))
	f.fault(devcluster.Heal, "mount-1")
	_, err := lost.WriteString("stale")
	wantError(t, err, unix.EIO)
	_, read := f.b.mapFile("file", os.O_RDONLY, 5)
	wantEqual(t, "a reader's byte while only the old holder could store", peek(read, 0), "f")
	f.b.mapFile("file", os.O_RDWR, 5)
	wantEqual(t, "that byte once a later job could", peek(read, 0), busError)
}

func TestALostLockBindsNoLaterJob(t *testing.T) {
	knownbug.Open(t, "L25", "file: input/output error")
	f := startFarm(t)
	f.a.write("file", "first")
	lost := f.b.open("file", os.O_RDWR)
	must(t, unix.Flock(int(lost.Fd()), unix.LOCK_EX))
	f.fault(devcluster.Cut, "mount-1")
	must(t, unix.Flock(int(f.a.open("file", os.O_RDONLY).Fd()), unix.LOCK_EX))
	f.fault(devcluster.Heal, "mount-1")
	_, err := lost.WriteString("stale")
	wantError(t, err, unix.EIO)
	must(t, f.b.open("file", os.O_RDWR).Chmod(0o600))
}

// The two mounts share an index under locks, as SQLite does in WAL mode.
func TestStoresThatAreLostUnderALockSpoilItsFile(t *testing.T) {
	needStores(t)
	f := startFarm(t)
	lock := func(file *os.File, kind int16, at int64) error {
		return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: at, Len: 1})
	}
	const member, writer = 0, 1
	files, views := map[string]*os.File{}, map[string][]byte{}
	for _, name := range []string{"idle", "busy"} {
		f.a.write(name, "old")
		files[name], views[name] = f.a.mapFile(name, os.O_RDWR, 3)
		file, view := f.b.mapFile(name, os.O_RDWR, 3)
		must(t, errors.Join(lock(files[name], unix.F_RDLCK, member), lock(file, unix.F_RDLCK, member), lock(file, unix.F_WRLCK, writer)))
		if poke(t, view, 0, "new"); name == "idle" {
			must(t, lock(file, unix.F_UNLCK, writer))
			peek(view, 0)
		}
	}
	f.fault(devcluster.Cut, "mount-1")
	defer f.fault(devcluster.Heal, "mount-1")
	wantEqual(t, "what was stored before an unlock", peek(views["idle"], 0), "n")
	wantEqual(t, "what was being stored", peek(views["busy"], 0), busError)

	writeAt(t, files["busy"], 0, "own")
	newcomer := f.a.open("busy", os.O_RDWR)
	wantError(t, lock(newcomer, unix.F_WRLCK, member), unix.EAGAIN)
	must(t, errors.Join(lock(files["busy"], unix.F_UNLCK, member), lock(newcomer, unix.F_WRLCK, member)))
	wantEqual(t, "a mapped byte once all earlier locks are gone", peek(views["busy"], 1), "w")
}

// The mount cannot see the flag, and the kernel takes the offset from a size that the lapse has raised.
func TestAnUnseenAppendInACutLandsAtTheEnd(t *testing.T) {
	needAsync(t)
	f := startFarm(t)
	names := []string{"alone", "beside an appender"}
	var logs []*os.File
	for _, name := range names {
		f.a.write(name, "one")
		logs = append(logs, f.b.open(name, os.O_RDWR))
	}
	f.b.open(names[1], os.O_WRONLY|os.O_APPEND)
	f.fault(devcluster.Cut, "mount-1")
	time.Sleep(clock.LeaseTerm + 500*time.Millisecond)
	appended := make(chan error)
	for _, log := range logs {
		go func() {
			_, err := repeated(func() (int, error) {
				return asyncWays["io_uring"].do(asyncCall{fd: log.Fd(), buffer: []byte("two"), flags: unix.RWF_APPEND})
			})
			appended <- err
		}()
	}
	time.Sleep(300 * time.Millisecond)
	f.fault(devcluster.Heal, "mount-1")
	must(t, errors.Join(<-appended, <-appended))
	for _, name := range names {
		f.a.wantContent(name, "onetwo")
	}
}

func TestAnUnseenWriteLongAfterACutLandsAtItsOffset(t *testing.T) {
	needAsync(t)
	f := startFarm(t)
	tiles := f.b.open("tiles", os.O_WRONLY|os.O_CREATE)
	f.b.open("tiles", os.O_RDONLY)
	f.fault(devcluster.Cut, "mount-1")
	var raised int64
	eventually(t, "the size is raised", func() bool { raised = kernelsSize(t, tiles); return raised > 0 })
	f.fault(devcluster.Heal, "mount-1")
	eventually(t, "the size is lowered", func() bool { return kernelsSize(t, tiles) == 0 })
	// The mount forgets the raised size a moment later. Until then each such write is appended, and moves that on.
	eventually(t, "a write lands at its offset", func() bool {
		time.Sleep(500 * time.Millisecond)
		_, err := asyncWays["io_uring"].do(asyncCall{fd: tiles.Fd(), buffer: []byte("t"), offset: raised})
		must(t, err)
		raised++
		return f.a.stat("tiles").Size == raised
	})
}

// kernelsSize asks the mount nothing.
func kernelsSize(t *testing.T, file *os.File) int64 {
	var stat unix.Statx_t
	must(t, unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &stat))
	return int64(stat.Size)
}
