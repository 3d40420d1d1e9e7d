package tier

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// The last run of each Write ends with a seal, so that a checkpoint can be found without any journal:
//
//	block        the manifest, then the caller's note
//	trailer      the block's size (uint32), "SHCK"
//
// It is written twice over, since a whole shard may hang on it. Format 1 has it once.
const (
	sealMagic       = "SHCK"
	sealTrailerSize = 4 + len(sealMagic)
	usualSealBytes  = 64 << 10
)

func sealID(shard ident.Shard) BlockID { return BlockID{Run: uint64(shard), Offset: 1} }

func encodeSeal(shard ident.Shard, manifest, note []byte) []byte {
	var b blockBuilder
	b.add("manifest", manifest)
	b.add("note", note)
	stored := b.finish(sealID(shard)).stored
	return bytes.Repeat(append(le.AppendUint32(stored, uint32(len(stored))), sealMagic...), 2)
}

// sealSize returns the size of the seal with which stored ends, or zero.
func sealSize(stored []byte) int {
	trailer := len(stored) - sealTrailerSize
	if trailer < 0 || string(stored[trailer+4:]) != sealMagic {
		return 0
	}
	return int(le.Uint32(stored[trailer:])) + sealTrailerSize
}

// Seal is what a Write left beside its runs.
type Seal struct {
	Manifest, Note []byte
	Epoch          ident.Epoch // of the Write
	Stored         time.Time   // as in bucket.Object
}

// parseSeal reads the copy of a seal with which stored ends.
func parseSeal(shard ident.Shard, stored []byte) (*Seal, error) {
	size := sealSize(stored)
	if size == 0 || size > len(stored) {
		return nil, damaged("its seal is missing or malformed")
	}
	b, err := parseBlock(sealID(shard), stored[len(stored)-size:len(stored)-sealTrailerSize])
	if err != nil || b.len() != 2 {
		return nil, damaged("its seal fails its checksum")
	}
	_, manifest := b.entry(0)
	_, note := b.entry(1)
	return &Seal{Manifest: manifest, Note: note}, nil
}

// checkSeal fails unless all that follows a run's parity is sound copies of a seal.
func checkSeal(shard ident.Shard, ending []byte) error {
	for {
		if _, err := parseSeal(shard, ending); err != nil {
			return err
		}
		if ending = ending[:len(ending)-sealSize(ending)]; len(ending) == 0 {
			return nil
		}
	}
}

// findSeal returns a sound copy of the seal in the last bytes of an object, or nil. Only its second copy may follow it.
func findSeal(shard ident.Shard, tail []byte) *Seal {
	for end := len(tail); end >= sealTrailerSize; end = bytes.LastIndex(tail[:end-1], []byte(sealMagic)) + len(sealMagic) {
		if seal, err := parseSeal(shard, tail[:end]); err == nil && len(tail)-end <= sealSize(tail[:end]) {
			return seal
		}
	}
	return nil
}

// Search is what the bucket alone holds of a shard's checkpoints.
type Search struct {
	// Seal is that of the newest Write whose runs are all in the bucket, or nil.
	Seal *Seal
	// Skipped is why a newer seal will not do, if there is one.
	Skipped error
	// Runs is set if there is any object that is not a pack. LastEpoch is the highest that has written an object.
	Runs      bool
	LastEpoch ident.Epoch

	tier  *Tier
	shard ident.Shard
	sizes map[chunk.Object]int64
	// stored, unless it is nil, has each object's Stored.
	stored map[chunk.Object]time.Time
	// through, unless it is zero, is the last object that is listed.
	through chunk.Object
}

// FindCheckpoint looks for a shard's newest checkpoint from an epoch up to newest, and passes over the seals that are
// foreign, which may be nil. It believes that something is missing or
// damaged only once the bucket has repeated its answer.
func (t *Tier) FindCheckpoint(ctx context.Context, shard ident.Shard, newest ident.Epoch, foreign func(*Seal) bool) (*Search, error) {
	s := &Search{tier: t, shard: shard, stored: map[chunk.Object]time.Time{}}
	if err := s.list(ctx); err != nil {
		return nil, err
	}
	objects := slices.SortedFunc(maps.Keys(s.sizes), func(a, b chunk.Object) int { return byAge(b, a) })
	for _, object := range objects {
		if s.LastEpoch = max(s.LastEpoch, object.Epoch); object.Epoch > newest {
			continue
		}
		runs := s.Runs
		seal, err := s.readSeal(ctx, object)
		if seal != nil {
			if foreign != nil && foreign(seal) {
				s.Runs = runs
				continue
			}
			err = s.Usable(ctx, seal.Manifest)
		}
		switch {
		case wire.Is(err, wire.Corrupt):
			s.Skipped = cmp.Or(s.Skipped, fmt.Errorf("the checkpoint in %s cannot be used: %w", Key(shard, object), err))
		case err != nil:
			return nil, err
		case seal != nil:
			s.Seal = seal
			return s, nil
		}
	}
	return s, nil
}

