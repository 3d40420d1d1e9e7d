package cli

import (
	"errors"
	"os"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

// scriptMapShared maps a file shared and writable, or with ! expects the refusal. It touches no page.
func scriptMapShared(ts *testscript.TestScript, refused bool, args []string) {
	devtest.NeedLinux(ts.Value(testKey{}).(testing.TB), 6, 6)
	file, err := os.Create(ts.MkAbs(args[0]))
	ts.Check(err)
	defer file.Close()
	view, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err == nil {
		ts.Check(unix.Munmap(view))
	}
	if refused && !errors.Is(err, unix.ENODEV) || !refused && err != nil {
		ts.Fatalf("the error of mmap is %v", err)
	}
}
