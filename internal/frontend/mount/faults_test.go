package mount_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/ops/admin"
)

// farm is a cluster that one test may break. It has little room, so that its limits are soon reached.
type farm struct {
	*devcluster.Cluster
	t    *testing.T
	ctx  context.Context //nolint:containedctx // bounds the test
	a, b folder
}

const farmJournal = 64 << 20

func startFarm(t *testing.T) farm {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	c, _ := startOwnCluster(ctx, t, devcluster.Options{
		Mounts: 2, Shards: 8,
		JournalSize: farmJournal, CacheMemory: 16 << 20, CacheDisk: 64 << 20, WritableMappings: allowsStores(t),
	})
	return farm{c, t, ctx, folder{t: t, root: c.Mounts()[0]}, folder{t: t, root: c.Mounts()[1]}}
}

func (f farm) fault(action devcluster.Action, target string) {
	f.t.Helper()
	must(f.t, f.Fault(f.ctx, action, target))
}

func (f farm) flush() {
	f.t.Helper()
	operator, err := f.Admin(f.ctx)
	must(f.t, err)
	defer operator.Client.Close()
	must(f.t, operator.Flush(f.ctx, func(admin.Progress) {}))
}

func randomText(seed byte, size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // it never fails
	return string(data)
}

func lockAll(file *os.File, command int) error {
	return unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: unix.F_WRLCK})
}

