package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// ChangePolicy returns once every node that answers has the change. Running clients hear of it within a second or so.
func (c *Cluster) ChangePolicy(ctx context.Context, change config.PolicyChange) error {
	if change.DemandCacheRole { // A node of 0.6.0 would answer as if it had obeyed.
		err := c.watch(ctx, func(string) {}, func(s *sight) (bool, error) { return true, level.CacheRole.Check(s.Level) })
		if err != nil {
			return err
		}
	}
	if err := c.ask(ctx, &planner.Request{Policy: &change}); err != nil {
		return err
	}
	changed := c.newest()
	return c.watch(ctx, func(string) {}, func(s *sight) (bool, error) {
		return !slices.ContainsFunc(s.view().Alive, func(r *planner.Report) bool { return r.Epoch < changed }), nil
	})
}

// AllowACLs is ChangePolicy for a tree that has no nodes.
func AllowACLs(ctx context.Context, b bucket.Bucket) error {
	_, err := storeIn(b).Update(ctx, func(draft *config.Config) (bool, error) {
		if len(draft.Nodes) > 0 && !draft.Policy.ACLs {
			return false, errors.New("the tree is in use, and has no ACLs: allow them with `shoal acl enable`")
		}
		return draft.ChangePolicy(&config.PolicyChange{AllowACLs: true})
	})
	return err
}

// Slow adds or replaces a slowing. It refuses a host that has no client connected, since that is likely to be mistyped.
func (c *Cluster) Slow(ctx context.Context, slowing config.Slowing) error {
	top, err := c.Top(ctx, 0)
	if err != nil {
		return err
	}
	isOnHost := func(client control.ClientActivity) bool { return wire.Evicts([]string{slowing.Host}, client.Name) }
	if slowing.Host != "" && !slices.ContainsFunc(top.Clients, isOnHost) {
		return fmt.Errorf("no host named %q is connected: `shoal top` lists the clients", slowing.Host)
	}
	return c.ChangePolicy(ctx, config.PolicyChange{Slow: &slowing, Now: time.Now().Unix()})
}

func (s *sight) slowed() []config.Slowing {
	return slices.DeleteFunc(append([]config.Slowing{}, s.Policy.Slowings...), func(s config.Slowing) bool { return s.Until <= time.Now().Unix() })
}
