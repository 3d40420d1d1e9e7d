package mount

import (
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// RuleLetGo stands in for the revocation that a mount does not get for its own change.
var RuleLetGo = rule.Declare("a mount drops the kernel's attributes before its own change")

// letGo is fsclient.Options.LetGo. The size stays true, since changeFile follows it.
func (fs *fileSystem) letGo(keys []fsop.Key) bool {
	for _, key := range keys {
		for _, n := range fs.nodesOf(key.Ino) {
			if (key.Kind == fsop.KindAttr || key.Kind == fsop.KindAccess) && RuleLetGo.Kept() {
				if fs.dropAttr(n); n.isDir && key.Kind == fsop.KindAccess {
					fs.dropAttrBelow(n)
					fs.awaitNamesUnder(n)
				}
			}
		}
	}
	return true
}
