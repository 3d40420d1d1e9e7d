package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
)

// A mount that no import has seen leaves no trace, so only the operator can tell its absence from a removal. But a mount takes or
// replaces a whole folder. So an import deletes by itself only the lesser part of the very folder that the copy was made from.

const howToDeleteFolders = "as if a mount were missing, so nothing of that is deleted. If none is missing, add --delete-folders"

// originMark tells a local folder from any other that has had its path. It is even, and above the marks that name no folder.
func originMark(dir *node) uint64 { return hashWords(uint64(dir.Ino), uint64(dir.born))&^1 | 8 }

// spareUnproven reports the deletions that a missing mount would explain, and returns the other entries.
func (j *Job) spareUnproven(ctx context.Context, f *folder, present, absent []*entry) (_, _ []*entry) {
	if _, imports := j.bare.target.(*cluster); !imports || !f.entered || f.everyShare {
		return present, absent
	}
	lost, kept := j.countCopies(absent), j.countCopies(present)
	if lost == 0 || j.Delete && j.DeleteFolders {
		j.adoptOrigin(ctx, f)
	}
	if !j.mayDelete(f) || j.DeleteFolders {
		return present, absent
	}
	switch isOrigin := f.to.Original == originMark(f.from) || f.to.Original == mountMark(f.from) || j.isMount(f); {
	case lost > 0 && !isOrigin:
		j.fail(ctx, f.to, fmt.Errorf("the source lacks %d of its entries, and may be another folder than it was copied from, %s", lost, howToDeleteFolders))
		absent = nil
	case lost > kept && f.only.isWhole():
		j.fail(ctx, f.to, fmt.Errorf("the source lacks %d of its %d entries, %s", lost, lost+kept, howToDeleteFolders))
		absent = nil
	}
	isSpared := func(e *entry) bool { return j.spareFolder(ctx, e) }
	return slices.DeleteFunc(present, isSpared), slices.DeleteFunc(absent, isSpared)
}

// countCopies leaves out the probes of other shares.
func (j *Job) countCopies(entries []*entry) (count int) {
	for _, e := range entries {
		if e.old != nil && j.isContent(e.old) && !partialName.MatchString(e.name) {
			count++
		}
	}
	return count
}

// spareFolder reports the copy of a folder that is gone, unless it has no contents. A list that names it is the operator's word.
func (j *Job) spareFolder(ctx context.Context, e *entry) (spared bool) {
	isNamed := !e.folder.only.isWhole() && e.only().isWhole()
	if e.old == nil || !e.old.IsDir() || e.from != nil && e.from.IsDir() || isNamed {
		return false
	}
	copies, err := j.target.list(ctx, new(*e.old))
	if isGone(err) || err == nil && !slices.ContainsFunc(copies, j.isContent) {
		return false
	}
	j.fail(ctx, e.old, cmp.Or(err, errors.New("the source lacks this whole folder, "+howToDeleteFolders)))
	return true
}

// adoptOrigin marks a copy as that of this folder, once all of it has been compared with that.
func (j *Job) adoptOrigin(ctx context.Context, f *folder) {
	if f.made || !f.counts || !f.only.isWhole() || f.doubtful || f.hidesCopies || f.to.Original == strangerMark ||
		f.to.hasMountMark() || j.isMount(f) {
		return
	}
	if f.from.mark = originMark(f.from); !f.to.isUnfilled() { // Otherwise it has yet to get its attributes.
		j.markFolder(ctx, f, f.from.mark)
	}
}
