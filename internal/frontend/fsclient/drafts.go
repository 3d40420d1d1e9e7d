package fsclient

import (
	"cmp"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// draftBytes gives each table of drafts room for about 2,000 files.
const draftBytes = 128 << 10

// drafts remembers the files that this client has lately written, until it has renamed or linked them. A close can succeed
// just before the journals are lost, and an exiting process hears of no failure. The rename that follows then waits for
// the salvage, and must not publish what is left.
type drafts struct {
	versions table[ident.Pos] // by inode: the DataVersion of the last change
	created  table[ident.Ino] // by name. It is only a hint, since the owner ignores the version of any other file
}

func (d *drafts) init() { d.versions.limit, d.created.limit = draftBytes, draftBytes }

// note takes in a change that has succeeded.
func (d *drafts) note(change *fsop.Change, file *fsop.Attr) {
	switch {
	case change.Create != nil && !file.IsDir():
		d.created.put(nameID(fsop.NameKey(change.Create.Dir, change.Create.Name)), &entry[ident.Ino]{value: file.Ino})
	case change.Rename != nil:
		d.created.remove(nameID(fsop.NameKey(change.Rename.Dir, change.Rename.Name)))
		d.versions.remove(uint64(change.Rename.Wrote.Ino))
		return
	case change.Link != nil:
		d.versions.remove(uint64(change.Link.Ino))
		return
	case change.Write == nil && change.Allocate == nil && (change.SetAttr == nil || change.SetAttr.Size == nil):
		return
	}
	d.versions.update(uint64(file.Ino), func(old *entry[ident.Pos]) *entry[ident.Pos] {
		if old != nil && old.value >= file.DataVersion {
			return nil
		}
		return &entry[ident.Pos]{value: file.DataVersion}
	})
}

// wrote returns this client's last change to a file, as a rename or a link is to carry it, or the zero value.
func (c *Client) wrote(file ident.Ino) fsop.FileVersion {
	if e := c.drafts.versions.get(uint64(file)); e != nil && level.RenameReliance.Open(c.Level()) {
		return fsop.FileVersion{Ino: file, Version: e.value}
	}
	return fsop.FileVersion{}
}

// probablyNamed returns the file that a name last stood for, as far as this client knows without a message, or zero.
func (c *Client) probablyNamed(dir ident.Ino, name string) ident.Ino {
	key := fsop.NameKey(dir, name)
	leased, _ := c.meta.name(c.holder, key, name)
	var created, cached ident.Ino
	if e := c.drafts.created.get(nameID(key)); e != nil {
		created = e.value
	}
	if e := c.meta.names.get(nameID(key)); e != nil { // Its lease may have run out.
		cached = e.value.Ino
	}
	return cmp.Or(leased.Ino, created, cached)
}
