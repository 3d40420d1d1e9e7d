package namespace

import (
	"errors"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

// A folder that is in use becomes a project from the top down. Tagging a folder queues it, and its owner then tags what is
// in it. All the folders between a tagged one and the top are tagged too. So what is not yet tagged may move freely among
// untagged folders, and only a move with one tagged end needs care (boundary.go). But no folder may move in from outside,
// since it could bring a project with it.

// The rules of adoption.
var (
	RuleTagOnMove           = rule.Declare("a rename or a link into a tagged folder tags the inode")
	RuleTagThePath          = rule.Declare("a move between tagged and untagged folders tags the path to the untagged one")
	RuleNoFolderEnters      = rule.Declare("no folder moves into one that is proposed as a project, or is being adopted")
	RuleAwaitTaggingIntents = rule.Declare("an adoption lasts while an intent may tag an inode")
)

// mostTaggedBytes ends a batch whose inodes have long stakes.
const mostTaggedBytes = 256 << 10

// QueuedFolder is a tagged folder whose entries are yet to be tagged. With no Ino it stands for the adoption as a whole.
type QueuedFolder struct {
	Project ident.Project
	Ino     ident.Ino
}

func (q QueuedFolder) key() string { return key(classTagging, uint64(q.Ino), uint64(q.Project)) }

func (v View) adopting(id ident.Project) (bool, error) {
	raw, err := v.Map.Get(QueuedFolder{Project: id}.key())
	return raw != nil, err
}

// InAdoption reports whether a project was still being adopted at the snapshot. Only the shard of its top folder knows.
func (s Snapshot) InAdoption(id ident.Project) (bool, error) {
	if !s.rows.mark.Tagging {
		return false, nil
	}
	now := View{Map: s.rows.now}
	if a, _, err := get[account](now.Map, accountKey(id)); err != nil || a.AdoptedAt > s.rows.mark.Pos {
		return err == nil, err
	}
	return now.adopting(id)
}

// Adopt makes a folder the top of a project, unless it is that already.
func (t *Txn) Adopt(top ident.Ino) error {
	if err := t.Propose(top); err != nil {
		return err
	}
	node, err := t.inode(fsop.AttrKey(top))
	if err == nil && t.join(&node, ident.Project(top), 0) {
		t.putInode(&node)
	}
	return err
}

// Propose queues an adoption without tagging anything, and so keeps folders from moving into top. It fails with EEXIST if
// that is in another project.
func (t *Txn) Propose(top ident.Ino) error {
	id := ident.Project(top)
	node, err := t.inode(fsop.AttrKey(top))
	switch {
	case err != nil || node.Project == id:
		return err
	case !node.IsDir():
		return syscall.ENOTDIR
	case top == ident.Root:
		return syscall.EINVAL
	case node.Nlink == 0:
		return syscall.ENOENT
	case node.Project != 0:
		return syscall.EEXIST
	}
	proposed, err := t.adopting(id)
	if !proposed {
		t.enqueue(QueuedFolder{Project: id})
	}
	return err
}

// tag puts an inode that is in no project into one. The caller stores it. No time changes, since no program would expect that.
func (t *Txn) tag(node *inode, id ident.Project) {
	node.Project, node.Version, t.Summary.LastChange, t.growth.Tags = id, t.pos, t.pos, true
	if node.IsDir() {
		t.outdate(fsop.AccessKey(node.Ino))
		t.enqueue(QueuedFolder{id, node.Ino})
		t.editAccount(id, func(a *account) { a.Queued++ })
	}
}

func (t *Txn) enqueue(q QueuedFolder) {
	t.draft.set(q.key(), marker)
	t.Summary.Tagging++
}

// Tag puts a batch of the inodes that were met in a tagged folder into its project, and returns the rest. It passes over the
// doubtful, which are the files that may have lost those names since.
func (t *Txn) Tag(id ident.Project, folder ident.Ino, all []project.Met) (doubtful, rest []project.Met, _ error) {
	for i, met := range all {
		node, err := t.inode(fsop.AttrKey(met.Ino))
		_, staked := node.stakeOf(id)
		switch _, held := errors.AsType[*HeldError](err); {
		case held && i > 0 || batchSize.Reached(i) || t.draft.bytes > mostTaggedBytes: // all at once, they might never be free
			return doubtful, all[i:], nil
		case err != nil && !errors.Is(err, syscall.ESTALE):
			return nil, all, err
		case node.Nlink == 0 || node.Project == id && !staked:
			continue
		case node.Named > met.Named && !node.IsDir():
			met.Named = node.Named
			doubtful = append(doubtful, met)
			continue
		case node.Project != id && (node.Project != 0 || !node.IsDir() && node.Nlink > 1):
			t.editAccount(id, func(a *account) { a.Shared++ })
		}
		if t.join(&node, id, project.IDOfName(folder, met.Name)) {
			t.putInode(&node)
		}
		if met.Named == project.Undoubted {
			t.doubt(&node)
		}
	}
	return doubtful, nil, nil
}

// tagOnPath takes a TagStep.
func (t *Txn) tagOnPath(dir ident.Ino, step *TagStep) error {
	node, err := t.inode(fsop.AttrKey(dir))
	switch {
	case errors.Is(err, syscall.ESTALE), err == nil && node.Project != step.Project && (node.Project != 0 || node.Parent != step.Parent):
		return ErrRaced
	case err != nil:
		return err
	case node.Project == 0:
		t.tag(&node, step.Project)
	}
	t.putInode(&node) // which has an intent hold it
	return nil
}

// TaggingQueue returns the first batch of the queue. The adoptions themselves come before the folders.
func (v View) TaggingQueue(most int) (queued []QueuedFolder, _ error) {
	err := v.Map.Scan(key(classTagging), key(classTagging+1), func(key string, _ []byte) bool {
		q := QueuedFolder{Ino: ident.Ino(number(key, 0)), Project: ident.Project(number(key, 1))}
		if queued = append(queued, q); q.Ino != 0 {
			most--
		}
		return most > 0
	})
	return queued, err
}

// Dequeue records that all of a folder's entries have been tagged, or that an adoption is over.
func (t *Txn) Dequeue(q QueuedFolder) error {
	if raw, err := t.Map.Get(q.key()); raw == nil || err != nil {
		return err
	}
	t.delete(q.key())
	if t.Summary.Tagging--; q.Ino != 0 {
		t.editAccount(q.Project, func(a *account) { a.Visited++ })
	} else if t.account(q.Project) != (account{}) { // A proposal that was called off has none.
		t.editAccount(q.Project, func(a *account) { a.AdoptedAt = t.pos })
	}
	return nil
}
