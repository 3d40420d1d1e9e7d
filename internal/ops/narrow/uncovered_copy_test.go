package narrow

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// The recipe publishes the copy as soon as narrow has succeeded. A file whose original is not seen keeps the mode that rsync
// gave it, which is the ACL's mask. So a source that is only an empty mount point on this worker must not pass.
func TestNarrowFailsIfAFileOfTheCopyHasNoOriginal(t *testing.T) {
	source, copied := t.TempDir(), t.TempDir()
	if err := os.WriteFile(filepath.Join(copied, "contract"), nil, 0o660); err != nil {
		t.Fatal(err)
	}
	if Narrow(t.Context(), source, copied, func(string, fs.FileMode, fs.FileMode) {}) == nil {
		t.Error("it has succeeded without reading the ACL of any file in the copy")
	}
}

func TestNarrowFailsWithItsFoldersSwapped(t *testing.T) {
	const owner, none = 0x01, 1<<32 - 1
	source, copied := t.TempDir(), t.TempDir()
	acl := encode(entry{owner, 7, none}, entry{tagUser, 7, 1001}, entry{tagOwningGroup, 0, none}, entry{tagMask, 7, none}, entry{tagOther, 0, none})
	if err := unix.Setxattr(source, accessAttribute, acl, 0); err != nil {
		t.Skip("the temporary folder has no ACLs:", err)
	}
	if Narrow(t.Context(), copied, source, func(string, fs.FileMode, fs.FileMode) {}) == nil {
		t.Error("it has succeeded, and has left the copy as open as the mask")
	}
}
