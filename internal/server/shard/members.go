package shard

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// membersInAGeneration bounds a node's table of members to about 35 MiB.
const membersInAGeneration = 400_000

// members remembers the projects of the inodes that confined clients have named to a node. An entry can say yes until that
// project has ended, and never says no. A file that may leave sooner gets none, so its owner is asked each time.
type members struct {
	host *Host

	mu            sync.Mutex
	recent, older map[ident.Ino]ident.Project
}

// isIn is the node's wire.Membership.
func (m *members) isIn(ctx context.Context, id ident.Project, ino ident.Ino, leeway wire.Leeway) (bool, error) {
	if in, err := m.wasIn(ctx, id, ino, leeway); !in || leeway == wire.OrWas || !RuleProjectsEnd.Kept() {
		return in, err
	}
	ended, err := m.host.projectTerms.hasEnded(ctx, id)
	return !ended && err == nil, err
}

func (m *members) wasIn(ctx context.Context, id ident.Project, ino ident.Ino, leeway wire.Leeway) (bool, error) {
	if m.note(ino, 0) == id {
		return true, nil
	}
	wire.WillWait(ctx)
	if err := m.host.Router.Ready(ctx); err != nil || int(ino.Shard()) >= m.host.Router.Table().Shards() {
		return false, err
	}
	asked := &project.Member{Ino: ino, AtOnce: leeway != wire.Strict}
	if leeway == wire.OrWas {
		asked.OrWasIn = id
	}
	member, err := ask(ctx, m.host, project.Of, ino.Shard(), asked)
	if err != nil {
		return false, err
	} else if member.MayLeave || member.Unlisted {
		return member.Project == id, nil
	}
	return m.note(ino, member.Project) == id, nil
}

// note returns an inode's project as far as that is known, and makes its entry a recent one.
func (m *members) note(ino ident.Ino, told ident.Project) ident.Project {
	m.mu.Lock()
	defer m.mu.Unlock()
	if known := m.recent[ino]; known != 0 && told == 0 {
		return known
	}
	if told = cmp.Or(told, m.older[ino]); told != 0 {
		if m.recent == nil || len(m.recent) == membersInAGeneration {
			m.recent, m.older = map[ident.Ino]ident.Project{}, m.recent
		}
		m.recent[ino] = told
	}
	return told
}

func (o accountant) projectOf(ctx context.Context, member *project.Member) (*project.Member, error) {
	return member, o.commits.View(ctx, func(v commit.View) (err error) {
		if member.Ended, err = v.HasEnded(ident.Project(member.Ino)); err != nil {
			return err
		}
		if err = v.Membership(member, o.commits.Summary()); errors.Is(err, syscall.ESTALE) {
			return v.PastMembership(member, o.commits.Summary())
		}
		return err
	})
}
