package mount

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// labelXattr is an extended attribute that every file of a mount has and none lists. The kernel checks no permission for
// the system namespace, so it is answered without the cluster.
const labelXattr = "system.shoal.mount"

// confirmXattr is empty, and each read of it asks the cluster.
const confirmXattr = "system.shoal.confirm"

// ConfirmRoot has the mount on a folder do fsclient.Client.ConfirmRoot. It waits for the cluster.
func ConfirmRoot(dir string) error {
	for {
		if _, err := unix.Getxattr(dir, confirmXattr, nil); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// labelFor names a mount by its cluster and its credential. That is also its source, unless Options gives one.
func labelFor(credential *creds.Credential) string {
	return fmt.Sprintf("%s-%v-%d", subtype, credential.Cluster(), credential.Identity().Serial)
}

// IsServed reports whether a real path shows a living mount that was made with the credential.
func IsServed(dir string, credential *creds.Credential) bool {
	top, want := fusedev.TopMount(dir), labelFor(credential)
	if top == nil || top.FSType != Type {
		return false
	}
	if top.Source == want {
		return !fusedev.IsDead(dir)
	}
	label := make([]byte, len(want))
	length, err := unix.Getxattr(dir, labelXattr, label)
	return err == nil && string(label[:length]) == want
}

// IsOfCluster reports whether a mount, which has the folder dir, shows a cluster's tree.
func IsOfCluster(info *mountinfo.Info, dir string, cluster ident.Cluster) bool {
	if isLabelOf([]byte(info.Source), cluster) {
		return true
	}
	shows, _ := ShowsCluster(dir, cluster)
	return shows
}

// ShowsCluster reports whether a folder is in a mount of a cluster, and whether it names any cluster.
func ShowsCluster(dir string, cluster ident.Cluster) (shows, labelled bool) {
	label := make([]byte, 256)
	_, err := unix.Getxattr(dir, labelXattr, label) // A failure leaves it blank.
	return isLabelOf(label, cluster), err == nil
}

func isLabelOf(label []byte, cluster ident.Cluster) bool {
	return bytes.HasPrefix(label, fmt.Appendf(nil, "%s-%v-", subtype, cluster))
}

// ShownIno returns the st_ino of an inode in a snapshot, or with zero in the live tree.
func ShownIno(snapshot ident.Epoch, ino ident.Ino) ident.Ino {
	if snapshot == 0 {
		return ino
	}
	return pastInode{Snapshot: snapshot, Ino: ino}.shownIno()
}

// SetNoExec changes Options.NoExec for the mount on a folder, as only root may.
func SetNoExec(dir string, noExec bool) error {
	change := unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_NOEXEC}
	if noExec {
		change = unix.MountAttr{Attr_set: unix.MOUNT_ATTR_NOEXEC}
	}
	if err := unix.MountSetattr(unix.AT_FDCWD, dir, 0, &change); err != nil {
		return fmt.Errorf("change the mount on %s: %w", dir, err)
	}
	return nil
}

// checkMayEnter refuses a mount for others by a user who may not enter the root. The mount must reach its own files, to keep
// their sizes in the kernel right.
func checkMayEnter(ctx context.Context, client *fsclient.Client, user fsop.User) error {
	root, _, err := client.Access(ctx, client.Facts().Root)
	if err == nil && !user.May(&root, unix.X_OK) {
		err = fmt.Errorf("user %d may not enter the tree's root, which a mount for other users must: give it that right, or mount as root", user.UID)
	}
	return err
}
