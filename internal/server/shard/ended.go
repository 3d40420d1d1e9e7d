package shard

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// RuleProjectsEnd keeps a vendor from reaching a file that has outlasted its project.
var RuleProjectsEnd = rule.Declare("a project's credential reaches nothing once the project has ended")

// projectTerm is how long a node believes that a project has not ended. No file leaves one until that has passed.
const projectTerm = 2 * time.Second

// projectTerms has the clock.Instant until which the node believes that of each ident.Project.
type projectTerms struct {
	host  *Host
	until sync.Map
}

func (p *projectTerms) hasEnded(ctx context.Context, id ident.Project) (bool, error) {
	asked := p.host.Clock.Now()
	known, _ := p.until.Load(id)
	if until, is := known.(clock.Instant); is && asked < until {
		return false, nil
	}
	wire.WillWait(ctx)
	defer p.host.watchForStall()() // The holder of a recalled lease may be waiting for this call.
	top, err := ask(ctx, p.host, project.Of, id.Top().Shard(), &project.Member{Ino: id.Top()})
	if err != nil || top.Ended {
		return err == nil, err
	}
	p.until.Store(id, asked.Add(projectTerm))
	return false, nil
}

// settleClaims passes the files of projects that have ended to the others in which they have names.
func (o accountant) settleClaims() error {
	for after, holder := ident.Project(0), ident.Project(0); ; after = holder {
		err := o.commits.Inspect(o.ctx, func() (err error) {
			if holder = 0; o.commits.Summary().Claims > 0 {
				holder, err = namespace.View{Map: o.commits.Store()}.NextClaimed(after)
			}
			return err
		})
		if err != nil || holder == 0 {
			return err
		}
		more, err := o.host.projectTerms.hasEnded(o.ctx, holder)
		if more {
			err = clock.Sleep(o.ctx, projectTerm+projectTerm/10)
		}
		for err == nil && more {
			var heirs []ident.Project
			err = o.commits.Update(o.ctx, func(t *namespace.Txn) (err error) {
				heirs, err = t.Bequeath(holder)
				return err
			})
			more = len(heirs) > 0
			for _, heir := range slices.Compact(slices.Sorted(slices.Values(heirs))) {
				o.reportUsage(heir)
			}
		}
		if err != nil {
			return err
		}
	}
}
