package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

const (
	// skippedEpochs is more than can have passed since the last object was written. A node or a mount that remembers the
	// lost configuration must take the new one for a later one.
	skippedEpochs = 1 << 20

	ledgerTries   = 8
	ledgerTimeout = 10 * time.Second
	ledgerPause   = 200 * time.Millisecond
)

var errRevoked = errors.New("the credential has been revoked: issue another with `shoal credential issue`")

// storedLedger is empty if the object is missing or damaged.
type storedLedger struct {
	*watermark.Ledger
	unchanged bucket.Condition
	// stored is when the store took it, by this machine's calendar, or zero if that is unknown.
	stored time.Time
}

func loadLedger(ctx context.Context, b bucket.Bucket, key string) (storedLedger, error) {
	backoff := retry.Backoff{First: ledgerPause, Longest: time.Minute}
	var behind time.Duration // It is how far the store's clock is behind ours.
	dated := bucket.WithDates(ctx, func(date time.Time) { behind = time.Since(date) })
	for try := 1; ; try++ {
		ledger, unchanged, err := bucket.Read(dated, bucket.WithReadTimeout(b, ledgerTimeout), key, watermark.Decode)
		if err == nil {
			return storedLedger{ledger, unchanged, storedAt(ctx, b, key, behind)}, nil
		} else if bucket.IsUnusable(err) {
			return storedLedger{Ledger: cmp.Or(ledger, &watermark.Ledger{}), unchanged: unchanged}, nil
		}
		if try == ledgerTries || backoff.Wait(ctx) != nil {
			return storedLedger{}, fmt.Errorf("reading the watermarks in %s: %w; if only that object fails, and for good, delete it", key, err)
		}
	}
}

// storedAt returns zero if the store does not say. That time can only contradict others, so no salvage waits for it.
func storedAt(ctx context.Context, b bucket.Bucket, key string, behind time.Duration) time.Time {
	page, _, _ := bucket.WithReadTimeout(b, ledgerTimeout).List(ctx, key, "")
	if len(page) > 0 && page[0].Key == key && !page[0].Stored.IsZero() {
		return page[0].Stored.Add(behind)
	}
	return time.Time{}
}

// LastAddrs returns the addresses that the nodes had when they last stored watermarks, for when the configuration is missing.
func LastAddrs(ctx context.Context, b bucket.Bucket, cluster ident.Cluster) ([]string, error) {
	ledger, err := loadLedger(ctx, b, watermark.Key(cluster))
	if err != nil {
		return nil, err
	}
	return ledger.Addrs, nil
}

// supposeConfiguration stands in for the missing one, until Apply.
func (p *Plan) supposeConfiguration(ctx context.Context) (err error) {
	if p.o.Cluster == 0 {
		return config.ErrMissing
	}
	if p.ledger, err = loadLedger(ctx, p.o.Bucket, watermark.Key(p.o.Cluster)); err != nil {
		return err
	}
	spare, err := loadLedger(ctx, p.o.Bucket, watermark.SpareKey(p.o.Cluster))
	if err != nil {
		return err
	}
	p.ledger.CatchUp(spare.Ledger)
	p.NewConfiguration, p.ListsLost = true, len(p.ledger.Shards) == 0
	if err := p.readHistory(ctx); err != nil {
		return err
	}
	if p.ListsLost {
		p.SettingsLost = !p.ledger.TakeSettings(spare.Ledger)
	}
	if slices.Contains(p.ledger.Revoked, p.o.Serial) {
		return errRevoked
	}
	shards := len(p.ledger.Shards)
	if shards == 0 {
		if shards, err = p.guessShards(ctx); err != nil {
			return err
		}
	}
	p.config = p.newConfiguration(math.MaxUint64, shards)
	return nil
}

