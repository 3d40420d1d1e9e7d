package namespace

import (
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

func TestASelectionWithoutAProjectsTopStillRefusesItsDamagedBank(t *testing.T) {
	const snapshot = 1
	none := func(string, string, func(string, []byte)) error { return nil }
	for raw, sound := range map[string]bool{string(encode(&bank{})): true, "damaged": false} {
		whole := plainMap{markKey(snapshot): encode(&Mark{Number: snapshot, Pos: 1}), bankKey(ident.Project(7)): []byte(raw)}
		if _, err := ExtractSelected(none, whole, snapshot); (err == nil) != sound {
			t.Errorf("the bank %q gives %v", raw, err)
		}
	}
}

func TestAnInodeIsSelectedJustIfItsStampIsAfterTheMark(t *testing.T) {
	const ino = 77
	live := string(inodeKey(ino))
	for shift := range 63 {
		for _, written := range []ident.Pos{1<<shift - 1, 1 << shift} {
			for _, since := range []ident.Pos{0, max(written, 1) - 1, written} {
				for _, key := range []string{live, replacement{live, written + 1}.pastKey()} {
					s := NewSelection()
					s.since = since
					if s.AddIfUnseen(key, encode(stamped{&inode{}, written})); s.has(ino) != (written > since) {
						t.Errorf("key %x with stamp %d, after a mark at %d, is selected: %v", key, written, since, s.has(ino))
					}
				}
			}
		}
	}
}
