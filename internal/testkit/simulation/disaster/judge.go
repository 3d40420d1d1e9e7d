package disaster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

// mostEarly is how much earlier than its oldest lost change a shard's bound may be.
const mostEarly = 5 * time.Second

// contents is a file as it can be read, from its first written block on.
type contents struct {
	linked     bool
	start      uint64
	data       []byte
	unreadable []bool // for each byte of data
}

func (c contents) equal(other contents) bool {
	return c.linked == other.linked && bytes.Equal(c.data, other.data) && slices.Equal(c.unreadable, other.unreadable)
}

func read(ctx context.Context, client *fsclient.Client, f *file) (c contents, _ error) {
	inode, _, err := client.Stat(ctx, f.ino)
	if errors.Is(err, syscall.ESTALE) || err == nil && inode.Nlink == 0 {
		return c, nil
	} else if err != nil {
		return c, fmt.Errorf("stat of inode %d: %w", f.ino, err)
	}
	if c.linked = true; len(f.appends) > 0 {
		c.start = f.appends[0].offset
	}
	open := client.Open(f.ino)
	defer open.Close()
	c.data = make([]byte, inode.Size-min(inode.Size, c.start))
	c.unreadable = make([]bool, len(c.data))
	if n, err := open.Read(ctx, c.data, c.start); err == nil && n == len(c.data) {
		return c, nil
	}
	for at := 0; at < len(c.data); at += chunk.BlockSize {
		block := c.data[at:min(at+chunk.BlockSize, len(c.data))]
		n, err := open.Read(ctx, block, c.start+uint64(at))
		if errors.Is(err, syscall.EIO) {
			clear(block)
			copy(c.unreadable[at:], slices.Repeat([]bool{true}, len(block)))
		} else if err != nil || n != len(block) {
			return c, errors.Join(fmt.Errorf("a block of inode %d gave %d bytes", f.ino, n), err)
		}
	}
	return c, nil
}

// holds reports whether the file has a write's bytes. Where the write has been overwritten, those of the overwrite will do.
func (c contents) holds(w *write) bool {
	for i := range w.data {
		at := w.offset + uint64(i)
		if at-c.start >= uint64(len(c.data)) || c.unreadable[at-c.start] || !w.explains(at, c.data[at-c.start]) {
			return false
		}
	}
	return true
}

func (w *write) explains(at uint64, value byte) bool {
	return w != nil && (at-w.offset < uint64(len(w.data)) && w.data[at-w.offset] == value || w.over.explains(at, value))
}

// judgement weighs what one disaster has left against what its salvage has said.
type judgement struct {
	*run
	// bounds has the salvaged shards. Any other must have lost nothing.
	bounds map[ident.Shard]time.Time
	// journaled has, for each shard with a sound replica left of every segment, a time before which that had everything.
	journaled  map[ident.Shard]time.Time
	damaged    map[ident.Ino]bool
	oldestLost map[ident.Shard]time.Time
	short      []*file // the next leftShort
	// withoutWatermarks leaves only the checkpoints to give bounds, which must be true but need not be close.
	withoutWatermarks bool
}

func (r *run) newJudgement() *judgement {
	return &judgement{
		run: r, bounds: map[ident.Shard]time.Time{}, damaged: map[ident.Ino]bool{}, oldestLost: map[ident.Shard]time.Time{},
	}
}

func (j *judgement) noteLost(shard ident.Shard, c *change) {
	j.oldestLost[shard] = earliest(j.oldestLost[shard], c.began)
}

// lost takes a change that is missing from the first of the shards. Any of them may be why.
func (j *judgement) lost(f *file, c *change, shards ...ident.Shard) error {
	if j.noteLost(shards[0], c); c.acked.IsZero() {
		return nil
	}
	j.outcome.LostChanges++
	for _, shard := range shards {
		if bound, salvaged := j.bounds[shard]; salvaged && !slices.ContainsFunc([]time.Time{bound, j.flushed, j.journaled[shard]}, c.acked.Before) {
			return nil
		}
	}
	return fmt.Errorf("inode %d on shard %d has lost its %s, which was acknowledged at %s; the last flush began at %s, the bounds are %v, and journals had %v",
		f.ino, shards[0], c.what, stamp(c.acked), stamp(j.flushed), j.bounds, j.journaled)
}

