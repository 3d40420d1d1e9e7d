package waits

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// failover is how long it takes until a client has reached a new owner that waits so long for the old one's lease.
// The table and the takeover set out from the same epoch.
func failover(lease time.Duration) time.Duration {
	return Verdict + Epoch + max(News, Takeover+lease) + Retry
}

// A silent owner's lease runs from its last heartbeat, and so is over by the verdict.
const silentOwnersLease = max(0, clock.LeaseTerm-Verdict)

func TestTheSharesAddUpToNoMoreThanThePromise(t *testing.T) {
	for call, wait := range map[string]time.Duration{
		"a change at an owner that its replicas hear until the seal": failover(clock.LeaseTerm),
		"a large change that has given way when its owner dies":      GivingWay + failover(silentOwnersLease),
		"a cold read that gives way at the new owner":                failover(0) + GivingWay,
		"a large change with a far laggard and a dead holder":        FarLaggard + clock.LeaseTerm,
	} {
		if wait > Limit {
			t.Errorf("%s may wait for %v", call, wait)
		}
	}
}

func TestTheSharesLeaveRoomForAFailoverBehindAFarLaggard(t *testing.T) {
	knownbug.Open(t, "J17", "may wait for")
	if wait := FarLaggard + failover(silentOwnersLease); wait > Limit {
		t.Errorf("a large change may wait for %v", wait)
	}
}
