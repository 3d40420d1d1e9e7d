package fsop

import (
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple PreloadRequest
//msgp:limit arrays:1024

// Preload returns once the owner has sent some small files to the caches, with one GET for those that are together in a pack.
// It is only a hint, and keeps to the budget of any prefetch.
var Preload = wire.Method[PreloadRequest, wire.Empty]{ID: 471, Name: "preload", Role: creds.ReadOnly, Confined: wire.ByInodes}

// PreloadRequest names up to MaxDirPage files of one shard, which the client is about to read.
type PreloadRequest struct {
	Shard ident.Shard
	Files []ident.Ino
}
