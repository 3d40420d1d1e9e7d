// Package creds issues and checks the certificates by which the members of a cluster know each other.
package creds

// Role says what a credential may do. Each role may do all that the ones before it may.
type Role uint8

const (
	// ReadOnly may read the tree.
	ReadOnly Role = iota + 1
	// Client may also change the tree.
	Client
	// Admin may also drain, flush, check and stop the cluster.
	Admin
	// Node may also take part in the cluster.
	Node
)

// Identity is what a verified certificate says of its holder.
type Identity struct {
	Name       string
	Serial     uint64
	Role       Role
	SquashRoot bool // user and group 0 count as nobody
}
