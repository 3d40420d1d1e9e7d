package mount

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// outlasts reports whether a timeout of attributes outlasts the lease of a lasting name, in each order of the two.
func outlasts() (nameFirst, timeoutFirst bool) {
	const start, leaseEnd = clock.Instant(time.Hour), clock.Instant(time.Hour + attrTimeout/2)
	first, second := horizon{names: never}, horizon{names: never}
	first.admit(leaseEnd, true)
	second.limit(start, attrTimeout)
	return start.Add(first.limit(start, attrTimeout)) > leaseEnd, second.admit(leaseEnd, true)
}

func TestNoTimeoutOutlastsTheLeaseOfALastingNameOnlyByTheRule(t *testing.T) {
	if nameFirst, timeoutFirst := outlasts(); nameFirst || timeoutFirst {
		t.Fatal("a timeout outlasts the lease:", nameFirst, timeoutFirst)
	}
	defer RuleHorizon.Omit()()
	if nameFirst, timeoutFirst := outlasts(); !nameFirst || !timeoutFirst {
		t.Fatal("the check passes without the rule:", nameFirst, timeoutFirst)
	}
}
