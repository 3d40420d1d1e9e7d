package backing

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestABackingFileIsOpenedOnlyIfTheKernelRefusesItsPath(t *testing.T) {
	const path, open = unix.O_PATH, unix.O_WRONLY
	for _, c := range []struct {
		kernel        string
		takes, offers []int // The offers are those for two files.
		want          error
	}{
		{"a new kernel", []int{path, open}, []int{path, path}, nil},
		{"an old kernel", []int{open}, []int{path, open, open}, nil},
		{"a kernel that takes neither", nil, []int{path, open, path, open}, unix.EBADF},
	} {
		o := openersOfAFolder(t, "1", "2")
		var offers []int
		for _, name := range []string{"1", "2"} {
			err := o.withCheapest(name, func(fd int) error {
				flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
				flags &= path | open
				if offers = append(offers, flags); err == nil && !slices.Contains(c.takes, flags) {
					return unix.EBADF
				}
				return err
			})
			if !errors.Is(err, c.want) {
				t.Errorf("%s: got %v, want %v", c.kernel, err, c.want)
			}
		}
		if !slices.Equal(offers, c.offers) {
			t.Errorf("%s was offered the flags %#o, want %#o", c.kernel, offers, c.offers)
		}
	}
}

func openersOfAFolder(t *testing.T, names ...string) *openers {
	dir := t.TempDir()
	for _, name := range names {
		if err := os.WriteFile(filepath.Join(dir, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	root, err := unix.Open(dir, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	o, err := startOpeners(root, root)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(o.stop)
	return o
}
