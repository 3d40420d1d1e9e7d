package ident

import "math/rand/v2"

// A restored tree gives out the inode numbers of the run that it undoes, so its file handles need something else to tell
// them from that run's. Every release has formatted trees with odd ids, which leaves the even ones to restores. The
// generation thus travels in each credential, and outlasts the loss of the configuration.

// MintRestored returns the id of a tree that a restore makes. Its Generation is not zero.
func MintRestored(random *rand.Rand) Cluster {
	for {
		if c := Mint[Cluster](random) - 1; c.Generation() != 0 {
			return c
		}
	}
}

// Generation returns the number that the tree's file handles carry. It is zero unless a restore has made the tree.
func (c Cluster) Generation() uint32 {
	if c%2 == 1 {
		return 0
	}
	return uint32(c >> 32)
}
