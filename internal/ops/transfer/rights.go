package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// This file keeps the third rule: a copy is never more open than its original.

// RuleCloseFirst matters since a file often relies on its folder to keep people out.
var RuleCloseFirst = rule.Declare("a transfer closes a folder before it copies anything into it")

// wanted returns what the copy of a node is to be: all that the user may give it, and that the target can hold. have is the copy,
// or nil for one that is yet to be made in the folder.
//
// If the user may not give it the original's group, it gets that of the folder's crew. Without one it gets the user's own, which
// then has no more rights than others.
func (j *Job) wanted(f *folder, from, have *node) *node {
	if j.user.Privileged() && from.ACL == "" && from.DefaultACL == "" && len(from.xattrs) == 0 {
		return from
	}
	want, joinsCrew := *from, j.joinsCrew(f, have)
	if want.UID, want.GID = j.user.UID, j.user.GID; joinsCrew {
		want.GID = *f.crew
	}
	switch j.user.Copies(&from.Attr, &want.Attr, nil); {
	case want.GID == from.GID:
	case !joinsCrew:
		want.NarrowGroup()
		want.Mode &^= syscall.S_ISGID
	case want.IsDir():
		want.Mode |= syscall.S_ISGID
	}
	if !j.user.MaySetGID(&want.Attr) {
		want.Mode &^= syscall.S_ISGID
	}
	if !j.keepsACLs || !want.ACL.Fits() {
		want.Narrow()
	}
	if !j.keepsACLs || !want.DefaultACL.Fits() {
		want.DefaultACL = ""
	}
	if !fsop.XattrsFit(want.xattrs) {
		want.xattrs = nil
	}
	return &want
}

// joinsCrew reports whether a copy can have the crew's group. A user outside that gets it only from the folder, as a copy is made.
func (j *Job) joinsCrew(f *folder, have *node) bool {
	switch {
	case f.crew == nil:
		return false
	case j.user.InGroup(*f.crew):
		return true
	case have != nil:
		return have.GID == *f.crew
	}
	return crewOf(f.to) != nil && f.to.GID == *f.crew
}

// crewOf returns the group that a folder gives to all that is made in it, or nil.
func crewOf(dir *node) *uint32 {
	if dir.Mode&syscall.S_ISGID == 0 {
		return nil
	}
	return new(dir.GID)
}

// unfilledMode is that of a folder which a job has made, until its files are in it. It keeps other users out, and the sticky bit
// tells it from the copy of a private folder.
const unfilledMode = syscall.S_ISVTX | 0o700

func (n *node) isUnfilled() bool { return n.Mode&(syscall.S_ISVTX|0o777) == unfilledMode }

// opens reports whether a folder's copy is to let somebody in who cannot enter it now.
func opens(have, want *node) bool {
	return !have.hasRightsOf(want) && want.GrantsBeyond(&have.Attr)&unix.X_OK != 0
}

// enter makes a folder's copy ready for its entries.
func (j *Job) enter(ctx context.Context, f *folder) error {
	if !f.made {
		if err := j.unlocking(ctx, f, func() error { return j.target.describe(ctx, f.to) }); err != nil {
			return fmt.Errorf("its copy cannot be listed: %w", err)
		} else if err := j.checkNotSource(ctx, f.to); err != nil {
			return err
		} else if j.wasProbed(f.to) {
			f.changed.Store(true)
		}
	}
	if err := j.checkStillMounted(ctx, f); err != nil {
		return err
	}
	if f.crew = cmp.Or(crewOf(f.to), f.crew); j.user.InGroup(f.from.GID) {
		f.crew = cmp.Or(crewOf(f.from), f.crew)
	}
	if err := j.checkNotReopened(f); err != nil {
		return err
	}
	want := j.wanted(f, f.from, f.to)
	if err := j.closeFolder(ctx, f, want); err != nil {
		return err
	}
	willOpen := !f.everyShare && !j.DryRun && (f.counts || f.disturbed.Load()) && opens(f.to, want)
	f.entered, f.adopted = true, (f.adopted || willOpen) && !f.made && !f.to.isUnfilled()
	return nil
}

// closeFolder takes from a folder's copy the rights that its original does not grant. It adds none, since old files in it may
// have yet to be closed or deleted.
func (j *Job) closeFolder(ctx context.Context, f *folder, want *node) error {
	have := f.to
	if have.hasRightsOf(want) || f.made || j.DryRun || !RuleCloseFirst.Kept() {
		return nil
	}
	excess := have.GrantsBeyond(&want.Attr)
	if excess == 0 && want.Mode&^have.Mode&syscall.S_ISVTX == 0 {
		return nil
	}
	closed := *want
	if closed.SetPermissions(want.Mode&^(0o077&^have.Mode) | have.Mode&(0o700|syscall.S_ISVTX)); closed.GrantsBeyond(&have.Attr) != 0 {
		closed.UID = j.user.UID
	}
	if closed.GrantsBeyond(&have.Attr) != 0 {
		closed.SetPermissions(closed.Mode &^ 0o077)
	}
	f.disturbed.Store(true)
	err := j.target.restate(ctx, have, &closed)
	if err == nil {
		f.differed = true
		f.to, err = describeAgain(ctx, j.target, f.to)
		return err
	} else if excess&(unix.R_OK|unix.X_OK) == 0 || errors.Is(err, errLacksXattr) {
		return nil // Nobody else can look into it, and finish meets the error again.
	}
	return fmt.Errorf("its copy lets in more users than it does, and cannot be closed, so copy it to a new folder: %w", err)
}

// unlocking makes a change in a folder that may be read-only. Its owner then gives itself the right, until the folder is finished.
func (j *Job) unlocking(ctx context.Context, f *folder, change func() error) error {
	err := change()
	for try := 1; try < mostTries && errors.Is(err, syscall.EACCES) && !j.user.Privileged() && j.user.Owns(&f.to.Attr); try++ {
		have, unknown := describeAgain(ctx, j.target, f.to)
		writable := *have
		writable.SetPermissions(have.Mode | 0o700)
		if f.disturbed.Store(true); unknown != nil || j.target.restate(ctx, have, &writable) != nil {
			break
		}
		err = change()
	}
	return err
}
