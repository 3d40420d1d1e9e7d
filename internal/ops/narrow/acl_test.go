package narrow

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

type entry struct {
	tag, rights uint16
	id          uint32
}

func encode(entries ...entry) []byte {
	stored := binary.LittleEndian.AppendUint32(nil, version)
	for _, e := range entries {
		stored = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(stored, e.tag), e.rights), e.id)
	}
	return stored
}

// grants is the check of acl(5), for a user who is not the owner. The file's group is 0.
func grants(entries []entry, mask, other uint16, user uint32, groups []uint32, wanted uint16) bool {
	matched := false
	for _, e := range entries {
		if e.tag == tagUser && e.id == user {
			return e.rights&mask&wanted == wanted
		}
		if e.tag != tagUser && slices.Contains(groups, e.id) {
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
		var entries []entry
		for _, user := range ids.Draw(t, "users") {
			entries = append(entries, entry{tagUser, rights.Draw(t, "rights"), user})
		}
		entries = append(entries, entry{tagOwningGroup, rights.Draw(t, "rights"), 0})
		for _, group := range ids.Draw(t, "groups") {
			entries = append(entries, entry{tagGroup, rights.Draw(t, "rights"), group})
		}
		mask, other := rights.Draw(t, "mask"), rights.Draw(t, "other")
		mode, err := allowed(encode(append(slices.Clone(entries), entry{tagMask, mask, 0}, entry{tagOther, other, 0})...))
		if err != nil {
			t.Fatal(err)
		}
		for user := range uint32(5) {
			for _, groups := range [][]uint32{nil, {0}, {1}, {2}, {3}, {0, 1}, {1, 2, 3}, {0, 1, 2, 3}} {
				has := uint16(mode & 7)
				if slices.Contains(groups, 0) {
					has = uint16(mode >> 3 & 7)
				}
				if has != 0 && !grants(entries, mask, other, user, groups, has) {
					t.Fatalf("mode %o gives user %d in groups %v more than the ACL", mode.Perm(), user, groups)
				}
			}
		}
	})
}

func TestNarrow(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	const owner, none = 0x01, 1<<32 - 1
	source, copied := t.TempDir(), t.TempDir()
	cases := []struct {
		name       string
		acl        []entry
		shown, now fs.FileMode
	}{
		{"shared with a lead", []entry{{tagUser, 7, 1001}, {tagOwningGroup, 5, none}, {tagMask, 7, none}, {tagOther, 0, none}}, 0o770, 0o750},
		{"kept from\na vendor", []entry{{tagOwningGroup, 5, none}, {tagGroup, 0, 1002}, {tagMask, 5, none}, {tagOther, 5, none}}, 0o755, 0o750},
		{"plain", nil, 0o775, 0o775},
	}
	for _, c := range cases {
		for _, dir := range []string{source, copied} {
			must(os.Mkdir(filepath.Join(dir, c.name), 0o700))
			must(os.Chmod(filepath.Join(dir, c.name), c.shown|fs.ModeSetgid))
		}
		if c.acl != nil {
			err := unix.Setxattr(filepath.Join(source, c.name), accessAttribute, encode(append([]entry{{owner, 7, none}}, c.acl...)...), 0)
			if errors.Is(err, syscall.EOPNOTSUPP) {
				t.Skip("the temporary folder has no ACLs")
			}
			must(err)
		}
	}
	must(os.Symlink(cases[0].name, filepath.Join(source, "link")))
	for _, wantChanges := range []int{2, 0} {
		changes := 0
		if must(Narrow(t.Context(), source, copied, func(string, fs.FileMode, fs.FileMode) { changes++ })); changes != wantChanges {
			t.Errorf("%d modes were changed, not %d", changes, wantChanges)
		}
	}
	for _, c := range cases {
		info, err := os.Stat(filepath.Join(copied, c.name))
		if must(err); info.Mode() != c.now|fs.ModeSetgid|fs.ModeDir {
			t.Errorf("%q has mode %v", c.name, info.Mode())
		}
	}
	must(os.Remove(filepath.Join(copied, cases[0].name)))
	for _, wrong := range []string{source, copied} {
		if Narrow(t.Context(), source, wrong, func(string, fs.FileMode, fs.FileMode) {}) == nil {
			t.Errorf("%s passes for a whole copy", wrong)
		}
	}
}
