package mount_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

const (
	kib = 1 << 10
	// These are small, so that all the tries together leave the shard less than the 8 MiB at which it may flush.
	frameBytes, textureBytes = 640 * kib, 192 * kib
)

type costRow struct {
	name  string
	want  cost
	stage func(*scene) (call func())
}

// costs is what each call costs, with the work that it leaves to the background. Every figure is exact. Lower one when a change
// saves work, and raise none without a reason in the journal. journal/table-of-counts.md says how they are counted.
var costs = []costRow{
	// The columns are the kernel's requests, round trips, commits, syncs on all three journals, and bytes fetched.

	// Changes. The kernel has no timeouts, so it asks about every name and attribute.
	{"write", cost{1, 1, 1, 3, 0}, onOpenFile((*scene).pwrite)},
	{"fsync", cost{1, 0, 0, 0, 0}, onOpenFile((*scene).fsync)},
	{"copy_file_range", cost{2, 1, 1, 3, 0}, onOpenFile((*scene).copyRange)},
	{"create, close", cost{7, 2, 2, 6, 0}, onOpenFile((*scene).create)},
	{"create, write, close, rename", cost{15, 4, 4, 12, 0}, onOpenFile((*scene).publish)},
	{"rename", cost{7, 1, 1, 3, 0}, onOpenFile((*scene).rename)},
	{"mkdir", cost{4, 1, 1, 3, 0}, onOpenFile((*scene).mkdir)},
	{"fchmod", cost{1, 1, 1, 3, 0}, onOpenFile((*scene).fchmod)},
	{"ftruncate", cost{2, 1, 1, 3, 0}, onOpenFile((*scene).ftruncate)},
	{"lock, unlock", cost{2, 2, 2, 6, 0}, onOpenFile((*scene).lock)},

	// Reads of a file that the mount has just written, also with no timeouts.
	{"own stat", cost{3, 0, 0, 0, 0}, onOpenFile((*scene).statAt)},
	{"own failed look-up", cost{2, 0, 0, 0, 0}, onOpenFile((*scene).miss)},
	{"own open, close", cost{6, 0, 0, 0, 0}, onOpenFile((*scene).reopen)},
	{"own read", cost{1, 0, 0, 0, 0}, onOpenFile((*scene).pread)},

	// The same on a file that has been open for a second, on which the mount has taken its lasting leases.
	{"long open, write", cost{1, 1, 1, 3, 0}, onLongOpenFile((*scene).pwrite)},
	{"long open, fsync", cost{1, 0, 0, 0, 0}, onLongOpenFile((*scene).fsync)},
	{"long open, copy_file_range", cost{2, 1, 1, 3, 0}, onLongOpenFile((*scene).copyRange)},
	{"long open, rename", cost{7, 1, 1, 3, 0}, onLongOpenFile((*scene).rename)},
	{"long open, fchmod", cost{1, 1, 1, 3, 0}, onLongOpenFile((*scene).fchmod)},
	{"long open, ftruncate", cost{2, 1, 1, 3, 0}, onLongOpenFile((*scene).ftruncate)},
	{"long open, lock, unlock", cost{2, 2, 2, 6, 0}, onLongOpenFile((*scene).lock)},
	{"long open, stat", cost{3, 0, 0, 0, 0}, onLongOpenFile((*scene).statAt)},
	{"long open, open, close", cost{6, 0, 0, 0, 0}, onLongOpenFile((*scene).reopen)},
	{"long open, read", cost{1, 0, 0, 0, 0}, onLongOpenFile((*scene).pread)},

	// First reads of what another mount has just written, also with no timeouts.
	{"first open, read, close", cost{7, 2, 0, 0, 5}, firstRead(len(smallText), 4*kib)},
	{"tile of 8 KiB", cost{1, 1, 0, 0, 12 * kib}, tile},
	{"fresh frame, one read", cost{7, 2, 0, 0, frameBytes}, firstRead(frameBytes, frameBytes)},
	{"fresh frame, reads of 32 KiB", cost{26, 3, 0, 0, frameBytes}, firstRead(frameBytes, 32*kib)},

	// These come last, since the owner purges unlinked files at a time of its own.
	{"unlink", cost{4, 1, 1, 3, 0}, onOpenFile((*scene).unlink)},
	{"long open, unlink", cost{4, 1, 1, 3, 0}, onLongOpenFile((*scene).unlink)},
}

