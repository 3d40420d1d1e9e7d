package trees_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAClientThatEndsWhileANodeIsDownKeepsNoRemovedFile(t *testing.T) {
	for i := range 3 { // The planner is the one that stores the list of clients.
		withShot(t, func(s studio) {
			command, err := s.Client(s.ctx, "command", "a")
			s.must(err)
			time.Sleep(2 * time.Second)
			node := simcluster.Target(simcluster.Name(i))
			s.Crash(node, true)()
			time.Sleep(4 * time.Second)
			command.Close()
			s.Start(node)
			s.must(s.AwaitSettled(s.ctx), s.job(root).Remove(s.ctx, "/shot"))
			time.Sleep(fsop.KeepOpenFor + time.Minute)
			router, err := s.Admin().Router(s.ctx)
			s.must(err)
			defer router.Close()
			report, err := fsck.Check(s.ctx, fsck.Options{Client: s.Admin().Client, Router: router})
			if s.must(err); report.Files > 0 {
				t.Errorf("after a crash of %s, %d removed files stay", node, report.Files)
			}
		})
	}
}
