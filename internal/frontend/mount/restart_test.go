package mount_test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
)

var squashing = creds.Identity{Name: "farm", Role: creds.Client, SquashRoot: true}

func closedToNobody(t *testing.T) folder {
	needRoot(t)
	a, _ := twoMounts(t)
	must(t, os.Chmod(a.root, 0o771))
	return a
}

func TestTheOpenForARestartListsNothingToASquashedRoot(t *testing.T) {
	farm := closedToNobody(t).mountedAs(squashing)
	_, err := farm.open(".", os.O_APPEND).Readdirnames(0)
	wantError(t, err, unix.EACCES)
}
