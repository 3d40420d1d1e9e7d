package mount_test

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

func TestASlowFillOfABusyLogEnds(t *testing.T) {
	for name, omitted := range map[string]*rule.Rule{"far": mount.RuleNearOwners, "narrow": mount.RuleWideLinks} {
		t.Run(name, func(t *testing.T) {
			a, b := twoMounts(t, omitted)
			a.write("log", strings.Repeat("x", 1<<16))
			mapped, view := b.mapFile("log", os.O_RDONLY, 1<<16)
			log, sink := a.open("log", os.O_WRONLY|os.O_APPEND), folder{t: t, root: t.TempDir()}
			busy := keepAppending(t, log)
			out := sink.open("copy", os.O_WRONLY|os.O_CREATE)
			_, err := out.Write(view[:1])
			must(t, err)
			_, err = unix.Sendfile(int(out.Fd()), int(mapped.Fd()), nil, 1)
			must(t, err)
			if busy.Err() != nil {
				t.Error("the fills ended only once the appends had")
			}
			sink.wantContent("copy", "xx")
		})
	}
}

// keepAppending does so for a minute, or until the test ends.
func keepAppending(t *testing.T, log *os.File) context.Context {
	busy, stop := context.WithTimeout(t.Context(), time.Minute)
	var appender errgroup.Group
	t.Cleanup(func() { stop(); must(t, appender.Wait()) })
	appender.Go(func() (err error) {
		for ; err == nil && busy.Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, err = log.WriteString("y")
		}
		return err
	})
	return busy
}

func TestAMappingOfABusyLogKeepsUpWithANarrowLink(t *testing.T) {
	const size = 3 << 20
	a, b := twoMounts(t, mount.RuleWideLinks)
	a.write("log", strings.Repeat("x", size))
	_, view := b.mapFile("log", os.O_RDONLY, size)
	busy := keepAppending(t, a.open("log", os.O_WRONLY|os.O_APPEND))
	if must(t, os.WriteFile(t.TempDir()+"/copy", view, 0o644)); busy.Err() != nil {
		t.Error("the copy ended only once the appends had")
	}
}

func TestAPageOfABusyLogComesHoweverSlowEachReadIs(t *testing.T) {
	knownbug.OnRequest(t, "M37") // It takes a minute.
	a, b := twoMounts(t, mount.RuleWideLinks, mount.RuleQuickPages)
	a.write("log", strings.Repeat("x", 1<<16))
	_, view := b.mapFile("log", os.O_RDONLY, 1<<16)
	busy := keepAppending(t, a.open("log", os.O_WRONLY|os.O_APPEND))
	if must(t, os.WriteFile(t.TempDir()+"/copy", view[:1], 0o644)); busy.Err() != nil {
		t.Error("the fault ended only once the appends had")
	}
}
