// Package waits divides up the 10 s for which a call may wait when a node fails. Each timer on that path is its share, or is
// checked against it by the compiler, and this package's test adds the shares up.
package waits

import "time"

// Limit is the promise.
const Limit = 10 * time.Second

// These shares are bounded by timers.
const (
	// Verdict runs from a node's last answer until the planner does without it, even if the node was busy.
	Verdict = 4 * time.Second
	// News runs from a new epoch until a waiting client has its table, if its long poll was at the failed node.
	News = 2 * time.Second
	// Retry is a client's longest pause between two tries.
	Retry = 500 * time.Millisecond
	// GivingWay is what a congested node adds to a call on purpose. A cold read waits for flushes, and a large change for
	// its third replica. No call does both, and a change that is repeated does not wait again.
	GivingWay = 2 * time.Second
	// FarLaggard takes the place of that for a large change whose third replica is far behind.
	FarLaggard = 7 * time.Second
)

// No timer bounds these shares. They are what the others leave for work.
const (
	// Epoch is for storing a configuration, and telling the nodes.
	Epoch = time.Second
	// Takeover is for sealing a log and replaying it.
	Takeover = time.Second
)
