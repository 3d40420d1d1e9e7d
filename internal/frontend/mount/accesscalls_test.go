package mount_test

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAccessCallsNothingImmutableInAMutableFolderWritable(t *testing.T) {
	a, b := twoMounts(t)
	needStacks(t)
	a.mkdirs("published")
	a.write("texture", "")
	names := []string{"texture", "published"}
	for _, name := range names {
		must(t, unix.Access(b.path(name), unix.W_OK))
		a.makeImmutable(name)
	}
	for range 2 {
		coolDown()
		for _, name := range names {
			b.stat(name) // The kernel then has the attributes for ever.
			wantError(t, unix.Access(b.path(name), unix.W_OK), unix.EPERM)
			must(t, unix.Access(b.path(name), unix.R_OK))
		}
	}
	all := b.overlay(".")
	must(t, errors.Join(unix.Access(all+"/texture", unix.W_OK), unix.Access(all+"/published", unix.W_OK)))
}
