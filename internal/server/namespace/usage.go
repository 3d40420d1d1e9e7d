package namespace

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

// An inode's charge follows from its row alone, and the record that replaces the row also changes the counts by the
// difference. So the counts always equal the sum over the rows.

// allCounted is the Summary's CountedBelow once every inode is in its Used.
const allCounted = ident.Ino(math.MaxUint64)

// Counted reports whether Used covers the whole shard.
func (s Summary) Counted() bool { return s.CountedBelow == allCounted }

func accountKey(id ident.Project) string { return key(classAccount, uint64(id)) }

func (n *inode) charge() project.Usage {
	if n.Nlink == 0 {
		return project.Usage{Bytes: int64(n.Grown)}
	}
	return project.Usage{Bytes: int64(n.Allocated), Files: 1}
}

// recharge counts the replacement of an inode's row. A nil node deletes it.
func (t *Txn) recharge(ino ident.Ino, node *inode) {
	var was inode
	if ino != t.born && ino.Born() != t.pos || t.draft.find(string(inodeKey(ino))) >= 0 { // looking for a new inode could wait for the bucket
		var err error
		was, _, err = getInode(t.Map, ino)
		t.fail(err)
	}
	id, charge := was.Project, project.Usage{}
	if node != nil {
		node.Grown = max(node.Grown+node.Allocated, was.Allocated) - was.Allocated
		if node.Nlink > 0 || was.Nlink > 0 || !level.Projects.Open(t.Level()) {
			node.Grown = 0
		}
		id, charge = node.Project, node.charge()
	}
	change := charge.Minus(was.charge())
	if ino < t.Summary.CountedBelow {
		t.Summary.Used = t.Summary.Used.Plus(change)
	}
	if id != was.Project {
		if change = charge; was.Project != 0 {
			t.editAccount(was.Project, func(a *account) { a.Used = a.Used.Minus(was.charge()) })
			t.growth.Project = cmp.Or(t.growth.Project, was.Project)
		}
	}
	if id != 0 && change != (project.Usage{}) {
		t.editAccount(id, func(a *account) { a.Used = a.Used.Plus(change) })
		if !change.Within(project.Usage{}) || t.growth.Project == 0 {
			t.growth.Project, t.growth.By = id, t.growth.By.Plus(change.Max(project.Usage{}))
		}
	}
}

// refund ends the charge for a file's growth without a name. Like one that was removed after it was written, it is then free.
func (t *Txn) refund(node *inode) {
	if node.Grown > 0 {
		node.Grown = 0
		t.putRow(inodeKey(node.Ino), node)
	}
}

func (t *Txn) account(id ident.Project) account {
	a, _, err := get[account](t.Map, accountKey(id))
	t.fail(err)
	return a
}

// editAccount writes nothing if edit changes nothing.
func (t *Txn) editAccount(id ident.Project, edit func(*account)) {
	was := t.account(id)
	a := was
	edit(&a)
	if a.Least = a.Least.Min(a.Used); a != was {
		t.put(accountKey(id), &a)
		if !t.Summary.HasAccounts && level.Stakes.Open(t.Level()) {
			t.Summary.Listed = t.pos
		}
		t.Summary.HasAccounts = true
	}
}

// Count adds the next batch of an older release's inodes to the shard's usage. It rewrites none of them.
func (t *Txn) Count() error {
	if t.Summary.Counted() || !level.Projects.Open(t.Level()) {
		return nil
	}
	from, seen := inodeKey(t.Summary.CountedBelow), 0
	t.Summary.CountedBelow = allCounted
	return each(t.Map, string(from), key(classInode+1), func(key string, node inode) bool {
		if seen++; batchSize.Exceeded(seen) {
			t.Summary.CountedBelow = ident.Ino(number(key, 0))
			return false
		}
		t.Summary.Used = t.Summary.Used.Plus(node.charge())
		return true
	})
}

// Accounts returns a shard's part in the usage of one project, or with zero of all in which it has files.
func (v View) Accounts(shard ident.Shard, only ident.Project) (accounts []project.Account, _ error) {
	from, to := key(classAccount), key(classAccount+1)
	if only != 0 {
		from, to = accountKey(only), accountKey(only+1)
	}
	err := each(v.Map, from, to, func(key string, a account) bool {
		if only != 0 || a.Used != (project.Usage{}) {
			accounts = append(accounts, project.Account{Project: ident.Project(number(key, 0)), Used: a.Used, Queued: a.Queued, Visited: a.Visited, Shared: a.Shared})
		}
		return true
	})
	for i := 0; err == nil && i < len(accounts); i++ {
		if accounts[i].Project.Top().Shard() == shard {
			err = v.describe(&accounts[i])
		}
	}
	return accounts, err
}

// describe fills in what only the shard of a project's top folder knows.
func (v View) describe(a *project.Account) error {
	top, _, err := get[inode](v.Map, inodeKey(a.Project.Top()))
	if err != nil {
		return err
	}
	b, err := v.bank(a.Project)
	if err != nil {
		return err
	}
	a.Exists, a.Limit = top.Nlink > 0 && top.Project == a.Project, b.Limit
	a.Adopting, err = v.adopting(a.Project)
	return err
}

// PastMembership fills in the project of a purged file from the newest snapshot that has it, so that caches serve its chunks to
// that project. A file that could have left it since gets none, since a cache may still have the later chunks.
func (v View) PastMembership(member *project.Member, shard Summary) error {
	marks, err := v.Marks()
	for _, mark := range slices.Backward(marks) {
		if mark.Dropped || mark.Torn || mark.Pos < member.Ino.Born() {
			continue
		}
		node, err := v.at(&mark).inode(fsop.AttrKey(member.Ino))
		if errors.Is(err, syscall.ESTALE) {
			continue
		}
		if _, mayLeave := node.stakeOf(node.Project); err == nil && node.Type() == syscall.S_IFREG && !mayLeave && (!shard.HasUnlisted() || !node.mayBeShared()) {
			member.Project = node.Project
		}
		return err
	}
	return err
}

// Membership fills in an inode's project. It fails with ESTALE if there is no such inode.
func (v View) Membership(member *project.Member, shard Summary) error {
	node, _, err := get[inode](v.Map, inodeKey(member.Ino))
	if _, staked := node.stakeOf(node.Project); err == nil && (node.Project == 0 || staked && !member.AtOnce) { // An intent may change that.
		node, err = v.inode(fsop.AttrKey(member.Ino))
	}
	if member.Project = node.Project; node.hasLeft(member.OrWasIn) {
		member.Project = member.OrWasIn
	}
	_, member.MayLeave = node.stakeOf(member.Project)
	member.Unlisted = shard.HasUnlisted() && node.mayBeShared()
	return err
}