func TestFilesAndLocksOutliveScaling(t *testing.T) {
	f := startFarm(t)
	texture := randomText(1, 300_000)
	var held []*os.File
	for i := range 8 { // folders go to different shards
		f.a.mkdirs(fmt.Sprint(i))
		f.a.write(fmt.Sprint(i, "/texture"), texture)
		held = append(held, f.b.open(fmt.Sprint(i, "/texture"), os.O_RDWR))
		must(t, errors.Join(lockAll(held[i], unix.F_SETLK), unix.Flock(int(held[i].Fd()), unix.LOCK_EX)))
	}
	f.a.write("deleted", texture)
	held = append(held, f.b.open("deleted", os.O_RDONLY))
	must(t, os.Remove(f.a.path("deleted")))

	scaled := make(chan error, 1)
	go func() { scaled <- errors.Join(f.Scale(f.ctx, 6), f.Scale(f.ctx, 3)) }()
	for frame, last := 0, false; !last; frame++ {
		last = len(scaled) > 0
		dir := fmt.Sprint(frame % 8)
		f.a.write(dir+"/temporary", fmt.Sprint(frame))
		must(t, os.Rename(f.a.path(dir+"/temporary"), f.a.path(fmt.Sprint(dir, "/", frame))))
		f.b.wantContent(fmt.Sprint(dir, "/", frame), fmt.Sprint(frame))
		wantEqual(t, "the number of names", len(f.b.names(dir)), frame/8+2)
		wantEqual(t, "whether an open file is whole", readAt(t, held[frame%len(held)], 0, len(texture)) == texture, true)
	}
	must(t, <-scaled)
	for i := range 8 {
		rival := f.a.open(fmt.Sprint(i, "/texture"), os.O_RDWR)
		wantError(t, lockAll(rival, unix.F_SETLK), unix.EAGAIN)
		wantError(t, unix.Flock(int(rival.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EAGAIN)
		writeAt(t, held[i], 0, "still locked")
	}
}

func TestADeadWorkerLosesItsLeasesAndLocks(t *testing.T) {
	f := startFarm(t)
	f.a.write("file", "old")
	f.b.wantContent("file", "old")
	f.b.wantAbsent("new")
	must(t, lockAll(f.b.open("file", os.O_RDWR), unix.F_SETLK))
	f.fault(devcluster.Cut, "mount-1") // as when the power goes, no connection is closed
	f.fault(devcluster.Kill, "mount-1")

	rival := f.a.open("file", os.O_RDWR)
	wantError(t, lockAll(rival, unix.F_SETLK), unix.EAGAIN)
	writeAt(t, rival, 0, "new")
	f.a.write("new", "")
	must(t, lockAll(rival, unix.F_SETLKW))
}

func TestACutOffMountWaitsAndRecovers(t *testing.T) {
	f := startFarm(t)
	old, fresh := randomText(1, 100_000), randomText(2, 200_000)
	f.a.write("file", old)
	coolDown()
	held := f.b.open("file", os.O_RDONLY)
	readAt(t, held, 0, len(old))
	f.b.wantAbsent("new")
	f.b.names(".")
	f.fault(devcluster.Cut, "mount-1")
	writeAt(t, f.a.open("file", os.O_WRONLY), 0, fresh)
	f.a.write("new", "")

	var answers atomic.Int32
	var askers sync.WaitGroup
	for what, isFresh := range map[string]func() bool{
		"read": func() bool {
			buf := make([]byte, len(fresh))
			_, err := held.ReadAt(buf, 0)
			return err == nil && string(buf) == fresh
		},
		"stat":    func() bool { info, err := held.Stat(); return err == nil && info.Size() == int64(len(fresh)) },
		"look-up": func() bool { return unix.Access(f.b.path("new"), unix.F_OK) == nil },
		"listing": func() bool { names, _ := os.ReadDir(f.b.root); return len(names) == 2 },
	} {
		askers.Go(func() {
			if !isFresh() {
				t.Errorf("a %s failed or was stale", what)
			}
			answers.Add(1)
		})
	}
	time.Sleep(time.Second)
	early := answers.Load()
	f.fault(devcluster.Heal, "mount-1")
	askers.Wait()
	wantEqual(t, "the answers while cut off", early, 0)
	f.b.write("after", "data")
	f.a.wantContent("after", "data")
}

func TestWritersWaitForTheBucket(t *testing.T) {
	f := startFarm(t)
	const piece, pieces = 1 << 20, 3 * farmJournal >> 21
	writer := f.a.open("frame", os.O_WRONLY|os.O_CREATE)
	reader := f.b.open("frame", os.O_RDWR)
	f.fault(devcluster.Cut, "bucket")
	var written atomic.Int64
	finished := make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < pieces && err == nil; i++ {
			_, err = writer.WriteString(randomText(byte(i), piece))
			written.Add(1)
		}
		finished <- err
	}()
	check := func() {
		for i := range written.Load() {
			wantEqual(t, fmt.Sprint("whether piece ", i, " is whole"), readAt(t, reader, i*piece, piece) == randomText(byte(i), piece), true)
		}
	}
	for before := int64(0); before == 0 || written.Load() > before; time.Sleep(time.Second) {
		before = written.Load()
	}
	wantEqual(t, "whether more was acknowledged than a journal holds", written.Load() > farmJournal/piece, false)
	check()
	f.fault(devcluster.Heal, "bucket")
	must(t, <-finished)
	check()
}

func TestSpoiltCachesGiveTheRightBytes(t *testing.T) {
	f := startFarm(t)
	// Together they are more than the memory caches hold, so that reads come from the disks.
	const files, size = 24, 4 << 20
	check := func(on folder) {
		for i := range files {
			file := on.open(fmt.Sprint(i), os.O_RDONLY|unix.O_DIRECT)
			wantEqual(t, fmt.Sprint("whether file ", i, " is whole"), readAt(t, file, 0, size) == randomText(byte(i), size), true)
		}
	}
	for i := range files {
		f.a.write(fmt.Sprint(i), randomText(byte(i), size))
	}
	f.flush()
	check(f.a)
	for _, spoil := range []func(path string, size int64) error{
		func(path string, size int64) error { return errors.Join(os.Truncate(path, 0), os.Truncate(path, size)) },
		func(path string, size int64) error { return os.Truncate(path, size/3) },
		func(path string, _ int64) error { return os.Remove(path) },
	} {
		paths, err := filepath.Glob(filepath.Join(f.Dir(), "nodes/*/cache/*"))
		must(t, err)
		var spoilt int64
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil && spoil(path, info.Size()) == nil { // the node may have dropped it
				spoilt += info.Size()
			}
		}
		wantEqual(t, "whether the caches held a file's worth", spoilt >= size, true)
		check(f.b)
	}
}
