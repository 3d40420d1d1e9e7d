package fsck

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
)

// A saved report is only an older snapshot, so what it disagrees on gets a second look like any other suspicion.

// savedAt is another name for each tree and each kind of check.
func (c *checker) savedAt(shard ident.Shard) string {
	return filepath.Join(c.Resume, fmt.Sprintf("%s-shard-%d", c.kind, shard))
}

func kindOf(o *Options) string {
	return fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprintf("%d %t %v %q", o.Router.Table().CacheID, o.SkipPacks, o.Sample, o.Paths)))
}

// saved returns what an interrupted check found of a shard, or nil. A report that was cut short does not decode.
func (c *checker) saved(shard ident.Shard) *audit.ShardReport {
	if c.Resume == "" || len(c.damaged[shard]) > 0 { // only the owner can tell whom those concern
		return nil
	}
	report := &audit.ShardReport{}
	encoded, err := os.ReadFile(c.savedAt(shard))
	if err == nil {
		_, err = report.UnmarshalMsg(encoded)
	}
	if err != nil {
		return nil
	}
	return report
}

func (c *checker) save(shard ident.Shard, report *audit.ShardReport) error {
	if c.Resume == "" {
		return nil
	}
	encoded, _ := report.MarshalMsg(nil) // appending plain fields cannot fail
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
