package mount

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// RuleLetGo stands in for the revocation that a mount does not get for its own change.
var RuleLetGo = rule.Declare("a mount drops the kernel's attributes before its own change")

// letGo is fsclient.Options.LetGo. The size stays true, since changeFile follows it.
//
// A busy folder's name keeps its timeout through a change that moves no name. The owner still counts this mount among the holders
// of the lease, so a later change of that name is heard of. The kernel would let a squashed root use the name unchecked.
func (files *openFiles) letGo(keys []fsop.Key) bool {
	namesMustEnd := files.client.Facts().SquashRoot || slices.ContainsFunc(keys, func(key fsop.Key) bool { return key.Kind == fsop.KindName })
	for _, key := range keys {
		for _, n := range files.nodesOf(key.Ino) {
			if (key.Kind == fsop.KindAttr || key.Kind == fsop.KindAccess) && RuleLetGo.Kept() {
				if files.attrs.dropAttr(n); n.isDir && key.Kind == fsop.KindAccess {
					if files.attrs.dropAttrBelow(n); namesMustEnd || files.mayLast(n) {
						files.awaitNamesUnder(n)
					}
				}
			}
		}
	}
	return true
}
