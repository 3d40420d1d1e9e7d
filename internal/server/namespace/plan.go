package namespace

import (
	"cmp"
	"fmt"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

// Facts holds the answers to the questions that planning has asked so far.
type Facts map[Question]Fact

// UnknownError means that planning needs a fact from another shard. Add it to the request's Facts and try again.
type UnknownError struct{ Question Question }

func (e *UnknownError) Error() string {
	return fmt.Sprintf("inode %d is on another shard", e.Question.Ino)
}

// Tell answers a question about this shard.
func (t *Txn) Tell(q Question) (fact Fact, err error) {
	if q.Adopting {
		if fact.Adopting, err = t.adopting(ident.Project(q.Ino)); err == nil {
			fact.Ended, err = t.HasEnded(ident.Project(q.Ino))
		}
		return fact, cmp.Or(err, t.unheld(fsop.AccessKey(q.Ino)))
	}
	if q.Job.Dir != 0 {
		fact.Ended, err = t.isJobOver(q.Job.ID)
		return fact, err
	}
	if q.Name != "" {
		fact.Attr, fact.Entry, err = t.Lookup(q.Ino, q.Name)
		return fact, err
	}
	node, err := t.inode(fsop.AccessKey(q.Ino))
	return Fact{Attr: node.Attr, Condemned: node.Condemned}, err
}

// planner turns a change of names into steps. It makes every check that needs the user; the steps then need only
// confirm that what it saw still holds.
type planner struct {
	txn  *Txn
	req  *Request
	user *fsop.User
	pins []Step // that the checks so far rest on
	tags []Step // that must follow the others
}

func (t *Txn) plan(req *Request) (*Plan, error) {
	p := planner{txn: t, req: req, user: &req.User}
	var steps []Step
	var err error
	switch {
	case req.Create != nil:
		steps, err = p.create(req.Create)
	case req.Link != nil:
		steps, err = p.link(req.Link)
	case req.Remove != nil:
		steps, err = p.remove(req.Remove)
	case req.Rename != nil:
		return p.rename(req.Rename)
	default:
		err = syscall.ENOSYS
	}
	if len(p.pins) > 0 && len(req.Facts) > 0 { // the facts behind the refusal may never have been true together
		return &Plan{Steps: p.pinSteps(), Refusal: err}, nil
	}
	return &Plan{Steps: append(steps, p.tags...)}, err
}

// learn reads this shard afresh, and other shards once.
func (p *planner) learn(q Question) (Fact, error) {
	if fact, known := p.req.Facts[q]; known {
		return fact, nil
	}
	if q.Ino.Shard() != p.txn.shard {
		return Fact{}, &UnknownError{Question: q}
	}
	return p.txn.Tell(q)
}

// place is a name in a directory, as planning saw it.
type place struct {
	dir   fsop.Attr
	name  string
	entry fsop.Entry
	owner *uint32 // of the entry, if the user may take the name only for that
}

func (p *planner) find(dir ident.Ino, name string) (*place, error) {
	if name == "" || name == "." || name == ".." || strings.ContainsAny(name, "/\x00") {
		return nil, syscall.EINVAL
	}
	fact, err := p.learn(Question{Ino: dir, Name: name})
	switch {
	case err != nil:
		return nil, err
	case !p.user.May(&fact.Attr, unix.X_OK):
		return nil, syscall.EACCES
	case fact.Attr.Nlink == 0:
		return nil, syscall.ENOENT
	}
	return &place{dir: fact.Attr, name: name, entry: fact.Entry}, nil
}

func (at *place) becomes(entry fsop.Entry) Step {
	return Step{Ino: at.dir.Ino, Entry: &EntryStep{Name: at.name, Was: at.entry, Becomes: entry, Access: accessOf(&at.dir)}}
}

func (at *place) id() project.NameID { return project.IDOfName(at.dir.Ino, at.name) }

func (at *place) isDir() bool { return at.entry.Type == syscall.S_IFDIR }

// mayChange checks that the user may add the name, or take it from the inode that has it.
func (p *planner) mayChange(at *place) error {
	if err := p.mayChangeEntries(&at.dir); err != nil {
		return err
	}
	if at.entry.Ino == 0 || at.dir.Mode&syscall.S_ISVTX == 0 || p.user.Owns(&at.dir) {
		return nil
	}
	victim, err := p.learn(Question{Ino: at.entry.Ino})
	if err == nil && !p.user.Owns(&victim.Attr) {
		return syscall.EPERM
	}
	at.owner = &victim.Attr.UID
	return err
}

func (p *planner) findFree(dir ident.Ino, name string) (*place, error) {
	at, err := p.find(dir, name)
	if err != nil {
		return nil, err
	}
	if at.entry.Ino != 0 {
		return nil, syscall.EEXIST
	}
	return at, p.mayChange(at)
}

// placeFor checks that the user may make an inode. An unnamed one's place is only its directory.
func (p *planner) placeFor(c *fsop.Create) (*place, error) {
	if !c.Unnamed {
		return p.findFree(c.Dir, c.Name)
	}
	dir, err := p.learn(Question{Ino: c.Dir})
	switch {
	case err != nil:
		return nil, err
	case c.Name != "" || c.Mode&syscall.S_IFMT != syscall.S_IFREG && c.Whole == nil:
		return nil, syscall.EINVAL
	case !dir.Attr.IsDir():
		return nil, syscall.ENOTDIR
	case !p.user.May(&dir.Attr, unix.W_OK|unix.X_OK):
		return nil, syscall.EACCES
	}
	return &place{dir: dir.Attr}, mayAlter(&dir.Attr, fsop.FixedContents)
}

func (p *planner) create(c *fsop.Create) ([]Step, error) {
	at, err := p.placeFor(c)
	if err != nil {
		return nil, err
	}
	born := &fsop.Inode{Attr: fsop.Attr{Mode: c.Mode & (syscall.S_IFMT | permissionBits), Nlink: 1, UID: p.user.UID, GID: p.user.GID}}
	if born.Project = at.dir.Project; at.dir.Mode&syscall.S_ISGID != 0 {
		born.GID = at.dir.GID
	}
	if !p.user.InGroup(born.GID) && !p.user.Can(fsop.CapSetID, &at.dir) && born.Mode&syscall.S_IXGRP != 0 {
		born.Mode &^= syscall.S_ISGID
	}
	born.Inherit(&at.dir, c.Umasked)
	switch born.Parent = c.Dir; born.Type() { // That becomes its Folder, unless it is a folder itself.
	case syscall.S_IFREG, syscall.S_IFIFO, syscall.S_IFSOCK:
	case syscall.S_IFDIR:
		born.Mode = born.Mode&^(syscall.S_ISUID|syscall.S_ISGID) | at.dir.Mode&syscall.S_ISGID
		born.Nlink = 2
	case syscall.S_IFLNK:
		if c.Target == "" {
			return nil, syscall.ENOENT
		}
		if strings.ContainsRune(c.Target, 0) {
			return nil, syscall.EINVAL
		}
		if len(c.Target) > fsop.MaxTarget {
			return nil, syscall.ENAMETOOLONG
		}
		born.Mode, born.Target, born.Size = syscall.S_IFLNK|0o777, c.Target, uint64(len(c.Target))
	case syscall.S_IFCHR, syscall.S_IFBLK:
		if !p.user.Privileged() {
			return nil, syscall.EPERM
		}
		born.Rdev = c.Rdev
	default:
		return nil, syscall.EINVAL
	}
	if born.Fixed = fixityAtBirth(&at.dir, &born.Attr); c.Unnamed {
		born.Nlink = 0
		return []Step{{Ino: ident.NewIno(p.txn.shard, p.txn.pos), Birth: born, Maker: p.makerOf(&born.Attr), Closer: p.txn.closer}}, nil
	}
	p.txn.Creates = true
	// The number is final if the inode is born in this record. Otherwise it only says which shard will give one.
	ino := ident.NewIno(p.req.Home, p.txn.pos)
	return []Step{{Ino: ino, Birth: born, Maker: p.makerOf(&born.Attr), Closer: p.txn.closer}, at.becomes(fsop.Entry{Ino: ino, Type: born.Type()})}, nil
}

func (p *planner) link(l *fsop.Link) ([]Step, error) {
	at, err := p.placeForLink(l)
	if err != nil {
		return nil, err
	}
	target, err := p.learn(Question{Ino: l.Ino})
	if err != nil {
		return nil, err
	}
	if target.Attr.IsDir() {
		return nil, syscall.EPERM
	}
	gains := &LinksStep{Add: 1, Wrote: l.Wrote.Of(l.Ino), Joins: at.dir.Project, WhenReadOnly: at.passesFixityOn(), To: at.dir.Ino}
	gains.Gains, gains.Untagged = at.id(), target.Attr.Project == 0
	gains.Hides = p.req.For != nil && target.Attr.Nlink > 0
	steps := []Step{{Ino: l.Ino, Links: gains}, at.becomes(fsop.Entry{Ino: l.Ino, Type: target.Attr.Type()})}
	if gains.Publishes = l.Replaces != 0; gains.Publishes {
		steps = append([]Step{at.unlinks()}, steps...)
	}
	return steps, p.mayLink(&target.Attr, &at.dir)
}

func (p *planner) remove(r *fsop.Remove) ([]Step, error) {
	at, err := p.find(r.Dir, r.Name)
	if err != nil {
		return nil, err
	}
	if at.entry.Ino == 0 {
		return nil, syscall.ENOENT
	}
	if r.Only != 0 && r.Only != at.entry.Ino {
		return nil, syscall.ESTALE
	}
	if err := p.mayChange(at); err != nil {
		return nil, err
	}
	return []Step{at.becomes(fsop.Entry{}), at.unlinks()}, at.fits(r.IsDir)
}

func (at *place) unlinks() Step {
	return Step{Ino: at.entry.Ino, Links: &LinksStep{Add: -1, Owner: at.owner, RemovedIn: at.dir.Ino, WasWhenReadOnly: at.passesFixityOn(), From: at.dir.Ino, Loses: at.id(), Leaves: at.dir.Project}}
}

// fits checks that a call for a directory, or for anything else, has met that.
func (at *place) fits(wantDir bool) error {
	switch {
	case at.isDir() == wantDir:
		return nil
	case wantDir:
		return syscall.ENOTDIR
	}
	return syscall.EISDIR
}
