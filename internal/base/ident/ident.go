// Package ident holds the identifiers that every layer shares. Each has its own type, so that an epoch cannot be
// passed where a log position belongs.
package ident

import "fmt"

//go:generate go tool msgp -io=false -tests=false

// Epoch numbers the configurations of a cluster. A segment is known by the epoch that declared it.
type Epoch uint64

// Shard numbers a slice of the namespace, from zero.
type Shard uint16

// Pos is the position of a record in a shard's log. The first record is at 1; positions only rise, and have no gaps
// within a segment. Only committed positions are ever shown, so a Pos also serves as the version of what it changed.
type Pos uint64

// Ino is an inode number. It is never reused.
type Ino uint64

// Project identifies a project by the number of its top folder. Zero stands for none.
type Project uint64

// Top returns the project's top folder.
func (p Project) Top() Ino { return Ino(p) }

// Cluster identifies a formatted file system.
type Cluster uint64

// CacheID scopes every chunk name. Format and restore mint a new one.
type CacheID uint64

// Boot identifies one run of one node process. It is random and never zero.
type Boot uint64

// Volume identifies a journal volume from its creation. It is random and never zero.
type Volume uint64

// Client identifies one run of one client. It is random and never zero.
type Client uint64

// Zone names a failure domain.
type Zone string

// NodeName is the operator's name for a node.
type NodeName string

const (
	shardBits = 12

	// MaxShards is the most shards that a file system can have.
	MaxShards = 1 << shardBits

	// Root is the root directory: the inode born on shard 0 before its first record.
	Root Ino = 1 << shardBits
)

// NewIno numbers the inode that the record at pos creates on shard.
func NewIno(shard Shard, pos Pos) Ino { return Ino(pos+1)<<shardBits | Ino(shard) }

// Born returns the position that NewIno was given.
func (i Ino) Born() Pos { return Pos(i>>shardBits) - 1 }

// Shard returns the shard that holds the inode for its whole life.
func (i Ino) Shard() Shard { return Shard(i & (MaxShards - 1)) }

func (c Cluster) String() string { return fmt.Sprintf("%016x", uint64(c)) }
func (b Boot) String() string    { return fmt.Sprintf("%016x", uint64(b)) }
func (v Volume) String() string  { return fmt.Sprintf("%016x", uint64(v)) }
func (c Client) String() string  { return fmt.Sprintf("%016x", uint64(c)) }
