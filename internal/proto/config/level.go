package config

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/rule"
)

// mostNamed bounds the nodes that a refusal to finalize lists.
const mostNamed = 20

// RuleFinalizeAllNew keeps a node that cannot read the new formats from being needed once they are in use.
var RuleFinalizeAllNew = rule.Declare("an upgrade is finalized only if every node is recorded as knowing the new level")

// RuleRaisePastOld keeps a node that has slept through the raising of a tree from serving it at the old level.
var RuleRaisePastOld = rule.Declare("an outdated tree is raised to a level that no earlier release knows")

// ErrOldNodes means that an upgrade was not finalized because some nodes may run the previous release.
var ErrOldNodes = errors.New("the upgrade cannot be finalized yet")

// EnteringLevel reports whether the upgrade has been finalized, and some shard has yet to record that in its log.
func (c *Config) EnteringLevel() bool { return c.Offered < c.Level }

// Outdated reports whether some shard may be served below the previous level, which this release cannot do.
func (c *Config) Outdated() bool { return c.Offered < level.Previous }

// Raise makes an Outdated draft fit for this release. It goes to the current level, so that no process of an earlier
// release can read or write any later epoch, or talk to a node that has. One that was only paused is then as a node that is
// cut off for good, and the seals of the takeovers fence it. Every later owner knows the level, so the previous one is
// offered at once.
func (c *Config) Raise() {
	if c.Outdated() {
		c.Level, c.Offered, c.FinalizeAt = c.Floor(), level.Previous, 0
	}
}

// Floor returns the lowest level of the nodes and commands that a node of this release may talk to.
func (c *Config) Floor() level.Level {
	switch {
	case !c.Outdated():
		return c.Level
	case RuleRaisePastOld.Kept():
		return level.Current
	}
	return max(c.Level, level.Previous)
}

// OldNodes returns the nodes, down or not, whose latest boots are not recorded as knowing the current level.
func (c *Config) OldNodes() (old []Node) {
	for _, n := range c.Nodes {
		if n.Knows < level.Current {
			old = append(old, n)
		}
	}
	return old
}

// Finalize raises a draft to the current level. It fails with ErrOldNodes, and names them, if there are any. A join
// changes the same object, so no old node can slip in between the check and the change.
func (c *Config) Finalize() (changed bool, _ error) {
	if c.Level >= level.Current {
		return false, nil
	}
	if err := c.checkAllNew(); err != nil {
		return false, err
	}
	c.Level, c.FinalizeAt = level.Current, 0
	return true, nil
}

// ScheduleFinalizing has the planner Finalize at a time in Unix seconds, or with zero not at all. Every node must be new
// already, since the schedule lasts only until an old node joins.
func (c *Config) ScheduleFinalizing(at int64) (changed bool, _ error) {
	if c.Level >= level.Current || c.FinalizeAt == at && c.FinalizeTo == level.Current {
		return false, nil
	}
	if err := c.checkAllNew(); err != nil && at != 0 {
		return false, err
	}
	c.FinalizeAt, c.FinalizeTo = at, level.Current
	return true, nil
}

// FinalizingIsDue reports whether the time of a schedule has come.
func (c *Config) FinalizingIsDue(now time.Time) bool {
	return c.FinalizeAt != 0 && now.Unix() >= c.FinalizeAt
}

func (c *Config) checkAllNew() error {
	var running, down []ident.NodeName
	for _, n := range c.OldNodes() {
		if n.State == Down {
			down = append(down, n.Name)
		} else {
			running = append(running, n.Name)
		}
	}
	var cures []string
	if len(running) > 0 {
		cures = append(cures, "Restart these nodes with the new release, or drain them: "+listNames(running))
	}
	if len(down) > 0 {
		cures = append(cures, "Start these nodes, which are down, with the new release, or run `shoal node lost` for any whose disk is gone: "+listNames(down))
	}
	if len(cures) > 0 && RuleFinalizeAllNew.Kept() {
		return fmt.Errorf("%w, since not every node is known to run the new release. %s", ErrOldNodes, strings.Join(cures, ". "))
	}
	return nil
}

func listNames(names []ident.NodeName) string {
	slices.SortFunc(names, func(a, b ident.NodeName) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) })
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(names[:min(len(names), mostNamed)]), "[]"), " ", ", ")
	if more := len(names) - mostNamed; more > 0 {
		list += fmt.Sprintf(" and %d more, which `shoal status` shows", more)
	}
	return list
}
