package night

import (
	"context"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/shoal-fs/shoal/internal/bench/referee"
)

// frameStore keeps an even sample of all finished frames, so that the audit covers every phase within bounded space.
type frameStore struct {
	capacity int

	mu      sync.Mutex // guards the rest
	random  *rand.Rand
	offered int
	kept    []string
}

// offer adds a frame, and returns the one to delete for it, if any.
func (s *frameStore) offer(name string) (unwanted string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.offered++
	if len(s.kept) < s.capacity {
		s.kept = append(s.kept, name)
		return ""
	}
	if i := s.random.IntN(s.offered); i < len(s.kept) {
		name, s.kept[i] = s.kept[i], name
	}
	return name
}

func (s *frameStore) list() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.kept)
}

// audit reads all that should remain of this lane's work, and this lane's part of the files that never change.
func (c *Crew) audit() error {
	views := c.Targets
	if c.Auditors != nil {
		var err error
		if views, err = c.Auditors(); err != nil {
			return err
		}
	}
	before := c.referee.Verdict()
	// After a failed or hung call it is not known which of its names exist.
	namesKnown := before.Count() == 0
	each := func(items int, check func(i int, tree referee.Tree)) {
		c.referee.Each(c.ctx, views, referee.Threads, items, func(i int, tree referee.Tree) {
			check(i, tree)
			c.audited.Add(1)
		})
	}
	kept := c.frames.list()
	each(len(kept), func(i int, tree referee.Tree) { tree.Check(c.Plan.frameFile(kept[i])) })
	each(c.Plan.Shots, func(shot int, tree referee.Tree) { c.auditShot(tree, c.Plan.shotDir(shot), kept, namesKnown) })
	from, to := c.Lane.slice(modules + c.Plan.Assets)
	each(to-from, func(i int, tree referee.Tree) { tree.Check(c.Plan.fixedFile(from + i)) })
	if c.Lane.leads() {
		each(c.Plan.Textures, c.auditTexture)
		each(int(c.library.plugins.Load()), func(i int, tree referee.Tree) { tree.Check(c.Plan.smallFile(c.Plan.plugin(i))) })
	}
	return context.Cause(c.ctx)
}

func (c *Crew) auditShot(tree referee.Tree, dir string, kept []string, namesKnown bool) {
	entries, ok := tree.List(dir)
	if !ok {
		return
	}
	unlisted := map[string]bool{}
	for _, name := range kept {
		if path.Dir(name) == dir {
			unlisted[name] = true
		}
	}
	for _, entry := range entries {
		name := dir + "/" + entry.Name
		if namesKnown && !unlisted[name] && strings.HasPrefix(entry.Name, framePrefix(c.Lane)) {
			tree.Fail(referee.Stale, "%s is listed twice, or after it was renamed or removed", name)
		}
		delete(unlisted, name)
	}
	for name := range unlisted {
		tree.Fail(referee.Lost, "%s is not listed", name)
	}
}

func (c *Crew) auditTexture(i int, tree referee.Tree) {
	acknowledged := c.library.textures[i].acknowledged.Load()
	t, ok := c.Plan.openTexture(tree, c.Plan.texture(i))
	if !ok {
		return
	}
	if t.version < acknowledged {
		tree.Fail(referee.Lost, "%s ends the run at version %d, but version %d was acknowledged", t.name, t.version, acknowledged)
	}
	t.Read(versionBytes, t.size-versionBytes, t.judge)
	t.Close()
}
