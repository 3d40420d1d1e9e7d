package commit

import "testing"

func TestALineCallsItsOldestTicketFirst(t *testing.T) {
	var l line
	var tickets [4]uint64
	var firsts [4]<-chan struct{}
	var leaves [4]func()
	join := func(i int) { firsts[i], leaves[i] = l.join(&tickets[i]) }
	expect := func(i int, want bool) {
		t.Helper()
		called := false
		select {
		case <-firsts[i]:
			called = true
		default:
		}
		if called != want {
			t.Fatalf("record %d has been called: %v", i, called)
		}
	}
	for i := range tickets {
		join(i)
		expect(i, i == 0)
	}
	leaves[1]() // It gives up.
	expect(2, false)
	leaves[0]()
	expect(2, true)
	join(0) // Another record has taken the room that it saw.
	expect(0, true)
	leaves[2]()
	expect(3, false)
	leaves[0]()
	expect(3, true)
}
