package shard

import (
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
)

const (
	// A shard that has taken heavyBytes within a second sends new files elsewhere for heavyFor.
	heavyBytes = 8 << 20
	heavyFor   = 5 * time.Second
)

// intake watches how fast a shard takes data.
type intake struct{ second, bytesBefore, heavyUntil atomic.Int64 }

// homeFor picks the shard of a new inode. Directories spread. Files stay with their directory, unless its shard is
// taking heavy data.
func (o *owner) homeFor(c *fsop.Change) ident.Shard {
	if c.Create == nil {
		return o.id
	}
	kind := c.Create.Mode & syscall.S_IFMT
	if kind == syscall.S_IFDIR || kind == syscall.S_IFREG && int64(o.host.Clock.Now()) < o.intake.heavyUntil.Load() {
		return ident.Shard(o.host.Random.IntN(len(o.host.config.Load().Shards)))
	}
	return o.id
}

func (o *owner) noteIntake() {
	now, written := o.host.Clock.Now(), int64(o.writtenBytes.Load())
	if second := int64(now) / int64(time.Second); o.intake.second.Swap(second) != second {
		o.intake.bytesBefore.Store(written)
	} else if written-o.intake.bytesBefore.Load() > heavyBytes {
		o.intake.heavyUntil.Store(int64(now.Add(heavyFor)))
	}
}
