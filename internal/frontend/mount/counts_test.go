package mount_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// cost is the work behind a call.
type cost struct{ requests, roundTrips, commits int }

// meter counts the work of a mount that has a cluster of one shard to itself.
type meter struct {
	folder
	top     *os.File
	markers folder // on another mount
	marked  int
}

func newMeter(t *testing.T) *meter {
	_, c, a, _ := ownCluster(t)
	return &meter{folder: a, top: a.open(".", os.O_RDONLY), markers: mountOf(t, c)}
}

// read takes the log's position from a new file, whose number that is.
func (m *meter) read() cost {
	total := m.readMount()
	m.marked++
	must(m.t, os.Symlink("marker", m.markers.path(fmt.Sprint(m.marked))))
	total.commits = int(ident.Ino(m.markers.stat(fmt.Sprint(m.marked)).Ino).Born()) - m.marked
	return total
}

// settle lets the mount take its leases on newly opened files, and tell of earlier closes, which it does in the background.
func (m *meter) settle() {
	for before, try := -1, 0; try < 10; try++ {
		now := m.readMount().roundTrips
		if now == before {
			return
		}
		before = now
		time.Sleep(mount.SettlesWithin)
	}
}

func (m *meter) readMount() (total cost) {
	text := make([]byte, 64)
	n, err := unix.Fgetxattr(int(m.top.Fd()), mount.CountsXattr, text)
	must(m.t, err)
	_, err = fmt.Sscan(string(text[:n]), &total.requests, &total.roundTrips)
	must(m.t, err)
	return total
}

// countedCall makes a call in a folder, on a file there that has bytes, and that is open as fd.
type countedCall func(dir int, name string, fd int) error

// measure returns the rounded mean cost of a call, which leaves out the reading of the counts and any renewal.
func (m *meter) measure(call countedCall) cost {
	const calls = 32
	sub := fmt.Sprint("try", m.marked)
	must(m.t, os.Mkdir(m.path(sub), 0o755))
	dir := m.open(sub, os.O_RDONLY)
	defer dir.Close()
	var files [calls]int
	for i := range files {
		file := m.open(fmt.Sprint(sub, "/", i), os.O_RDWR|os.O_CREATE)
		defer file.Close()
		writeAt(m.t, file, 0, "bytes")
		files[i] = int(file.Fd())
	}
	m.settle()
	dirFD, before := int(dir.Fd()), m.read()
	for i, fd := range files {
		must(m.t, call(dirFD, fmt.Sprint(i), fd))
	}
	after := m.read()
	mean := func(total int) int { return (total + calls/2) / calls }
	return cost{mean(after.requests - before.requests), mean(after.roundTrips - before.roundTrips), mean(after.commits - before.commits)}
}

func openAndClose(dir int, name string, flags int) error {
	fd, err := unix.Openat(dir, name, flags|unix.O_CLOEXEC, 0o644)
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

func errorOf(_ int, err error) error { return err }

// A starved machine can only add work, as when a lease runs out. So a call passes once any try has the cost that is stated here.
// Lower a figure when a change saves work, and raise none without a reason in the journal.
func TestCommonCallsCostNoMoreThanTheyDid(t *testing.T) {
	m := newMeter(t)
	block := make([]byte, 8<<10)
	for _, c := range []struct {
		name string
		want cost
		call countedCall
	}{
		{"stat", cost{3, 0, 0}, func(dir int, name string, _ int) error { return unix.Fstatat(dir, name, new(unix.Stat_t), 0) }},
		{"a failed look-up", cost{2, 0, 0}, func(dir int, name string, _ int) error {
			if err := unix.Faccessat(dir, name+".absent", unix.F_OK, 0); !errors.Is(err, unix.ENOENT) {
				return errors.Join(err, errors.New("the name is not absent"))
			}
			return nil
		}},
		{"open and close", cost{6, 0, 0}, func(dir int, name string, _ int) error { return openAndClose(dir, name, unix.O_RDONLY) }},
		{"read", cost{1, 0, 0}, func(_ int, _ string, fd int) error { return errorOf(unix.Pread(fd, block[:5], 0)) }},
		{"write", cost{1, 1, 1}, func(_ int, _ string, fd int) error { return errorOf(unix.Pwrite(fd, block, 5)) }},
		{"fsync", cost{1, 0, 0}, func(_ int, _ string, fd int) error { return unix.Fsync(fd) }},
		{"copy_file_range", cost{2, 1, 1}, func(_ int, _ string, fd int) error {
			return errorOf(unix.CopyFileRange(fd, new(int64(0)), fd, new(int64(5)), 5, 0))
		}},
		{"create and close", cost{7, 2, 2}, func(dir int, name string, _ int) error {
			return openAndClose(dir, name+".new", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
		}},
		{"rename", cost{7, 1, 1}, func(dir int, name string, _ int) error { return unix.Renameat(dir, name, dir, name+".new") }},
		{"unlink", cost{4, 1, 1}, func(dir int, name string, _ int) error { return unix.Unlinkat(dir, name, 0) }},
		{"mkdir", cost{4, 1, 1}, func(dir int, name string, _ int) error { return unix.Mkdirat(dir, name+".new", 0o755) }},
		{"fchmod", cost{1, 1, 1}, func(_ int, _ string, fd int) error { return unix.Fchmod(fd, 0o600) }},
		{"ftruncate", cost{2, 1, 1}, func(_ int, _ string, fd int) error { return unix.Ftruncate(fd, 1) }},
		{"lock and unlock", cost{2, 2, 2}, func(_ int, _ string, fd int) error {
			return errors.Join(unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB), unix.Flock(fd, unix.LOCK_UN|unix.LOCK_NB))
		}},
	} {
		got := m.measure(c.call)
		for try := 1; got != c.want && try < 10; try++ {
			got = m.measure(c.call)
		}
		if got != c.want {
			t.Errorf("%s costs %+v, and did cost %+v", c.name, got, c.want)
		}
	}
}
