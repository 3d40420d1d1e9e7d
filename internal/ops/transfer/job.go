// Package transfer copies a local folder into the cluster, or one of the cluster's folders out, as an ordinary client.
//
// A job keeps no state but the two trees. A file gets its name only once it is whole, so a job may be killed at any moment, and
// the next one copies whatever still differs.
//
// It keeps four rules:
//
//  1. If nothing fails, the selected trees are the same. A file is skipped only if the target vouches for it (copy.go).
//  2. It deletes only what is selected, and surely gone from the source (delete.go).
//  3. A copy is never more open than its original (rights.go).
//  4. A list or a pattern means what its writer meant, or is refused (listed.go and exclude.go).
package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/walk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	filesAtOnce   = fsop.MaxSlots
	foldersAtOnce = 64
	bytesAtOnce   = 256 << 20
)

// Options says what a job copies. The zero value copies all that differs, and deletes nothing.
type Options struct {
	// Delete removes from the target what the source lacks.
	Delete bool
	// DeleteFolders lets an import also delete what a missing mount would have it delete (unproven.go).
	DeleteFolders bool
	// ReplaceNewer lets it overwrite what a missing mount would have it overwrite. DeleteFolders does so too.
	ReplaceNewer bool
	// Verify compares the bytes of every file, also of those that the job has just copied.
	Verify bool
	// DryRun only reports.
	DryRun bool
	// TrustModes accepts a local source that does not show POSIX ACLs.
	TrustModes bool
	// Share counts from zero, and is below Shares. With no Shares the job does everything.
	Share, Shares int
	// Only, unless nil, has the paths that the job looks at.
	Only *Selection
	// Exclude has patterns, as the shell has them, of the names that are neither copied nor deleted.
	Exclude []string
	// FormerMounts has the paths of folders that an import is not to take for missing mounts.
	FormerMounts []string
	// These may be called concurrently. Their paths start at the two tops.
	Changed func(Action, string)
	Failed  func(path string, err error)
	// Passed is told of a listed path that there is nothing to do about.
	Passed func(path, why string)
}

// Action is what a job has done about one name.
type Action string

// The actions. Mended is a copy of a file whose size and time gave no sign that it differed.
const (
	Copied   Action = "copy"
	Mended   Action = "mend"
	Linked   Action = "link"
	Restated Action = "update"
	Deleted  Action = "delete"
)

// Counts is how far a job has come.
type Counts struct {
	// Checked counts the source's files and folders, of which some are Copied, and some have only their attributes Restated.
	Checked, Copied, Restated atomic.Int64
	Mended, Deleted, Failed   atomic.Int64
	// Unknown counts the listed paths that neither tree has.
	Unknown atomic.Int64
	// Narrowed have lost an ACL, and Disowned their owner or their group.
	Narrowed, Disowned atomic.Int64
	// Altered have got another mode, owner or time from the target's file system than they were given.
	Altered                    atomic.Int64
	CopiedBytes, ComparedBytes atomic.Int64
}

// Job is one import or one export.
type Job struct {
	Options
	Counts Counts

	source, target side
	// bare has them without any standIn or dryRun.
	bare struct{ source, target side }
	// standIn is for tests, which put a source that fails in the place of a sound one.
	standIn   func(side) side
	tops      struct{ from, to *node }
	user      fsop.User // It makes the copies.
	keepsACLs bool
	excluded  walk.Patterns
	partials  partials
	// crew is the group that the folder above the target gives to all that is made in it, or nil.
	crew *uint32
	// sourceRoots has the source's top, and the selected mounts below it. targetMounts has the paths of those below the target's.
	sourceRoots  []*node
	targetMounts []string
	// targetPath has the names from the cluster's root to an import's target. It is nil if the credential hides some.
	targetPath []string
	// sourceWay leads to an import's source.
	sourceWay []step
	gateways  gateways
	// missingMounts has the paths in an import's source that fstab wants mounted, and that are not.
	missingMounts []string

	files        chan func()
	folders      walk.Turns
	bytes        *semaphore.Weighted
	links        links
	deletions    deletions
	replacements replacements
	listings     listings
	untended     untended
}

