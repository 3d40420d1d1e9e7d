package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/auditsearch"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/event"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/proto/project/survey"
	"github.com/shoal-fs/shoal/internal/server/auditlog"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

const showName = "show"

// show is a folder that artists keep rearranging, while it becomes a project and gets a quota that they soon reach.
// The audit log is on.
type show struct {
	mu      sync.Mutex
	folders []ident.Ino // The first is the top. Some may have been removed.
	files   []ident.Ino
	// removed counts the removals that were acknowledged, and doubtful those that failed in a way that leaves it open.
	removed, doubtful int
	// ceiling is what the usage may never pass, once the quota binds.
	ceiling project.Usage
	// turns is held by each artist for one change, and by the operator for the moment at which the quota is set.
	turns *semaphore.Weighted
}

const artists = 3

// startShow runs with the holdings, and ends with them.
func (r *run) startShow(random *rand.Rand) error {
	c, err := r.Client(r.ctx, "artists", pick(random, simcluster.Zones...))
	if err != nil {
		return err
	}
	top, err := c.Create(r.ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: showName, Mode: syscall.S_IFDIR | 0o755})
	if err != nil {
		return err
	}
	if err := r.Admin().ChangePolicy(r.ctx, config.PolicyChange{Audit: new(true)}); err != nil {
		return err
	}
	r.show = &show{folders: []ident.Ino{top.Ino}, ceiling: project.NoLimit, turns: semaphore.NewWeighted(artists)}
	h := &holder{run: r, ctx: r.holdings.ctx, name: "an artist"}
	for range artists {
		random := ident.SeededRandom(random.Uint64())
		r.holdings.working.Go(func() {
			for clock.Sleep(h.ctx, between(random, 0, r.shape.load.Pace)) == nil && h.complain(r.show.change(r.ctx, c, random)) {
			}
		})
	}
	r.holdings.working.Go(func() {
		for clock.Sleep(h.ctx, between(random, time.Second, 8*time.Second)) == nil {
			err := r.show.limit(h.ctx, r.Admin(), project.Usage{Bytes: 1 + random.Int64N(100<<10), Files: 1 + random.Int64N(20)})
			if r.note("making a project: %v", err); err == nil {
				return
			}
		}
	})
	return nil
}

// limit makes the project, and gives it a quota that leaves some room.
func (s *show) limit(ctx context.Context, operator *admin.Cluster, room project.Usage) error {
	projects, err := operator.Projects(ctx)
	if err != nil {
		return err
	}
	defer projects.Close()
	if _, err := projects.Create(ctx, showName, func(project.Usage) {}); err != nil {
		return err
	}
	if err := s.turns.Acquire(ctx, artists); err != nil {
		return err
	}
	defer s.turns.Release(artists)
	found, err := projects.Find(ctx, showName)
	if err != nil {
		return err
	}
	quota := found.Plus(room)
	if _, err = projects.SetQuota(ctx, showName, &quota.Bytes, &quota.Files); err == nil {
		s.ceiling = quota
	}
	return err
}

