package salvage

import (
	"context"
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// A shard is blank if it has no objects, no records and no watermarks. Either it has never been flushed, or its objects
// are missing. That matters only if a name leads into it, so the other shards are searched for one.

// RuleSearchForBlank keeps a salvage from taking a missing shard for an unused one.
var RuleSearchForBlank = rule.Declare("a salvage starts a shard that has no objects or watermarks empty only if no name leads into it")

// settleBlank treats as missing each blank shard into which a name leads, or might.
func (p *Plan) settleBlank(ctx context.Context) error {
	if !slices.ContainsFunc(p.Shards, func(s Shard) bool { return s.blank }) || !RuleSearchForBlank.Kept() {
		return nil
	}
	named, incomplete := p.namedShards(ctx)
	p.missing = map[ident.Shard]error{}
	for _, s := range p.Shards {
		switch {
		case !s.blank:
		case named[s.ID]:
			p.missing[s.ID] = fmt.Errorf("%w. Names on other shards lead into it", errNoCheckpoint)
		case incomplete != nil:
			p.missing[s.ID] = fmt.Errorf("%w. It may be unused, so first see to %s", errNoCheckpoint, incomplete.Error())
		}
	}
	return p.examineAgain(ctx, func(s *Shard) bool { return p.missing[s.ID] != nil })
}

// namedShards returns the shards that have an inode with a name. Its error names a shard that could not be searched.
func (p *Plan) namedShards(ctx context.Context) (map[ident.Shard]bool, error) {
	var unsearched error
	skip := map[ident.Shard]bool{}
	for _, s := range slices.Backward(p.Shards) {
		if skip[s.ID] = s.blank || s.Empty || s.Obstacle != nil; s.Obstacle != nil {
			unsearched = fmt.Errorf("shard %d", s.ID)
		}
	}
	named, err := searchShards(ctx, p, skip, namespace.View.NamedShards)
	if unsearched != nil {
		return named, unsearched
	}
	return named, err
}
