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
