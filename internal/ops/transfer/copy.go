package transfer

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// mostTries bounds the tries of a change that meets another job's.
const mostTries = 8

var errFolderInTheWay = errors.New("a folder that is not empty is in the place of its copy: only --delete removes that, if it is selected")

// consider takes anything but a folder, and reports whether it is for startCopies. A file with several names waits for the others.
func (j *Job) consider(ctx context.Context, e *entry) (due bool) {
	e.want = j.wanted(e.folder, e.from, e.old)
	if e.folder.counts {
		j.count(ctx, e.from, e.want)
	}
	if e.from.Nlink > 1 {
		j.addLink(ctx, e)
		return false
	}
	return !j.postpone(e) && (!e.seemsCopied() || !e.old.hasAttrsOf(e.want) || j.doubts(e))
}

// Both sides are told of a run of small files ahead of their reads. All runs together must fit in the nodes' caches.
const runFiles, runBytes, largestExpected = fsop.MaxDirPage, 4 << 20, 128 << 10

// startCopies starts on some entries of a folder, run by run.
func (j *Job) startCopies(ctx context.Context, f *folder, due []*entry) {
	for len(due) > 0 && ctx.Err() == nil {
		count := 0
		for bytes := uint64(0); count < min(len(due), runFiles) && bytes < runBytes; count++ {
			bytes += min(due[count].from.Size, largestExpected)
		}
		run := due[:count]
		if due = due[count:]; len(due) == 0 {
			j.startRun(ctx, run)
			return
		}
		f.unfinished.Add(1)
		j.folders.Descend(f.walk, func() {
			defer j.release(ctx, f)
			j.startRun(ctx, run)
		})
	}
}

func (j *Job) startRun(ctx context.Context, run []*entry) {
	var originals, copies []*node
	for _, e := range run {
		if e.seemsCopied() && j.doubts(e) {
			originals, copies = append(originals, e.from), append(copies, e.old)
		} else if !e.seemsCopied() && !j.DryRun {
			originals = append(originals, e.from)
		}
	}
	if j.source.expect(ctx, originals); len(copies) > 0 {
		j.target.expect(ctx, copies)
	}
	for _, e := range run {
		j.start(ctx, e.folder, func() {
			if j.copy(ctx, e, e.seemsCopied) {
				j.vouch(ctx, e)
			}
		})
	}
}

// seemsCopied reports whether the old file can stay. One with more names than its original is also the copy of another.
func (e *entry) seemsCopied() bool {
	return e.old != nil && e.old.looksLike(e.from) && e.old.Nlink <= e.from.Nlink
}

// doubts reports whether the bytes of a file that seems copied must be compared.
func (j *Job) doubts(e *entry) bool { return j.Verify && e.from.hasBytes() || j.unvouched(e) }

// unvouched reports whether the old file may be the copy of other bytes. A program may have written the original and put its time
// back, or a similar file may have taken its place.
func (j *Job) unvouched(e *entry) bool { return e.from.hasBytes() && !j.target.vouches(e.old, e.from) }

// vouch follows the last change of a copy that is known to be right.
func (j *Job) vouch(ctx context.Context, e *entry) {
	if e.from.fingerprint() != 0 {
		j.target.vouch(ctx, e.old, e.from)
	}
}

func (n *node) hasBytes() bool { return n.Type() == syscall.S_IFREG && n.Size > 0 }

// copy makes e.old the copy of e.from, or reports why not.
func (j *Job) copy(ctx context.Context, e *entry, mayStay func() bool) (ok bool) {
	inFlight := int64(min(e.from.Size, piecesAtOnce*fsop.MaxIO))
	if j.bytes.Acquire(ctx, inFlight) != nil {
		return false
	}
	defer j.bytes.Release(inFlight)
	err := j.persist(ctx, e, func() error {
		if !mayStay() {
			return j.replace(ctx, e, Copied)
		}
		err := j.keep(ctx, e)
		if errors.Is(err, errDiffers) {
			return j.replace(ctx, e, Mended)
		}
		return err
	})
	if err != nil {
		j.failToCopy(ctx, e.from, err)
	}
	return err == nil
}

