package mount

import (
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/rule"
)

// RuleLetGo stands in for the revocation that a mount does not get for its own change.
var RuleLetGo = rule.Declare("a mount drops the kernel's attributes before its own change")

// letGo is fsclient.Options.LetGo. The other names under a listing stay true, and so does the size, which changeFile
// follows. A name that the kernel still holds cannot be dropped under its lock, and is left to a revocation.
func (fs *fileSystem) letGo(keys []fsop.Key) bool {
	for _, key := range keys {
		for _, n := range fs.nodesOf(key.Ino) {
			if key.Kind == fsop.KindName && n.holdsName(key.Name) {
				return false
			}
			if (key.Kind == fsop.KindAttr || key.Kind == fsop.KindAccess) && RuleLetGo.Kept() {
				fs.dropAttr(n)
			}
		}
	}
	return true
}

func (n *node) holdsName(cookie fsop.Cookie) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.names[cookie].expiry > leaseClock.Now()
}
