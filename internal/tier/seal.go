package tier

import (
	"context"
	"slices"

	"github.com/shoal-fs/shoal/internal/bucket"
	"github.com/shoal-fs/shoal/internal/chunk"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/wire"
)

// The last run of each Write ends with a seal, so that a checkpoint can be found without any journal:
//
//	block        the manifest, then the caller's note
//	trailer      the block's size (uint32), "SHCK"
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
	return append(le.AppendUint32(stored, uint32(len(stored))), sealMagic...)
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
type Seal struct{ Manifest, Note []byte }

func parseSeal(shard ident.Shard, stored []byte) (*Seal, error) {
	if size := sealSize(stored); size == 0 || size != len(stored) {
		return nil, damaged("its seal is malformed")
	}
	b, err := parseBlock(sealID(shard), stored[:len(stored)-sealTrailerSize])
	if err != nil || b.len() != 2 {
		return nil, damaged("its seal fails its checksum")
	}
	_, manifest := b.entry(0)
	_, note := b.entry(1)
	return &Seal{manifest, note}, nil
}

// FindCheckpoint returns the seal of a shard's newest Write whose runs are all in the bucket, or nil if the shard has
// no seal at all. It fails with wire.Corrupt if it has some and none will do. No owner may be running.
func (t *Tier) FindCheckpoint(ctx context.Context, shard ident.Shard) (*Seal, error) {
	var objects []chunk.Object
	sizes := map[chunk.Object]int64{}
	err := t.listSized(ctx, shard, func(object chunk.Object, size int64) error {
		objects, sizes[object] = append(objects, object), size
		return nil
	})
	if err != nil {
		return nil, err
	}
	var unusable error
	for _, object := range slices.Backward(objects) {
		seal, err := t.readSeal(ctx, shard, object, sizes[object], usualSealBytes)
		if err != nil {
			return nil, err
		}
		if seal == nil {
			continue
		}
		m, err := t.newLoader(shard).manifest(ctx, seal.Manifest)
		err = neededRun(err)
		for r := range m.runs {
			if sizes[r.Object] == 0 {
				err = damaged("the checkpoint in %s needs %s, which is missing", Key(shard, object), Key(shard, r.Object))
			}
		}
		if !wire.Is(err, wire.Corrupt) {
			return seal, err
		}
		unusable = err
	}
	return nil, unusable
}

// readSeal starts with the last bytes of an object, and reads more if its seal is longer.
func (t *Tier) readSeal(ctx context.Context, shard ident.Shard, object chunk.Object, size, last int64) (seal *Seal, err error) {
	if last = min(last, size); last == 0 {
		return nil, nil
	}
	var needed int64
	err = t.gateway.get(ctx, Key(shard, object), bucket.Range{Offset: size - last, Length: last}, func(tail []byte) (err error) {
		switch needed = int64(sealSize(tail)); {
		case needed > size:
			err = damaged("its seal is malformed")
		case needed > 0 && needed <= last:
			seal, err = parseSeal(shard, tail[last-needed:])
		}
		return err
	})
	if err == nil && needed > last {
		return t.readSeal(ctx, shard, object, size, needed)
	}
	return seal, err
}
