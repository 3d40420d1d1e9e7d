package mount_test

import (
	"os"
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
	a, b := twoMounts(t)
	a.write("source", "bytes")
	source := int(a.open("source", os.O_RDONLY).Fd())
	allocate := func(fd int) error { return unix.Fallocate(fd, 0, 0, 1) }
	for name, c := range map[string]struct {
		change func(fd int) error
		want   uint32
	}{
		"root's fallocate":      {allocate, 0o6755},
		"root's copy":           {func(fd int) error { _, err := unix.CopyFileRange(source, nil, fd, nil, 1, 0); return err }, 0o6755},
		"root's empty chown":    {func(fd int) error { return unix.Fchown(fd, -1, -1) }, 0o755},
		"the owner's fallocate": {func(fd int) error { return as(present, present, nil, func() error { return allocate(fd) }) }, 0o755},
	} {
		fd := int(a.open(name, os.O_WRONLY|os.O_CREATE).Fd())
		must(t, unix.Fchown(fd, present, present))
		must(t, unix.Fchmod(fd, 0o6755))
		must(t, unix.Fsetxattr(fd, "security.capability", []byte{3: 2, 4: 1, 19: 0}, 0))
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

func TestAStrangersEmptyChownOfASetIDFileIsRefused(t *testing.T) {
	knownbug.Open(t, "X36", "whether it is refused is false")
	needRoot(t)
	a, _ := twoMounts(t)
	fd := int(a.open("file", os.O_WRONLY|os.O_CREATE).Fd())
	must(t, unix.Fchmod(fd, 0o6777))
	err := as(present, present, nil, func() error { return unix.Fchown(fd, -1, -1) })
	wantEqual(t, "whether it is refused", os.IsPermission(err), true)
}
