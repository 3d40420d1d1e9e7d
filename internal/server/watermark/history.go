package watermark

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// The history has an object for each life, and for each list of revoked credentials that the life has had. No two share a
// name, so a backup that is copied over the bucket leaves in place the history of what it undoes.

const (
	historyFolder = "history/"
	entryFormat   = "%016x-%016x-%05d-%016x"
	entriesAtOnce = 32
	// entryReads is how often an entry must be read as damaged before it is given up, since replies can be damaged too.
	entryReads = 12
)

func historyPrefix(cluster ident.Cluster) string { return historyFolder + cluster.String() + "-" }

// Entry is an object of the history. It holds a Ledger without marks.
type Entry struct {
	Key         string
	Begun       ident.Epoch // as in the configuration
	life        ident.CacheID
	revocations int
	sum         uint64 // of those
}

func sumOf(revoked []uint64) uint64 {
	var serials []byte
	for _, serial := range revoked {
		serials = binary.LittleEndian.AppendUint64(serials, serial)
	}
	return xxh3.Hash(serials)
}

// record returns once the history has the configuration's life and revocations.
func record(ctx context.Context, b bucket.Bucket, c *config.Config) error {
	key := historyPrefix(c.Cluster) + fmt.Sprintf(entryFormat, uint64(c.Begun), uint64(c.CacheID), len(c.Revoked), sumOf(c.Revoked))
	entry := Ledger{Shards: make([]Series, len(c.Shards)), Recorded: time.Now().UnixNano()}
	entry.copyFrom(c)
	return persist(ctx, func(ctx context.Context) error {
		looking, cancel := context.WithTimeout(ctx, requestTimeout) // a read that hangs must leave time for the PUT
		defer cancel()
		_, _, err := b.Get(looking, key, bucket.Range{})
		if err != nil && !errors.Is(err, bucket.ErrThrottled) { // whatever is there says the same
			_, err = b.Put(ctx, key, entry.encode(), bucket.Always)
		}
		return err
	})
}

// History lists the entries of the lives that began at an epoch or later. The last is of the latest life.
func History(ctx context.Context, store *config.Store, cluster ident.Cluster, since ident.Epoch) (entries []Entry, _ error) {
	prefix := historyPrefix(cluster)
	for after, more := fmt.Sprintf("%s%016x", prefix, uint64(since)), true; more; {
		page, goesOn, err := store.List(ctx, prefix, after)
		if err != nil {
			return nil, fmt.Errorf("listing the file system's history: %w", err)
		}
		for _, object := range page {
			e := Entry{Key: object.Key}
			if _, err := fmt.Sscanf(e.Key, prefix+entryFormat, &e.Begun, &e.life, &e.revocations, &e.sum); err == nil {
				entries = append(entries, e)
			}
			after = e.Key
		}
		more = goesOn
	}
	return entries, nil
}

// Read returns what the entry holds.
func (e Entry) Read(ctx context.Context, store *config.Store) (*Ledger, error) {
	for range entryReads {
		object, _, err := store.Get(ctx, e.Key)
		if err != nil {
			return nil, fmt.Errorf("reading %s: %w; if only that object fails, delete it, and afterwards revoke again", e.Key, err)
		}
		if ledger, err := Decode(object); err == nil {
			return ledger, nil
		}
	}
	return nil, fmt.Errorf("object %s is damaged: delete it, and afterwards revoke again the credentials that are to stay out", e.Key)
}

// Undone returns zero unless some entry is from after the configuration. If that was read later, a backup has been restored,
// and the result is no earlier than the beginning of any life that this has undone.
func Undone(entries []Entry, c *config.Config) (begun ident.Epoch) {
	for _, e := range entries {
		if e.Begun >= c.Begun && (!c.Lineage().Includes(e.life, 0) || e.revocations > len(c.Revoked)) {
			begun = max(begun, e.Begun, 1)
		}
	}
	return begun
}

// Strangers counts the lives that have not led to the configuration. More than at the last start show a restore, also of a
// backup that has run elsewhere, and has later epochs than all that it undoes.
func Strangers(entries []Entry, c *config.Config) int {
	lives := map[ident.CacheID]bool{}
	for _, e := range entries {
		if e.Begun > c.LivesForgotten && !c.Lineage().Includes(e.life, 0) {
			lives[e.life] = true
		}
	}
	return len(lives)
}

// Revocations returns each serial that the entries name, in order. It does not read an entry whose list begins the known one.
func Revocations(ctx context.Context, store *config.Store, entries []Entry, known []uint64) ([]uint64, error) {
	lists := make([][]uint64, len(entries))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(entriesAtOnce)
	for i, e := range entries {
		if e.revocations > len(known) || e.sum != sumOf(known[:e.revocations]) {
			group.Go(func() error {
				ledger, err := e.Read(ctx, store)
				if err == nil {
					lists[i] = ledger.Revoked
				}
				return err
			})
		}
	}
	err := group.Wait()
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...)))), err
}
