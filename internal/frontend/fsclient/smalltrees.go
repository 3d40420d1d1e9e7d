package fsclient

import (
	"sync"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

const (
	// A folder stays on its parent's shard for every filesPerFolder small files, of which mostFilesSaved can be saved up.
	filesPerFolder, mostFilesSaved = 2, 32
	// mostSiblings bounds the subfolders that one folder keeps, since a show's shots are siblings.
	mostSiblings = 16
	// A subtree takes no more folders once it has mostInSubtree inodes.
	mostInSubtree = 1024

	maxMadeFolders = 4096
)

// smallTrees keeps the folders of a tree of small files on their parent's shard, where mkdir and rmdir are one commit and no
// transaction. It does so only below folders that this client has made, and in bounded subtrees, so a large tree still spreads.
// A wrong guess costs only time.
type smallTrees struct {
	mu    sync.Mutex
	saved int // small files that have yet to pay for a folder
	made  map[ident.Ino]*madeFolder
}

type madeFolder struct {
	subtree *subtree
	kept    int // of its subfolders
}

// subtree is a folder and all below it that has been kept on its shard.
type subtree struct{ inodes int }

func (t *smallTrees) closedSmallFile() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.saved = min(t.saved+1, mostFilesSaved)
}

// place counts a new inode in a directory. For a folder that is to stay on that one's shard, it returns their subtree.
func (t *smallTrees) place(dir ident.Ino, isFolder bool) *subtree {
	t.mu.Lock()
	defer t.mu.Unlock()
	parent := t.made[dir]
	if parent == nil {
		return nil
	}
	if parent.subtree.inodes++; !isFolder || t.saved < filesPerFolder || parent.kept == mostSiblings || parent.subtree.inodes > mostInSubtree {
		return nil
	}
	t.saved, parent.kept = t.saved-filesPerFolder, parent.kept+1
	return parent.subtree
}

// noteFolder takes what place has returned for the folder.
func (t *smallTrees) noteFolder(folder ident.Ino, in *subtree) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.made == nil || len(t.made) == maxMadeFolders {
		t.made = map[ident.Ino]*madeFolder{}
	}
	if in == nil {
		in = &subtree{}
	}
	t.made[folder] = &madeFolder{subtree: in}
}
