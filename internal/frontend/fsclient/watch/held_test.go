package watch

import (
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func TestANameThatComesBackIsNewsWhileAnotherFileIsHeldForIt(t *testing.T) {
	first, second := fsop.Entry{Ino: 7, Type: syscall.S_IFREG}, fsop.Entry{Ino: 8, Type: syscall.S_IFREG}
	dir := &entry{folder: &folder{children: map[string]*entry{"current": {Entry: first}}}}
	if dir.isNews("current", first) {
		t.Error("a name that has not changed is news")
	}
	dir.held = []*reading{{names: map[string]fsop.Entry{"current": second}}}
	if !dir.isNews("current", first) {
		t.Error("the model would be left with the file that is held")
	}
}
