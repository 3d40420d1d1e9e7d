package mount

import (
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A disk takes set-id bits off by a change of mode, which a chown may make only for the file's owner. FUSE drops that change and
// its check (fuse_setattr in fs/fuse/dir.c). What is left of chown(-1, -1) is a SETATTR of nothing, which the kernel also
// sends before it changes the bytes of a file that has set-id bits or capabilities.

// judgeChown refuses a SETATTR that a disk would. It reports whether the request is to change nothing.
func (s *services) judgeChown(r *request, n *node, user *fsop.User, op *fsop.SetAttr) (idle bool, _ error) {
	chowns := (op.UID != nil || op.GID != nil) && !user.Owns(new(n.lastAttr()))
	if *op == (fsop.SetAttr{Ino: n.ino}) {
		var known bool
		if chowns, known = r.Thread().Chowns(r.Context()); known && !chowns {
			return user.KeepsSetID(), nil
		}
		chowns = chowns || !n.isOpenForWriting()
	}
	if !chowns {
		return false, nil
	}
	return false, s.checkMayChown(r, n, user)
}

// checkRemovalOfCapabilities refuses the first step of a chown that judgeChown would refuse.
func (s *services) checkRemovalOfCapabilities(r *request, n *node) error {
	user, seen := r.Thread().User(r.Uid, r.Gid)
	if chowns, _ := r.Thread().Chowns(r.Context()); !seen || !chowns {
		return nil
	}
	return s.checkMayChown(r, n, &user)
}

func (s *services) checkMayChown(r *request, n *node, user *fsop.User) error {
	file, _, err := s.client.Stat(r.Context(), n.ino)
	if err == nil && !file.IsDir() && !user.Owns(&file.Attr) && user.SetIDLost(&file.Attr) != 0 {
		return unix.EPERM
	}
	return err
}

func (n *node) isOpenForWriting() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.writable > 0
}