// failToCopy also spares any copy of the original under an earlier path.
func (j *Job) failToCopy(ctx context.Context, original *node, err error) {
	if j.fail(ctx, original, err); j.Delete {
		j.deletions.noteUncopied(original)
	}
}

// keep brings the attributes of a file that seems copied up to date, or fails with errDiffers.
func (j *Job) keep(ctx context.Context, e *entry) error {
	if j.doubts(e) {
		if err := j.verify(ctx, e); err != nil {
			return err
		}
	}
	if e.want = j.wanted(e.folder, e.from, e.old); e.old.hasAttrsOf(e.want) {
		return nil
	}
	err := j.target.restate(ctx, e.old, e.want)
	if err == nil {
		j.note(Restated, e.from)
	}
	return err
}

// verify fails with errDiffers if the copy has other bytes, or cannot be read.
func (j *Job) verify(ctx context.Context, e *entry) error {
	original, err := newReader(ctx, j.source, e.from, &j.Counts.ComparedBytes)
	if err != nil {
		return err
	}
	defer original.close()
	copied, err := newReader(ctx, j.target, e.old, new(atomic.Int64))
	if err == nil {
		defer copied.close()
		err = original.compare(ctx, copied)
	}
	if err != nil && !errors.Is(err, errDiffers) { // If the original is at fault, the next copy says so.
		return fmt.Errorf("%w, or %w", errDiffers, err)
	}
	return err
}

func (j *Job) replace(ctx context.Context, e *entry, action Action) (err error) {
	var from *reader
	if e.from.hasBytes() {
		if from, err = newReader(ctx, j.source, e.from, &j.Counts.CopiedBytes); err != nil {
			return err
		}
		defer from.close()
	}
	if err := j.makeWay(ctx, e); err != nil {
		return err
	}
	e.want = j.wanted(e.folder, e.from, nil)
	made, err := j.target.put(ctx, j.placeOf(ctx, e), e.want, from)
	if errors.Is(err, errLacksXattr) {
		j.fail(ctx, e.from, err)
	} else if err != nil {
		return err
	} else if j.exports() && !j.DryRun && (made.Mode != e.want.Mode || !made.hasOwnersOf(e.want) || !made.hasTimeOf(e.want)) {
		j.Counts.Altered.Add(1)
	}
	j.note(action, e.from)
	if e.old = made; !j.Verify || j.DryRun || from == nil {
		return nil
	}
	if e.old, err = describeAgain(ctx, j.target, made); err != nil {
		return err
	}
	return j.verify(ctx, e)
}

// makeWay comes before a file is given a name. It removes an empty folder that has that.
func (j *Job) makeWay(ctx context.Context, e *entry) error {
	if e.folder.changed.Store(true); e.old == nil || !e.old.IsDir() {
		j.noteReplaced(e.old)
		return nil
	}
	if !j.Only.of(e.from).isWhole() {
		return errFolderInTheWay
	}
	err := j.target.remove(ctx, e.old)
	if errors.Is(err, syscall.ENOTEMPTY) {
		return errFolderInTheWay
	} else if err == nil {
		j.note(Deleted, e.old)
		e.old = nil
	}
	return err
}

// persist repeats a change of an entry after another share has changed that too, or after making its folder writable.
func (j *Job) persist(ctx context.Context, e *entry, change func() error) error {
	for try := 1; ; try++ {
		err := j.unlocking(ctx, e.folder, change)
		if try == mostTries || !isGone(err) && !errors.Is(err, syscall.EEXIST) {
			if _, refused := errors.AsType[syscall.Errno](err); refused {
				return fmt.Errorf("its copy cannot be written: %w", err)
			}
			return err
		}
		if err := j.findOldAgain(ctx, e); err != nil {
			return err
		}
	}
}

func (j *Job) placeOf(ctx context.Context, e *entry) place {
	return place{e.folder.to, e.name, e.old, func(partial *node) { j.discard(ctx, e.folder, partial) }}
}
