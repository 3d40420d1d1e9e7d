package thread

import (
	"bytes"
	"cmp"
	"math"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// These are the maps of this process's user namespace, whose capabilities count for every inode that it can show.
var ownUIDMap, ownGIDMap = readOnce("/proc/self/uid_map"), readOnce("/proc/self/gid_map")

// These are what stat shows for an id that has no place in those.
var overflowUID, overflowGID = readOnce("/proc/sys/kernel/overflowuid"), readOnce("/proc/sys/kernel/overflowgid")

// readOnce gives nil only for a file that cannot be read. An empty map is that of a namespace which maps nobody.
func readOnce(path string) func() []byte {
	return sync.OnceValue(func() []byte {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil
		}
		return append([]byte{}, bytes.TrimSpace(text)...)
	})
}

// ShowsUID reports whether a user that stat has given this process is what it would give for the one in a FUSE reply.
func ShowsUID(shown, replied uint32) bool { return shows(shown, replied, ownUIDMap(), overflowUID()) }

// ShowsGID is that for a group.
func ShowsGID(shown, replied uint32) bool { return shows(shown, replied, ownGIDMap(), overflowGID()) }

func shows(shown, replied uint32, idMap, overflow []byte) bool {
	return shown == replied || uint64(shown) == cmp.Or(number(overflow, 10), fsop.Nobody) &&
		!slices.ContainsFunc(mappedIDs(idMap, inside), func(r fsop.IDRange) bool { return r.Has(replied) })
}

// User returns a thread's groups and capabilities. It reports false if they cannot be read, or if the kernel acts for
// the thread under other ids than its own, as nfsd does.
func (id ID) User(uid, gid uint32) (user fsop.User, seen bool) {
	var text [2048]byte
	length, err := statuses.read(id, text[:])
	status := text[:max(length, 0)]
	if length == len(text) { // It has many groups.
		status, err = id.read("status")
	}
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
	if ownUIDMap() == nil || bytes.Equal(bytes.TrimSpace(uids), ownUIDMap()) { // a kernel with no user namespaces has no maps
		return user, true
	}
	gids, gidErr := id.read("gid_map")
	user.CapUIDs, user.CapGIDs = mappedIDs(uids, outside), mappedIDs(gids, outside)
	return user, err == nil && gidErr == nil
}

// HasHostsIDs reports whether this process's user namespace numbers every user and group as the one around it does.
func HasHostsIDs() bool {
	keeps := func(idMap []byte) bool { // A kernel with no user namespaces has no maps.
		return idMap == nil || slices.Equal(mappedIDs(idMap, inside), []fsop.IDRange{{First: 0, Count: math.MaxUint32}})
	}
	return keeps(ownUIDMap()) && keeps(ownGIDMap())
}

// FromOutside returns the root of a rootless container as a mount outside sees it: as the one user who is mapped to it. Any other
// user stays as it is, since a system container has users and mounts of its own, and a nested map leads only to its parent's ids.
func FromOutside(own fsop.User) fsop.User {
	if own.UID != 0 || !slices.Contains(mappedIDs(ownUIDMap(), inside), fsop.IDRange{First: 0, Count: 1}) {
		return own
	}
	user := fsop.User{
		UID: outsideID(own.UID, ownUIDMap()), GID: outsideID(own.GID, ownGIDMap()),
		Limited: true, Caps: fsop.AllCaps, CapUIDs: mappedIDs(ownUIDMap(), outside), CapGIDs: mappedIDs(ownGIDMap(), outside),
	}
	for _, group := range own.Groups {
		user.Groups = append(user.Groups, outsideID(group, ownGIDMap()))
	}
	return user
}

func outsideID(id uint32, idMap []byte) uint32 {
	for i, r := range mappedIDs(idMap, inside) {
		if r.Has(id) {
			return mappedIDs(idMap, outside)[i].First + id - r.First
		}
	}
	return fsop.Nobody
}

// IsContained reports whether a thread is known to be in a PID namespace below this process's, with no power over the machine.
func (id ID) IsContained() bool {
	status, _ := id.read("status") // One that cannot be seen is in no namespace below.
	if len(bytes.Fields(field(status, "NSpid"))) < 2 {
		return false
	}
	uids, _ := id.read("uid_map") // A kernel with no user namespaces has no maps.
	return number(field(status, "CapEff"), 16)&(1<<unix.CAP_SYS_ADMIN) == 0 || !bytes.Equal(bytes.TrimSpace(uids), ownUIDMap())
}

// The columns of a map have a user namespace's ids as they are known inside it, and to a reader outside.
const inside, outside = 0, 1

// mappedIDs returns the ids in a column of a map. It never returns none, which would stand for all.
func mappedIDs(idMap []byte, column int) (ranges []fsop.IDRange) {
	for line := range bytes.Lines(idMap) {
		if words := bytes.Fields(line); len(words) == 3 {
			ranges = append(ranges, fsop.IDRange{First: uint32(number(words[column], 10)), Count: uint32(number(words[2], 10))})
		}
	}
	if ranges == nil {
		return []fsop.IDRange{{}}
	}
	return ranges
}
