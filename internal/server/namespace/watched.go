package namespace

import (
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// SubjectOf returns the inode that a key holds, or the folder and the name. For any other key the inode is zero.
func SubjectOf(key string) (_ ident.Ino, name string) {
	switch key[0] {
	case classInode:
		return ident.Ino(number(key, 0)), ""
	case classEntry:
		return ident.Ino(number(key, 0)), entryName(key)
	}
	return 0, ""
}

// Watched returns nil if an inode does not exist. Like WatchedName it passes over intents and early records, since a watcher
// hears of those when they show. So it never waits for a writer, nor makes one wait.
func (v View) Watched(ino ident.Ino) (*fsop.Watched, error) {
	node, found, err := getInode(v.Map, ino)
	switch {
	case !found || err != nil:
		return nil, err
	case node.IsDir():
		return &fsop.Watched{Ino: ino, Project: node.Project, Folder: new(node.Attr)}, nil
	}
	return &fsop.Watched{
		Ino: ino, Project: node.Project, Written: max(node.DataVersion, node.UndoneAt), Size: node.Size, Unfinished: node.isUnfinished(),
	}, nil
}

// WatchedName returns what a name stands for.
func (v View) WatchedName(dir ident.Ino, name string) (fsop.Entry, error) {
	entry, _, err := get[fsop.Entry](v.Map, entryKey(dir, name))
	return entry, err
}

// AwaitPlaces fails while an intent or an early record may change who can enter some folders, or some names in them.
// The maker of such a change may already know that it is made.
func (v View) AwaitPlaces(places []fsop.Place) error {
	for _, p := range places {
		key := fsop.AccessKey(p.Dir)
		if p.Name != "" {
			key = fsop.NameKey(p.Dir, p.Name)
		}
		if err := v.unheld(key); err != nil {
			return err
		}
	}
	return nil
}
