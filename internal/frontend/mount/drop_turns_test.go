package mount

import "testing"

// No mount runs in the tests' own process, so the turns are this test's.
func TestADropThatAFaultWaitsForPassesTheOthers(t *testing.T) {
	for range cap(dropTurns) {
		dropTurns <- struct{}{}
		t.Cleanup(func() { <-dropTurns })
	}
	n := new(node)
	n.mu.Lock()
	go func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.fills = append(n.fills, new(fill))
		n.hold(n.fills[0])
	}()
	turn := n.awaitDropTurn()
	if <-turn; turn != awaitedDropTurns {
		t.Error("the drop has taken a turn that was another's")
	}
}
