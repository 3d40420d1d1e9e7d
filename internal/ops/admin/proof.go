package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
)

// A copy of a running cluster's bucket lists that cluster's nodes. So an address that only the bucket has given counts
// once the node there has found a token in it. If that cannot be tried, the node is looked at, and not asked for anything.

var (
	errOtherBucket = fmt.Errorf("%w on this bucket, which is a copy: the nodes that it lists run on another", ErrNoNode)
	errUnproven    = errors.New("the nodes cannot confirm that they use this bucket, and not a copy of it: name one with --addr")
)

// learn takes the configuration from the bucket. That is behind an earlier request only if a backup has been restored.
func (c *Cluster) learn(stored config.Stored) {
	c.known, c.asked, c.unproven = stored, min(c.asked, stored.Epoch), true
}

// related reports whether one of two configurations may have led to the other.
func related(a, b *config.Config) bool {
	return a.Lineage().Includes(b.CacheID, 0) || b.Lineage().Includes(a.CacheID, 0)
}

// findNode is findAny for a node that is not known to use another bucket.
func (c *Cluster) findNode(ctx context.Context, addrs []string) (string, error) {
	addr, err := c.findAny(ctx, addrs)
	if err != nil || !c.unproven {
		return addr, err
	}
	if slices.Contains(c.Seeds, addr) {
		c.unproven = false
		return addr, nil
	}
	token := ident.Mint[config.Token](ident.NewRandom())
	depositing, cancel := context.WithTimeout(ctx, findTimeout)
	defer cancel()
	withdraw, refusal := storeIn(c.Bucket).Deposit(depositing, token)
	if refusal != nil {
		return addr, context.Cause(ctx)
	}
	defer withdraw(ctx)
	for err == nil {
		if err = c.witness(ctx, addr, token); !wire.Is(err, wire.Stale) {
			c.unproven = err != nil
			return addr, nil
		}
		addrs = slices.DeleteFunc(slices.Clone(addrs), func(other string) bool { return other == addr })
		addr, err = c.findAny(ctx, addrs)
	}
	return "", errOtherBucket
}

// proveBucket is for a change to a bucket that has no configuration, so that not even a seed can be taken to use it.
func (c *Cluster) proveBucket(ctx context.Context, s *sight) error {
	token := ident.Mint[config.Token](ident.NewRandom())
	withdraw, err := storeIn(c.Bucket).Deposit(ctx, token)
	if err != nil {
		return err
	}
	defer withdraw(ctx)
	for i, n := range s.Nodes {
		if s.nodes[i].Answered {
			if err = c.witness(ctx, n.Addr, token); err == nil {
				return nil
			} else if wire.Is(err, wire.Stale) {
				return errOtherBucket
			}
		}
	}
	return errors.Join(errors.New("no node can confirm that it uses this bucket: repeat the command"), err)
}

func (c *Cluster) witness(ctx context.Context, addr string, token config.Token) error {
	ctx, cancel := context.WithTimeout(ctx, findTimeout)
	defer cancel()
	_, err := control.Reach(ctx, control.Witness, c.Client, addr, &control.Token{Number: uint64(token)})
	return err
}
