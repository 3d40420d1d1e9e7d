package mount

import (
	"path"
	"strings"

	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// lookAhead is for a walk through a folder that this mount's other threads are changing too. The kernel is about to lock the
// folder, and then to look the call's names up. So they are leased now, while those threads can go on. These are ordinary
// look-ups, so a wrong guess costs only its message.
func lookAhead(ops *nameOps, r *request, dir *node, call thread.Call) {
	if dir.lockedUntil.Load() < int64(leaseClock.Now()) {
		return
	}
	ops.mu.RLock()
	cookie, isRoot := dir.cookie, dir.parent == nil
	ops.mu.RUnlock()
	for _, walked := range ops.pathsOf(r, call) {
		above, name := path.Split(walked)
		if parent := path.Base(above); name != "" && name != "." && name != ".." && (parent == "." || isRoot || fsop.CookieOf(parent) == cookie) {
			_, _ = ops.client.Lookup(r.Context(), dir.ino, name) // The kernel's own look-up meets any error again.
		}
	}
}

// pathsOf guesses the paths that a caller is walking. It knows nothing of symbolic links.
func (calls *selfCalls) pathsOf(r *request, call thread.Call) []string {
	defer calls.actFor(r)()
	return r.Thread().Paths(call)
}

// namesWalked returns the names in those.
func (calls *selfCalls) namesWalked(r *request) []string {
	call, err := r.Thread().AwaitCall(r.Context())
	if err != nil {
		return nil
	}
	return strings.Split(strings.Join(calls.pathsOf(r, call), "/"), "/")
}
