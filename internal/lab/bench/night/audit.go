package night

import (
	"context"
	"path"
	"strings"

	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
)

// audit reads all that should remain of this lane's work, and this lane's part of the files that never change.
func (c *Crew) audit() error {
	views := c.Targets
	if c.Auditors != nil {
		var err error
		if views, err = c.Auditors(); err != nil {
			return err
		}
	}
	before := c.verdict()
	// After a failed or hung call it is not known which of its names exist.
	namesKnown := before.Count() == 0
	each := func(items int, check func(i int, tree referee.Tree)) {
		c.untimed.Each(c.ctx, views, referee.Threads, items, func(i int, tree referee.Tree) {
			check(i, tree)
			c.audited.Add(1)
		})
	}
	kept, sample, _ := c.frames.list()
	each(len(sample), func(i int, tree referee.Tree) { sample[i].Check(tree) })
	inShot := map[string][]string{}
	for _, name := range kept {
		inShot[path.Dir(name)] = append(inShot[path.Dir(name)], name)
	}
	each(c.Plan.Shots, func(shot int, tree referee.Tree) {
		dir := c.Plan.shotDir(shot)
		c.auditShot(tree, dir, inShot[dir], namesKnown)
	})
	from, to := c.Lane.slice(c.Plan.Modules + c.Plan.Assets)
	each(to-from, func(i int, tree referee.Tree) { c.Plan.fixedFile(c.python, from+i).Check(tree) })
	if c.Lane.leads() {
		each(c.Plan.Textures, c.auditTexture)
		each(int(c.library.plugins.Load()), func(i int, tree referee.Tree) { c.Plan.plugin(i).Check(tree) })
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
		unlisted[name] = true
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
	t, ok := c.Plan.textures().Open(tree, c.Plan.texture(i))
	if !ok {
		return
	}
	if t.Version < acknowledged {
		tree.Fail(referee.Lost, "%s ends the run at version %d, but version %d was acknowledged", t.Name, t.Version, acknowledged)
	}
	t.ReadAll()
	t.Close()
}
