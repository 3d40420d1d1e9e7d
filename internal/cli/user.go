package cli

import (
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// commandUser returns this process's user with the rights that it would have on the machine's mount.
func commandUser() (fsop.User, error) {
	user, err := fsclient.ProcessUser()
	return thread.FromOutside(user), err
}
