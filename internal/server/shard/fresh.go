package shard

import (
	"context"
	"slices"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

const (
	// firstReaders is how many clients may read one version of a file from its owner. Its writer is often one of them.
	// Each costs the log's node a little more than it would cost a cache node, and about this many repay filling one.
	firstReaders = 8
	// invitationBits sizes the table of files. A file that another pushes out invites first readers again.
	invitationBits = 12
	// leastAwaited is the size from which the detour through a cache node costs more than a request for the inode.
	leastAwaited = 256 << 10
)

// invitations keeps a crowd from reading a new file at its owner. Most new files have few readers, for whom a cache node
// would only be a detour. The rest go through the caches, which spread them.
type invitations struct {
	mu    sync.Mutex
	files [1 << invitationBits]invitation
}

type invitation struct {
	ino     ident.Ino
	version ident.Pos
	readers [firstReaders]ident.Client
}

// limit clears the chunks' Fresh unless the reader, which may be zero, is among the file's first.
func (in *invitations) limit(file *fsop.Attr, chunks []fsop.ChunkRef, reader ident.Client) {
	if !hasFresh(chunks) || in.hasPlace(file, reader, true) {
		return
	}
	for i := range chunks {
		chunks[i].Fresh = false
	}
}

// awaits reports whether a file is worth a request of the reader's own, which would make it one of the first.
func (in *invitations) awaits(file *fsop.Inode, reader ident.Client) bool {
	return file.Size >= leastAwaited && hasFresh(file.Chunks) && in.hasPlace(&file.Attr, reader, false)
}

func hasFresh(chunks []fsop.ChunkRef) bool {
	return slices.ContainsFunc(chunks, func(c fsop.ChunkRef) bool { return c.Fresh })
}

// hasPlace reports whether a reader is among a file's first, or can still be. With take, it then is.
func (in *invitations) hasPlace(file *fsop.Attr, reader ident.Client, take bool) bool {
	if reader == 0 {
		return false
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	slot := &in.files[uint64(file.Ino)*0x9e3779b97f4a7c15>>(64-invitationBits)]
	f := *slot
	if f.ino != file.Ino || f.version != file.DataVersion {
		f = invitation{ino: file.Ino, version: file.DataVersion}
	}
	place := slices.IndexFunc(f.readers[:], func(known ident.Client) bool { return known == 0 || known == reader })
	if place >= 0 && take {
		f.readers[place] = reader
		*slot = f
	}
	return place >= 0
}

// readFresh sends unflushed bytes of a chunk to one of its first readers, or names the replica in that reader's zone.
// With FromPacks it sends a tile of any chunk that has not been replaced.
func (o *owner) readFresh(ctx context.Context, req *fsop.FreshRequest) (*fsop.FreshReply, [][]byte, error) {
	recipe, err := freshRecipe(ctx, o, req, fsop.MaxIO, req.FromPacks)
	if err != nil {
		return nil, nil, err
	}
	if near := nearReplica(o, recipe, req.Length, req.Zone); near != "" && recipe.OnlyInLog() {
		return &fsop.FreshReply{Near: near}, nil, nil
	}
	// The owner is usually a replica too. Otherwise it may have to wait, or to ask other nodes.
	if listed, err := excerptsOf(o, recipe, req); err == nil && recipe.OnlyInLog() {
		if reply, parts, err := listed.copy(ctx, o.host, req); err == nil {
			return reply, parts, nil
		}
	}
	parts, err := o.forClient().gather(ctx, recipe, req.Offset, req.Offset+req.Length)
	if err != nil {
		return nil, nil, err
	}
	return &fsop.FreshReply{Sum: chunk.Sum(parts...)}, parts, nil
}

// freshRecipe describes up to limit bytes of a chunk, which only the log must have unless evenPacked. Like locate, it reads no
// attributes, so no intent holds it back.
func freshRecipe(ctx context.Context, o *owner, req *fsop.FreshRequest, limit uint32, evenPacked bool) (recipe *namespace.Recipe, _ error) {
	name := req.Name
	if req.Length > limit || req.Offset > chunk.Size-req.Length {
		return nil, wire.Errorf(wire.Invalid, "%d bytes at %d are too many, or outside a chunk", req.Length, req.Offset)
	}
	if err := o.commits.AwaitPosition(ctx, name.Version); err != nil {
		return nil, err
	}
	err := o.commits.View(ctx, func(v commit.View) (err error) {
		recipe, err = v.Recipe(name.Ino, name.Index, req.Offset, req.Offset+req.Length)
		return err
	})
	if err == nil && (name.Cache != o.cacheID() || name.Version == 0 || recipe.Name.Version != name.Version || !evenPacked && !recipe.OnlyInLog()) {
		err = wire.Errorf(wire.Stale, "%v has been flushed or replaced", name)
	}
	return recipe, err
}
