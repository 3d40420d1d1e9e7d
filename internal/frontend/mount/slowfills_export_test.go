package mount

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/rule"
)

// RuleNearOwners stands for a short link. Without it, each read for a fill outlasts its first grace.
var RuleNearOwners = rule.Declare("a fill's bytes come soon")

// RuleWideLinks stands for a link with room. Without it, a read for a fill of several pages outlasts any grace.
var RuleWideLinks = rule.Declare("a long fill's bytes come soon")

// RuleQuickPages extends RuleWideLinks to a fill of one page, as on overloaded processors.
var RuleQuickPages = rule.Declare("a short fill's bytes come soon")

func init() {
	beforeFilling = func(f *fill) {
		if !RuleNearOwners.Kept() && f.from < f.to {
			time.Sleep(3 * fillGrace / 2)
		}
		if !RuleWideLinks.Kept() && (f.to-f.from > pageSize || f.from < f.to && !RuleQuickPages.Kept()) {
			time.Sleep(10 * fillGrace)
		}
	}
}
