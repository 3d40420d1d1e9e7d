package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/rule"
)

// A mount that no import has seen leaves no trace, so only the operator can tell its absence from a removal. But a mount takes or
// replaces a whole folder. So an import deletes by itself only the lesser part of the very folder that the copy was made from.
// Strays that it copies would make any loss the lesser part, so a copy first gives up its origin if it is found to lose more.
// A copy names an origin only while all the files that imports have put in it came from that folder, or an operator has vouched
// for it. Only the origin may take anything from a copy, be it an entry or a file's newer version.

// RuleDisownOrigin keeps a folder that a mount has covered from undoing what was imported from that mount.
var RuleDisownOrigin = rule.Declare("a copy gives up its origin before another folder adds or changes a file in it")

// RuleKeepNewer keeps such a folder from bringing old versions back.
var RuleKeepNewer = rule.Declare("only a copy's origin replaces its entries by older or more open ones, or by those of another type")

var errCopyIsNewer = errors.New("its copy is newer, more private or of another type, and may have come from another folder, as if a mount were missing, " +
	"so that stays. If none is missing, add --replace-newer")

const howToDeleteFolders = "as if a mount were missing, so nothing of that is deleted. If none is missing, add --delete-folders"

// originOf tells a local folder from any other that has had its path, however it is mounted. It is even, and never zero.
func originOf(dir *node) uint32 {
	return max(uint32(hashWords(uint64(dir.Ino), uint64(dir.born)))&^1, 2)
}

// narrowOriginOf is odd. It holds only for jobs with the same patterns, which cannot delete what those hide.
func (j *Job) narrowOriginOf(dir *node) uint32 {
	return uint32(xxh3.HashStringSeed(strings.Join(slices.Sorted(slices.Values(j.Exclude)), "\x00"), uint64(originOf(dir)))) | 1
}

func (j *Job) isOrigin(f *folder) bool {
	return f.to.origin() == originOf(f.from) || f.to.origin() == j.narrowOriginOf(f.from)
}

// mayBeOrigin reports whether a job with any patterns might take the folder for its copy's origin.
func (f *folder) mayBeOrigin() bool { return f.to.origin() == originOf(f.from) || f.to.origin()&1 != 0 }