// Import copies a local folder's contents to a path in the cluster, which it makes. The client should be in the Background.
// A failure that concerns one name is only reported and counted.
func (j *Job) Import(ctx context.Context, client *fsclient.Client, user fsop.User, folder, at string) error {
	if client.Facts().ReadOnly && !j.DryRun {
		return errors.New("the credential is read-only: use one that may write")
	}
	target := newCluster(client, user)
	source, from, err := openLocal(folder, target.user)
	if err != nil {
		return err
	}
	defer source.close()
	source.needsACLs, from.findAgain = !j.TrustModes, localFinder(folder)
	if err := source.describe(ctx, from); err != nil {
		return fmt.Errorf("%q: %w", folder, err)
	}
	var made []*node
	to, err := target.find(ctx, at)
	switch absent := errors.Is(err, syscall.ENOENT); {
	case target.snapshot != 0:
		return errors.New("a snapshot cannot be changed: import to a path in the live tree")
	case absent && j.DryRun:
		to, err = pretended(place{}, syscall.S_IFDIR), nil
	case absent:
		to, made, err = target.makeTop(ctx, at, unfilledMode)
	}
	if err == nil && !to.isPretended {
		to.findAgain, err = target.finder(at), target.describe(ctx, to)
	}
	if err != nil {
		return err
	}
	if above, err := target.find(ctx, path.Dir(path.Join("/", at))); err == nil && target.describe(ctx, above) == nil {
		j.crew = crewOf(above)
	}
	j.source, j.target, j.user, j.keepsACLs = source, target, target.user, client.Policy().ACLs
	j.missingMounts, j.sourceWay = missingMounts(source), stepsTo(folder)
	if _, whole := target.climb(ctx, to.Ino); whole {
		j.targetPath = strings.Split(at, "/")
	}
	if err = j.run(ctx, from, to); errors.Is(err, errInsideItself) {
		target.unmake(ctx, made)
	}
	return err
}

// Export is the reverse of Import. The path may lead into a snapshot. user is this process's.
func (j *Job) Export(ctx context.Context, client *fsclient.Client, user fsop.User, at, folder string) error {
	source := newCluster(client, user)
	from, err := source.find(ctx, at)
	if err == nil {
		err = source.describe(ctx, from)
	}
	absent := absentFolders(folder)
	if err == nil && !j.DryRun {
		err = cmp.Or(os.MkdirAll(filepath.Dir(filepath.Clean(folder)), 0o755), os.MkdirAll(folder, os.ModeSticky|unfilledMode&os.ModePerm))
	}
	if err != nil {
		return err
	}
	j.source, j.user, j.keepsACLs, j.partials = source, user, true, newPartials(j.Share)
	target, to, err := openLocal(folder, source.user)
	if j.DryRun && errors.Is(err, syscall.ENOENT) {
		return j.run(ctx, from, pretended(place{}, syscall.S_IFDIR))
	} else if err != nil {
		return err
	}
	defer target.close()
	defer target.outlastMarks()
	from.findAgain, to.findAgain = source.finder(at), localFinder(folder)
	if err = j.exportTo(ctx, from, target, to); errors.Is(err, errInsideItself) {
		for _, made := range absent {
			_ = syscall.Rmdir(made) // It stays if somebody has put it to use.
		}
	}
	if err != nil || j.DryRun {
		return err
	}
	return target.sync(to) // A killed export may have left that undone.
}

// absentFolders returns a local folder and those above it, as far as they do not exist.
func absentFolders(folder string) (absent []string) {
	for folder = filepath.Clean(folder); !slices.Contains(absent, folder); folder = filepath.Dir(folder) {
		if _, err := os.Lstat(folder); !errors.Is(err, syscall.ENOENT) {
			break
		}
		absent = append(absent, folder)
	}
	return absent
}

func (j *Job) exportTo(ctx context.Context, from *node, target *local, to *node) error {
	j.target, target.partials = target, j.partials
	if above := new(node); above.stat(target.top, "..") == nil {
		j.crew = crewOf(above)
	}
	if err := target.describe(ctx, to); err != nil {
		return err
	}
	return j.run(ctx, from, to)
}

func (j *Job) exports() bool { return j.partials != partials{} }

// Changes returns how many names the job has changed so far.
func (j *Job) Changes() int64 {
	return j.Counts.Copied.Load() + j.Counts.Restated.Load() + j.Counts.Deleted.Load()
}

