package namespace

import (
	"slices"
	"syscall"
	"testing"

	"pgregory.net/rapid"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// begin prepares and decides a change that spans shards, and returns what finishes it, or nil.
func (tree *testTree) begin(c fsop.Change) (finish func()) {
	req := tree.request(c)
	outcome, err := tree.plan(req)
	if err != nil || outcome.Plan == nil {
		return nil
	}
	decision, resolve, err := tree.prepare(req, outcome.Plan)
	if err == nil {
		err = tree.of(req.Subject()).update(func(t *Txn) error {
			_, err := t.Decide(req, outcome.Plan, decision)
			return err
		})
	}
	return func() { resolve(err == nil) }
}

// linkedDirs makes a directory on each shard, all with the name x for one file.
func (tree *testTree) linkedDirs() (dirs []ident.Ino, file ident.Ino) {
	file = tree.create(ident.Root, "x", aFile)
	for len(dirs) < len(tree.shards) {
		name := string(rune('a' + len(dirs)))
		tree.seq += uint64(len(tree.shards)+len(dirs)) - (tree.seq+1)%uint64(len(tree.shards)) // which picks its shard
		dirs = append(dirs, tree.create(ident.Root, name, aDir))
		_, err := tree.do(fsop.Change{Link: &fsop.Link{Ino: file, Dir: dirs[len(dirs)-1], Name: "x"}})
		must(tree.t, err)
	}
	return dirs, file
}

// A rename between two names of one file changes nothing, so its intent does not hold the directory's attributes.
func TestIntentThatOnlyConfirmsANameOutlivesAChmod(t *testing.T) {
	tree := newTree(t)
	dirs, _ := tree.linkedDirs()
	finish := tree.begin(fsop.Change{Rename: &fsop.Rename{Dir: dirs[0], Name: "x", NewDir: dirs[1], NewName: "x"}})
	if finish == nil {
		t.Fatal("the rename did not span shards")
	}
	_, err := tree.do(fsop.Change{SetAttr: &fsop.SetAttr{Ino: dirs[1], Mode: new(uint32(0o700))}})
	must(t, err)
	finish()
}

func TestAnIntentOnARemovedFolderHoldsItsRepairBack(t *testing.T) {
	tree := newTree(t)
	dirs, _ := tree.linkedDirs()
	folder, rmdir := dirs[1], fsop.Change{Remove: &fsop.Remove{Dir: ident.Root, Name: "b", IsDir: true}}
	_, err := tree.do(fsop.Change{Remove: &fsop.Remove{Dir: folder, Name: "x"}})
	must(t, err)
	name := string(entryKey(ident.Root, "b"))
	entry := tree.of(ident.Root).state[name]
	_, err = tree.do(rmdir)
	must(t, err)
	tree.of(ident.Root).state[name] = entry // A salvage brings the name back.

	finish := tree.begin(rmdir)
	node, _, err := getInode(tree.of(folder).state, folder)
	must(t, err)
	_ = tree.of(folder).update(func(t *Txn) error {
		return t.repairInode(&audit.InodeRepair{Ino: folder, Seen: node.Named, Parent: ident.Root})
	})
	if _, err := tree.do(fsop.Change{Create: &fsop.Create{Dir: folder, Name: "new", Mode: aFile}}); err == nil {
		t.Fatal("a file was made in the folder, so the intent cannot be kept")
	}
	finish()
}

// Finish panics if its intent has let a conflicting change through, and so would every later owner.
func TestEveryIntentCanBeKeptWhateverComesBetween(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tree := newTree(t)
		dirs, file := tree.linkedDirs()
		var open []func()
		for range 60 {
			dir, name := rapid.SampledFrom(dirs), rapid.SampledFrom([]string{"x", "y", "a", "b"})
			var c fsop.Change
			switch rapid.IntRange(0, 6).Draw(t, "kind") {
			case 0:
				c.Create = &fsop.Create{Dir: dir.Draw(t, "dir"), Name: name.Draw(t, "name"), Mode: rapid.SampledFrom([]uint32{aFile, aDir}).Draw(t, "mode")}
			case 1:
				c.Link = &fsop.Link{Ino: file, Dir: dir.Draw(t, "dir"), Name: name.Draw(t, "name")}
			case 2:
				c.Remove = &fsop.Remove{Dir: dir.Draw(t, "dir"), Name: name.Draw(t, "name"), IsDir: rapid.Bool().Draw(t, "rmdir")}
			case 3, 4:
				c.Rename = &fsop.Rename{
					Dir: dir.Draw(t, "dir"), Name: name.Draw(t, "name"), NewDir: dir.Draw(t, "to"), NewName: name.Draw(t, "as"), Exchange: rapid.Bool().Draw(t, "exchange"),
				}
			case 5:
				c.SetAttr = &fsop.SetAttr{Ino: dir.Draw(t, "dir"), Mode: new(rapid.Uint32Range(0, 0o777).Draw(t, "mode"))}
			default:
				for _, s := range tree.shards {
					_ = s.update(func(t *Txn) error { // an intent may hold an orphan
						_, err := t.Purge(s.last, silentUsers{})
						return err
					})
				}
				continue
			}
			if finish := tree.begin(c); finish != nil {
				open = append(open, finish)
			}
			if len(open) > 0 && rapid.Bool().Draw(t, "finish one") {
				i := rapid.IntRange(0, len(open)-1).Draw(t, "which")
				open[i]()
				open = slices.Delete(open, i, i+1)
			}
			dirs = tree.directories()
		}
		for _, finish := range open {
			finish()
		}
	})
}

func (tree *testTree) directories() (dirs []ident.Ino) {
	for _, s := range tree.shards {
		must(tree.t, each(s.state, key(classInode), key(classInode+1), func(_ string, node inode) bool {
			if node.Type() == syscall.S_IFDIR {
				dirs = append(dirs, node.Ino)
			}
			return true
		}))
	}
	return dirs
}
