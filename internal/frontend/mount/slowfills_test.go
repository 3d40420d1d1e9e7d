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
)

func TestASlowFillOfABusyLogEnds(t *testing.T) {
	for name, omitted := range map[string]*rule.Rule{"far": mount.RuleNearOwners, "narrow": mount.RuleWideLinks} {
		t.Run(name, func(t *testing.T) {
			a, b := twoMounts(t, omitted)
			a.write("log", strings.Repeat("x", 1<<16))
			mapped, view := b.mapFile("log", os.O_RDONLY, 1<<16)
			log, sink := a.open("log", os.O_WRONLY|os.O_APPEND), folder{t: t, root: t.TempDir()}
			busy, stop := context.WithTimeout(t.Context(), time.Minute)
			var appender errgroup.Group
			defer func() { stop(); must(t, appender.Wait()) }()
			appender.Go(func() (err error) {
				for ; err == nil && busy.Err() == nil; time.Sleep(10 * time.Millisecond) {
					_, err = log.WriteString("y")
				}
				return err
			})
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
