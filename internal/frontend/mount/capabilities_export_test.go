package mount

import "github.com/shoal-fs/shoal/internal/base/rule"

// A test names what its mount's process is to lack by leaving out one of these.
var (
	RuleHandles = rule.Declare("the mount can open an inode by its handle")
	RuleBacking = rule.Declare("opens get backing files")
	RulePrune   = rule.Declare("the kernel is asked to forget inodes")
)

// Withheld returns the capabilities whose rules are left out.
func Withheld() Capabilities {
	return Capabilities{Handles: !RuleHandles.Kept(), Backing: !RuleBacking.Kept(), Prune: !RulePrune.Kept()}
}
