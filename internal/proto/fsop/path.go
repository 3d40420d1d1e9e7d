package fsop

import (
	"fmt"
	"path"
	"regexp"
	"strings"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// PrivatePrefix begins the name under which `shoal clone` builds a tree, and that to which `shoal rm` first moves one.
const PrivatePrefix = ".shoal-job-"

var privateName = regexp.MustCompile("^" + regexp.QuoteMeta(PrivatePrefix) + "[0-9a-f]{16}-[0-9a-f]{16}(-failed)*$")

// IsPrivateName reports whether a name is such a one. Those that only begin in the same way are users'.
// Whatever reports or copies a tree passes such a name over, unless it was given a path that leads there.
func IsPrivateName(name string) bool {
	return strings.HasPrefix(name, PrivatePrefix) && privateName.MatchString(name)
}

// Resolve returns the entry at a path that an operator has given, from the tree's root. It follows no symbolic link.
func Resolve(name string, lookup func(*LookupRequest) (*LookupReply, error)) (Entry, error) {
	entry := Entry{Ino: ident.Root, Type: syscall.S_IFDIR}
	for part := range strings.FieldsFuncSeq(path.Join("/", name), func(r rune) bool { return r == '/' }) {
		reply, err := lookup(&LookupRequest{Dir: entry.Ino, Name: part})
		switch {
		case err != nil:
			return entry, err
		case reply.Entry.Ino == 0:
			return entry, fmt.Errorf("%w: give a path from the file system's root", syscall.ENOENT)
		case reply.Entry.Type == syscall.S_IFLNK:
			return entry, fmt.Errorf("%s is a symbolic link: give the path that it leads to", part)
		}
		entry = reply.Entry
	}
	return entry, nil
}
