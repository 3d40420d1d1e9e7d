package mount_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

func TestAnUnseenWriteByAStrangerClearsTheSetGIDBit(t *testing.T) {
	knownbug.Open(t, "X36", "whether the bit stays is true")
	a, b := inNewFolder(t, startMount(t), startBoxed(t))
	file := b.open("file", os.O_WRONLY|os.O_CREATE)
	must(t, unix.Chmod(a.path("file"), 0o2666))
	must(t, as(present, present, nil, func() error { _, err := file.WriteString("x"); return err }))
	wantEqual(t, "whether the bit stays", a.stat("file").Mode&unix.S_ISGID != 0, false)
}

func TestAnUnseenWriteByAMemberKeepsTheSetGIDBit(t *testing.T) {
	a, b := inNewFolder(t, startMount(t), startBoxed(t))
	file := b.open("file", os.O_WRONLY|os.O_CREATE)
	must(t, unix.Chmod(a.path("file"), 0o2666))
	must(t, as(present, present, []int{0}, func() error { _, err := file.WriteString("x"); return err }))
	wantEqual(t, "the mode", a.stat("file").Mode&0o7777, 0o2666)
}

func TestAFileWithCapabilitiesLosesItsSetIDBitsAsOnADisk(t *testing.T) {
	needRoot(t)
	needAsync(t)
	a, b := twoMounts(t)
	a.write("source", "bytes")
	source := int(a.open("source", os.O_RDONLY).Fd())
	allocate := func(fd int) error { return unix.Fallocate(fd, 0, 0, 1) }
	allocateByRing := func(fd int) error {
		const ringAllocate = 17 // Its length goes where a buffer would.
		await, err := enterRing(ringEntry{opcode: ringAllocate, fd: uint32(fd), buffer: 1}, asyncCall{})
		if err == nil {
			_, err = await()
		}
		return err
	}
	for name, c := range map[string]struct {
		change func(fd int) error
		want   uint32
	}{
		"root's fallocate":      {allocate, 0o6755},
		"root's copy":           {func(fd int) error { _, err := unix.CopyFileRange(source, nil, fd, nil, 1, 0); return err }, 0o6755},
		"root's ring":           {allocateByRing, 0o6755},
		"root's empty chown":    {func(fd int) error { return unix.Fchown(fd, -1, -1) }, 0o755},
		"the owner's fallocate": {func(fd int) error { return as(present, present, nil, func() error { return allocate(fd) }) }, 0o755},
	} {
		fd := int(a.open(name, os.O_WRONLY|os.O_CREATE).Fd())
		must(t, unix.Fchown(fd, present, present))
		must(t, unix.Fchmod(fd, 0o6755))
		must(t, giveCapabilities(a.path(name)))
		must(t, c.change(fd))
		for _, f := range []folder{a, b} {
			wantEqual(t, "the mode after "+name, f.stat(name).Mode&0o7777, c.want)
			_, err := unix.Getxattr(f.path(name), "security.capability", nil)
			wantEqual(t, "the look for capabilities after "+name, err, error(unix.ENODATA))
		}
	}
}

func TestAWriteByAStrangerClearsASetGIDBitThatAnotherMountHasSet(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t)
	for name, groups := range map[string][]int{"stranger": nil, "member": {0}} {
		file := b.open(name, os.O_WRONLY|os.O_CREATE)
		must(t, unix.Chmod(a.path(name), 0o2666))
		must(t, as(present, present, groups, func() error { _, err := file.WriteString("x"); return err }))
		wantEqual(t, "whether the bit stays for a "+name, a.stat(name).Mode&unix.S_ISGID != 0, groups != nil)
	}
}

