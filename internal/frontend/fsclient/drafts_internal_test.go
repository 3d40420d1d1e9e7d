package fsclient

import (
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The draft is all that a successor has of a close.
func TestADraftOutlastsTheWordOfItsClose(t *testing.T) {
	file := fsop.FileVersion{Ino: ident.NewIno(0, 5), Version: 7}
	var d drafts
	owed := closings{tellers: map[ident.Shard]*closeTeller{0: {untold: fsop.FileVersions{file}}}}
	d.init(&Options{}, owed.owes)
	d.wrote(file)
	for _, stage := range []string{"gathered", "under way"} {
		if d.settle(&fsop.DraftsRequest{}, &fsop.DraftsReply{Stored: 100}); len(d.untold()) != 1 {
			t.Fatalf("a stored draft is forgotten while its close is %s", stage)
		}
		owed.takeUntold(0)
	}
	if d.told(&fsop.DraftsRequest{Doubted: fsop.FileVersions{file}}, &fsop.DraftsReply{Marked: 9}); len(d.untold()) != 0 {
		t.Fatal("a close that was told is still owed")
	}
	file.Version++
	if d.wrote(file); len(d.untold()) != 1 {
		t.Fatal("a write that has overtaken the word of a close counts as closed")
	}
}
