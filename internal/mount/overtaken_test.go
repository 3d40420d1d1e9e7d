package mount_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/mount"
	"github.com/shoal-fs/shoal/internal/rule"
)

// overtakenNames has a rename overtake the reply to one of b's look-ups, and a then move the new name away. It counts the
// rounds in which b still finds that name.
func overtakenNames(t *testing.T, a, b, renamer folder, create func(name string)) (stale int) {
	const rounds = 8
	for round := range rounds {
		a.mkdirs(fmt.Sprint(round))
		create(fmt.Sprint(round, "/first"))
	}
	coolDown()
	for round := range rounds {
		b.open(fmt.Sprint(round, "/first"), unix.O_PATH)
	}
	coolDown()
	for round := range rounds {
		in := func(f folder) int { return int(f.open(fmt.Sprint(round), unix.O_PATH).Fd()) }
		onA, onB, onRenamer := in(a), in(b), in(renamer)
		stat := func(name string) error { return unix.Fstatat(onB, name, new(unix.Stat_t), 0) }
		late := make(chan error)
		go func() {
			late <- onOwnThread(func() error {
				return errors.Join(os.WriteFile("/proc/thread-self/comm", []byte(mount.LateThread), 0), stat("first"))
			})
		}()
		time.Sleep(5 * time.Millisecond)
		must(t, unix.Renameat(onRenamer, "first", onRenamer, "second"))
		if renamer.mounted != b.mounted {
			must(t, stat("second"))
		}
		if err := <-late; !errors.Is(err, unix.ENOENT) {
			must(t, err)
		}
		must(t, unix.Renameat(onA, "second", onA, "third"))
		if err := stat("second"); err == nil {
			stale++
		} else {
			wantError(t, err, unix.ENOENT)
		}
	}
	return stale
}

func TestALateTimeoutDoesNotFollowARename(t *testing.T) {
	forEachOvertaking(t, func(t *testing.T, stale int) { wantEqual(t, "the stale names", stale, 0) })
}

func TestWithoutAwaitingItsStartATimeoutFollowsARename(t *testing.T) {
	forEachOvertaking(t, func(t *testing.T, stale int) { wantEqual(t, "whether a name was stale", stale > 0, true) }, mount.RuleAwaitStart)
}

func forEachOvertaking(t *testing.T, judge func(t *testing.T, stale int), omitted ...*rule.Rule) {
	t.Parallel()
	omitted = append(omitted, mount.RulePromptForAll)
	t.Run("of a file here", func(t *testing.T) {
		a, b := twoMounts(t, omitted...)
		judge(t, overtakenNames(t, a, b, b, func(name string) { a.write(name, "") }))
	})
	t.Run("of a folder here", func(t *testing.T) {
		a, b := twoMounts(t, omitted...)
		judge(t, overtakenNames(t, a, b, b, func(name string) { a.mkdirs(name) }))
	})
	t.Run("of a folder elsewhere", func(t *testing.T) {
		a, b := twoMounts(t, omitted...)
		judge(t, overtakenNames(t, a, b, a, func(name string) { a.mkdirs(name) }))
	})
}
