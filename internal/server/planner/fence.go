package planner

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

// What an operator has stopped or drained stays so until an operator asks, since the disks may be deleted at any moment
// from then on. A stop or a drain that comes from a signal must not outlast a reboot, so such a stop keeps out only the
// machines that took no part in it.

// Fenced says what a node must wait for before it joins, if anything. A volume that the configuration has is always let in.
func Fenced(c *config.Config, name ident.NodeName, volume ident.Volume, spot bool) error {
	switch {
	case c.NodeByVolume(volume) != nil:
		return nil
	case c.Run == config.Stopped && c.Held:
		return errors.New("an operator has stopped the cluster, so this node waits for `shoal start`")
	case slices.Contains(c.Parked, name):
		return fmt.Errorf("the autoscaler has drained this node, so it waits to be wanted again, or for `shoal node drain --undo %s`", name)
	case slices.Contains(c.Barred, name):
		return fmt.Errorf("an operator has drained this node, so it waits for `shoal node drain --undo %s`", name)
	case c.Run == config.Stopped && slices.Contains(c.Booting, name):
		return errors.New("the cluster was stopped while this node was starting or down, so it waits for one of the nodes that were running, " +
			"or for `shoal start`")
	case spot && len(c.Nodes) == 0:
		return errNoSteadyNode
	}
	return nil
}

func holdStop(draft *config.Config) (changed bool) {
	if draft.Held {
		return false
	}
	if draft.Run, draft.Held = max(draft.Run, config.Settling), true; draft.AtRest() {
		draft.Run = config.Stopped
	}
	return true
}

// CheckBucket must pass before a Resume is applied. It refuses to start a bucket that a backup has been copied over.
func (r *Request) CheckBucket(ctx context.Context, store *config.Store, c *config.Config) error {
	if !r.Resume || !c.AtRest() {
		return nil
	}
	return watermark.CheckNotCopiedOver(ctx, store, c)
}

func (r *Request) resume(draft *config.Config) error {
	if draft.Run == config.Stopped {
		if r.Life == 0 {
			return errors.New("a start needs a cache id")
		}
		draft.BeginLife(r.Life)
	}
	draft.Run, draft.Held = config.Running, false
	return nil
}

func expect(draft *config.Config, names []ident.NodeName) (changed bool, err error) {
	if draft.Run != config.Running {
		return false, fmt.Errorf("the cluster is %v, so no node is to be started", draft.Run)
	}
	if i := slices.IndexFunc(names, draft.Withheld); i >= 0 {
		return false, fmt.Errorf("an operator has drained node %s, so it stays out until `shoal node drain --undo %[1]s`", names[i])
	}
	if err := checkUnclaimed(draft, names, ""); err != nil {
		return false, err
	}
	changed = enlist(&draft.Booting, names...)
	return unbar(draft, names) || changed, nil
}

// bar leaves a name to the operator once an operator has drained it.
func bar(draft *config.Config, names []ident.NodeName, park bool) (changed bool) {
	for _, name := range names {
		if park && !draft.Withheld(name) {
			enlist(&draft.Parked, name)
		} else {
			changed = delist(&draft.Parked, name) || changed
		}
	}
	return enlist(&draft.Barred, names...) || changed
}

func delist(list *[]ident.NodeName, name ident.NodeName) (changed bool) {
	i := slices.Index(*list, name)
	if i >= 0 {
		*list = slices.Delete(*list, i, i+1)
	}
	return i >= 0
}

// enlist forgets the oldest names once there are more than a cluster can have nodes.
func enlist(list *[]ident.NodeName, names ...ident.NodeName) (changed bool) {
	for _, name := range names {
		if !slices.Contains(*list, name) {
			*list, changed = append((*list)[max(0, len(*list)-MaxNodes+1):], name), true
		}
	}
	return changed
}

// unbar keeps in Left the names that are not back, so that a repeated command is not taken for a mistyped one.
func unbar(draft *config.Config, names []ident.NodeName) (changed bool) {
	draft.Claims = slices.DeleteFunc(draft.Claims, func(c config.Claim) bool { return slices.Contains(names, c.Name) })
	for _, name := range names {
		if delist(&draft.Parked, name); delist(&draft.Barred, name) {
			if changed = true; draft.NodeByName(name) == nil && !slices.Contains(draft.Left, name) {
				draft.Left = remember(draft.Left, name)
			}
		}
	}
	return changed
}
