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
// name, so a backup that is copied over the bucket leaves them in place, and is found out by them.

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
	Life        ident.CacheID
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
			if _, err := fmt.Sscanf(e.Key, prefix+entryFormat, &e.Begun, &e.Life, &e.revocations, &e.sum); err == nil {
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

// ErrCopiedOver means that the history has a later life, or more revocations, than the configuration knows of.
var ErrCopiedOver = errors.New("a backup has been copied over this bucket, which now mixes two runs of the cluster, so it was not started: " +
	"make a new file system with `shoal restore --from BACKUP`")

// CheckNotCopiedOver fails with ErrCopiedOver if the history is ahead of the bucket's configuration. c is a recent one.
func CheckNotCopiedOver(ctx context.Context, store *config.Store, c *config.Config) error {
	entries, err := History(ctx, store, c.Cluster, c.Begun)
	if err != nil || !isAhead(entries, c) {
		return err
	}
	current, err := store.Load(ctx) // c may merely be older than the listing
	if err == nil && isAhead(entries, current.Config) {
		return ErrCopiedOver
	}
	return err
}

func isAhead(entries []Entry, c *config.Config) bool {
	return slices.ContainsFunc(entries, func(e Entry) bool {
		return e.Begun >= c.Begun && (!c.Lineage().Includes(e.Life, 0) || e.revocations > len(c.Revoked))
	})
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
