package watermark

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// Every is how often the ledger is written. With the age of a report, it is how much too early a salvage's bound can be.
const Every = 2 * time.Second

// A planner may be first to the ledger several times in a row.
const copyTries = 8

// requestTimeout is what one for the configuration has. A try has up to three, and only so many tries may run out of time.
const requestTimeout, slowTries = 5 * time.Second, 4

// The stored object is the magic, one byte of version, and a gzip stream of the Ledger.
const (
	magic         = "shoal-watermarks\n"
	formatVersion = 1
	maxPlainBytes = 64 << 20
)

// ErrDamaged means that the stored ledger cannot be read.
var ErrDamaged = errors.New("the watermarks in the bucket are damaged")

// Key returns the object of a cluster's ledger.
func Key(cluster ident.Cluster) string { return config.WatermarksPrefix + cluster.String() }

func (l *Ledger) encode() []byte {
	plain, _ := l.MarshalMsg(nil) // appending plain fields cannot fail, and nor can writing to memory
	object := bytes.NewBuffer(append([]byte(magic), formatVersion))
	packer, _ := gzip.NewWriterLevel(object, gzip.BestSpeed)
	_, _ = packer.Write(plain)
	_ = packer.Close()
	return object.Bytes()
}

// Decode reads a stored ledger.
func Decode(object []byte) (*Ledger, error) {
	packed, ours := bytes.CutPrefix(object, append([]byte(magic), formatVersion))
	if !ours {
		return nil, fmt.Errorf("%w, or not of format version %d", ErrDamaged, formatVersion)
	}
	l := new(Ledger)
	var plain []byte
	unpacker, err := gzip.NewReader(bytes.NewReader(packed))
	if err == nil {
		plain, err = io.ReadAll(io.LimitReader(unpacker, maxPlainBytes))
	}
	if err == nil {
		_, err = l.UnmarshalMsg(plain)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return l, nil
}

// Writer keeps the ledger of one cluster up to date. Any number may run, since none overwrites a mark that it has not read.
// It is for one goroutine at a time.
type Writer struct {
	bucket bucket.Bucket
	ledger Ledger
	taken  map[ident.Shard]Report // by the last Write
	// next is the condition of the next PUT. It is empty while the stored ledger may have marks that this one lacks.
	next bucket.Condition
}

// NewWriter returns a Writer that has read nothing yet.
func NewWriter(b bucket.Bucket) *Writer { return &Writer{bucket: b} }

// Write adds the owners' reports to the stored ledger. After an error they go out with the next Write.
func (w *Writer) Write(ctx context.Context, c *config.Config, reports map[ident.Shard]Report, now time.Time) error {
	if w.taken = reports; w.ledger.Shards == nil {
		w.ledger.Shards = make([]Series, len(c.Shards))
	}
	for shard := range w.ledger.Shards {
		w.ledger.Shards[shard].Take(reports[ident.Shard(shard)], now)
		w.ledger.Shards[shard].forgetClosed(&c.Shards[shard])
	}
	w.ledger.copyFrom(c)
	if w.next == "" {
		if err := w.read(ctx, c); err != nil {
			return err
		}
	}
	etag, err := w.bucket.Put(ctx, Key(c.Cluster), w.ledger.encode(), w.next)
	if w.next = ""; err == nil {
		w.next = bucket.IfMatch(etag)
	}
	return err
}

// copyFrom takes what is to outlive the configuration, unless the ledger has it from a later one.
func (l *Ledger) copyFrom(c *config.Config) {
	if l.Epoch > c.Epoch {
		return
	}
	l.Epoch, l.Revoked, l.Evicted, l.Addrs, l.Lives, l.LivesSince = c.Epoch, c.Revoked, c.Evicted, nil, nil, c.LivesSince
	l.Barred, l.Parked, l.Claims, l.LivesForgotten = c.Barred, c.Parked, c.Claims, c.LivesForgotten
	l.ACLs, l.Audit, l.Slowings, l.Snapshots = c.Policy.ACLs, c.Policy.Audit, c.Policy.Slowings, c.Snapshots
	l.CacheRole = c.Policy.CacheRole
	for _, n := range c.Nodes {
		if n.Addr != "" {
			l.Addrs = append(l.Addrs, n.Addr)
		}
	}
	for _, life := range c.Lives {
		l.Lives = append(l.Lives, life.CacheID)
	}
	l.Lives = append(l.Lives, c.CacheID)
}

// Of reports whether the ledger is from a life that led to the configuration's, or that came of it. Otherwise it has been
// left by a run that a restore has undone, and its positions mean nothing.
func (l *Ledger) Of(c *config.Config) bool {
	return len(l.Lives) == 0 || slices.Contains(l.Lives, c.CacheID) && l.Epoch >= c.Epoch || c.Lineage().Includes(l.Lives[len(l.Lives)-1], 0)
}

// CopyAccess returns once the ledger or the spare has the configuration's revoked credentials, evicted clients, drained
// nodes and settings, so that they outlive it, and the history has the first of these, so that they outlive a restore.
func CopyAccess(ctx context.Context, b bucket.Bucket, c *config.Config) error {
	b = patient{b}
	var copies errgroup.Group // side by side, since a command waits only so long for a node
	copies.Go(func() error { return record(ctx, b, c) })
	copies.Go(func() error {
		brief, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		spareKnows := make(chan bool, 1)
		go func() {
			spare, _, err := fetch(brief, b, SpareKey(c.Cluster))
			spareKnows <- err != nil || spare.hasSettings(c) // One that cannot be read must not fail the command.
		}()
		if _, err := viaLedger(brief, b, c, c.Epoch); <-spareKnows && err == nil {
			return nil
		}
		return viaSpare(ctx, b, c, c.Epoch, func() (ident.Epoch, error) { return viaLedger(ctx, b, c, c.Epoch) })
	})
	if err := copies.Wait(); err != nil {
		return fmt.Errorf("the change is in force, but its second copy could not be stored, so repeat the command: %w", err)
	}
	return nil
}

// viaLedger returns the ledger's epoch, once that has the configuration as of one. It looks first, since the planner
// copies it too, and in a slow bucket wins every race.
func viaLedger(ctx context.Context, b bucket.Bucket, c *config.Config, asOf ident.Epoch) (ident.Epoch, error) {
	if ledger, _, err := fetch(ctx, b, Key(c.Cluster)); err == nil && ledger.has(c, asOf) {
		return ledger.Epoch, nil
	}
	w := NewWriter(b)
	return c.Epoch, persist(ctx, func(ctx context.Context) error { return w.Write(ctx, c, nil, time.Time{}) })
}

func persist(ctx context.Context, try func(context.Context) error) (err error) {
	for tries, slow := 0, 0; tries < copyTries && slow < slowTries; tries++ {
		once, cancel := context.WithTimeout(ctx, 3*requestTimeout)
		if err = try(once); once.Err() != nil {
			slow++
		}
		if cancel(); err == nil {
			return nil
		}
	}
	return err
}

// Behind reports whether a shard has got a new owner since the last Write. Its last mark may be as old as a whole outage.
func (w *Writer) Behind(reports map[ident.Shard]Report) bool {
	for shard, report := range reports {
		if report.Began != w.taken[shard].Began {
			return true
		}
	}
	return false
}

// read takes in the stored marks, unless the object has proved to be missing or damaged.
func (w *Writer) read(ctx context.Context, c *config.Config) error {
	stored, unchanged, err := bucket.Read(ctx, w.bucket, Key(c.Cluster), Decode)
	if err != nil && !bucket.IsUnusable(err) {
		return err
	}
	if w.next = unchanged; err != nil || !stored.Of(c) {
		return nil
	}
	if stored.Epoch > w.ledger.Epoch {
		later := *stored
		later.Shards = w.ledger.Shards
		w.ledger = later
	}
	for shard := range min(len(stored.Shards), len(w.ledger.Shards)) {
		series := &w.ledger.Shards[shard]
		for _, m := range stored.Shards[shard].Marks {
			series.Add(m)
		}
		series.trim(stored.Shards[shard].Flushed)
		series.noteCommits(stored.Shards[shard].Commits()...)
	}
	return nil
}

// Pause says that another Writer may write next.
func (w *Writer) Pause() { w.next = "" }
