package thread

import (
	"bytes"
	"os"
	"sync"

	"github.com/shoal-fs/shoal/internal/fsop"
)

// ownIDMap is the map of this process's user namespace, whose capabilities count for every inode that it can show.
var ownIDMap = sync.OnceValue(func() []byte {
	text, _ := os.ReadFile("/proc/self/uid_map")
	return text
})

// User returns a thread's groups and capabilities. It reports false if they cannot be read, or if the kernel acts for
// the thread under other ids than its own, as nfsd does.
func (id ID) User(uid, gid uint32) (user fsop.User, seen bool) {
	status, err := id.read("status")
	actsAs := func(name string, want uint32) bool {
		ids := bytes.Fields(field(status, name))
		return len(ids) == 4 && number(ids[3], 10) == uint64(want)
	}
	if err != nil || !actsAs("Uid", uid) || !actsAs("Gid", gid) {
		return user, false
	}
	user = fsop.User{UID: uid, GID: gid, Limited: true, Caps: fsop.Caps(number(field(status, "CapEff"), 16)) & fsop.AllCaps}
	for group := range bytes.FieldsSeq(field(status, "Groups")) {
		user.Groups = append(user.Groups, uint32(number(group, 10)))
	}
	if user.Caps == 0 {
		return user, true
	}
	uids, err := id.read("uid_map")
	if ownIDMap() == nil || bytes.Equal(uids, ownIDMap()) { // a kernel with no user namespaces has no maps
		return user, true
	}
	gids, gidErr := id.read("gid_map")
	user.CapUIDs, user.CapGIDs = mappedIDs(uids), mappedIDs(gids)
	return user, err == nil && gidErr == nil
}

// mappedIDs returns the ids, as this process knows them, that another user namespace has. It never returns none, which
// would stand for all.
func mappedIDs(idMap []byte) (ranges []fsop.IDRange) {
	for line := range bytes.Lines(idMap) {
		if words := bytes.Fields(line); len(words) == 3 {
			ranges = append(ranges, fsop.IDRange{First: uint32(number(words[1], 10)), Count: uint32(number(words[2], 10))})
		}
	}
	if ranges == nil {
		return []fsop.IDRange{{}}
	}
	return ranges
}
