package mount_test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

// needDefaults is for a test of what a mount does without --writable-mappings.
func needDefaults(t *testing.T) {
	t.Helper()
	if allowsStores(t) {
		t.Skipf("%s is set", devcluster.WritableMappingsVariable)
	}
}

// tryToMap maps the first byte of a file, and unmaps it.
func tryToMap(file *os.File, access, kind int) error {
	view, err := unix.Mmap(int(file.Fd()), 0, 1, access, kind)
	if err != nil {
		return err
	}
	return unix.Munmap(view)
}

func TestWritableSharedMappingsAreRefused(t *testing.T) {
	needDefaults(t)
	const readWrite = unix.PROT_READ | unix.PROT_WRITE
	plain, cached := twoMounts(t, mount.RuleDirectReads)
	for _, f := range []folder{plain, cached} {
		made := f.open("file", os.O_RDWR|os.O_CREATE|os.O_EXCL)
		writeAt(t, made, 0, "old")
		for _, file := range []*os.File{made, f.open("file", os.O_RDWR), f.open("file", os.O_RDWR|unix.O_DIRECT)} {
			wantError(t, tryToMap(file, readWrite, unix.MAP_SHARED), unix.ENODEV)
			wantError(t, tryToMap(file, unix.PROT_READ, unix.MAP_SHARED), unix.ENODEV) // mprotect could make it writable
			must(t, tryToMap(file, readWrite, unix.MAP_PRIVATE))
		}
		must(t, os.Remove(f.path("file")))
	}
}
