package mount_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// The slow look-up keeps the expiry from its lock. overlayfs checks the folder's permissions in places where the kernel repeats no call.
func TestCallsThroughAnOverlayGetNoErrorAtAGate(t *testing.T) {
	a, b := keeping(t)
	a.mkdirs("top/lib", "bottom/lib")
	for i := range 8 {
		a.write(fmt.Sprint("top/lib/", i), "")
	}
	calls := map[string]func(lib string, dir int) error{
		"stat":   func(lib string, _ int) error { return unix.Stat(lib+"/plugin.so", new(unix.Stat_t)) },
		"open":   func(lib string, _ int) error { _, err := os.ReadFile(lib + "/0"); return err },
		"mkdir":  func(lib string, _ int) error { return unix.Mkdir(lib+"/new", 0o755) },
		"unlink": func(lib string, _ int) error { return unix.Unlink(lib + "/0") },
		"rename": func(lib string, _ int) error { return unix.Rename(lib+"/0", lib+"/new") },
		"access": func(_ string, dir int) error { return unix.Faccessat2(dir, "", unix.X_OK, unix.AT_EMPTY_PATH) },
		"list":   func(_ string, dir int) error { return errorOf(unix.Getdents(dir, make([]byte, 4096))) },
	}
	start, results := make(chan struct{}), map[string]chan error{}
	for name, call := range calls { // Each has an overlay of its own, since that has locks too. With xino, a listing looks its names up.
		lib, result := b.overlay("top:"+b.path("bottom"), "xino=on")+"/lib", make(chan error, 1)
		dir, err := os.Open(lib)
		must(t, err)
		defer dir.Close()
		must(t, errorOf(unix.Getdents(int(dir.Fd()), make([]byte, 24))))
		results[name] = result
		go func() { <-start; result <- call(lib, int(dir.Fd())) }()
	}
	direct := int(b.open("top/lib", unix.O_PATH).Fd())
	b.missUntilKept("top/lib/plugin.so")
	finish := b.heldUp(mount.AtLookup, "slow", func() error { return unix.Faccessat(direct, "slow", unix.F_OK, 0) })
	a.write("top/lib/plugin.so", "")
	close(start)
	time.Sleep(3 * time.Second) // A call that was sent back twice would fail by now.
	wantError(t, finish(), unix.ENOENT)
	for name, result := range results {
		if err := <-result; err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// A listing looks each device up, and shows one whose look-up fails. The gate shuts between two of those.
func TestAnOverlayShowsNoRemovedFileAtAGate(t *testing.T) {
	a, b := keeping(t)
	a.mkdirs("top/lib", "bottom/lib")
	for _, name := range []string{"one", "two"} {
		a.write("bottom/lib/"+name, "")
		must(t, unix.Mknod(a.path("top/lib/"+name), unix.S_IFCHR, 0))
	}
	inOrder, err := a.open("top/lib", os.O_RDONLY).Readdirnames(0)
	must(t, err)
	lib, direct := b.overlay("top:"+b.path("bottom"))+"/lib", int(b.open("top/lib", unix.O_PATH).Fd())
	b.missUntilKept("top/lib/plugin.so")
	var shown []os.DirEntry
	goOn := b.heldUp(mount.AtLookup, inOrder[1], func() (err error) { shown, err = os.ReadDir(lib); return err })
	finish := b.heldUp(mount.AtLookup, "slow", func() error { return unix.Faccessat(direct, "slow", unix.F_OK, 0) })
	a.write("top/lib/plugin.so", "")
	listed := make(chan error)
	go func() { listed <- goOn() }()
	time.Sleep(2 * time.Second) // The listing would have been sent back by now.
	wantError(t, finish(), unix.ENOENT)
	must(t, <-listed)
	wantEqual(t, "the listing", fmt.Sprint(shown), "[]")
}
