package config

// Fault is why a node that runs is kept out of service. It is a judgment of speed, on which no safety rests.
type Fault uint8

const (
	// Sound is no fault.
	Sound Fault = iota
	// SlowProcess means that the node's timers fire late: it is stopped, swapped out or short of processors.
	SlowProcess
	// SlowJournal means that its journal disk is slow to sync.
	SlowJournal
	// SlowCache means that its cache disk is slow to read.
	SlowCache
	// SlowNetwork means that large messages to or from it are slow, or are lost.
	SlowNetwork
	// UnreachedByClients means that nodes reach it, and most clients do not, or only slowly.
	UnreachedByClients
	// NoBucket means that it cannot store an object and read it back, or is far slower at that than others.
	NoBucket
	// Flapping means that it keeps going down and coming back.
	Flapping
)

func (f Fault) String() string {
	return nameOf(f, "", "process", "journal", "cache", "network", "clients", "bucket", "flapping")
}

// SlowsReads reports whether the fault also holds up reads of what the node has cached.
func (f Fault) SlowsReads() bool { return f != Sound && f != SlowJournal && f != NoBucket }

// Explain completes a sentence about a node with what is wrong with it, and what to do.
func (f Fault) Explain() string {
	return nameOf(f,
		"it is sound",
		"its process keeps stalling: check the machine for swapping, CPU limits and stolen time, or replace it",
		"its journal disk is slow or hung: drain the node, and replace the disk",
		"its cache disk is slow or hung: replace the disk, or restart the node without --cache",
		"large packets to or from it are slow or lost: check its link and its MTU, or replace the machine",
		"workers reach it slowly or not at all, though nodes can: open its port to the workers, and check its links, routes and MTU",
		"its requests to the bucket are slow, refused or lost: check its keys, its proxy, and its route to the store",
		"it has dropped out more than once: see that it runs, and check its link and its MTU, or replace the machine")
}