// A mount that cannot see the call refuses it only after it has removed the capabilities.
func TestAnEmptyChownAgreesWithALocalDisk(t *testing.T) {
	needRoot(t)
	seenAndUnseen(t, func(t *testing.T, a, b folder) {
		local, err := os.MkdirTemp(scratch, "local-")
		must(t, errors.Join(err, os.Chmod(local, 0o755)))
		modes := []uint32{0o755, 0o4755, 0o2755, 0o2666}
		callers := map[string]func(call func() error) error{
			"root":     func(call func() error) error { return call() },
			"owner":    func(call func() error) error { return as(former, former, nil, call) },
			"member":   func(call func() error) error { return as(present, present, []int{former}, call) },
			"stranger": func(call func() error) error { return as(present, present, nil, call) },
		}
		seen := strings.HasSuffix(t.Name(), "/seen")
		if !seen {
			modes = modes[:3]
		}
		for who, caller := range callers {
			for _, mode := range modes {
				name := fmt.Sprintf("/%s %o", who, mode)
				outcome := func(made, used string) string {
					must(t, errors.Join(os.WriteFile(made, nil, 0), os.Chown(made, former, former), unix.Chmod(made, mode), giveCapabilities(made)))
					err := caller(func() error { return unix.Chown(used, -1, -1) })
					var stat unix.Stat_t
					must(t, unix.Stat(made, &stat))
					return fmt.Sprintf("error %v, mode %o, capabilities %v", err, stat.Mode, seen && hasCapabilities(made))
				}
				wantEqual(t, "the outcome for "+name, outcome(a.root+name, b.root+name), outcome(local+name, local+name))
			}
		}
	})
}

func TestAStrangerCanChangeTheBytesOfASetIDFile(t *testing.T) {
	needRoot(t)
	seenAndUnseen(t, func(t *testing.T, a, b folder) {
		for name, change := range map[string]func(name string) error{
			"fallocate": func(name string) error { return unix.Fallocate(int(b.open(name, os.O_WRONLY).Fd()), 0, 0, 1) },
			"open":      func(name string) error { return os.WriteFile(b.path(name), nil, 0) },
			"truncate":  func(name string) error { return unix.Truncate(b.path(name), 1) },
		} {
			a.write(name, "old")
			must(t, errors.Join(unix.Chmod(a.path(name), 0o6777), giveCapabilities(a.path(name))))
			must(t, as(present, present, nil, func() error { return change(name) }))
			wantEqual(t, "the mode after "+name, a.stat(name).Mode&0o7777, 0o777)
			wantEqual(t, "whether capabilities outlast "+name, hasCapabilities(a.path(name)), false)
		}
	})
}

func TestAnUnseenChownThatIsRefusedKeepsCapabilities(t *testing.T) {
	knownbug.Open(t, "X36", "whether they stay is false")
	a, b := inNewFolder(t, startMount(t), startBoxed(t))
	a.write("file", "")
	must(t, errors.Join(unix.Chmod(a.path("file"), 0o6755), giveCapabilities(a.path("file"))))
	wantError(t, as(present, present, nil, func() error { return unix.Chown(b.path("file"), -1, -1) }), unix.EPERM)
	wantEqual(t, "whether they stay", hasCapabilities(a.path("file")), true)
}

func TestAnUnseenChownWithCapFownerSucceeds(t *testing.T) {
	knownbug.Open(t, "X36", "operation not permitted")
	a, b := inNewFolder(t, startMount(t), startBoxed(t))
	a.write("file", "")
	must(t, unix.Chmod(a.path("file"), 0o6755))
	must(t, asContainerRoot(func() error { return unix.Chown(b.path("file"), -1, -1) }))
}

func TestRootsUnseenFallocateKeepsTheSetIDBits(t *testing.T) {
	knownbug.Open(t, "X36", "whether they stay is false")
	a, b := inNewFolder(t, startMount(t), startBoxed(t))
	a.write("file", "")
	must(t, errors.Join(unix.Chmod(a.path("file"), 0o6755), giveCapabilities(a.path("file"))))
	must(t, unix.Fallocate(int(b.open("file", os.O_WRONLY).Fd()), 0, 0, 1))
	wantEqual(t, "whether they stay", a.stat("file").Mode&0o7777 == 0o6755, true)
}

func giveCapabilities(path string) error {
	return unix.Setxattr(path, "security.capability", []byte{3: 2, 4: 1, 19: 0}, 0)
}

func hasCapabilities(path string) bool {
	_, err := unix.Getxattr(path, "security.capability", nil)
	return err == nil
}
