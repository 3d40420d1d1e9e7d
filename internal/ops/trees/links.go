package trees

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
)

// A file with hard links is copied once, at the first name that is met. Its other names are met later, and may be newer than
// that copy. The copy must have what the file had at a moment when it had all the copy's names.

// firstLink is the one copy of such a file.
type firstLink struct {
	from   *fsop.Attr
	made   chan struct{} // It is closed once ino and copied are set, or have failed to be.
	ino    ident.Ino
	copied state
	// parted is set once the file has been found with one name again, which has a later copy of its own.
	parted atomic.Bool

	mu    sync.Mutex // It guards names.
	names []linkName
}

// linkName is a name that the copy has been given, with the state in which the file was found there.
type linkName struct {
	in    ident.Ino // It is a folder of the clone.
	name  string
	state state
	newer *original // It is set if the name may never have had the copy's times and extended attributes.
}

func (l *firstLink) note(named linkName) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.names = append(l.names, named)
}

var errLinkChanged = errors.New("it has several names, and both it and they have changed meanwhile, so nothing was cloned: try again, or clone from a snapshot")

func (c *cloning) hasLinks(ino ident.Ino) bool {
	_, has := c.links.Load(ino)
	return has
}

func (c *cloning) copyOrLink(ctx context.Context, from original, dir ident.Ino, name string) (copied state, err error) {
	kept := linkBytes + len(name)
	if !c.hasLinks(from.Ino) {
		kept += firstLinkBytes + xattrBytes(&from.Attr, from.xattrs)
	}
	if err := c.keep(ctx, kept); err != nil {
		return 0, err
	}
	known, seen := c.links.LoadOrStore(from.Ino, &firstLink{from: &from.Attr, made: make(chan struct{})})
	first := known.(*firstLink)
	named := linkName{in: dir, name: name, state: from.state()}
	if !seen {
		first.note(named)
		defer close(first.made)
		first.ino, first.copied, err = c.copyFile(ctx, from, dir, name)
		return first.copied, err
	} else if <-first.made; first.ino == 0 {
		_, copied, err = c.copyFile(ctx, from, dir, name)
		return copied, err
	}
	outdated := false // The first copy may be older than this name.
	if c.checksPlaces() && named.state != first.copied && first.from.Version < from.Version {
		if _, outdated, err = c.hasMoved(ctx, first.from); err != nil {
			return 0, err
		}
	}
	if outdated && !differsInBytesOrRights(*first.from, &from.Attr) {
		outdated, named.newer = false, &from
	}
	if !outdated {
		first.note(named)
		if _, err = c.client.Link(ctx, c.user, fsop.Link{Dir: dir, Name: name, Ino: first.ino}); err == nil || !c.catchesUp() || unlessGone(err) != nil {
			return first.copied, err
		}
	} else if kept, err := c.live.Stat(ctx, first.ino); unlessGone(err) != nil || err == nil && kept.Nlink > 0 {
		return 0, cmp.Or(err, errLinkChanged)
	}
	c.links.CompareAndDelete(from.Ino, first) // The first copy has been dropped.
	return c.copyOrLink(ctx, from, dir, name)
}

// differsInBytesOrRights leaves times and extended attributes out, since updateLinks can give those to a copy.
func differsInBytesOrRights(was fsop.Attr, now *fsop.Attr) bool {
	was.Atime, was.Mtime = now.Atime, now.Mtime
	return stateOf(&was) != stateOf(now)
}

// updateLinks comes after the catch-up, and gives each copy the times and extended attributes of its newest name.
func (c *cloning) updateLinks(ctx context.Context) (err error) {
	if err := c.joinLinks(ctx); err != nil {
		return err
	}
	c.links.Range(func(_, first any) bool {
		err = c.updateLink(ctx, first.(*firstLink))
		return err == nil
	})
	return err
}

