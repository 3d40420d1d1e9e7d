package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/ops/walk"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// RuleNameLast is what lets an import be killed at any moment.
var RuleNameLast = rule.Declare("an imported file gets its name only once it is whole")

// leastSpread is the size from which a file goes to any shard. A smaller one stays with its folder, whose listing then describes it.
const leastSpread = chunk.Size

const partsAtOnce = 32

// cluster is the side that is in the live tree, or in a snapshot. Owners check changes, and it checks reads itself.
type cluster struct {
	client   *fsclient.Client
	user     fsop.User
	snapshot ident.Epoch
	random   *rand.Rand
	parts    walk.Turns // for the parts of large folders
}

func newCluster(client *fsclient.Client, user fsop.User) *cluster {
	if client.Facts().SquashRoot {
		user = user.Squashed()
	}
	return &cluster{client: client, user: user, random: ident.NewRandom(), parts: walk.NewTurns(partsAtOnce)}
}

func (c *cluster) bulk() fsclient.Bulk { return c.client.Bulk(c.snapshot) }

// find returns the folder at a path. From then on the side is in the snapshot that the path leads into, if any.
func (c *cluster) find(ctx context.Context, at string) (*node, error) {
	found, snapshot, err := trees.NewJob(c.client, c.user).Find(ctx, at)
	if c.snapshot = snapshot; err == nil && found.Type != syscall.S_IFDIR {
		err = fmt.Errorf("%q is no folder", at)
	}
	return c.nodeOf(nil, &found), err
}

// makeTop is find for a target. It makes the folder and those above it, as `mkdir -p` would, and also returns those that it has made.
func (c *cluster) makeTop(ctx context.Context, at string, mode uint32) (top *node, made []*node, err error) {
	if top, err = c.find(ctx, at); !errors.Is(err, syscall.ENOENT) {
		return top, nil, err
	}
	at = path.Join("/", at)
	above, made, err := c.makeTop(ctx, path.Dir(at), 0o755)
	if err != nil {
		return nil, nil, err
	}
	if dir, err := c.create(ctx, place{dir: above, name: path.Base(at)}, fsop.Create{Mode: syscall.S_IFDIR | mode}, nil); err == nil {
		made = append(made, dir)
	} else if !errors.Is(err, syscall.EEXIST) {
		return nil, nil, fmt.Errorf("make %q: %w", at, err)
	}
	top, err = c.find(ctx, at)
	return top, made, err
}

// unmake undoes makeTop. A folder stays if somebody has put it to use.
func (c *cluster) unmake(ctx context.Context, made []*node) {
	for _, dir := range slices.Backward(made) {
		_ = c.remove(ctx, dir)
	}
}

func (c *cluster) nodeOf(dir *node, entry *fsop.DirEntry) *node {
	n := &node{parent: dir, name: entry.Name}
	if n.Ino, n.Mode = entry.Ino, entry.Type; entry.Inode != nil && entry.Inode.Writer == 0 {
		n.Inode, n.stated = *entry.Inode, true
	}
	return n
}

func (c *cluster) list(ctx context.Context, dir *node) ([]*node, error) {
	attr, entries, err := c.parts.List(ctx, c.bulk(), dir.Ino)
	switch {
	case err != nil:
		return nil, err
	case attr.Nlink == 0:
		return nil, syscall.ENOENT
	case !c.user.May(&attr, unix.R_OK|unix.X_OK):
		return nil, syscall.EACCES
	}
	dir.Attr, dir.stated = attr, true
	nodes := make([]*node, 0, len(entries))
	for i := range entries {
		if !fsop.IsPrivateName(entries[i].Name) {
			nodes = append(nodes, c.nodeOf(dir, &entries[i]))
		}
	}
	return nodes, nil
}

func (c *cluster) lookup(ctx context.Context, dir *node, name string) (*node, error) {
	if !c.user.May(&dir.Attr, unix.X_OK) {
		return nil, syscall.EACCES
	}
	entry, err := c.bulk().Lookup(ctx, dir.Ino, name)
	if entry.Ino == 0 {
		return nil, err
	}
	return c.nodeOf(dir, &entry), nil
}

func (*cluster) mayFoldNames() bool { return false }