// spareUnproven reports the deletions that a missing mount would explain, and returns the other entries.
func (j *Job) spareUnproven(ctx context.Context, f *folder, present, absent []*entry) (_, _ []*entry) {
	if _, imports := j.bare.target.(*cluster); !imports || !f.entered {
		return present, absent
	}
	lost, lostFiles := j.countCopies(absent)
	_, keptFiles := j.countCopies(present) // Other shares may have made stray folders already.
	confirmed := j.Delete && j.DeleteFolders
	present, sparesNewer := j.spareNewer(ctx, f, present)
	if confirmed || lost == 0 && !f.hidesCopies && !sparesNewer {
		j.adoptOrigin(ctx, f)
	}
	if err := j.disownOrigin(ctx, f, present); err != nil {
		j.fail(ctx, f.to, fmt.Errorf("its copy was made from another folder, and cannot be marked as mixed, so nothing is copied into it. Import it as the copy's owner, or into a new folder: %w", err))
		return nil, nil
	} else if confirmed {
		return present, absent
	}
	isOrigin, losesMost := j.isOrigin(f), lostFiles > keptFiles && f.only.isWhole()
	if err := j.reviewOrigin(ctx, f, present, losesMost); err != nil {
		j.fail(ctx, f.to, fmt.Errorf("the source lacks most of its files, and that cannot be noted, so nothing is copied into it: %w", err))
		return nil, nil
	}
	switch {
	case !j.mayDelete(f) || f.everyShare:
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

func isFile(e *entry) bool { return !e.from.IsDir() }

func addsFile(e *entry) bool { return isFile(e) && (e.old == nil || e.old.IsDir()) }

// maySetBack reports whether a folder may undo what its copy has. A copy that no import has seen is merely out of date.
func (j *Job) maySetBack(f *folder) bool {
	return j.ReplaceNewer || j.Delete && j.DeleteFolders || f.to.folderMark() == 0 || j.isOrigin(f) || !RuleKeepNewer.Kept()
}

// reopens reports whether a node's rights would let somebody at its copy who is now kept out.
func (j *Job) reopens(f *folder, from, old *node) bool {
	return old.Type() != syscall.S_IFLNK && !old.isUnfilled() && j.wanted(f, from, old).GrantsBeyond(&old.Attr) != 0
}

// checkNotReopened comes before any change of a folder's copy.
func (j *Job) checkNotReopened(f *folder) error {
	if _, imports := j.bare.target.(*cluster); imports && !f.made && !j.maySetBack(f) && j.reopens(f, f.from, f.to) {
		return errCopyIsNewer
	}
	return nil
}

// spareNewer reports the entries of a copy that another folder than its origin would set back, and returns the other entries.
func (j *Job) spareNewer(ctx context.Context, f *folder, present []*entry) (_ []*entry, spared bool) {
	if j.maySetBack(f) {
		return present, false
	}
	rest := slices.DeleteFunc(present, func(e *entry) bool {
		setsBack := e.old != nil && (e.old.Type() != e.from.Type() || !e.old.IsDir() && (e.old.Mtime > e.from.Mtime || j.reopens(f, e.from, e.old)))
		if setsBack {
			j.fail(ctx, e.old, errCopyIsNewer)
		}
		return setsBack
	})
	return rest, len(rest) < len(present)
}

// disownOrigin comes before what may be another folder than the copy's origin adds or changes a file, which that could then undo.
// Folders need no such care, since spareFolder keeps them whoever asks.
func (j *Job) disownOrigin(ctx context.Context, f *folder, present []*entry) error {
	if f.to.origin() == 0 || j.isOrigin(f) || !slices.ContainsFunc(present, isFile) || !RuleDisownOrigin.Kept() {
		return nil
	}
	return j.setFolderPrint(ctx, f, folderPrint(0, f.to.folderMark()))
}

// reviewOrigin comes before any copy. No job adds a file to a copy that keeps its origin without having weighed the whole of that.
func (j *Job) reviewOrigin(ctx context.Context, f *folder, present []*entry, losesMost bool) error {
	switch {
	case j.DryRun || f.made || !f.mayBeOrigin():
		return nil
	case losesMost:
		return j.setFolderPrint(ctx, f, folderPrint(0, f.to.folderMark()))
	case f.only.isWhole() && !f.everyShare && !f.hidesCopies || !slices.ContainsFunc(present, addsFile):
		return nil
	}
	shown, hidden, err := j.weighWhole(ctx, f)
	if err == nil && shown >= 0 && shown+hidden >= 0 {
		return nil
	}
	var origin uint32
	if err == nil && shown >= 0 && j.isOrigin(f) {
		// Another share may have taken the origin away, and then copied the strays that have just been counted.
		if now, err := describeAgain(ctx, j.target, f.to); err == nil && now.Original == f.to.Original {
			origin = j.narrowOriginOf(f.from)
		}
	}
	return j.setFolderPrint(ctx, f, folderPrint(origin, f.to.folderMark()))
}

// weighWhole returns how many more of a copy's files the source has than it lacks, among the names that the patterns show and
// among those that they hide. A file that a list names for deletion counts on neither side.
func (j *Job) weighWhole(ctx context.Context, f *folder) (shown, hidden int, _ error) {
	copies, err := j.target.list(ctx, new(*f.to))
	originals, unlisted := j.source.list(ctx, new(*f.from))
	has, listed := nameSet(originals), j.Only.of(f.from)
	for _, old := range copies {
		weight := 1
		if old.IsDir() || partialName.MatchString(old.name) {
			continue
		} else if has[old.name] == nil {
			weight = -1
		}
		if !j.isContent(old) {
			hidden += weight
		} else if isNamed := !listed.isWhole() && listed.at(old.name).isWhole(); weight > 0 || !isNamed || !j.Delete {
			shown += weight
		}
	}
	return shown, hidden, cmp.Or(err, unlisted)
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

// spareFolder reports the copy of a folder that is gone, unless it has no contents. A list of changes names new folders
// too, so it proves nothing.
func (j *Job) spareFolder(ctx context.Context, e *entry) (spared bool) {
	if e.old == nil || !e.old.IsDir() || e.from != nil && e.from.IsDir() {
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