// joinLinks mends the files that were copied with one name, and again once they had gained another.
func (c *cloning) joinLinks(ctx context.Context) error {
	linked := map[*firstLink]map[[2]uint64]bool{} // It has the folder and the nameHash of each name of a copy.
	for _, f := range c.met {
		lone := map[uint64]*firstLink{}
		for hash, ino := range f.has {
			known, _ := c.links.Load(ino)
			first, has := known.(*firstLink)
			if !has || !f.isKept() || first.parted.Load() {
				continue
			}
			if linked[first] == nil {
				linked[first] = map[[2]uint64]bool{}
				for at := range c.keptNames(first) {
					linked[first][[2]uint64{uint64(at.dir), nameHash(at.name)}] = true
				}
			}
			if len(linked[first]) > 0 && first.ino != 0 && !linked[first][[2]uint64{uint64(f.made.Ino), hash}] {
				lone[hash] = first
			}
		}
		if len(lone) == 0 {
			continue
		}
		err := c.each(ctx, c.live, f.path, &f.made, func(ctx context.Context, at place) error {
			if first := lone[nameHash(at.Name)]; first != nil {
				return at.fail("clone", c.joinLink(ctx, first, f, at))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// joinLink puts a link in the place of an earlier copy, unless its name may have gone before the file had the other.
func (c *cloning) joinLink(ctx context.Context, first *firstLink, in *folder, copied place) error {
	stayed, err := c.nameHasStayed(ctx, in, copied.Name, first.from)
	if errors.Is(err, errLinkChanged) {
		return nil
	} else if !stayed {
		return err
	}
	first.note(linkName{in: in.made.Ino, name: copied.Name})
	if err = c.uncounted().remove(ctx, copied); err == nil {
		_, err = c.client.Link(ctx, c.user, fsop.Link{Dir: in.made.Ino, Name: copied.Name, Ino: first.ino})
	}
	return err
}

// keptNames returns the names that a copy still has, each as it was last found. No copy may be under way.
func (c *cloning) keptNames(first *firstLink) map[copyName]linkName {
	kept := map[copyName]linkName{}
	for _, n := range first.names {
		if f := c.copies[n.in]; f != nil && f.isKept() && c.copiedAs(f, n.name) == first.from.Ino {
			kept[copyName{n.in, n.name}] = n
		}
	}
	return kept
}

// hasAllNames reports whether the clone has every name that a file had with some attributes, apart from some that have been
// found since. None of its names can then have moved on unseen. No copy may be under way.
func (c *cloning) hasAllNames(ctx context.Context, file *fsop.Attr, found []arrival) (bool, error) {
	var kept map[copyName]linkName
	if first, has := c.links.Load(file.Ino); has {
		kept = c.keptNames(first.(*firstLink))
	}
	if file.Nlink == 0 || len(found)+len(kept) < int(file.Nlink) {
		return file.Nlink == 0, nil
	}
	names := map[copyName]bool{} // These are the source's, since a folder may have two copies.
	for _, at := range found {
		names[copyName{at.in.from.Ino, at.Name}] = true
	}
	for at := range kept {
		at.dir = c.copies[at.dir].from.Ino
		if now, err := c.source.Lookup(ctx, at.dir, at.name); unlessGone(err) != nil {
			return false, err
		} else if now.Ino == file.Ino {
			names[at] = true
		}
	}
	_, moved, err := c.hasMoved(ctx, file)
	return !moved && len(names) >= int(file.Nlink), err
}

func (c *cloning) updateLink(ctx context.Context, first *firstLink) error {
	var newest *original
	var path string
	kept := c.keptNames(first)
	for _, n := range kept {
		if n.newer != nil && (newest == nil || newest.Version < n.newer.Version) {
			newest, path = n.newer, c.copies[n.in].path+"/"+n.name
		}
	}
	if newest == nil {
		return nil
	}
	err := c.dropFormerNames(ctx, newest, kept)
	if err == nil {
		err = c.updateCopy(ctx, first, newest)
	}
	return place{path: path}.fail("clone", err)
}

// dropFormerNames removes the names that may not have had a file in its newest state. It fails unless the others are all that the
// file then had, since the clone could otherwise lack a link.
func (c *cloning) dropFormerNames(ctx context.Context, newest *original, names map[copyName]linkName) error {
	var former []copyName
	for at, found := range names {
		if found.state == newest.state() {
			continue
		}
		if stayed, err := c.nameHasStayed(ctx, c.copies[at.dir], at.name, &newest.Attr); err != nil {
			return err
		} else if !stayed {
			former = append(former, at)
		}
	}
	if len(former) > 0 && len(names)-len(former) < int(newest.Nlink) {
		return errLinkChanged
	}
	for _, at := range former {
		if err := c.discard(ctx, c.copies[at.dir].path+"/"+at.name, at.dir, at.name); err != nil {
			return err
		}
	}
	return nil
}

// nameHasStayed reports whether a name that a file once had is known to have lasted until it had some attributes. It fails if another
// file has the name now, since the clone must then have one of the two. It also fails if the name may have been there all along,
// but cannot be given those attributes.
func (c *cloning) nameHasStayed(ctx context.Context, in *folder, name string, file *fsop.Attr) (bool, error) {
	found, err := c.source.Lookup(ctx, in.from.Ino, name)
	if found.Ino != file.Ino {
		if found.Ino != 0 {
			err = errLinkChanged
		}
		return false, unlessGone(err)
	}
	if stayed, err := c.pathHasStayed(ctx, in); !stayed {
		return false, cmp.Or(err, errLinkChanged)
	}
	if _, moved, err := c.hasMoved(ctx, file); err != nil || !moved {
		return err == nil, err
	}
	now, err := c.client.Arrivals(ctx, &treejob.ArrivalsRequest{Folder: in.from.Ino, Since: in.from.DataVersion})
	if err != nil {
		return false, unlessGone(err)
	} else if now.Forgotten {
		return false, errLinkChanged
	}
	return !slices.ContainsFunc(now.Entries, func(e fsop.DirEntry) bool { return e.Name == name }), nil
}

// pathHasStayed repeats the checks of a folder and of those above it, since a name there is to get what is newer than those checks.
func (c *cloning) pathHasStayed(ctx context.Context, f *folder) (bool, error) {
	for ; f != nil; f = f.parent {
		now, moved, err := c.hasMoved(ctx, &fsop.Attr{Ino: f.from.Ino, Version: f.from.Version})
		if moved {
			return false, err
		}
		c.mu.Lock()
		kept := f.followRights(now)
		if c.mu.Unlock(); !kept {
			return false, nil
		}
	}
	return true, nil
}

// updateCopy fails if the copy differs from the file's newest state in more than times and extended attributes.
func (c *cloning) updateCopy(ctx context.Context, first *firstLink, newest *original) error {
	made, err := c.live.Stat(ctx, first.ino)
	if err != nil {
		return err
	}
	had, err := c.live.Xattrs(ctx, first.ino)
	asCopied := newest.Attr
	if asCopied.Atime, asCopied.Mtime = made.Atime, made.Mtime; err != nil || stateOf(&asCopied, had...) != first.copied {
		return cmp.Or(err, errLinkChanged)
	}
	changes, last := xattrChanges(had, newest.xattrs), fsop.SetAttr{Ino: first.ino}
	if made.Atime != newest.Atime || made.Mtime != newest.Mtime { // To set them would also accept a lost write.
		last.Atime, last.Mtime = &newest.Atime, &newest.Mtime
	}
	if len(changes) > 0 && !c.user.Privileged() && made.Mode&syscall.S_IWUSR == 0 {
		last.Mode = &made.Mode
		_, err = c.client.SetAttr(ctx, c.user, fsop.SetAttr{Ino: first.ino, Mode: new(made.Mode | syscall.S_IWUSR)})
	}
	for _, change := range changes {
		change.Ino = first.ino
		err = cmp.Or(err, c.client.SetXattr(ctx, c.user, change))
	}
	if err == nil {
		_, err = c.client.SetAttr(ctx, c.user, last)
	}
	return err
}

// xattrChanges puts the removals first, which make room.
func xattrChanges(had, due []fsop.Xattr) (changes []fsop.SetXattr) {
	lacks := func(all []fsop.Xattr, x fsop.Xattr) bool {
		return !slices.ContainsFunc(all, func(y fsop.Xattr) bool { return x.Name == y.Name && bytes.Equal(x.Value, y.Value) })
	}
	for _, x := range had {
		if lacks(due, x) {
			changes = append(changes, fsop.SetXattr{Xattr: fsop.Xattr{Name: x.Name}, Remove: true})
		}
	}
	for _, x := range due {
		if lacks(had, x) {
			changes = append(changes, fsop.SetXattr{Xattr: x})
		}
	}
	return changes
}
