package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

// unheardEpochs is more than one zone's nodes can have made by themselves.
const unheardEpochs = 1 << 20

// ErrZoneSilent means that the only nodes which may know of a later configuration are in one zone.
var ErrZoneSilent = errors.New("if it cannot be reached, add --accept-loss. That gives up no write, and only a change of the configuration that it alone has seen")

// ReplaceConfiguration stores the running nodes' configuration in the place of one that has been deleted from the bucket.
// It fails with ErrNoNode if none runs on this bucket. Every node in service must answer, since any of them may know of a later epoch.
func (c *Cluster) ReplaceConfiguration(ctx context.Context) error { return c.replace(ctx, false) }

// ReplaceConfigurationWithoutAZone goes on where ReplaceConfiguration gives ErrZoneSilent. Nothing can have been committed
// under an epoch that only one zone knows of.
func (c *Cluster) ReplaceConfigurationWithoutAZone(ctx context.Context) error {
	return c.replace(ctx, true)
}

func (c *Cluster) replace(ctx context.Context, withoutAZone bool) error {
	s, err := c.survey(ctx)
	if err == nil {
		err = c.proveBucket(ctx, s)
	}
	if err != nil {
		return err
	}
	var missed ident.NodeName
	silent := map[ident.Zone]bool{}
	for i, n := range s.Nodes {
		if s.nodes[i].Reply.Epoch > s.Epoch {
			return fmt.Errorf("the nodes could put the configuration back, but node %s has a later one: repeat the command", n.Name)
		} else if s.nodes[i].Answered || n.Former != "" || n.Spot {
			continue
		}
		if silent[n.Zone] = true; n.State != config.Down {
			missed = n.Name
		}
	}
	if missed != "" {
		advice := ErrZoneSilent
		if len(silent) > 1 {
			advice = errors.New("if the silent nodes of two zones are gone, run `shoal flush` for a minute, end every node, and salvage from the bucket alone")
		}
		if !withoutAZone || len(silent) > 1 {
			return fmt.Errorf("the nodes could put the configuration back, but node %s does not answer: repeat the command, or %w", missed, advice)
		}
	}
	next := s.Clone()
	recalled, err := recallAccess(ctx, storeIn(c.Bucket), next)
	if err == nil {
		err = c.checkUnrevoked(next)
	}
	if err != nil {
		return err
	}
	if missed != "" || recalled { // every node must take this for later than whatever it has, and take all of it
		next.Epoch += unheardEpochs
		next.Writes = []config.WriteID{ident.Mint[config.WriteID](ident.NewRandom())}
		next.Changed = slices.Repeat([]ident.Epoch{next.Epoch}, len(next.Shards))
	}
	_, err = storeIn(c.Bucket).Replace(ctx, next)
	return err
}

// recallAccess adds what commands have stored in epochs that no node has read, as far as the watermarks and the history have it.
func recallAccess(ctx context.Context, store *config.Store, c *config.Config) (changed bool, _ error) {
	entries, err := watermark.History(ctx, store, c.Cluster, 0)
	if err != nil {
		return false, err
	}
	revoked, err := watermark.Revocations(ctx, store, entries, c.Revoked)
	if err != nil {
		return false, err
	}
	latest := c.Epoch
	for _, key := range []string{watermark.Key(c.Cluster), watermark.SpareKey(c.Cluster)} {
		ledger, err := watermark.Entry{Key: key}.Read(ctx, store)
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return false, err
		} else if err == nil && ledger.Epoch > latest && slices.Contains(ledger.Lives, c.CacheID) {
			revoked, latest = append(revoked, ledger.Revoked...), ledger.Epoch
			c.Evicted, c.Barred, c.Parked, c.Claims = ledger.Evicted, ledger.Barred, ledger.Parked, ledger.Claims
			c.Policy.ACLs, c.Policy.Audit, c.Policy.CacheRole = ledger.ACLs, ledger.Audit, ledger.CacheRole
		}
	}
	changed, err = (&planner.Request{Revoke: revoked}).Apply(c)
	return changed || latest > c.Epoch, err
}