func byAge(a, b chunk.Object) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Seq, b.Seq))
}

var errListedEnough = errors.New("the rest of the listing is not wanted")

// list gives up on two listings that agree only if an owner keeps changing them.
func (s *Search) list(ctx context.Context, wanted ...chunk.Object) error {
	for range bucket.ReadsOfDamage {
		sizes := map[chunk.Object]int64{}
		err := s.tier.listSized(ctx, s.shard, func(object chunk.Object, listed bucket.Object) error {
			if s.through != (chunk.Object{}) && byAge(object, s.through) > 0 {
				return errListedEnough
			}
			if sizes[object] = listed.Size; s.stored != nil {
				s.stored[object] = listed.Stored
			}
			return nil
		})
		if errors.Is(err, errListedEnough) {
			err = nil
		}
		if err != nil || s.sizes != nil && maps.Equal(sizes, s.sizes) {
			return err
		}
		if s.sizes = sizes; len(wanted) > 0 && !slices.ContainsFunc(wanted, func(o chunk.Object) bool { return !s.Has(o) }) {
			return nil
		}
	}
	return nil
}

// Has reports whether the bucket holds one of the shard's objects.
func (s *Search) Has(object chunk.Object) bool { return s.sizes[object] > 0 }

// Usable fails with wire.Corrupt unless the bucket holds every run of a manifest.
func (s *Search) Usable(ctx context.Context, manifest []byte) error {
	m, err := s.tier.newLoader(s.shard).manifest(ctx, manifest)
	if err != nil {
		return neededRun(err)
	}
	for r := range m.runs {
		if !s.Has(r.Object) {
			return damaged("it needs %s, which is missing", Key(s.shard, r.Object))
		}
	}
	return nil
}

// readSeal returns nil if the object is a pack, or a run that shows no sign of a seal.
func (s *Search) readSeal(ctx context.Context, object chunk.Object) (*Seal, error) {
	size, seen := s.sizes[object], bucket.Repeats{}
	for last := min(size, usualSealBytes); last > 0; {
		var tail []byte
		err := s.tier.gateway.get(ctx, Key(s.shard, object), bucket.Range{Offset: size - last, Length: last}, func(body []byte) error {
			tail = body
			return nil
		})
		if err != nil || bytes.HasSuffix(tail, []byte(packMagic)) {
			return nil, err
		}
		seal, needed := findSeal(s.shard, tail), int64(sealSize(tail))
		switch {
		case seal == nil && !seen.Settled(tail):
			continue
		case seal == nil && last < needed && needed <= size:
			last = needed
			continue
		case seal == nil && needed > 0:
			err = damaged("its seal fails its checksum")
		}
		if s.Runs = true; seal != nil {
			seal.Epoch, seal.Stored = object.Epoch, s.stored[object]
		}
		return seal, err
	}
	return nil, nil
}

// SampleSeals passes fn the seals among the last few objects of each epoch from first to last.
func (s *Search) SampleSeals(ctx context.Context, first, last ident.Epoch, fn func(*Seal)) error {
	const few = 4
	defer func(runs bool) { s.Runs = runs }(s.Runs) // these may be an undone run's
	read := map[ident.Epoch]int{}
	for _, object := range slices.SortedFunc(maps.Keys(s.sizes), func(a, b chunk.Object) int { return byAge(b, a) }) {
		if read[object.Epoch]++; object.Epoch < first || object.Epoch > last || read[object.Epoch] > few {
			continue
		}
		if seal, err := s.readSeal(ctx, object); seal != nil {
			fn(seal)
		} else if err != nil && !wire.Is(err, wire.Corrupt) && !errors.Is(err, bucket.ErrArchived) {
			return err
		}
	}
	return nil
}