func (j *judgement) file(client *fsclient.Client, f *file, c contents) error {
	shard := f.ino.Shard()
	var failures []error
	if f.renamed != nil {
		if found, err := client.Lookup(j.ctx, f.newDir, f.newName()); err != nil {
			return err
		} else if found.Ino != f.ino {
			failures = append(failures, j.lost(f, f.renamed, f.newDir.Shard(), shard))
		}
	}
	switch {
	case !c.linked && f.removed != nil: // so it cannot be seen whether its making was kept
		if bound, salvaged := j.bounds[shard]; salvaged && bound.Before(f.created.acked) {
			j.noteLost(shard, &f.created)
		}
		return nil
	case !c.linked:
		return errors.Join(append(failures, j.lost(f, &f.created, shard))...)
	case f.removed != nil:
		failures = append(failures, j.lost(f, f.removed, shard))
	}
	if found, err := client.Lookup(j.ctx, f.dir, f.name); err != nil {
		return err
	} else if f.renamed != nil && found.Ino != 0 {
		failures = append(failures, j.lost(f, f.renamed, shard))
	} else if f.renamed == nil && found.Ino != f.ino {
		failures = append(failures, fmt.Errorf("the name of inode %d leads to %d", f.ino, found.Ino))
	}
	return errors.Join(append(failures, j.writes(f, c))...)
}

// heldOpen demands that a descriptor from before the salvage gives EIO in just those files that the salvage has listed.
func (j *judgement) heldOpen(f *file, c contents) error {
	if f.held == nil {
		return nil
	}
	defer f.held.Close()
	if _, err := f.held.Read(j.ctx, make([]byte, 1), c.start); c.linked && errors.Is(err, syscall.EIO) != j.damaged[f.ino] {
		return fmt.Errorf("a descriptor of inode %d from before the salvage gives %v, and listed is %v", f.ino, err, j.damaged[f.ino]) //nolint:errorlint // It may be nil.
	}
	return nil
}

// writes also demands that a file is listed as damaged unless it is as it once was, and that it has no byte that nobody wrote.
func (j *judgement) writes(f *file, c contents) error {
	var all []*write
	size := c.start
	for _, w := range f.appends {
		if all = append(all, w); w.over != nil {
			all = append(all, w.over)
		}
		if c.holds(w) {
			size = w.offset + uint64(len(w.data))
		}
		for at := w.offset; at < min(w.offset+uint64(len(w.data)), c.start+uint64(len(c.data))); at++ {
			if value := c.data[at-c.start]; value != 0 && !w.explains(at, value) {
				return fmt.Errorf("inode %d has a byte at %d that nobody wrote", f.ino, at)
			}
		}
	}
	slices.SortFunc(all, func(a, b *write) int { return a.began.Compare(b.began) })
	var failures []error
	asItOnceWas, missing := size == c.start+uint64(len(c.data)), false
	for _, w := range all {
		if !c.holds(w) {
			failures, missing = append(failures, j.lost(f, &w.change, f.ino.Shard())), true
			if !w.acked.IsZero() && !slices.Contains(j.short, f) {
				j.short = append(j.short, f)
			}
		} else if missing {
			asItOnceWas = false
		}
	}
	if !asItOnceWas && !j.damaged[f.ino] {
		failures = append(failures, fmt.Errorf("inode %d is as it never was, with %d bytes of which some are unreadable (%v), and is not listed",
			f.ino, len(c.data), slices.Contains(c.unreadable, true)))
	}
	if !missing && j.damaged[f.ino] {
		failures = append(failures, fmt.Errorf("inode %d is listed as damaged, and has lost nothing", f.ino))
	}
	return errors.Join(failures...)
}

// tightness fails if a bound is too early. A shard that has lost nothing might have, until the disaster. Nobody can give
// a watermark for a shard without an owner, so a disaster that comes before the next owner's first counts from the
// outage's beginning. After a start that is not known.
func (j *judgement) tightness(struck time.Time) error {
	if j.withoutWatermarks || len(j.publishers) > 0 { // A publisher's changes hide each other, so the oldest lost one is not known.
		return nil
	}
	if struck.Before(j.lastOutage.Add(watermark.Every)) {
		if j.outageBegan.IsZero() {
			j.outcome.InOutage++
			return nil
		}
		struck = j.outageBegan
	}
	for shard, bound := range j.bounds {
		oldest := earliest(j.oldestLost[shard], struck)
		if _, lost := j.oldestLost[shard]; !lost && j.justAfterOutage(struck) {
			oldest = struck.Add(-clock.LeaseTerm) // it may have been waiting out its last owner's lease
		}
		if j.outcome.Earliest = max(j.outcome.Earliest, oldest.Sub(bound)); oldest.Sub(bound) > mostEarly {
			return fmt.Errorf("the bound of shard %d is %s, and it has lost nothing from before %s", shard, stamp(bound), stamp(oldest))
		}
	}
	return nil
}

// justAfterOutage reports whether some shard may still be without a new owner's watermark.
func (r *run) justAfterOutage(at time.Time) bool {
	return at.Before(r.lastOutage.Add(clock.LeaseTerm + watermark.Every))
}

// earliest takes a zero a for none.
func earliest(a, b time.Time) time.Time {
	if a.IsZero() || b.Before(a) {
		return b
	}
	return a
}

func stamp(t time.Time) string { return t.UTC().Format("04:05.000") }