// run takes a source that is described.
func (j *Job) run(ctx context.Context, from, to *node) (err error) {
	if j.excluded, err = newExclusions(j.Exclude); err != nil {
		return err
	}
	j.tops.from, j.tops.to, j.bare.source, j.bare.target = new(*from), new(*to), j.source, j.target
	j.folders, j.gateways.lately = walk.NewTurns(foldersAtOnce), fsop.Time(time.Now().Add(-cacheAge).UnixNano())
	if err := j.checkNesting(ctx); err != nil {
		return err
	}
	if j.standIn != nil {
		j.source = j.standIn(j.source)
	}
	if j.DryRun {
		j.target = dryRun{j.target}
	}
	if len(j.sourceWay) > 0 {
		j.target = sparing{j.target, j.sourceWay}
	}
	if j.Delete {
		if err := cmp.Or(j.checkNotEmptied(ctx, from, to), j.checkListFits(ctx, from, to)); err != nil {
			return err
		}
	}
	if !j.Only.isWhole() && len(j.Only.below) == 0 {
		j.pass(from, "the list is empty, so nothing in it is copied")
	}
	j.files, j.bytes = make(chan func()), semaphore.NewWeighted(bytesAtOnce)
	j.links.waiting, j.deletions.blocked, j.deletions.sought = map[linkedFile]names{}, map[string]bool{}, map[string]bool{}
	j.replacements.unsought, j.replacements.sought = map[look]bool{}, map[look]bool{}
	var workers sync.WaitGroup
	for range filesAtOnce {
		workers.Go(func() {
			for task := range j.files {
				task()
			}
		})
	}
	j.walk(ctx, &folder{from: from, to: to, only: j.Only})
	j.finishLinks(ctx, true)
	j.copyMoved(ctx, nil)
	close(j.files)
	workers.Wait()
	return context.Cause(ctx)
}

// checkNotEmptied guards against a source that is not mounted, or is a blank volume.
func (j *Job) checkNotEmptied(ctx context.Context, from, to *node) error {
	if originals, err := j.source.list(ctx, from); slices.ContainsFunc(originals, j.isContent) {
		return nil
	} else if err != nil && (j.Only.isWhole() || !errors.Is(err, syscall.EACCES)) { // A list needs no right to read the top.
		return fmt.Errorf("the source cannot be listed: %w", err)
	} else if err != nil {
		return nil
	}
	copies, err := j.target.list(ctx, to)
	if slices.ContainsFunc(copies, j.isContent) {
		return errors.New("the source is empty, so --delete would remove everything: check that it is mounted, or remove the copy yourself")
	}
	return err
}

// checkListFits guards against a list that starts at another folder, whose paths would all pass for deleted. It looks only at their
// first names, since a repeat finds nothing of what has been deleted.
func (j *Job) checkListFits(ctx context.Context, from, to *node) error {
	names := j.Only.names()
	if j.Only.isWhole() || len(names) == 0 {
		return nil
	}
	for _, name := range names {
		original, err1 := j.source.lookup(ctx, from, name)
		old, err2 := j.target.lookup(ctx, to, name)
		if original != nil || old != nil || cmp.Or(err1, err2) != nil {
			return nil // The walk meets any error again.
		}
	}
	return fmt.Errorf("neither tree has %q, or any other listed path: unless all have been deleted already, make the paths start at the source folder", names[0])
}

// isMine reports whether the files in a folder are of this job's share.
func (j *Job) isMine(dir *node) bool {
	return j.Shares <= 1 || walk.Share{Index: j.Share, Of: j.Shares}.Has(dir.path())
}

// fail reports a name, unless the whole job has been ended.
func (j *Job) fail(ctx context.Context, n *node, err error) {
	if ctx.Err() == nil {
		j.untended.add(n)
		if j.Counts.Failed.Add(1); j.Failed != nil {
			j.Failed(n.path(), err)
		}
	}
}

func (j *Job) pass(n *node, why string) {
	if j.Passed != nil {
		j.Passed(n.path(), why)
	}
}

func (j *Job) note(action Action, n *node) {
	switch action {
	case Restated:
		j.Counts.Restated.Add(1)
	case Deleted:
		j.Counts.Deleted.Add(1)
	case Mended:
		j.Counts.Mended.Add(1)
		fallthrough
	default:
		j.Counts.Copied.Add(1)
	}
	if j.Changed != nil {
		j.Changed(action, n.path())
	}
}

// count notes that a name has been checked, and what its copy must do without.
func (j *Job) count(ctx context.Context, from, want *node) {
	if j.Counts.Checked.Add(1); !want.hasOwnersOf(from) {
		j.Counts.Disowned.Add(1)
	}
	if !j.exports() && (from.Mtime == math.MinInt64 || from.Mtime == math.MaxInt64) {
		j.fail(ctx, from, errors.New("its modification time is outside the years 1678 to 2262, so its copy has another: give it a new one with touch"))
	}
	if len(want.xattrs) < len(from.xattrs) {
		j.fail(ctx, from, fmt.Errorf("its extended attributes take over %d KiB, so its copy lacks them", fsop.MaxXattrBytes>>10))
	}
	if lost := want.ACL != from.ACL || want.DefaultACL != from.DefaultACL; lost && j.keepsACLs {
		j.fail(ctx, from, fmt.Errorf("it has an ACL of over %d entries, so its copy lacks that, and grants nobody more", fsop.MaxACLEntries))
	} else if lost {
		j.Counts.Narrowed.Add(1)
	}
}
