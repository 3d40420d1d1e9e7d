package cli

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/ops/admin"
)

func TestAFlushThatIsHeldUpSaysWhyOnceAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		tell := showFlushing(func(string) {}, &out)
		for _, c := range []struct {
			seconds, lines int
			waiting        string
		}{{5, 0, "shards are moving"}, {100, 0, ""}, {100, 2, "the store is full"}} {
			for range c.seconds {
				time.Sleep(time.Second)
				tell(admin.Progress{Step: "flushing", Waiting: c.waiting})
			}
			if strings.Count(out.String(), "\n") != c.lines || strings.Count(out.String(), "the store is full") != c.lines {
				t.Errorf("after %+v it has printed %q", c, out.String())
			}
		}
	})
}
