package mount_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// makerFallsBehind has b's chmod become visible while b cannot hear of it, and reports whether b then shows an older
// mode than a has.
func makerFallsBehind(t *testing.T, a, b folder, kind inodeKind, name string) (behind bool, took time.Duration) {
	kind.make(a, name)
	held := map[string]*os.File{a.path(name): a.open(name, unix.O_PATH), b.path(name): b.open(name, unix.O_PATH)}
	mode := func(m folder) os.FileMode { // a look-up would bring fresh attributes
		info, err := held[m.path(name)].Stat()
		must(t, err)
		return info.Mode()
	}
	coolDown()
	began, old := time.Now(), mode(a)
	mode(b)
	a.freeze(t)
	changed := make(chan error, 1)
	go func() { changed <- os.Chmod(b.path(name), 0o400) }()
	time.Sleep(50 * time.Millisecond)
	b.freeze(t)
	a.signal(t, unix.SIGCONT)
	time.Sleep(50 * time.Millisecond)
	first := mode(a)
	thaw := time.AfterFunc(200*time.Millisecond, func() { b.signal(t, unix.SIGCONT) })
	defer thaw.Stop()
	second := mode(b)
	if took = time.Since(began); first == old { // the change has missed its moment
		took = time.Hour
	}
	must(t, <-changed)
	return first != old && second == old, took
}

func TestAMountNeverFallsBehindItsOwnChange(t *testing.T) {
	forEachKind(t, func(t *testing.T, kind inodeKind) {
		t.Parallel()
		a, b := inNewFolder(t, startMount(t, kind.without()...), startMount(t, kind.without()...))
		if behind, _ := makerFallsBehind(t, a, b, kind, "file"); behind {
			t.Error("the mount that made a change showed the old mode after another had shown the new")
		}
	})
}

func TestWithoutLettingGoAMountFallsBehindItsOwnChange(t *testing.T) {
	t.Parallel()
	a, b := inNewFolder(t, startMount(t, mount.RuleUntimedAttrs), startMount(t, mount.RuleUntimedAttrs, mount.RuleLetGo))
	wantStale(t, func(try int) (bool, time.Duration) {
		return makerFallsBehind(t, a, b, timedFile, fmt.Sprint("file", try))
	})
}
