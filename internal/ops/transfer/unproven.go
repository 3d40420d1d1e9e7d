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
// Strays that it copies would make any loss the lesser part, so a copy first gives up its origin if it is found to lose more.

const howToDeleteFolders = "as if a mount were missing, so nothing of that is deleted. If none is missing, add --delete-folders"

// originOf tells a local folder from any other that has had its path, however it is mounted. It is never zero.
func originOf(dir *node) uint32 { return max(uint32(hashWords(uint64(dir.Ino), uint64(dir.born))), 1) }

// spareUnproven reports the deletions that a missing mount would explain, and returns the other entries.
func (j *Job) spareUnproven(ctx context.Context, f *folder, present, absent []*entry) (_, _ []*entry) {
	if _, imports := j.bare.target.(*cluster); !imports || !f.entered || f.everyShare {
		return present, absent
	}
	lost, lostFiles := j.countCopies(absent)
	_, keptFiles := j.countCopies(present) // Other shares may have made stray folders already.
	confirmed := j.Delete && j.DeleteFolders
	if confirmed || lost == 0 && !f.hidesCopies {
		j.adoptOrigin(ctx, f)
	}
	if confirmed {
		return present, absent
	}
	isOrigin, losesMost := f.to.origin() == originOf(f.from), lostFiles > keptFiles && f.only.isWhole()
	if isOrigin && losesMost {
		if err := j.setFolderPrint(ctx, f, folderPrint(0, f.to.folderMark())); err != nil {
			j.fail(ctx, f.to, fmt.Errorf("the source lacks most of its files, and that cannot be noted, so nothing is copied into it: %w", err))
			return nil, nil
		}
	}
	switch {
	case !j.mayDelete(f):
		return present, absent
	case losesMost:
		j.fail(ctx, f.to, fmt.Errorf("the source lacks %d of its %d files, %s", lostFiles, lostFiles+keptFiles, howToDeleteFolders))
		absent = nil
	case lost > 0 && !isOrigin:
		j.fail(ctx, f.to, fmt.Errorf("the source lacks %d of its entries, and has lacked most of them before or may be another folder than it was copied from, %s", lost, howToDeleteFolders))
		absent = nil
	}
	isSpared := func(e *entry) bool { return j.spareFolder(ctx, e) }
	return slices.DeleteFunc(present, isSpared), slices.DeleteFunc(absent, isSpared)
}

// countCopies leaves out the probes of other shares.
func (j *Job) countCopies(entries []*entry) (all, files int) {
	for _, e := range entries {
		if e.old != nil && j.isContent(e.old) && !partialName.MatchString(e.name) {
			if all++; !e.old.IsDir() {
				files++
			}
		}
	}
	return all, files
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

// adoptOrigin makes a copy that of this folder, if the job has seen the whole of that.
func (j *Job) adoptOrigin(ctx context.Context, f *folder) {
	if f.made || !f.counts || !f.only.isWhole() || f.doubtful {
		return
	}
	f.from.mark = folderPrint(originOf(f.from), cmp.Or(f.to.folderMark(), plainMark))
	if !f.to.isUnfilled() { // Otherwise it has yet to get its attributes.
		_ = j.setFolderPrint(ctx, f, f.from.mark) // A failure only makes a later job delete less.
	}
}
