package namespace

import (
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
)

// A removal condemns each folder before it empties that, from the top down. A condemned folder cannot be renamed, and nor can
// any above it, so whatever the removal deletes is in its tree at that moment. The mark names the job and binds only while that
// runs, so a job that fails or is lost has nothing to undo.

// RuleCondemnedStay keeps a removal from following a folder out of its tree.
var RuleCondemnedStay = rule.Declare("a folder cannot be renamed while a removal is emptying it")

// Condemn answers treejob.Condemn.
func (t *Txn) Condemn(r *treejob.CondemnRequest) error {
	node, err := t.inode(fsop.AttrKey(r.Folder))
	switch {
	case err != nil:
		return err
	case !node.IsDir() || node.Nlink == 0 || node.Parent != r.Parent:
		return syscall.ESTALE
	case node.Condemned != r.By:
		node.Condemned = r.By
		t.putInode(&node)
	}
	return nil
}

// Standing returns what treejob.Arrivals says of the inode itself.
func (v View) Standing(ino ident.Ino) (*treejob.ArrivalsReply, error) {
	node, err := v.inode(fsop.AttrKey(ino))
	return &treejob.ArrivalsReply{Attr: node.Attr, Condemned: node.Condemned, SalvagedAt: v.SalvagedAt, Named: node.Named}, err
}

// checkReprieved fails with EBUSY if a running job has condemned a folder, and returns the job if that is over.
// A first attempt guesses that there is none, which spares every other rename a question. If that is wrong, it loses a race.
func (p *planner) checkReprieved(folder ident.Ino) (treejob.Ref, error) {
	if p.req.Since == 0 {
		return treejob.Ref{}, nil
	}
	moved, err := p.learn(Question{Ino: folder})
	if err != nil || moved.Condemned.Dir == 0 {
		return treejob.Ref{}, err
	}
	job, err := p.learn(Question{Ino: moved.Condemned.Dir, Job: moved.Condemned})
	if err == nil && !job.Ended && RuleCondemnedStay.Kept() {
		err = syscall.EBUSY
	}
	return moved.Condemned, err
}

// reprieve takes the mark from a folder that moves, if planning has found that its job is over.
func (n *inode) reprieve(step *LinksStep) error {
	if step.Add != 0 || n.Condemned.Dir == 0 {
		return nil
	} else if n.Condemned != step.Outlived && RuleCondemnedStay.Kept() {
		return ErrRaced
	}
	n.Condemned = treejob.Ref{}
	return nil
}

// isJobOver is also true of one that the shard does not know.
func (v View) isJobOver(id uint64) (bool, error) {
	job, err := v.Job(id)
	if wire.Is(err, wire.Stale) {
		return true, nil
	}
	return job.Status.Over, err
}
