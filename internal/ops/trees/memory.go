package trees

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// These are about the bytes that a job keeps for a page of a listing, and that a clone keeps until its end for each thing.
const (
	pageBytes                            = 384 << 10
	folderBytes, fileBytes, arrivalBytes = 800, 32, 128
	firstLinkBytes, linkBytes            = 640, 128
)

// memory shares out what a node has for jobs. Each job has a part of its own for listings, and a smaller one for a clone's
// ledger. A clone that outgrows that waits for the one large part, so a small clone never waits for a large one.
type memory struct {
	folders      int // It is how many a job lists at once.
	small, large int64
	largeTurn    *semaphore.Weighted
}

func newMemory(bytes int64) *memory {
	own := bytes / 2 / jobsAtOnce
	return &memory{folders: int(min(max(own*2/3/pageBytes, 1), foldersAtOnce)), small: own / 3, large: bytes / 2, largeTurn: semaphore.NewWeighted(1)}
}

var (
	errTooLarge     = errors.New("the tree is too large for the memory of the job's node, so nothing was cloned: clone from a snapshot, clone its parts, or raise --max-memory")
	errTooManyLinks = errors.New("the tree has too many hard links for the memory of the job's node, so nothing was cloned: clone its parts, or raise --max-memory")
)

// allowance counts what one clone keeps. The zero value has no bound.
type allowance struct {
	*memory
	used    atomic.Int64
	isLarge atomic.Bool
	asking  *semaphore.Weighted // One visit at a time waits for the large part.
}

func (m *memory) allow() allowance { return allowance{memory: m, asking: semaphore.NewWeighted(1)} }

// keep may wait for another clone's end, so its caller must hold no lock of the ledger.
func (c *cloning) keep(ctx context.Context, bytes int) error {
	a := &c.allowance
	used := a.used.Add(int64(bytes))
	switch {
	case a.memory == nil || used <= a.small:
		return nil
	case used > a.large && c.catchesUp():
		return errTooLarge
	case used > a.large:
		return errTooManyLinks
	}
	if a.isLarge.Load() {
		return nil
	} else if a.asking.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer a.asking.Release(1)
	if !a.isLarge.Load() && a.largeTurn.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	a.isLarge.Store(true)
	return nil
}

// release follows the clone's last visit.
func (a *allowance) release() {
	if a.isLarge.Load() {
		a.largeTurn.Release(1)
	}
}

// xattrBytes returns about the size of an inode's ACLs and extended attributes.
func xattrBytes(of *fsop.Attr, xattrs []fsop.Xattr) int {
	bytes := len(of.ACL) + len(of.DefaultACL)
	for _, x := range xattrs {
		bytes += 64 + len(x.Name) + len(x.Value)
	}
	return bytes
}
