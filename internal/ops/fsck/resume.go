package fsck

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/audit"
)

// A saved report is only an older snapshot, so what it disagrees on gets a second look like any other suspicion.

// RuleResumeAfterSalvage keeps a check from vouching for a state that no longer exists.
var RuleResumeAfterSalvage = rule.Declare("a resumed check uses no result from before a salvage")

// savedAt is another name for each tree and each kind of check.
func (c *checker) savedAt(shard ident.Shard) string {
	return filepath.Join(c.Resume, fmt.Sprintf("%s-shard-%d", c.kind, shard))
}

func kindOf(o *Options) string {
	return fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprintf("%d %t %v %q", o.Router.Table().CacheID, o.SkipPacks, o.Sample, o.Paths)))
}

const savedSumSize = 8

// savedHeader comes before a saved report.
type savedHeader struct {
	Began    int64       // when the shard's check began, in nanoseconds since 1970
	Salvaged ident.Epoch // the shard's last salvage at that time
}

// resumeShard returns what an interrupted check has found of a shard. If that will not do, it checks the shard and saves the result.
func (c *checker) resumeShard(ctx context.Context, shard ident.Shard) (*audit.ShardReport, error) {
	now := time.Now()
	last, err := ask(ctx, c, audit.LastSalvage, shard, &audit.ShardRequest{Shard: shard})
	if err != nil {
		return nil, err
	}
	header, report := c.saved(shard)
	began := time.Unix(0, header.Began)
	current := header.Salvaged == last.Epoch || !RuleResumeAfterSalvage.Kept()
	if report != nil && current && !began.After(now) && (c.MaxAge == 0 || now.Sub(began) <= c.MaxAge) {
		c.noteResumed(began)
		return report, nil
	}
	if report, err = c.auditShard(ctx, shard); err != nil {
		return nil, err
	}
	return report, c.save(shard, savedHeader{now.UnixNano(), last.Epoch}, report)
}

func (c *checker) noteResumed(began time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.report.Resumed++; began.Before(c.report.AsOf) {
		c.report.AsOf = began
	}
}

// saved returns a nil report if there is none, or if its file fails the checksum with which it begins.
func (c *checker) saved(shard ident.Shard) (header savedHeader, _ *audit.ShardReport) {
	if len(c.damaged[shard]) > 0 { // Only the owner can tell which files those records concern.
		return header, nil
	}
	encoded, err := os.ReadFile(c.savedAt(shard))
	if err != nil || len(encoded) < savedSumSize || binary.BigEndian.Uint64(encoded) != xxh3.Hash(encoded[savedSumSize:]) {
		return header, nil
	}
	encoded = encoded[savedSumSize:]
	length, err := binary.Decode(encoded, binary.BigEndian, &header)
	if err != nil {
		return header, nil
	}
	report := &audit.ShardReport{}
	if _, err := report.UnmarshalMsg(encoded[length:]); err != nil {
		return header, nil
	}
	return header, report
}

func (c *checker) save(shard ident.Shard, header savedHeader, report *audit.ShardReport) error {
	// Appending plain fields cannot fail.
	encoded, _ := binary.Append(make([]byte, savedSumSize), binary.BigEndian, header)
	encoded, _ = report.MarshalMsg(encoded)
	binary.BigEndian.PutUint64(encoded, xxh3.Hash(encoded[savedSumSize:]))
	return os.WriteFile(c.savedAt(shard), encoded, 0o600)
}

// dropSaved has the next check start afresh, unless this one has left shards out.
func (c *checker) dropSaved() error {
	for shard := 0; c.Resume != "" && len(c.unserved) == 0 && shard < c.shards; shard++ {
		if err := os.Remove(c.savedAt(ident.Shard(shard))); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
