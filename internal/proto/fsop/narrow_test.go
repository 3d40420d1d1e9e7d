package fsop

import (
	"encoding/binary"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

type entry struct {
	tag, rights uint16
	id          uint32
}

func encode(entries ...entry) []byte {
	stored := []byte(aclHeader)
	for _, e := range entries {
		stored = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(stored, e.tag), e.rights), e.id)
	}
	return stored
}

// grants is the check of acl(5), for a user who is not the owner. The file's group is 0.
func grants(entries []entry, mask, other uint16, user uint32, groups []uint32, wanted uint16) bool {
	matched := false
	for _, e := range entries {
		if e.tag == aclUser && e.id == user {
			return e.rights&mask&wanted == wanted
		}
		if e.tag != aclUser && slices.Contains(groups, e.id) {
			if matched = true; e.rights&mask&wanted == wanted {
				return true
			}
		}
	}
	return !matched && other&wanted == wanted
}

func TestAModeGrantsNobodyMoreThanTheACL(t *testing.T) {
	rights, ids := rapid.Uint16Range(0, 7), rapid.SliceOfNDistinct(rapid.Uint32Range(0, 3), 0, 3, rapid.ID)
	rapid.Check(t, func(t *rapid.T) {
		entries := []entry{{aclOwner, 7, 0}}
		for _, user := range ids.Draw(t, "users") {
			entries = append(entries, entry{aclUser, rights.Draw(t, "rights"), user})
		}
		entries = append(entries, entry{aclOwningGroup, rights.Draw(t, "rights"), 0})
		for _, group := range ids.Draw(t, "groups") {
			entries = append(entries, entry{aclGroup, rights.Draw(t, "rights"), group})
		}
		mask, other := rights.Draw(t, "mask"), rights.Draw(t, "other")
		acl, err := ParseACL(encode(append(slices.Clone(entries), entry{aclMask, mask, 0}, entry{aclOthers, other, 0})...))
		if err != nil {
			t.Fatal(err)
		}
		var file Attr
		file.SetACL(acl)
		file.Narrow()
		mode := file.Mode
		for user := range uint32(5) {
			for _, groups := range [][]uint32{nil, {0}, {1}, {2}, {3}, {0, 1}, {1, 2, 3}, {0, 1, 2, 3}} {
				has := uint16(mode & 7)
				if slices.Contains(groups, 0) {
					has = uint16(mode >> 3 & 7)
				}
				if has != 0 && !grants(entries, mask, other, user, groups, has) {
					t.Fatalf("mode %o gives user %d in groups %v more than the ACL", mode, user, groups)
				}
			}
		}
	})
}
