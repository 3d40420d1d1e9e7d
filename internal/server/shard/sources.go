package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/server/journal"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

const (
	// sourcesAtOnce bounds the sources that are fetched side by side for one chunk.
	sourcesAtOnce = 8
	// mostPicked bounds the records that are named in one request to another node.
	mostPicked = 128

	// staleTries is how often a read must miss the same source, which each fresh recipe has named, before that is damage.
	staleTries = 5

	// flushTimeout is how long a flush waits for a record before it fails, and so says why it does not end.
	flushTimeout = 30 * time.Second
	// packTimeout is how long it waits for a source in a pack before it does without.
	packTimeout = 5 * time.Second
)

// fetcher reads the sources of chunks from the journals and from packs.
type fetcher struct {
	*owner
	// flushing means that the reader holds the flush lock. It bounds its waits, since the shard's other flushes wait for it.
	flushing bool
}

// forClient returns a fetcher that waits for as long as the client's request lasts.
func (o *owner) forClient() fetcher { return fetcher{owner: o} }

// forFlush returns a fetcher whose waits are bounded.
func (o flusher) forFlush() fetcher { return fetcher{owner: o.owner, flushing: true} }

// sources has those of a recipe that have been fetched, by their Record.
type sources map[ident.Pos][]byte

// missingError is a wire.Stale that names the source: a place in a pack, or else a record.
type missingError struct {
	error
	missingSource
}

type missingSource struct {
	location chunk.Location
	record   ident.Pos
}

func (e missingError) Unwrap() error { return e.error }

// untilFound runs a read again while a flush or a compaction turns out to have moved its sources. From the second try on no
// object is deleted, or a slow bucket could keep the read behind for ever.
func (o *owner) untilFound(read func(first bool) error) error {
	err := read(true)
	if !wire.Is(err, wire.Stale) {
		return err
	}
	defer o.keepObjects()()
	var last missingSource
	for misses := 0; wire.Is(err, wire.Stale); err = read(false) {
		if missed, _ := errors.AsType[missingError](err); missed.missingSource != last {
			last, misses = missed.missingSource, 0
		}
		if misses++; misses == staleTries {
			return wire.Errorf(wire.Corrupt, "data is missing from where the shard's state says it is: %v", err)
		}
	}
	return err
}