func (c *cluster) describe(ctx context.Context, n *node) error {
	if !n.stated {
		inode, err := c.bulk().Stat(ctx, n.Ino)
		if err != nil {
			return err
		}
		n.Inode, n.stated = *inode, true
	}
	if n.Snapshot, n.xattrs = c.snapshot, nil; !n.HasXattrs {
		return nil
	}
	xattrs, err := c.bulk().Xattrs(ctx, n.Ino)
	n.xattrs = sortXattrs(slices.DeleteFunc(xattrs, func(x fsop.Xattr) bool { return !carries(&c.user, x.Name) }))
	return err
}

// expect has the small files fetched pack by pack. Read side by side, each would take a GET of its own.
func (c *cluster) expect(ctx context.Context, files []*node) {
	var small []ident.Ino
	for _, file := range files {
		if file.hasBytes() && file.Size <= largestExpected && file.Ino.Shard() == file.parent.Ino.Shard() {
			small = append(small, file.Ino)
		}
	}
	if len(small) > 1 {
		c.bulk().Preload(ctx, small[0].Shard(), small)
	}
}

// clusterFile is the contents of a file in the cluster.
type clusterFile struct {
	side  *cluster
	tree  fsclient.Tree
	file  *fsclient.File
	inode *fsop.Inode
}

func (c *cluster) open(_ context.Context, file *node) (contents, error) {
	if !c.user.May(&file.Attr, unix.R_OK) {
		return nil, syscall.EACCES
	}
	var tree fsclient.Tree = c.client
	if c.snapshot != 0 {
		tree = c.client.Snapshot(c.snapshot)
	}
	return &clusterFile{c, tree, tree.Open(file.Ino), &file.Inode}, nil
}

func (f *clusterFile) seek(ctx context.Context, offset uint64, hole bool) (uint64, error) {
	return f.tree.SeekExtent(ctx, f.inode.Ino, offset, 1, hole, false)
}

func (f *clusterFile) read(ctx context.Context, buf []byte, offset uint64) error {
	f.side.client.Slow(ctx, f.side.user.UID, len(buf))
	n, err := f.file.ReadVersion(ctx, f.inode, buf, offset)
	if wire.Is(err, wire.Stale) || err == nil && n < len(buf) {
		return errChanged
	}
	return err
}

// check need not ask about a file of one piece. Each read is of the right version, and only a seek may not be.
func (f *clusterFile) check(ctx context.Context) error {
	if f.inode.Size <= fsop.MaxIO {
		return nil
	}
	now, err := f.side.bulk().Stat(ctx, f.inode.Ino)
	if err == nil && now.DataVersion != f.inode.DataVersion {
		return errChanged
	}
	return err
}

func (f *clusterFile) close() { f.file.Close() }

func (*cluster) vouches(copied, original *node) bool {
	return copied.Original != 0 && copied.Original == original.fingerprint()
}

// vouch has nothing to do after put or restate, whose change has the mark.
func (c *cluster) vouch(ctx context.Context, copied, original *node) {
	if !c.vouches(copied, original) {
		_, _ = c.client.SetAttr(ctx, c.user, fsop.SetAttr{Ino: copied.Ino, Mtime: &original.Mtime, Original: original.fingerprint(), Compared: copied.DataVersion})
	}
}

func (c *cluster) create(ctx context.Context, at place, op fsop.Create, data []byte) (*node, error) {
	if op.Dir = at.dir.Ino; !op.Unnamed {
		op.Name = at.name
	}
	attr, err := c.bulk().Create(ctx, c.user, op, data)
	made := &node{parent: at.dir, name: at.name, Inode: fsop.Inode{Attr: attr, Target: op.Target}, stated: true}
	if op.Whole != nil {
		made.Original = op.Whole.Attrs.Original
	}
	return made, err
}

func (c *cluster) mkdir(ctx context.Context, at place, near bool) (*node, error) {
	op := fsop.Create{Mode: syscall.S_IFDIR | unfilledMode}
	if near {
		op.Beside = at.dir.Ino
	}
	return c.create(ctx, at, op, nil)
}