// warmCosts has repeated calls on another mount's file, two folders down, where the kernel caches as usual and keeps names.
var warmCosts = []costRow{
	{"warm stat", cost{2, 0, 0, 0, 0}, warm((*scene).statAt)},
	{"warm failed look-up", cost{0, 0, 0, 0, 0}, warm((*scene).miss)},
	{"warm open, read, close", cost{6, 0, 0, 0, 0}, warm((*scene).readWhole)},
}

func TestCommonCallsCostWhatTheTableSays(t *testing.T) { newMeter(t).checkCosts(costs) }

func TestWarmCallsCostWhatTheTableSays(t *testing.T) {
	needKeptNames(t)
	newMeter(t).checkCosts(warmCosts)
}

func (m *meter) checkCosts(rows []costRow) {
	for _, row := range rows {
		if got := m.measure(row.name, row.stage); got.Cost != row.want {
			m.t.Errorf("%q has %v in the table, but now has %v, with the requests %v", row.name, row.want, got.Cost, got.Requests)
		}
	}
}

// measure makes a call in one new folder after another, until some in a row have cost the same. It never sees the table.
// So a timer's stray message cannot fail a row, and a call whose cost varies cannot pass.
func (m *meter) measure(name string, stage func(*scene) func()) reading {
	const inARow = 5
	var seen []cost
	for tries, agreed, began := 0, 0, time.Now(); time.Since(began) < 2*time.Minute; tries++ {
		s := &scene{meter: m, sub: fmt.Sprint(name, " ", tries)}
		call := stage(s)
		m.read()
		call()
		got, cooled := m.read(), !s.warmed.IsZero() && time.Since(s.warmed) >= mount.AttrTimeout
		counts := s.counts == nil || s.counts()
		if s.leave(); !counts {
			continue
		}
		if len(seen) > 0 && got.Cost != seen[len(seen)-1] {
			agreed = 0
		}
		seen = append(seen, got.Cost)
		if cooled {
			continue
		}
		if agreed++; agreed == inARow {
			if len(seen) > inARow {
				m.t.Logf("%q took %d tries: %v", name, len(seen), seen)
			}
			return got
		}
	}
	m.t.Fatalf("%q has no steady cost, or is never warm for %v: %v", name, mount.AttrTimeout, seen)
	return reading{}
}

// scene is one try of a call, on a file in a new folder.
type scene struct {
	*meter
	sub    string    // the folder
	warmed time.Time // when the kernel began to cache, if the call is a warm one
	dir    int       // the folder, on the mount that is measured
	name   string    // the file's, from there
	fd     int       // the file, if it is open
	opened []int
	counts func() bool // If set, it says after the call whether the random draws have suited the row.
}

const smallText = "bytes"

// enter opens the folder on the mount that is to be measured.
func (s *scene) enter(on folder) {
	s.dir = s.keepOpen(unix.AT_FDCWD, on.path(s.sub), unix.O_PATH)
}

func (s *scene) openAt(dir int, name string, flags int) int {
	fd, err := unix.Openat(dir, name, flags|unix.O_CLOEXEC, 0o644)
	must(s.t, err)
	return fd
}

func (s *scene) keepOpen(dir int, name string, flags int) int {
	s.opened = append(s.opened, s.openAt(dir, name, flags))
	return s.opened[len(s.opened)-1]
}

func (s *scene) leave() {
	for _, fd := range s.opened {
		must(s.t, unix.Close(fd))
	}
}

// onOpenFile stages a call on a file that the mount has just made, written and read, and has open.
func onOpenFile(call func(*scene)) func(*scene) func() {
	return func(s *scene) func() {
		must(s.t, os.Mkdir(s.path(s.sub), 0o755))
		s.enter(s.folder)
		s.name = "file"
		s.fd = s.keepOpen(s.dir, s.name, unix.O_RDWR|unix.O_CREAT)
		must(s.t, errorOf(unix.Pwrite(s.fd, []byte(smallText), 0)))
		s.pread()
		return func() { call(s) }
	}
}

func onLongOpenFile(call func(*scene)) func(*scene) func() {
	return func(s *scene) func() {
		staged := onOpenFile(call)(s)
		s.ask(askWatch)
		return staged
	}
}

