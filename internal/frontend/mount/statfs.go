package mount

import (
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

const (
	statfsUnit = 4096
	// utilityWait is how long df or umount waits for the attributes of the mount's root.
	utilityWait = 250 * time.Millisecond
)

// statfs shows a quota as the size. Where there is none, the free space is nominal, and the size grows with the usage.
func (fs *fileSystem) statfs(r *request, n *node) error {
	space, nominal := fs.client.Space(n.ino), fs.client.Facts().Capacity/statfsUnit
	count := func(used, limit, unit int64) (total, free uint64) {
		taken := uint64((used + unit - 1) / unit)
		if total = taken + nominal; limit < project.Unlimited {
			total = max(uint64(limit/unit), taken)
		}
		return total, total - taken
	}
	out := fuse.StatfsOut{Bsize: statfsUnit, Frsize: statfsUnit, NameLen: fsop.MaxName}
	out.Blocks, out.Bfree = count(space.Used.Bytes, space.Limit.Bytes, statfsUnit)
	out.Files, out.Ffree = count(space.Used.Files, space.Limit.Files, 1)
	out.Bavail = out.Bfree
	r.Reply(fusedev.Bytes(&out))
	return nil
}

// Before its statfs, df opens each mount point and asks for its attributes, only to learn its device. Health checks run it,
// so it must not hang on a worker that is cut off. Nor must umount, which asks only whether it was given a folder. Any other
// program waits, since it may rely on the answer.

func isDFAtRoot(r *request) bool {
	return r.Node() == fusedev.RootID && r.Thread().RunsUtility("df", "Mounted on")
}

// isCutOffUtility reports whether a request is df's or umount's about the root, and the cluster is slow to tell of that.
func isCutOffUtility(client *fsclient.Client, r *request) bool {
	if r.Node() != fusedev.RootID {
		return false
	}
	if _, lease := client.CachedAttr(client.Facts().Root); lease.Until() > leaseClock.Now().Add(utilityWait) {
		return false
	}
	if name := r.Thread().Name(); (name != "df" || !isDFAtRoot(r)) && (name != "umount" || !r.Thread().RunsUtility(name, "unmount")) {
		return false
	}
	ctx, cancel := context.WithTimeout(r.Context(), utilityWait)
	defer cancel()
	_, _, err := client.Stat(ctx, client.Facts().Root)
	return err != nil && ctx.Err() != nil
}

// answerCutOffUtility answers such a GETATTR. The kernel discards the reply, and shows the attributes that it has.
func answerCutOffUtility(ops *nameOps, r *request, root *node) bool {
	if !isCutOffUtility(ops.client, r) {
		return false
	} else if !root.gate.isOpenAt(edition{}) && stageOf(r) == thread.Walking && ops.awaitGate(r, root, edition{}) != nil {
		return false
	}
	attr := root.lastAttr()
	attr.Mode |= unix.S_IFDIR
	ops.replyAttrs(r, root, &attr, unwanted)
	return true
}