// put takes one change for a new file of up to one piece. Any other is made without a name, which a link then gives it.
func (c *cluster) put(ctx context.Context, at place, want *node, from *reader) (made *node, err error) {
	if at.dir.IsImmutable() { // The owner would say so only after all the bytes had been sent.
		return nil, errImmutable
	}
	if want.Size > fsop.MaxIO || want.Size > fsclient.YieldingWrite && c.bulk().GivesWay() {
		return c.putLarge(ctx, at, want, from)
	}
	op := fsop.Create{Mode: want.Type() | 0o600, Rdev: want.Rdev, Target: want.Target, Unnamed: at.old != nil, Whole: &fsop.Whole{Attrs: settingAll(want)}}
	if from == nil {
		made, err = c.create(ctx, at, op, nil)
	} else {
		err = from.each(ctx, func(ctx context.Context, data []byte, _ uint64) (err error) {
			if from.mayHaveHoles() {
				data, op.Whole.Attrs.Size, op.Whole.Attrs.Opened = bytes.TrimRight(data, "\x00"), &want.Size, true
			}
			made, err = c.create(ctx, at, op, data)
			return err
		})
	}
	if err != nil || !op.Unnamed {
		return made, err
	}
	defer c.client.Open(made.Ino).Close() // That keeps it from being purged.
	return made, c.link(ctx, at, made)
}

var errImmutable = errors.New("the folder of its copy is immutable")

func (c *cluster) putLarge(ctx context.Context, at place, want *node, from *reader) (*node, error) {
	op := fsop.Create{Mode: syscall.S_IFREG | 0o600, Unnamed: RuleNameLast.Kept()}
	if min(want.Size, want.Allocated) >= leastSpread {
		op.Beside = c.bulk().Anywhere(c.random.Uint64())
	}
	made, err := c.create(ctx, at, op, nil)
	if err != nil {
		return nil, err
	}
	file := c.client.Open(made.Ino)
	defer file.Close()
	file.RelyOn(made.Version) // After a salvage, no further change to it succeeds.
	err = from.each(ctx, func(ctx context.Context, data []byte, offset uint64) error {
		if from.mayHaveHoles() {
			data = bytes.TrimRight(data, "\x00")
		}
		return c.write(ctx, file, data, offset)
	})
	if set := settingAll(want); err == nil {
		set.Size, made.Original = &want.Size, set.Original
		_, err = file.SetAttr(ctx, c.user, set)
	}
	if err == nil && made.Fixed&fsop.Unclosed != 0 {
		err = file.NoteClosed(ctx)
	}
	if err != nil || !op.Unnamed {
		return made, err
	}
	return made, c.link(ctx, at, made)
}

func (c *cluster) write(ctx context.Context, file *fsclient.File, data []byte, offset uint64) error {
	most := fsop.MaxIO
	if c.bulk().GivesWay() {
		most = fsclient.YieldingWrite
	}
	for part := range slices.Chunk(data, most) {
		if _, err := file.Write(ctx, c.user, part, offset); err != nil {
			return err
		}
		offset += uint64(len(part))
	}
	return nil
}

// settingAll returns the change that gives any inode of the same type a node's attributes.
func settingAll(want *node) fsop.SetAttr {
	set := fsop.SetAttr{
		UID: &want.UID, GID: &want.GID, Atime: &want.Atime, Mtime: &want.Mtime, Xattrs: &fsop.XattrSet{All: want.xattrsWithACLs()},
		Original: want.fingerprint(),
	}
	if want.Type() != syscall.S_IFLNK {
		set.Mode = &want.Mode
	}
	return set
}

func (c *cluster) link(ctx context.Context, at place, file *node) error {
	op := fsop.Link{Dir: at.dir.Ino, Name: at.name, Ino: file.Ino}
	if at.old != nil {
		op.Replaces = at.old.Ino
	}
	_, err := c.client.Link(ctx, c.user, op)
	return err
}

// restate is one change. It leaves rights that are right out of that, and so out of the audit log.
func (c *cluster) restate(ctx context.Context, have, want *node) error {
	set := fsop.SetAttr{Mtime: &want.Mtime, Original: want.fingerprint()}
	if have.Mode != want.Mode || !have.hasOwnersOf(want) || !have.hasXattrsOf(want) {
		set = settingAll(want)
	}
	if set.Ino, set.Atime = have.Ino, &want.Atime; !have.IsDir() { // A folder's mark holds whatever has been put in it.
		set.Compared = have.DataVersion
	}
	_, err := c.client.SetAttr(ctx, c.user, set)
	if err == nil && set.Original != 0 {
		have.Original = set.Original
	}
	return err
}

func (c *cluster) remove(ctx context.Context, n *node) error {
	return c.client.Remove(ctx, c.user, fsop.Remove{Dir: n.parent.Ino, Name: n.name, IsDir: n.IsDir(), Only: n.Ino})
}