// change makes one change at random. EXDEV is among the errors that it does not excuse.
func (s *show) change(ctx context.Context, c *fsclient.Client, random *rand.Rand) (err error) {
	if err := s.turns.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.turns.Release(1)
	s.mu.Lock()
	dir, other, file := pick(random, s.folders...), pick(random, s.folders...), pick(random, append(s.files, 0)...)
	s.mu.Unlock()
	name, otherName, user := fmt.Sprint(random.IntN(4)), fmt.Sprint(random.IntN(4)), fsop.User{}
	var made fsop.Attr
	const removal = 8
	kind := random.IntN(12)
	switch {
	case kind < 2:
		made, err = c.Create(ctx, user, fsop.Create{Dir: dir, Name: name, Mode: syscall.S_IFDIR | 0o755})
	case kind < 4 || file == 0 && kind != removal:
		made, err = c.Create(ctx, user, fsop.Create{Dir: dir, Name: name, Mode: syscall.S_IFREG | 0o644})
	case kind < 7:
		err = c.Rename(ctx, user, fsop.Rename{Dir: dir, Name: name, NewDir: other, NewName: otherName, Exchange: oneIn(random, 4)})
	case kind < 8:
		_, err = c.Link(ctx, user, fsop.Link{Dir: dir, Name: name, Ino: file})
	case kind == removal:
		err = c.Remove(ctx, user, fsop.Remove{Dir: dir, Name: name, IsDir: oneIn(random, 4)})
	default:
		f := c.Open(file)
		defer f.Close()
		if oneIn(random, 4) {
			_, err = f.SetAttr(ctx, user, fsop.SetAttr{Size: new(random.Uint64N(10 << 10))})
		} else {
			_, err = f.Write(ctx, user, make([]byte, 1+random.IntN(4<<10)), random.Uint64N(10<<10))
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if made.IsDir() {
		s.folders = append(s.folders, made.Ino)
	} else if made.Ino != 0 {
		s.files = append(s.files, made.Ino)
	}
	refusals := []error{syscall.EDQUOT, syscall.EEXIST, syscall.EINVAL, syscall.EISDIR, syscall.ENOENT, syscall.ENOTDIR, syscall.ENOTEMPTY, syscall.ESTALE}
	if slices.Contains(refusals, err) {
		return nil
	} else if kind == removal && err == nil {
		s.removed++
	} else if kind == removal {
		s.doubtful++
	}
	return err
}

// auditLog checks that the log has each of the show's removals once.
func (s *show) auditLog(ctx context.Context, operator *admin.Cluster) error {
	for operator.ShipEvents(ctx) != nil && clock.Sleep(ctx, time.Second) == nil {
	}
	router, err := operator.Router(ctx)
	if err != nil {
		return err
	}
	defer router.Close()
	tree := &survey.Namer{Shards: survey.Shards{Router: router, Client: operator.Client}}
	result, err := auditsearch.Search(ctx, operator.Bucket, tree, auditsearch.Query{Path: showName, Ops: []event.Op{event.Remove}})
	if err != nil {
		return err
	}
	logged := len(slices.DeleteFunc(result.Found, func(f auditsearch.Found) bool { return f.Op == event.Rename && f.Other != 0 }))
	if logged < s.removed || logged > s.removed+s.doubtful {
		return fmt.Errorf("the audit log has %d of the show's %d removals, and %d without a path", logged, s.removed, result.Unplaced)
	}
	return nil
}

// auditEvents searches the show's log, if there is one. Only the bucket's own time for the search's two listings comes on
// top of the audit's deadline, since pages of three keys can make that a minute.
func (r *run) auditEvents(deadline time.Time) error {
	if r.show == nil {
		return nil
	}
	if b := r.shape.bucket; b.PageSize > 0 {
		const listings = 2
		pages, meanLatency := r.Bucket.ObjectsUnder(auditlog.Prefix)/b.PageSize, (b.MinLatency+b.MaxLatency)/2
		deadline = deadline.Add(listings * time.Duration(pages) * meanLatency)
	}
	ctx, cancel := context.WithDeadline(r.ctx, deadline)
	defer cancel()
	r.note("searching the audit log, with %v left", time.Until(deadline))
	err := r.show.auditLog(ctx, r.Admin())
	r.note("the search has ended, with %v left", time.Until(deadline))
	return err
}

// auditUsage compares the totals of the show, if there is one, with a walk.
func (r *run) auditUsage(ctx context.Context, c *fsclient.Client) error {
	if r.show == nil {
		return nil
	}
	for _, file := range r.show.files { // no walk finds what was written to a file without a name
		inode, _, err := c.Stat(ctx, file)
		if err == nil && inode.Nlink == 0 && inode.Size > 0 {
			_, err = c.SetAttr(ctx, fsop.User{}, fsop.SetAttr{Ino: file, Size: new(uint64(0))})
		}
		if err != nil && !errors.Is(err, syscall.ESTALE) {
			return err
		}
	}
	projects, err := r.Admin().Projects(ctx)
	if err != nil {
		return err
	}
	defer projects.Close()
	counted, err := projects.Create(ctx, showName, func(project.Usage) {})
	if err != nil {
		return err
	}
	walked, err := simcluster.Walk(ctx, c, r.show.folders[0])
	if err == nil && (counted.Usage != walked || !walked.Within(r.show.ceiling)) {
		err = fmt.Errorf("the project counts %+v, a walk finds %+v, and the quota is %+v", counted.Usage, walked, r.show.ceiling)
	}
	r.note("the project has %+v of %+v", walked, r.show.ceiling)
	return err
}
