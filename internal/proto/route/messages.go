package route

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple Node tableRequest delta move vouchRequest introduction timing
//msgp:limit arrays:65535
//msgp:replace level.Level with:uint8

// Node is a server as clients see it.
type Node struct {
	Name    ident.NodeName
	Zone    ident.Zone
	Addr    string
	Caching bool // chunks are placed on it
	Boot    ident.Boot
	// Slow is set if the bucket is a better source than whatever the node has cached.
	Slow bool
	// Spot is set if the node only caches. It owns no shard, and may vanish together with all others like it.
	Spot bool
	// Processors is as in config.Node.
	Processors uint16
}

// tableRequest asks for a table newer than Have. The node waits up to Wait for there to be one.
type tableRequest struct {
	Have    ident.Epoch
	Wait    time.Duration
	CacheID ident.CacheID // of the table that the asker has
	// Woken counts the woken successors that the asker knows of beside that table.
	Woken uint16
}

// delta leads from the table of epoch Base, or from nothing if that is zero, to the answering node's table.
// If that is no newer than the asker's, only Epoch, Crowd and Woken are set.
type delta struct {
	Epoch     ident.Epoch
	Base      ident.Epoch
	CacheID   ident.CacheID
	Shards    uint16
	SameNodes bool
	Nodes     []Node // unless SameNodes
	Moves     []move // other shards keep their owners' addresses
	// Revoked follows the first KeptRevoked serials of the base.
	KeptRevoked uint32
	Revoked     []uint64
	// Crowd is how many clients the answering node knows of.
	Crowd uint32
	Level level.Level
	// Policy is nil if it is that of the base.
	Policy *config.Policy
	// Woken has the shards that dormant successors have taken over from the owners of Epoch, unless the asker knows them.
	Woken []move
}

// vouchRequest asks whether the node at Addr is up. Detoured says that the asker already goes through this one.
type vouchRequest struct {
	Addr     string
	Detoured bool
}

// introduction gives the address of a client that is about to come through a tunnel.
type introduction struct {
	Client ident.Client
	Origin string
}

// timing is how long the asker's last echo took, unless Of is zero.
type timing struct {
	Of   ident.Boot
	Took time.Duration
	// Slow has the asker's slowest calls since then.
	Slow []calltrace.Call
}

// move gives a shard's owners as nodeRefs of the new table.
type move struct {
	Shard           ident.Shard
	Serving, Coming uint16
}
