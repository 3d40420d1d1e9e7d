package transfer

import (
	"context"
	"syscall"
)

// dryRun is a target that is read, and never changed.
type dryRun struct{ side }

func pretended(at place, mode uint32) *node {
	made := &node{parent: at.dir, name: at.name, isPretended: true}
	made.Mode = mode
	return made
}

func (d dryRun) list(ctx context.Context, dir *node) ([]*node, error) {
	if dir.isPretended {
		return nil, nil
	}
	return d.side.list(ctx, dir)
}

func (d dryRun) lookup(ctx context.Context, dir *node, name string) (*node, error) {
	if dir.isPretended {
		return nil, nil
	}
	return d.side.lookup(ctx, dir, name)
}

func (d dryRun) describe(ctx context.Context, n *node) error {
	if n.isPretended {
		return nil
	}
	return d.side.describe(ctx, n)
}

func (d dryRun) mayFoldNames() bool { return d.side != nil && d.side.mayFoldNames() }

func (dryRun) mkdir(_ context.Context, at place, _ bool) (*node, error) {
	return pretended(at, syscall.S_IFDIR), nil
}

func (dryRun) put(_ context.Context, at place, want *node, from *reader) (*node, error) {
	if from != nil {
		from.count.Add(int64(min(want.Size, want.Allocated)))
	}
	return pretended(at, want.Mode), nil
}

func (dryRun) link(context.Context, place, *node) error    { return nil }
func (dryRun) restate(context.Context, *node, *node) error { return nil }
func (dryRun) remove(context.Context, *node) error         { return nil }
func (dryRun) vouch(context.Context, *node, *node)         {}
