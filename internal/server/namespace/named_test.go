package namespace

import (
	"errors"
	"reflect"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// fsck trusts the names that it has read between two equal sightings.
func TestAFolderThatHasMovedAndComeBackIsNotRepaired(t *testing.T) {
	tree := newTree(t)
	queue, running := tree.create(ident.Root, "queue", syscall.S_IFDIR|0o755), tree.create(ident.Root, "running", syscall.S_IFDIR|0o755)
	task := tree.create(queue, "task", syscall.S_IFDIR|0o755)
	before, err := tree.of(task).view().Sight(task)
	must(t, err)
	for _, way := range [][2]ident.Ino{{queue, running}, {running, queue}} {
		_, err := tree.do(fsop.Change{Rename: &fsop.Rename{Dir: way[0], Name: "task", NewDir: way[1], NewName: "task"}})
		must(t, err)
	}
	tree.create(task, "frame", syscall.S_IFREG|0o644)
	if after, err := tree.of(task).view().Sight(task); err != nil || reflect.DeepEqual(after, before) {
		t.Errorf("the folder looks as if it had stayed: %+v, %v", after, err)
	}
	err = tree.of(task).update(func(t *Txn) error {
		return t.Repair(&audit.RepairRequest{Inode: &audit.InodeRepair{Ino: task, Seen: before.Named, Names: 1, Parent: ident.Root}})
	})
	if !errors.Is(err, ErrRaced) {
		t.Errorf("an outdated repair gives %v", err)
	}
}
