package shard

import (
	"context"
	"maps"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/chunk"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/namespace"
	"github.com/shoal-fs/shoal/internal/wire"
)

const (
	// sourcesAtOnce bounds the payloads that are fetched side by side for one chunk.
	sourcesAtOnce = 8

	// staleTries is how often a read starts over because a flush or a compaction has moved its bytes meanwhile.
	// Bytes that are missing that often are not moving: they are lost.
	staleTries = 5
)

// read answers from one version of a file.
func (o *owner) read(ctx context.Context, req *fsop.ReadRequest) (*fsop.ReadReply, [][]byte, error) {
	if req.Length > fsop.MaxIO {
		return nil, nil, wire.Errorf(wire.Invalid, "a read of %d bytes is over the limit of %d", req.Length, fsop.MaxIO)
	}
	reply := &fsop.ReadReply{}
	var data []byte
	err := untilFound(func() error {
		var recipes []*namespace.Recipe
		var end uint64
		err := o.viewBytes(ctx, func(v namespace.View) (err error) {
			if reply.Attr, err = v.Attr(req.Ino); err != nil {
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
		data = make([]byte, end-min(end, req.Offset))
		for i := 0; err == nil && i < len(recipes); i++ {
			err = o.assemble(ctx, recipes[i], data, int64(req.Offset)-int64(recipes[i].Name.Index*chunk.Size))
		}
		return err
	})
	reply.Sum = chunk.Sum(data)
	return reply, [][]byte{data}, err
}

// untilFound runs a read again while its sources turn out to have been dropped.
func untilFound(read func() error) (err error) {
	for range staleTries {
		if err = read(); !wire.Is(err, wire.Stale) {
			return err
		}
	}
	return wire.Errorf(wire.Corrupt, "data is missing from where the shard's state says it is: %v", err)
}

func (o *owner) locate(ctx context.Context, name *chunk.Name) (*fsop.LocateReply, [][]byte, error) {
	if err := o.awaitVersion(ctx, name.Version); err != nil {
		return nil, nil, err
	}
	reply := &fsop.LocateReply{}
	var parts [][]byte
	outdated := name.Cache != o.cacheID()
	err := untilFound(func() error {
		recipe, err := o.wholeChunk(ctx, namespace.Address{Ino: name.Ino, Index: name.Index})
		if err != nil {
			return err
		}
		if outdated = outdated || recipe.Name.Version != name.Version || name.Version == 0; outdated {
			return nil
		}
		if recipe.Clean() {
			if reply.Location = recipe.Base; name.Index == 0 && recipe.Length <= namespace.SmallFileBytes {
				o.noteColdFile(name.Ino)
			}
			return nil
		}
		summed, err := o.assembleWhole(ctx, recipe)
		parts = summed.Parts()
		return err
	})
	if err == nil && outdated {
		err = wire.Errorf(wire.Stale, "%v has been replaced", *name)
	}
	return reply, parts, err
}

func (o *owner) cacheID() ident.CacheID { return o.host.config.Load().CacheID }

func (o *owner) wholeChunk(ctx context.Context, at namespace.Address) (recipe *namespace.Recipe, _ error) {
	err := o.view(ctx, func(v namespace.View) (err error) {
		recipe, err = v.Recipe(at.Ino, at.Index, 0, chunk.Size)
		return err
	})
	return recipe, err
}

func (o *owner) assembleWhole(ctx context.Context, recipe *namespace.Recipe) (chunk.Summed, error) {
	data := make([]byte, recipe.Length)
	if err := o.assemble(ctx, recipe, data, 0); err != nil {
		return chunk.Summed{}, err
	}
	return chunk.AddSums(recipe.Name, data), nil
}

// assemble copies a recipe's spans into zeroed data, whose first byte is at origin in the chunk. It fails with
// wire.Stale if a source has been dropped since the recipe was made.
func (o *owner) assemble(ctx context.Context, recipe *namespace.Recipe, data []byte, origin int64) error {
	return o.fetchSpans(ctx, recipe, func(span namespace.Span, source []byte) {
		copy(data[int64(span.Offset)-origin:], source[span.SourceOffset:][:span.Length])
	})
}

// gather is assemble for bytes that are only to be sent. It returns them in parts, which nobody may change.
func (o *owner) gather(ctx context.Context, recipe *namespace.Recipe, from, to uint32) (parts [][]byte, _ error) {
	var mu sync.Mutex
	found := make(map[uint32][]byte, len(recipe.Spans))
	err := o.fetchSpans(ctx, recipe, func(span namespace.Span, source []byte) {
		part := source[span.SourceOffset:][:span.Length]
		if len(part) < len(source)/4 { // or many small spans would each keep a large source in memory
			part = slices.Clone(part)
		}
		mu.Lock()
		defer mu.Unlock()
		found[span.Offset] = part
	})
	for _, offset := range append(slices.Sorted(maps.Keys(found)), to) {
		parts = append(parts, make([]byte, offset-from), found[offset])
		from = offset + uint32(len(found[offset]))
	}
	return parts, err
}

// fetchSpans passes each span to use with its source, several at a time.
func (o *owner) fetchSpans(ctx context.Context, recipe *namespace.Recipe, use func(namespace.Span, []byte)) error {
	if slices.ContainsFunc(recipe.Spans, func(span namespace.Span) bool { return span.Lost }) {
		return wire.Errorf(wire.Corrupt, "part of %v is lost: every journal's copy of it was damaged", recipe.Name)
	}
	fill := func(spans []namespace.Span) error {
		source, err := o.source(ctx, recipe, spans[0].Record)
		if err != nil {
			return err
		}
		for _, span := range spans {
			if int(span.SourceOffset+span.Length) > len(source) {
				return wire.Errorf(wire.Corrupt, "a source of %v is shorter than it was written", recipe.Name)
			}
			use(span, source)
		}
		return nil
	}
	var group errgroup.Group
	group.SetLimit(sourcesAtOnce)
	for rest := recipe.Spans; len(rest) > 0; { // oldest first, which is the way that the journal reads ahead
		n := len(rest) - 1
		for n > 0 && rest[n-1].Record == rest[n].Record {
			n--
		}
		spans := rest[n:]
		if rest = rest[:n]; len(spans) == len(recipe.Spans) {
			return fill(spans)
		}
		group.Go(func() error { return fill(spans) })
	}
	return group.Wait()
}

// source returns what a recipe's spans with that Record come from.
func (o *owner) source(ctx context.Context, recipe *namespace.Recipe, record ident.Pos) ([]byte, error) {
	p, packed := recipe.Packed(record)
	if !packed {
		return o.host.Journal.Payload(ctx, o.id, record)
	}
	p.Name.Cache = o.cacheID()
	whole, err := o.host.Cache.Chunk(ctx, p.Name, p.Location)
	return whole.Data, err
}
