//go:build !race

package lease

import "testing"

// So many connections take the simulated network ten minutes under the race detector.
func TestRevocationReachesThousandsWithinTheBudgetsOfClients(t *testing.T) { reachThousands(t, false) }
