package namespace

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	aDir  = syscall.S_IFDIR | 0o755
	aFile = syscall.S_IFREG | 0o644
)

func (tree *testTree) resolve(path string) (ident.Ino, error) {
	ino := ident.Root
	for name := range strings.SplitSeq(path, "/") {
		if name == "." {
			continue
		}
		_, entry, err := tree.of(ino).view().Lookup(ino, name)
		if err != nil {
			return 0, err
		}
		if ino = entry.Ino; ino == 0 {
			return 0, syscall.ENOENT
		}
	}
	return ino, nil
}

// The local disk is the model: the same calls must succeed, and leave the same names and link counts.
func TestNamesAgreeWithLocalDisk(t *testing.T) {
	scratch := t.TempDir()
	paths := rapid.Custom(func(t *rapid.T) string {
		return strings.Join(rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b"}), 1, 3).Draw(t, "names"), "/")
	})
	rapid.Check(t, func(t *rapid.T) {
		tree := newTree(t)
		root, err := os.MkdirTemp(scratch, "")
		must(t, err)
		for range 60 {
			a, b := paths.Draw(t, "a"), paths.Draw(t, "b")
			diskA, diskB, nameA, nameB := filepath.Join(root, a), filepath.Join(root, b), filepath.Base(a), filepath.Base(b)
			dirA, errA := tree.resolve(filepath.Dir(a))
			dirB, errB := tree.resolve(filepath.Dir(b))
			if errA != nil || errB != nil {
				continue
			}
			var c fsop.Change
			var want error
			switch op := rapid.IntRange(0, 8).Draw(t, "op"); op {
			case 0, 1:
				c.Create, want = &fsop.Create{Dir: dirA, Name: nameA, Mode: aDir}, unix.Mkdir(diskA, 0o755)
			case 2:
				c.Create, want = &fsop.Create{Dir: dirA, Name: nameA, Mode: aFile}, unix.Mknod(diskA, aFile, 0)
			case 3:
				c.Remove, want = &fsop.Remove{Dir: dirA, Name: nameA}, unix.Unlink(diskA)
			case 4:
				c.Remove, want = &fsop.Remove{Dir: dirA, Name: nameA, IsDir: true}, unix.Rmdir(diskA)
			case 5:
				ino, err := tree.resolve(a)
				if err != nil {
					continue
				}
				c.Link, want = &fsop.Link{Dir: dirB, Name: nameB, Ino: ino}, unix.Link(diskA, diskB)
			default:
				flags := []uint{0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE}[op-6]
				c.Rename = &fsop.Rename{Dir: dirA, Name: nameA, NewDir: dirB, NewName: nameB, NoReplace: op == 7, Exchange: op == 8}
				want = unix.Renameat2(unix.AT_FDCWD, diskA, unix.AT_FDCWD, diskB, flags)
			}
			_, got := tree.do(c)
			// Linux reports a target that is an ancestor before it compares types.
			if !errors.Is(got, want) && (!errors.Is(want, syscall.ENOTEMPTY) || !errors.Is(got, syscall.EISDIR)) {
				t.Fatalf("%s, %s: got %v, and the disk %v", a, b, got, want)
			}
			tree.compare(ident.Root, ident.Root, root)
		}
	})
}

func (tree *testTree) compare(dir, parent ident.Ino, disk string) {
	page, err := tree.of(dir).view().List(dir, 0, 100)
	must(tree.t, err)
	want, err := os.ReadDir(disk)
	must(tree.t, err)
	subdirs := 0
	for _, entry := range page.Entries {
		var st unix.Stat_t
		must(tree.t, unix.Lstat(filepath.Join(disk, entry.Name), &st))
		attr, err := tree.of(entry.Ino).view().Attr(entry.Ino)
		must(tree.t, err)
		if attr.Type() != st.Mode&syscall.S_IFMT || entry.Type != attr.Type() || !attr.IsDir() && uint64(attr.Nlink) != st.Nlink {
			tree.t.Fatalf("%s/%s is %+v, and on disk %+v", disk, entry.Name, attr, st)
		}
		if attr.IsDir() {
			subdirs++
			tree.compare(entry.Ino, dir, filepath.Join(disk, entry.Name))
		}
	}
	if len(page.Entries) != len(want) || page.Dir.Parent != parent || int(page.Dir.Nlink) != 2+subdirs {
		tree.t.Fatalf("%s is %+v, and on disk %v", disk, page, want)
	}
}

func TestCrossedRenamesMakeNoLoop(t *testing.T) {
	bothSucceed := func() bool {
		tree := newTree(t)
		left, right := tree.create(ident.Root, "left", aDir), tree.create(ident.Root, "right", aDir)
		a, b := tree.create(left, "a", aDir), tree.create(right, "b", aDir)
		first := tree.request(fsop.Change{Rename: &fsop.Rename{Dir: left, Name: "a", NewDir: b, NewName: "a"}})
		second := tree.request(fsop.Change{Rename: &fsop.Rename{Dir: right, Name: "b", NewDir: a, NewName: "b"}})
		planned, err := tree.plan(first)
		must(t, err)
		_, err = tree.run(second)
		must(t, err)
		_, err = tree.commit(first, planned.Plan)
		return err == nil
	}
	if bothSucceed() {
		t.Error("each directory is now inside the other")
	}
	defer RulePinAncestors.Omit()()
	if !bothSucceed() {
		t.Error("the check does not depend on the rule")
	}
}

func TestIntentHoldsBackOnlyWhatItChanges(t *testing.T) {
	tree := newTree(t)
	dir := tree.create(ident.Root, "dir", aDir)
	tree.create(ident.Root, "frame", aFile)
	req := tree.request(fsop.Change{Rename: &fsop.Rename{Dir: ident.Root, Name: "frame", NewDir: dir, NewName: "frame"}})
	planned, err := tree.plan(req)
	must(t, err)
	_, finish, err := tree.prepare(req, planned.Plan)
	must(t, err)

	_, _, lookup := tree.of(dir).view().Lookup(dir, "frame")
	_, list := tree.of(dir).view().List(dir, 0, 10)
	_, rmdir := tree.do(fsop.Change{Ticket: fsop.Ticket{Client: 2, Seq: 1}, Remove: &fsop.Remove{Dir: ident.Root, Name: "dir", IsDir: true}})
	for what, err := range map[string]error{"lookup": lookup, "list": list, "rmdir": rmdir} {
		if _, held := errors.AsType[*HeldError](err); !held {
			t.Errorf("%s gave %v, and should wait", what, err)
		}
	}
	tree.create(dir, "other", aFile)
	finish(false)
	if _, err := tree.resolve("dir/frame"); !errors.Is(err, syscall.ENOENT) {
		t.Errorf("after an abort the new name gives %v", err)
	}
}

func TestTickets(t *testing.T) {
	tree := newTree(t)
	create := func(ticket fsop.Ticket, name string) (fsop.Result, error) {
		ticket.Client = 7
		return tree.do(fsop.Change{Ticket: ticket, Create: &fsop.Create{Dir: ident.Root, Name: name, Mode: aFile}})
	}
	first, err := create(fsop.Ticket{Seq: 1}, "a")
	must(t, err)
	if again, err := create(fsop.Ticket{Seq: 1, Retry: true}, "a"); err != nil || again != first {
		t.Errorf("a retry got %+v, %v, and the first try %+v", again, err, first)
	}

	if _, err := create(fsop.Ticket{Seq: 2, Retry: true}, "a"); !errors.Is(err, syscall.EEXIST) {
		t.Fatalf("got %v", err)
	}
	_, err = tree.do(fsop.Change{Remove: &fsop.Remove{Dir: ident.Root, Name: "a"}})
	must(t, err)
	for seq := range uint64(2) {
		if _, err := create(fsop.Ticket{Seq: 1 + seq}, "a"); err == nil {
			t.Errorf("the late first try of change %d took effect", 1+seq)
		}
	}

	root := tree.shards[0]
	must(t, root.update(func(t *Txn) error { _, err := t.ForgetAnswers("", root.last, nil); return err }))
	late, err := create(fsop.Ticket{Seq: 2}, "a")
	if err != nil || !late.Forgotten {
		t.Fatalf("with its answer dropped, a try got %+v, %v", late, err)
	}
	if fresh, err := create(fsop.Ticket{Seq: 3, Since: late.Pos}, "a"); err != nil || fresh.Forgotten {
		t.Errorf("a new change got %+v, %v", fresh, err)
	}
}

func TestASilentClientsAnswersAreSparedUntilItIsHeard(t *testing.T) {
	tree := newTree(t)
	root, silent := tree.shards[0], []ident.Client{7, 8}
	answerTo := func(ticket fsop.Ticket) (answer Answer, made bool) {
		must(t, root.update(func(t *Txn) (err error) { answer, made, err = t.AnswerTo(ticket); return err }))
		return answer, made
	}
	refuse := func(ticket fsop.Ticket) {
		ticket.Retry = true
		must(t, root.update(func(t *Txn) error { t.Refuse(ticket, syscall.EPERM); return nil }))
	}
	forget := func(silent map[ident.Client]bool) {
		must(t, root.update(func(t *Txn) error { _, err := t.ForgetAnswers("", root.last, silent); return err }))
	}
	dropped := fsop.Ticket{Client: 8, Seq: 1}
	refuse(dropped)
	forget(nil)
	answered, unsent := fsop.Ticket{Client: 7, Seq: 1, Since: root.last}, fsop.Ticket{Client: 7, Slot: 1, Seq: 2, Since: root.last}
	refuse(answered)
	refuse(fsop.Ticket{Client: 9, Seq: 1})
	must(t, root.update(func(t *Txn) error { _, err := t.SpareAnswers(silent); return err }))
	for range 2 {
		forget(map[ident.Client]bool{7: true, 8: true})
	}
	if _, made := answerTo(answered); !made {
		t.Error("a silent client's answer was dropped")
	}
	if answer, made := answerTo(unsent); made || answer.Result.Forgotten {
		t.Errorf("a change that never came has the answer %+v", answer)
	}
	if answer, _ := answerTo(dropped); !answer.Result.Forgotten {
		t.Error("an answer that was dropped before the mark passes for one that was never given")
	}
	for range 2 {
		forget(nil)
	}
	if answer, made := answerTo(answered); made || !answer.Result.Forgotten {
		t.Errorf("a client that is heard again keeps the answer %+v", answer)
	}
}

func TestPermissions(t *testing.T) {
	tree := newTree(t)
	owner, member, outsider := fsop.User{UID: 1, GID: 1}, fsop.User{UID: 2, GID: 2, Groups: []uint32{9}}, fsop.User{UID: 3, GID: 3}
	shared := tree.create(ident.Root, "shared", aDir)
	_, err := tree.do(fsop.Change{SetAttr: &fsop.SetAttr{Ino: shared, Mode: new(uint32(0o3770)), UID: new(uint32(1)), GID: new(uint32(9))}})
	must(t, err)
	made, err := tree.do(fsop.Change{User: owner, Create: &fsop.Create{Dir: shared, Name: "f", Mode: aFile | 0o4000}})
	if must(t, err); made.Attr.GID != 9 {
		t.Errorf("a new file has group %d, not its folder's", made.Attr.GID)
	}
	f := made.Attr.Ino
	for name, c := range map[string]struct {
		fsop.Change
		want error
	}{
		"outsider creates":      {fsop.Change{User: outsider, Create: &fsop.Create{Dir: shared, Name: "g", Mode: aFile}}, syscall.EACCES},
		"member creates":        {fsop.Change{User: member, Create: &fsop.Create{Dir: shared, Name: "h", Mode: aFile}}, nil},
		"member, sticky":        {fsop.Change{User: member, Remove: &fsop.Remove{Dir: shared, Name: "f"}}, syscall.EPERM},
		"member changes mode":   {fsop.Change{User: member, SetAttr: &fsop.SetAttr{Ino: f, Mode: new(uint32(0))}}, syscall.EPERM},
		"member truncates":      {fsop.Change{User: member, SetAttr: &fsop.SetAttr{Ino: f, Size: new(uint64(0))}}, syscall.EACCES},
		"owner gives away":      {fsop.Change{User: owner, SetAttr: &fsop.SetAttr{Ino: f, UID: new(uint32(2))}}, syscall.EPERM},
		"owner sets an NFS ACL": {fsop.Change{User: owner, SetXattr: &fsop.SetXattr{Ino: f, Xattr: fsop.Xattr{Name: "system.nfs4_acl"}}}, syscall.EOPNOTSUPP},
		"owner makes a device":  {fsop.Change{User: owner, Create: &fsop.Create{Dir: shared, Name: "d", Mode: syscall.S_IFCHR}}, syscall.EPERM},
		"long name":             {fsop.Change{Create: &fsop.Create{Dir: shared, Name: strings.Repeat("n", 256), Mode: aFile}}, syscall.ENAMETOOLONG},
	} {
		if _, err := tree.do(c.Change); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
	cut, err := tree.do(fsop.Change{User: owner, SetAttr: &fsop.SetAttr{Ino: f, Size: new(uint64(1))}})
	if err != nil || cut.Attr.Mode != aFile {
		t.Errorf("after a truncate the mode is %o, %v", cut.Attr.Mode, err)
	}
}

func TestLocksAgreeWithBytewiseModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tree := newTree(t)
		file := tree.create(ident.Root, "f", aFile)
		var model [3][12]fsop.LockType
		for range 40 {
			first := rapid.Uint64Range(0, 11).Draw(t, "first")
			lock := fsop.Lock{
				Owner: rapid.Uint64Range(0, 2).Draw(t, "owner"), Type: fsop.LockType(rapid.IntRange(0, 2).Draw(t, "type")),
				First: first, Last: rapid.Uint64Range(first, 11).Draw(t, "last"),
			}
			var want error
			for other := range model {
				for _, held := range model[other][lock.First : lock.Last+1] {
					if uint64(other) != lock.Owner && held != fsop.Unlocked && lock.Type != fsop.Unlocked && max(held, lock.Type) == fsop.Exclusive {
						want = syscall.EAGAIN
					}
				}
			}
			if _, got := tree.do(fsop.Change{SetLock: &fsop.SetLock{Ino: file, Lock: lock}}); !errors.Is(got, want) {
				t.Fatalf("%+v on %v: got %v, want %v", lock, model, got, want)
			}
			for i := lock.First; want == nil && i <= lock.Last; i++ {
				model[lock.Owner][i] = lock.Type
			}
		}
		must(t, tree.of(file).update(func(t *Txn) error {
			_, err := t.TestLock(file, fsop.Lock{Client: 2, Type: fsop.Exclusive, Last: 11}, func(ident.Client) bool { return true })
			return err
		}))
		if left, err := tree.of(file).view().LocksOf(file, 1); len(left) > 0 || err != nil || tree.of(file).summary().LockedInodes != 0 {
			t.Fatalf("locks outlast their client: %v", err)
		}
	})
}