// assembleRange returns so many bytes from an offset in a file, which the recipes describe. A first try waits for the bucket
// before it takes any memory of its own. A later one reads the log meanwhile, before that is trimmed again.
func (o fetcher) assembleRange(ctx context.Context, offset, length uint64, first bool, recipes ...*namespace.Recipe) (data []byte, err error) {
	fetched := make([]sources, len(recipes))
	for i := 0; first && i < len(recipes); i++ {
		if fetched[i], err = o.fetchPacked(ctx, recipes[i]); err != nil {
			return nil, err
		}
	}
	data = make([]byte, length)
	for i, recipe := range recipes {
		if err := o.assemble(ctx, recipe, fetched[i], data, int64(offset)-int64(recipe.Name.Index*chunk.Size)); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// fetchPacked returns the sources that are in packs. All who wait for one share its bytes.
func (o fetcher) fetchPacked(ctx context.Context, recipe *namespace.Recipe) (sources, error) {
	packed := *recipe
	packed.Spans = slices.DeleteFunc(slices.Clone(recipe.Spans), func(span namespace.Span) bool {
		_, is := recipe.Packed(span.Record)
		return !is
	})
	var mu sync.Mutex
	fetched := sources{}
	return fetched, o.fetchSpans(ctx, &packed, nil, func(span namespace.Span, source []byte) {
		mu.Lock()
		defer mu.Unlock()
		fetched[span.Record] = source
	})
}

// assemble copies a recipe's spans into zeroed data, whose first byte is at origin in the chunk. It fails with
// wire.Stale if a source has been dropped since the recipe was made.
func (o fetcher) assemble(ctx context.Context, recipe *namespace.Recipe, fetched sources, data []byte, origin int64) error {
	return o.fetchSpans(ctx, recipe, fetched, func(span namespace.Span, source []byte) {
		copy(data[int64(span.Offset)-origin:], source[span.SourceOffset:][:span.Length])
	})
}

// gather is assemble for bytes that are only to be sent. It returns them in parts, which nobody may change.
func (o fetcher) gather(ctx context.Context, recipe *namespace.Recipe, from, to uint32) (parts [][]byte, _ error) {
	var mu sync.Mutex
	found := make(map[uint32][]byte, len(recipe.Spans))
	err := o.fetchSpans(ctx, recipe, nil, func(span namespace.Span, source []byte) {
		part := source[span.SourceOffset:][:span.Length]
		if len(part) < len(source)/4 { // Otherwise many small spans would each keep a large source in memory.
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
func (o fetcher) fetchSpans(ctx context.Context, recipe *namespace.Recipe, fetched sources, use func(namespace.Span, []byte)) error {
	if slices.ContainsFunc(recipe.Spans, func(span namespace.Span) bool { return span.Lost }) {
		return errLostSpan(recipe.Name)
	}
	fill := func(spans []namespace.Span, source []byte, found bool) (err error) {
		if !found {
			if source, err = o.source(ctx, recipe, spans[0].Record); err != nil {
				return err
			}
		}
		for _, span := range spans {
			if int(span.SourceOffset+span.Length) > len(source) {
				return errShortSource(recipe.Name)
			}
			use(span, source)
		}
		return nil
	}
	var group errgroup.Group
	group.SetLimit(sourcesAtOnce)
	var picked [][]byte                        // the sources of the next spans
	for rest := recipe.Spans; len(rest) > 0; { // The oldest span goes first, because the journal reads ahead that way.
		later, spans := cutOldest(rest)
		source, found := fetched[spans[0].Record]
		if len(spans) == len(recipe.Spans) {
			return fill(spans, source, found)
		}
		if len(picked) == 0 {
			var err error
			if picked, err = o.pick(ctx, recipe, rest); err != nil {
				return cmp.Or(group.Wait(), err)
			}
		}
		if rest = later; len(picked) > 0 {
			source, found, picked = picked[0], true, picked[1:]
		}
		group.Go(func() error { return fill(spans, source, found) })
	}
	return group.Wait()
}

// cutOldest splits off the spans at the end that have one source.
func cutOldest(spans []namespace.Span) (later, oldest []namespace.Span) {
	n := len(spans) - 1
	for n > 0 && spans[n-1].Record == spans[n].Record {
		n--
	}
	return spans[:n], spans[n:]
}

// pick returns the sources of the oldest few spans, or nothing unless those are records that only other nodes have.
func (o fetcher) pick(ctx context.Context, recipe *namespace.Recipe, spans []namespace.Span) (payloads [][]byte, _ error) {
	var wanted []ident.Pos
	for ; len(spans) > 0 && len(wanted) < mostPicked; spans, _ = cutOldest(spans) {
		record := spans[len(spans)-1].Record
		if _, packed := recipe.Packed(record); packed || len(wanted) > 0 && record <= wanted[len(wanted)-1] || !o.log.MayPick(record) {
			break
		}
		wanted = append(wanted, record)
	}
	if len(wanted) == 0 {
		return nil, nil
	}
	err := o.fromJournals(ctx, wanted[0], func(ctx context.Context) (err error) {
		payloads, err = o.log.Pick(ctx, wanted)
		return err
	})
	return payloads, missing(err, missingSource{record: wanted[0]})
}

// missing names the source in a wire.Stale.
func missing(err error, source missingSource) error {
	if wire.Is(err, wire.Stale) {
		return missingError{err, source}
	}
	return err
}

func errLostSpan(of chunk.Name) error {
	return wire.Errorf(wire.Corrupt, "part of %v is lost: every journal's copy of it was damaged", of)
}

func errShortSource(of chunk.Name) error {
	return wire.Errorf(wire.Corrupt, "a source of %v is shorter than it was written", of)
}

// source returns what a recipe's spans with that Record come from.
func (o fetcher) source(ctx context.Context, recipe *namespace.Recipe, record ident.Pos) (source []byte, err error) {
	p, packed := recipe.Packed(record)
	if packed {
		var whole chunk.Summed
		whole, err = o.packed(ctx, p)
		source = whole.Data
	} else {
		err = o.fromJournals(ctx, record, func(ctx context.Context) (err error) {
			source, err = o.host.Journal.Payload(ctx, o.id, record)
			return err
		})
	}
	return source, missing(err, missingSource{p.Location, record})
}

// packed reads a base or a layer through the cache. A flush can do without it, and so does not wait long. The flush
// then passes over the whole pack for a while, since each of the pack's other chunks would cost as much.
func (o fetcher) packed(ctx context.Context, p namespace.Placement) (chunk.Summed, error) {
	if p.Name.Cache = o.cacheID(); !o.flushing {
		return o.host.Cache.Chunk(ctx, p.Name, p.Location)
	}
	if !o.tiering.absent.has(p.Location.Pack, o.host.Clock.Now()) {
		brief, cancel := context.WithTimeout(ctx, packTimeout)
		defer cancel()
		if whole, err := o.host.Cache.ChunkForFlush(brief, p.Name, p.Location); err == nil || brief.Err() == nil || ctx.Err() != nil {
			return whole, err
		}
		o.tiering.absent.add(p.Location.Pack, o.host.Clock.Now())
	}
	return chunk.Summed{}, wire.Errorf(wire.Stale, "the bucket has not given %v within %v", p.Name, packTimeout)
}

// fromJournals runs a read that begins with a record.
func (o fetcher) fromJournals(ctx context.Context, record ident.Pos, read func(context.Context) error) error {
	if !o.flushing {
		return read(ctx)
	}
	brief, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	err := read(journal.ForFlush(brief, flusher{o.owner}.need))
	if err != nil && brief.Err() != nil && ctx.Err() == nil {
		err = fmt.Errorf("no journal has given record %d for %v: the nodes that have it are away, or their disks fail reads", record, flushTimeout)
	}
	return err
}
