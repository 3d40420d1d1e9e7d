package shard

import (
	"context"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// read answers from one version of a file.
func (o *owner) read(ctx context.Context, req *fsop.ReadRequest) (*fsop.ReadReply, [][]byte, error) {
	if req.Length > fsop.MaxIO {
		return nil, nil, wire.Errorf(wire.Invalid, "a read of %d bytes is over the limit of %d", req.Length, fsop.MaxIO)
	}
	reply := &fsop.ReadReply{}
	var data []byte
	err := o.untilFound(func(first bool) error {
		var recipes []*namespace.Recipe
		var end uint64
		err := o.viewBytes(ctx, func(v commit.View) (err error) {
			if req.Snapshot != 0 {
				past, err := snapshotter{o}.rowsOf(v, req.Snapshot)
				if err != nil {
					return err
				}
				v.View = past.View
			}
			if reply.Attr, err = v.Attr(req.Ino); err != nil {
				return err
			}
			if err := wire.Admit(ctx, reply.Attr.Project); err != nil { // In a snapshot it may not be in the project yet.
				return err
			}
			if reply.Attr.IsDir() {
				return syscall.EISDIR
			}
			if err := v.Readable(&reply.Attr, req.Reader); err != nil {
				return err
			}
			recipes, end = nil, req.Offset
			if req.Offset < reply.Attr.Size {
				end = min(req.Offset+uint64(req.Length), reply.Attr.Size)
			}
			for at := req.Offset; at < end; at = (at/chunk.Size + 1) * chunk.Size {
				start := at / chunk.Size * chunk.Size
				recipe, err := v.ShownRecipe(req.Ino, at/chunk.Size, uint32(at-start), uint32(min(end-start, chunk.Size)))
				if err != nil {
					return err
				}
				recipes = append(recipes, recipe)
			}
			return nil
		})
		if err == nil {
			data, err = o.forClient().assembleRange(ctx, req.Offset, end-req.Offset, first, recipes...)
		}
		return err
	})
	reply.Sum = chunk.Sum(data)
	return reply, [][]byte{data}, err
}

// locate tells a cache node where a clean chunk is in its pack. For a dirty one it names the replica in the node's zone, or
// sends the bytes. It fails with wire.Stale if the name is outdated.
func (o *owner) locate(ctx context.Context, req *fsop.LocateRequest) (*fsop.LocateReply, [][]byte, error) {
	name := &req.Name
	if err := o.commits.AwaitPosition(ctx, name.Version); err != nil {
		return nil, nil, err
	}
	reply := &fsop.LocateReply{}
	var parts [][]byte
	outdated := name.Cache != o.cacheID()
	err := o.untilFound(func(first bool) error {
		recipe, err := o.wholeChunk(ctx, *name)
		if err != nil {
			return err
		}
		if outdated = outdated || recipe.Name.Version != name.Version || name.Version == 0; outdated {
			return nil
		}
		if recipe.Clean() {
			if reply.Location = recipe.Base; !req.Unawaited && name.Index == 0 && recipe.Length <= namespace.SmallFileBytes {
				o.noteColdFile(name.Ino)
			}
			return nil
		}
		if near := nearReplica(o, recipe, recipe.Length, req.Zone); near != "" && (req.FromPacks || recipe.OnlyInLog()) {
			reply.Near, reply.Length = near, recipe.Length
			return nil
		}
		data, err := o.forClient().assembleRange(ctx, name.Index*chunk.Size, uint64(recipe.Length), first, recipe)
		parts = chunk.AddSums(recipe.Name, data).Parts()
		return err
	})
	if err == nil && outdated {
		err = wire.Errorf(wire.Stale, "%v has been replaced", *name)
	}
	return reply, parts, err
}

func (o *owner) cacheID() ident.CacheID { return o.host.config.Load().CacheID }

// wholeChunk returns the recipe of all of a chunk's visible bytes, or of those that a snapshot keeps under the name.
func (o *owner) wholeChunk(ctx context.Context, name chunk.Name) (recipe *namespace.Recipe, _ error) {
	err := o.commits.View(ctx, func(v commit.View) (err error) {
		recipe, err = v.RecipeAt(name)
		return err
	})
	return recipe, err
}