// readHistory adds the revocations that the ledger lacks. If there is none, the latest life's entry stands in for it.
func (p *Plan) readHistory(ctx context.Context) error {
	entries, err := watermark.History(ctx, p.store, p.o.Cluster, 0)
	if err != nil || len(entries) == 0 {
		return err
	}
	latest := entries[len(entries)-1]
	// No seal is stored before the ledger has had some life. So an earlier release's ledger has been put back over all of those.
	p.wentBack = slices.Contains(p.o.laterLives, 0) || !p.ListsLost && len(p.ledger.Lives) == 0
	if p.ListsLost && !p.wentBack {
		entry, err := latest.Read(ctx, p.store)
		if err != nil {
			return err
		}
		p.ledger.Ledger = &watermark.Ledger{
			Shards: entry.Shards, Lives: slices.Concat(entry.Lives, p.o.laterLives), LivesSince: entry.LivesSince, LivesForgotten: entry.LivesForgotten,
			ACLs: entry.ACLs, Audit: entry.Audit, CacheRole: entry.CacheRole, Evicted: entry.Evicted,
			Snapshots: config.Snapshots{Schedule: entry.Snapshots.Schedule},
		}
		p.strangers = &strangers{history: entries, recorded: entry.Recorded, ruling: p.o.UnlistedRuns, later: map[ident.CacheID]bool{}}
	}
	revoked, err := watermark.Revocations(ctx, p.store, entries, p.ledger.Revoked)
	// The order stays, so that no later start needs to read the entries that this list begins with.
	p.ledger.Revoked = append(p.ledger.Revoked, slices.DeleteFunc(revoked, func(serial uint64) bool { return slices.Contains(p.ledger.Revoked, serial) })...)
	p.ledger.Epoch = max(p.ledger.Epoch, latest.Begun)
	return err
}

// guessShards returns enough for every object. An inode's number names its shard, so more than there were do no harm.
func (p *Plan) guessShards(ctx context.Context) (int, error) {
	if others, _, err := p.store.List(ctx, config.WatermarksPrefix, ""); err != nil {
		return 0, err
	} else if len(others) > 0 && !strings.HasPrefix(others[0].Key, watermark.Key(p.o.Cluster)) {
		return 0, fmt.Errorf("the credential is for cluster %v, but the bucket holds the objects of cluster %s: use that one's credentials",
			p.o.Cluster, strings.Split(others[0].Key[len(config.WatermarksPrefix):], "-")[0])
	}
	used := map[string]bool{}
	err := p.store.UsedPrefixes(ctx, func(prefix string) bool {
		used[prefix] = true
		return true
	})
	shards := ident.MaxShards
	for shards > config.DefaultShards && !used[config.ShardPrefix(ident.Shard(shards-1))] {
		shards--
	}
	return shards, err
}

// newConfiguration gives each shard a fenced segment with no replicas, which stands for all those that are forgotten.
func (p *Plan) newConfiguration(epoch ident.Epoch, shards int) *config.Config {
	c := &config.Config{
		Cluster: p.o.Cluster, CacheID: ident.Mint[ident.CacheID](p.o.Random), Epoch: epoch, Begun: epoch,
		Revoked: p.ledger.Revoked, Evicted: p.ledger.Evicted, Barred: p.ledger.Barred, Parked: p.ledger.Parked, Claims: p.ledger.Claims,
		LivesSince: cmp.Or(p.ledger.LivesSince, epoch), LivesForgotten: p.ledger.LivesForgotten,
		Writes: []config.WriteID{ident.Mint[config.WriteID](p.o.Random)}, Changed: slices.Repeat([]ident.Epoch{epoch}, shards),
	}
	c.Policy = config.Policy{Slowings: p.ledger.Slowings, ACLs: p.ledger.ACLs, Audit: p.ledger.Audit, CacheRole: p.ledger.CacheRole}
	c.Snapshots = p.ledger.Snapshots
	c.Snapshots.Attempt = 0 // Kept stays until the salvage finishes, for a repeat's report, and so that no dropped range grows over it.
	if len(p.ledger.Lives) == 0 && !p.wentBack {
		c.LivesForgotten = epoch
	}
	for _, life := range p.ledger.Lives {
		c.Lives = append(c.Lives, config.Life{CacheID: life, Ended: epoch})
	}
	for range shards {
		c.Shards = append(c.Shards, config.Shard{Segments: []config.Segment{{Epoch: epoch}}, Salvage: epoch})
	}
	return c
}

// isForgotten reports whether a shard is still as newConfiguration made it.
func isForgotten(s config.Shard) bool { return len(s.Segments) == 1 && s.Segments[0].Owner == 0 }

func (p *Plan) replaceConfiguration(ctx context.Context) error {
	last := p.ledger.Epoch
	for _, s := range p.Shards {
		last = max(last, s.lastEpoch)
	}
	next := p.newConfiguration(last+skippedEpochs, p.AllShards)
	for _, s := range p.Shards { // a level that any shard has entered must keep the previous release out
		next.Level = max(next.Level, s.level)
	}
	next.Offered = next.Level // No shard is served until the salvage has entered it into the level, and clients must not see that fall.
	next.Raise()
	stored, err := p.store.Replace(ctx, next)
	if err != nil {
		return fmt.Errorf("storing a new configuration: %w", err)
	}
	p.config = stored.Config
	return nil
}
