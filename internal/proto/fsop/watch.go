package fsop

import (
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple WatchCursor WatchRequest WatchReply Watched Place
//msgp:limit arrays:4096

// A watch is a set of a shard's inodes, of which the owner notes in its memory which have changed, and which names in them.
// No change waits for a watch. An owner may forget one at any time, and its watcher must then begin again and compare everything.
var (
	// Watch adds and drops inodes, and takes the notes. A watcher has one such call in flight for each shard.
	// It fails with ENOSPC, and forgets the watch, if the node has no room for more inodes.
	Watch = wire.Method[WatchRequest, WatchReply]{ID: 860, Name: "watch", Role: creds.ReadOnly, Confined: wire.ByInodes, Lane: wire.Bulk}
	// AwaitWatch returns a cursor that is Due once Watch has something to tell, or one that is not after some seconds.
	AwaitWatch = wire.Method[WatchCursor, WatchCursor]{ID: 861, Name: "await-watch", Role: creds.ReadOnly, Confined: wire.NoFiles, Lingers: true}
)

// MaxWatchPage bounds each list in a WatchRequest, and the notes that one call takes.
const MaxWatchPage = 1024

// WatchCursor says how far a watcher has followed a shard.
type WatchCursor struct {
	Client ident.Client
	Number uint64 // tells the client's watchers apart
	Shard  ident.Shard
	// Token is that of the last reply, or zero to begin with no inodes. So a lost reply, or a request that comes twice, loses the watch.
	Token uint64
	Due   bool
}

// WatchRequest changes a watch.
type WatchRequest struct {
	WatchCursor
	Root     ident.Ino   // is the credential's, so that the watch ends with its project
	Follow   []ident.Ino `confine:"drop"`
	Unfollow []ident.Ino `confine:"own"`
	End      bool
	// Confirm has folders and names of which the reply tells in any case, with every change that has been acknowledged.
	// A node of 0.6.0 ignores it, and its notes then stand in.
	Confirm []Place `confine:"drop"`
}

// Place is a name in a folder, or without a name the folder.
type Place struct {
	Dir  ident.Ino
	Name string
}

// WatchReply has the present state of what was added or noted. Whatever changes later is noted again.
type WatchReply struct {
	// Token is zero if the owner does not have the watch at the request's cursor. It has then done nothing.
	Token  uint64
	Inodes []Watched // without those that do not exist
	Names  []Named
	More   bool // notes may be left
}

// Watched is what a watcher needs of an inode.
type Watched struct {
	Ino     ident.Ino
	Project ident.Project
	// Written is another number after each change to a file's bytes.
	Written ident.Pos
	Size    uint64
	// Unfinished is set until all of a file's writers have closed it, and while a salvage has left it short.
	Unfinished bool
	Folder     *Attr // nil for any other type
}
