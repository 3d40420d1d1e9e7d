package mount_test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

func TestAnUnseenWriteByAStrangerClearsTheSetGIDBit(t *testing.T) {
	knownbug.Open(t, "X36", "whether the bit stays is true")
	a, b := inNewFolder(t, startMount(t), startBoxed(t))
	file := b.open("file", os.O_WRONLY|os.O_CREATE)
	must(t, unix.Chmod(a.path("file"), 0o2666))
	must(t, as(present, present, nil, func() error { _, err := file.WriteString("x"); return err }))
	wantEqual(t, "whether the bit stays", a.stat("file").Mode&unix.S_ISGID != 0, false)
}
