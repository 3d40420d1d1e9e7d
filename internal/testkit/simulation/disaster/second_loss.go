package disaster

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

// Victims that come back with empty disks are destroyed again. If a takeover has been declared onto those disks, it may
// have given the old segment's uncommitted positions to other changes. A survivor that has restarted no longer knows
// which those are, so a salvage must give up what the watermarks do not show to be committed (salvage.RuleDropUncertain).

// allowForSecondLoss is for a disaster whose survivors have all restarted. c has every lost volume.
func (j *judgement) allowForSecondLoss(c *config.Config) error {
	var shards []ident.Shard
	for shard := range j.journaled {
		if hasLostTakeover(c, shard) {
			shards = append(shards, shard)
		}
	}
	if len(shards) == 0 { // a request would change the seed's course
		return nil
	}
	object, _, err := j.Bucket.Get(j.ctx, watermark.Key(j.Credential(creds.Admin).Cluster()), bucket.Range{})
	if err != nil {
		return err
	}
	ledger, err := watermark.Decode(object)
	if err != nil {
		return err
	}
	slices.Sort(shards)
	for _, shard := range shards {
		j.demandOnlyCommitted(shard, ledger.Series(shard))
		j.note("shard %d has lost a takeover too, and must keep all from before %s", shard, stamp(j.journaled[shard]))
	}
	return nil
}

func (j *judgement) demandOnlyCommitted(shard ident.Shard, series watermark.Series) {
	if committed := series.Before(series.Committed.Pos); !committed.IsZero() { // Without a mark, nothing is excused.
		j.journaled[shard] = earliest(j.journaled[shard], committed)
	}
}

// hasLostTakeover reports whether enough replicas are lost to have committed a takeover of a segment that is still open.
func hasLostTakeover(c *config.Config, shard ident.Shard) bool {
	afterOpen := false
	for _, segment := range c.Shards[shard].Segments {
		lost := slices.DeleteFunc(slices.Clone(segment.Replicas), func(r config.Replica) bool { return !slices.Contains(c.Lost, r.Volume) })
		if afterOpen && !segment.Handoff && len(lost) >= config.CommitZones {
			return true
		}
		afterOpen = !segment.Closed
	}
	return false
}