// plant has one mount write a file, and then enters the other.
func (s *scene) plant(writer, reader folder, dirs, text string) {
	must(s.t, os.MkdirAll(writer.path(s.sub+"/"+dirs), 0o755))
	s.name = dirs + "file"
	writer.write(s.sub+"/"+s.name, text)
	s.settle()
	s.enter(reader)
}

func warm(call func(*scene)) func(*scene) func() {
	return func(s *scene) func() {
		s.plant(s.folder, s.caching, "a/b/", smallText)
		s.warmed = time.Now()
		for range 3 {
			call(s)
		}
		return func() { call(s) }
	}
}

// firstRead stages the reading of a whole file that is still in the journals.
func firstRead(size, piece int) func(*scene) func() {
	return func(s *scene) func() {
		text := randomText(1, size)
		s.plant(s.caching, s.folder, "", text)
		s.miss() // so that the folder is warm
		return func() { s.readInPieces(text, piece) }
	}
}

// tile stages an unaligned read in the middle of a texture, of which the mount has read only the header.
func tile(s *scene) func() {
	text := randomText(1, textureBytes)
	s.plant(s.caching, s.folder, "", text)
	s.fd = s.keepOpen(s.dir, s.name, unix.O_RDONLY)
	s.check(s.fd, text, 0, kib)
	return func() { s.check(s.fd, text, 100_001, 8*kib) }
}

func (s *scene) check(fd int, text string, offset, length int) {
	got := make([]byte, length)
	count, err := unix.Pread(fd, got, int64(offset))
	if must(s.t, err); string(got[:count]) != text[offset:min(offset+length, len(text))] {
		s.t.Fatalf("%d bytes at %d are wrong", length, offset)
	}
}

func (s *scene) readInPieces(text string, piece int) {
	fd := s.openAt(s.dir, s.name, unix.O_RDONLY)
	for offset := 0; offset < len(text); offset += piece {
		s.check(fd, text, offset, piece)
	}
	must(s.t, unix.Close(fd))
}

func (s *scene) statAt() { must(s.t, unix.Fstatat(s.dir, s.name, new(unix.Stat_t), 0)) }
func (s *scene) miss() {
	wantError(s.t, unix.Faccessat(s.dir, s.name+".absent", unix.F_OK, 0), unix.ENOENT)
}
func (s *scene) reopen()    { must(s.t, unix.Close(s.openAt(s.dir, s.name, unix.O_RDONLY))) }
func (s *scene) pread()     { s.check(s.fd, smallText, 0, len(smallText)) }
func (s *scene) readWhole() { s.readInPieces(smallText, 4*kib) }
func (s *scene) pwrite()    { must(s.t, errorOf(unix.Pwrite(s.fd, make([]byte, 8*kib), 5))) }
func (s *scene) fsync()     { must(s.t, unix.Fsync(s.fd)) }
func (s *scene) rename()    { must(s.t, unix.Renameat(s.dir, s.name, s.dir, "new")) }
func (s *scene) unlink()    { must(s.t, unix.Unlinkat(s.dir, s.name, 0)) }
func (s *scene) mkdir()     { must(s.t, unix.Mkdirat(s.dir, "new", 0o755)) }
func (s *scene) fchmod()    { must(s.t, unix.Fchmod(s.fd, 0o600)) }
func (s *scene) ftruncate() { must(s.t, unix.Ftruncate(s.fd, 1)) }

func (s *scene) copyRange() {
	must(s.t, errorOf(unix.CopyFileRange(s.fd, new(int64(0)), s.fd, new(int64(5)), 5, 0)))
}

func (s *scene) lock() {
	must(s.t, unix.Flock(s.fd, unix.LOCK_EX|unix.LOCK_NB))
	s.settle()
	must(s.t, unix.Flock(s.fd, unix.LOCK_UN|unix.LOCK_NB))
}

const toCreate = unix.O_WRONLY | unix.O_CREAT | unix.O_TRUNC

func (s *scene) create() {
	fd := s.openAt(s.dir, "new", toCreate)
	s.settle()
	must(s.t, unix.Close(fd))
}

func (s *scene) publish() {
	fd := s.openAt(s.dir, "new.tmp", toCreate)
	s.settle()
	err := errorOf(unix.Write(fd, make([]byte, 4*kib)))
	s.settle()
	must(s.t, errors.Join(err, unix.Close(fd)))
	s.settle()
	must(s.t, unix.Renameat(s.dir, "new.tmp", s.dir, "new"))
}

func errorOf(_ int, err error) error { return err }
