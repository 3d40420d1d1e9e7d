package fsck

import (
	"context"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

// roundsWithoutHolds is for how many rounds an inode must be in doubt before a repair makes jobs wait.
const roundsWithoutHolds = 3

// holdNames makes changes to the names of some inodes wait until release is called. If a hold fails, its inode only stays in doubt.
func (c *checker) holdNames(ctx context.Context, inos []ident.Ino) (release func()) {
	send := func(req audit.RepairRequest) {
		brief, cancel := context.WithTimeout(ctx, audit.HoldTerm)
		defer cancel()
		_, _ = route.Call(brief, c.Router, c.Client, audit.Repair, req.Shard(), &req)
	}
	holding, stop := context.WithCancel(ctx)
	var begun, ended sync.WaitGroup
	for _, ino := range inos {
		begun.Add(1)
		ended.Go(func() {
			send(audit.RepairRequest{Hold: ino})
			for begun.Done(); clock.Sleep(holding, audit.HoldTerm/5) == nil; {
				send(audit.RepairRequest{Hold: ino})
			}
			send(audit.RepairRequest{Release: ino})
		})
	}
	begun.Wait()
	return func() {
		stop()
		ended.Wait()
	}
}
