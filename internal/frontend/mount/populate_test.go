package mount_test

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/backing"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// populateReturns reports whether MAP_POPULATE of more than a file has returns within a limit. If not, it ends the call by
// growing the file. Otherwise it checks the mapping, also after the file has grown again.
func populateReturns(writer, reader folder, name string, file *os.File, limit time.Duration) bool {
	t := reader.t
	var view []byte
	mapped := make(chan error, 1)
	go func() {
		var err error
		view, err = unix.Mmap(int(file.Fd()), 0, viewBytes, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
		mapped <- err
	}()
	select {
	case err := <-mapped:
		must(t, err)
	case <-time.After(limit):
		must(t, os.Truncate(writer.path(name), viewBytes))
		must(t, <-mapped)
		must(t, unix.Munmap(view))
		return false
	}
	must(t, checkView(view, string(writer.content(name))))
	writeAt(t, writer.open(name, os.O_WRONLY), 4_000, randomText(9, 50_000))
	must(t, errors.Join(checkView(view, string(writer.content(name))), unix.Munmap(view)))
	return true
}

// openResized opens a file of 20,000 bytes on one mount, and then gives it another size through the other.
func openResized(writer, reader folder, name string, size int64) *os.File {
	writer.write(name, randomText(1, 20_000))
	file := reader.open(name, os.O_RDONLY)
	must(writer.t, os.Truncate(writer.path(name), size))
	return file
}

func TestPopulatingAMappingPastTheEndReturns(t *testing.T) {
	needBacking(t)
	a, b := twoMounts(t)
	for where, writer := range map[string]folder{"there": a, "here": b} {
		check := func(name string, file *os.File) {
			wantEqual(t, "whether the call returned for "+name, populateReturns(writer, b, name, file, time.Minute), true)
		}
		for change, size := range map[string]int64{"grown-": 30_000, "shrunk-": 5_000, "emptied-": 0} {
			check(change+where, openResized(writer, b, change+where, size))
		}
		name := "being-written-" + where
		writeAt(t, writer.open(name, os.O_WRONLY|os.O_CREATE), 0, randomText(2, 5_000))
		check(name, b.open(name, os.O_RDONLY))
	}
}

func TestWithoutTrimmingItsBackingFilePopulatingAMappingHangs(t *testing.T) {
	needBacking(t)
	a, b := twoMounts(t, backing.RuleTrim)
	wantEqual(t, "whether the call returned", populateReturns(a, b, "file", openResized(a, b, "file", 5_000), time.Second), false)
}

// Each call lowers the backing file's size, which must never undo the raise for a growth.
func TestAMappingFollowsEveryChangeBesideCallsThatPopulate(t *testing.T) {
	needBacking(t)
	a, b := twoMounts(t)
	file, view := openResized(a, b, "file", 1), b.mapShared("file")
	var (
		populator errgroup.Group
		over      atomic.Bool
	)
	populator.Go(func() error {
		for !over.Load() {
			other, err := unix.Mmap(int(file.Fd()), 0, 32*pageBytes, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
			if err != nil {
				return err
			} else if err := unix.Munmap(other); err != nil {
				return err
			}
		}
		return nil
	})
	defer func() { over.Store(true); must(t, populator.Wait()) }()
	for round := range 100 {
		data := randomText(byte(round), 1+round%7*5_000)
		must(t, os.WriteFile([]folder{a, b}[round%2].path("file"), []byte(data), 0o644))
		must(t, checkView(view, data))
	}
}

func TestATruncationDiscardsAChangedPrivatePage(t *testing.T) {
	needBacking(t)
	_, b := twoMounts(t)
	wantEqual(t, "the byte after the changed one", rewriteUnderPrivatePage(t, b, b), "n")
}

func TestAChangedPrivatePageOutlivesATruncationWithoutItsRule(t *testing.T) {
	needBacking(t)
	_, b := twoMounts(t, backing.RuleTruncate)
	wantEqual(t, "the byte after the changed one", rewriteUnderPrivatePage(t, b, b), "o")
}

func TestAnotherMountsTruncationDiscardsAChangedPrivatePage(t *testing.T) {
	needBacking(t)
	a, b := twoMounts(t)
	wantEqual(t, "the byte after the changed one", rewriteUnderPrivatePage(t, a, b), "n")
}

func TestATruncationThatAMountMissesDiscardsAChangedPrivatePage(t *testing.T) {
	knownbug.Open(t, "M31", "the byte after the changed one")
	needBacking(t)
	a, b := twoMounts(t)
	view := changePrivatePage(t, a, b)
	b.freeze(t)
	a.write("file", strings.Repeat("n", 2*pageBytes))
	b.signal(t, unix.SIGCONT)
	b.stat("file")
	wantEqual(t, "the byte after the changed one", peek(view, pageBytes+1), "n")
}

func changePrivatePage(t *testing.T, writer, mapper folder) []byte {
	writer.write("file", strings.Repeat("o", 2*pageBytes))
	view, err := unix.Mmap(int(mapper.open("file", os.O_RDONLY).Fd()), 0, 2*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE)
	must(t, err)
	t.Cleanup(func() { must(t, unix.Munmap(view)) })
	must(t, copyMemory(view[pageBytes:pageBytes+1], []byte("Q")))
	return view
}

func rewriteUnderPrivatePage(t *testing.T, writer, mapper folder) string {
	view := changePrivatePage(t, writer, mapper)
	must(t, os.WriteFile(writer.path("file"), []byte(strings.Repeat("n", 2*pageBytes)), 0o644))
	return peek(view, pageBytes+1)
}
