package mount

import (
	"os"
	"time"

	"github.com/shoal-fs/shoal/internal/base/rule"
)

// RuleSaveAtOnce stands for the lack of --save-on-close.
var RuleSaveAtOnce = rule.Declare("a write is saved before it returns")

// RulePromptSaves is for making sure that there are unsaved writes. Without it each run is sent late, and not at all while the
// file of HoldSaves is there.
var RulePromptSaves = rule.Declare("unsaved writes are sent at once")

func HoldSaves(dir string) string { return dir + ".hold-saves" }

func init() {
	surelyPromised = func() int64 {
		if RulePromptSaves.Kept() {
			return 0
		}
		return leastOutflow
	}
	beforeSaving = func(fs *openFiles) {
		for held := !RulePromptSaves.Kept(); held; {
			time.Sleep(20 * time.Millisecond)
			_, err := os.Lstat(HoldSaves(fs.identity.Dir))
			held = err == nil
		}
	}
}
