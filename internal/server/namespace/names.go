package namespace

import (
	"slices"
	"strings"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// NamesDue returns how many entries should stand for an inode.
func NamesDue(attr *fsop.Attr) int64 {
	switch {
	case attr.Ino == ident.Root:
		return 0
	case attr.IsDir():
		return int64(min(attr.Nlink, 1))
	}
	return int64(attr.Nlink)
}

func nameOf(key string, entry fsop.Entry) audit.Name {
	return audit.Name{Dir: ident.Ino(number(key, 0)), Name: strings.Clone(entryName(key)), Entry: entry}
}

// FindNames returns the entries that stand for some inodes. walk passes on the keys of a range, all from one moment.
func FindNames(inos []ident.Ino, walk func(from, to string, fn func(key string, raw []byte)) error) (*audit.NamesReply, error) {
	reply, wanted := &audit.NamesReply{}, map[ident.Ino]bool{}
	for _, ino := range inos {
		wanted[ino] = true
	}
	err := walk(key(classEntry), key(classEntry+1), func(key string, raw []byte) {
		if entry, _ := decode[fsop.Entry](key, raw); wanted[entry.Ino] { // the audit has reported one that cannot be read
			reply.Names = append(reply.Names, nameOf(key, entry))
		}
	})
	if err != nil {
		return nil, err
	}
	return reply, walk(key(classIntent), key(classIntent+1), func(key string, raw []byte) {
		intent, _ := decode[Intent](key, raw)
		for _, step := range intent.Steps {
			changed := []ident.Ino{step.Ino}
			if step.Entry != nil {
				changed = []ident.Ino{step.Entry.Was.Ino, step.Entry.Becomes.Ino}
			}
			reply.Unsettled = append(reply.Unsettled, slices.DeleteFunc(changed, func(ino ident.Ino) bool { return !wanted[ino] })...)
		}
	})
}
