package fsclient

import (
	"os"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// ProcessUser returns the user and the groups of this process.
func ProcessUser() (fsop.User, error) {
	user := fsop.User{UID: uint32(os.Geteuid()), GID: uint32(os.Getegid())}
	groups, err := os.Getgroups()
	for _, group := range groups {
		user.Groups = append(user.Groups, uint32(group))
	}
	return user, err
}
