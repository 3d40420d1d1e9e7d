package fsck

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// inosPerLook bounds one request for names.
const inosPerLook = 1 << 16

// sighting is an inode at one moment. It claims nothing if the inode is missing or cannot be read.
type sighting struct {
	audit.Sighting
	unreadable string
}

// settle looks again at the suspects, and finds the names of all that has been reported.
func (c *checker) settle(ctx context.Context) error {
	suspects := c.tree.suspects()
	wanted := slices.Clone(suspects)
	for _, f := range c.findings {
		if f.Ino != 0 && len(c.tree.names[f.Ino]) == 0 || c.tree.claims[f.Ino].Type == syscall.S_IFREG {
			wanted = append(wanted, f.Ino)
		}
	}
	slices.Sort(wanted)

	before, err := c.sight(ctx, suspects)
	if err != nil {
		return err
	}
	unsettled, err := c.findNames(ctx, slices.Compact(wanted))
	if err != nil {
		return err
	}
	after, err := c.sight(ctx, suspects)
	if err != nil {
		return err
	}
	// The names of a steady inode were the same throughout, however much it was written.
	c.steady = map[ident.Ino]sighting{}
	for i, ino := range suspects {
		if reflect.DeepEqual(before[i], after[i]) && !unsettled[ino] {
			c.steady[ino] = after[i]
		} else {
			c.report.Changing++
			c.changing = append(c.changing, ino)
		}
	}
	for ino := range c.steady {
		c.judge(ino)
	}
	return nil
}

func (c *checker) judge(ino ident.Ino) {
	seen, names := c.steady[ino], c.tree.names[ino]
	claim := seen.Claim
	switch wrong := disagreement(claim, names); {
	case seen.unreadable != "":
		c.found(ino, "its inode cannot be read: %s", seen.unreadable)
	case seen.Ino == 0 && len(names) > 0:
		c.found(ino, "its inode is missing")
	case wrong != "" && (len(c.unserved) == 0 || int64(len(names)) >= claim.Names): // an unserved shard may have the others
		c.found(ino, "%s", wrong)
	}
	if c.inLoop(ino) {
		c.found(ino, "it is its own ancestor, so no path leads to it")
	}
}

func (c *checker) inLoop(ino ident.Ino) bool {
	for dir, steps := c.steady[ino].Parent, 0; dir != 0 && dir != ident.Root && steps < len(c.steady); dir, steps = c.steady[dir].Parent, steps+1 {
		if dir == ino {
			return true
		}
	}
	return false
}

func (c *checker) sight(ctx context.Context, inos []ident.Ino) ([]sighting, error) {
	seen := make([]sighting, len(inos))
	return seen, c.each(ctx, "inodes that disagreed", len(inos), func(ctx context.Context, i int) (func(), error) {
		reply, err := ask(ctx, c, audit.Sight, inos[i].Shard(), &fsop.InodeRequest{Ino: inos[i]})
		switch {
		case err == nil:
			seen[i].Sighting = *reply
		case errors.Is(err, errUnserved) || wire.Is(err, wire.Corrupt) || wire.Is(err, wire.Invalid):
			seen[i].unreadable = err.Error()
		case !errors.Is(err, syscall.ESTALE):
			return nil, err
		}
		return func() {}, nil
	})
}

// findNames replaces what the tree knows of the inodes' names by all that they have now.
func (c *checker) findNames(ctx context.Context, inos []ident.Ino) (unsettled map[ident.Ino]bool, _ error) {
	unsettled = map[ident.Ino]bool{}
	for batch := range slices.Chunk(inos, inosPerLook) {
		for _, ino := range batch {
			delete(c.tree.names, ino)
		}
		request := func(shard ident.Shard) *audit.NamesRequest { return &audit.NamesRequest{Shard: shard, Inos: batch} }
		err := eachShard(ctx, c, "shards, for names", audit.Names, request, func(_ ident.Shard, reply *audit.NamesReply) {
			c.tree.add(&audit.ShardReport{Names: reply.Names})
			c.namesHidden = c.namesHidden || reply.Hidden
			for _, ino := range reply.Unsettled {
				unsettled[ino] = true
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return unsettled, nil
}
