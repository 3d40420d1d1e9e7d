package mount_test

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// These are writes whose calls the mount cannot see, or could take for others.

// The mount sees the thread in listxattr, which has the number of a 32-bit ftruncate.
func TestAFailedLinkedWriteCutsNothingOffAsItsThreadLeavesAnyCall(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t, mount.RulePromptResizes)
	local, unreadable := t.TempDir(), anonymous(t, 4096, unix.PROT_NONE)
	for round := range untilItShows / 5 {
		log := fmt.Sprint(round)
		a.write(log, "old")
		call := asyncCall{fd: b.open(log, os.O_WRONLY|unix.O_DIRECT).Fd(), buffer: unreadable, offset: 1 << 20}
		call.meanwhile = func() { _, _ = unix.Listxattr(local, nil) }
		failed := lateBy(func() error { _, err := asyncWays["io_uring"].do(call); return err }, func() bool { return true })
		writeAt(t, a.open(log, os.O_WRONLY), 3, "new")
		wantError(t, <-failed, unix.EFAULT)
		a.wantContent(log, "oldnew")
	}
}

func TestALinkedAppendOverwritesNothingWhileItsThreadWritesThatFile(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t)
	a.write("log", "its header")
	wantWholeUnseenRecords(a, b, "log", unix.O_DIRECT, 10, 200, func(file *os.File, record []byte) (int, error) {
		rewrite := func() { _, _ = file.WriteAt([]byte("its header"), 0) }
		return asyncWays["io_uring"].do(asyncCall{fd: file.Fd(), buffer: record, flags: unix.RWF_APPEND, meanwhile: rewrite})
	})
}

func TestAnAppendByFlagFromOutsideThePIDNamespaceOverwritesNothing(t *testing.T) {
	a, b := inNewFolder(t, startMount(t), startBoxed(t))
	wantWholeUnseenRecords(a, b, "log", 0, 10, 200, func(file *os.File, record []byte) (int, error) {
		return unix.Pwritev2(int(file.Fd()), [][]byte{record}, 0, unix.RWF_APPEND)
	})
}

// A ring still shows a write of the record to a registered file, at the offset of the log's end.
func TestAnAppendByFlagIsNotTakenForAFinishedWrite(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t)
	other, err := os.Create(t.TempDir() + "/other")
	must(t, err)
	defer other.Close()
	wantWholeUnseenRecords(a, b, "log", 0, 10, 200, func(file *os.File, record []byte) (int, error) {
		return appendBesideEntry(file, record, other, record)
	})
}

// The append's entry is still in its ring, and its buffer has the write's bytes.
func TestAWriteWithNoEntryOfItsOwnIsNotTakenForAFinishedAppend(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t)
	const far = 1 << 20
	for name, write := range map[string]func(file *os.File, record []byte) (func() (int, error), error){
		"reused": func(file *os.File, record []byte) (func() (int, error), error) {
			return submitToRing(asyncCall{fd: file.Fd(), buffer: record, offset: far, reused: true})
		},
		"registered, with no offset": func(file *os.File, record []byte) (func() (int, error), error) {
			if _, err := file.Seek(far, io.SeekStart); err != nil {
				return nil, err
			}
			entry := ringEntry{opcode: ringWrite, options: registeredFile, fd: uint32(file.Fd()), offset: -1, count: uint32(len(record))}
			return enterRing(entry, asyncCall{buffer: record})
		},
	} {
		t.Run(name, func(t *testing.T) {
			file, record := b.open(name, os.O_WRONLY|os.O_CREATE), []byte("record")
			must(t, afterAppendInRing(a, name, file, record, func() (func() (int, error), error) { return write(file, record) }))
			wantEqual(t, "the size", a.stat(name).Size, int64(far+len(record)))
		})
	}
}

// The write lies within the file, so its thread does not wait. It is in what another mount has added.
func TestADirectAIOWriteIsNotTakenForAFinishedAppend(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t, mount.RuleShortSettling)
	for round := range untilItShows / 5 {
		name, record := fmt.Sprint(round), []byte("record")
		file := b.open(name, os.O_WRONLY|os.O_CREATE|unix.O_DIRECT)
		must(t, afterAppendInRing(a, name, file, record, func() (func() (int, error), error) {
			writeAt(t, a.open(name, os.O_WRONLY), 6, "......")
			await, err := submitAIO(asyncCall{fd: file.Fd(), buffer: record, offset: 6})
			for began := time.Now(); time.Since(began) < 100*time.Millisecond; {
				continue
			}
			return await, err
		}))
		a.wantContent(name, "recordrecord")
	}
}

func TestAnUnseenWriteAtTheRaisedSizeLandsThere(t *testing.T) {
	wantWriteAtRaisedSize(t, asyncWays["io_uring"])
}

// Its first request is refused. The second begins in what another mount has added, and must not pass for an append.
func TestALongUnseenWriteThatDeclinesToAppendAppendsNothing(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t, mount.RuleShortSettling)
	const noAppend, size = 0x20, 1 << 20
	a.write("file", "header")
	file, old := b.open("file", os.O_WRONLY|os.O_APPEND), strings.Repeat("o", 2*size)
	writeAt(t, a.open("file", os.O_WRONLY), 0, old)
	record := anonymous(t, size+8, unix.PROT_READ|unix.PROT_WRITE)[8:]
	copy(record, strings.Repeat("r", size))
	_, err := asyncWays["io_uring"].do(asyncCall{fd: file.Fd(), buffer: record, flags: noAppend})
	wantNoAppendRefused(t, err)
	a.wantContent("file", old)
}

func TestAnAppendByFlagWhoseEntryIsReusedOverwritesNothing(t *testing.T) {
	needAsync(t)
	a, b := twoMounts(t)
	wantWholeUnseenRecords(a, b, "log", 0, 10, 200, func(file *os.File, record []byte) (int, error) {
		return asyncWays["io_uring"].do(asyncCall{fd: file.Fd(), buffer: record, flags: unix.RWF_APPEND, reused: true})
	})
}

func TestAFailedUnseenWriteCutsNothingOffBesideALookAtCapabilities(t *testing.T) {
	wantNothingCutOff(t, false)
}
