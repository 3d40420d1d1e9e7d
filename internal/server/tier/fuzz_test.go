package tier

import (
	"bytes"
	"slices"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// sealed adds the checksum that a fuzzer would never find.
func sealed(id BlockID, body []byte) []byte {
	return le.AppendUint32(bytes.Clone(body), blockSum(id, body))
}

func unsealed(b block) []byte { return b.stored[:len(b.stored)-4] }

func FuzzRun(f *testing.F) {
	builder := runBuilder{blockBytes: 100}
	for n := range 10 {
		builder.add(testKey(n), testValue(n))
	}
	r, blocks := builder.finish()
	for _, b := range blocks {
		f.Add(unsealed(b), testKey(3))
	}
	f.Fuzz(func(t *testing.T, body []byte, key string) {
		stored := sealed(r.indexID(), body)
		if b, err := parseBlock(r.indexID(), stored); err == nil {
			for i := range b.len() {
				b.entry(i)
			}
		}
		x, err := r.parseIndex(stored)
		if err != nil || key > r.Last {
			return
		}
		parts := r.split(x)
		must(r.mayHold(hashKey(key), func(part indexPart) (block, error) { return parts[part], nil }))
		if i := x.blockFor(key); x.offset(i) >= x.offset(i+1) || x.offset(i+1) > r.IndexOffset {
			t.Errorf("block %d is out of bounds", i)
		}
	})
}

func FuzzImport(f *testing.F) {
	s, manifest := filled(f, newTier(bucket.NewMemory(bucket.MemoryOptions{}), Options{RunBytes: 1 << 10}), 50)
	s.Put("a", []byte("b"))
	changes := s.Export()[len(manifest):]
	f.Add(manifest, changes[:len(changes)-4])
	f.Fuzz(func(t *testing.T, manifest, changes []byte) {
		tier := newTier(nil, Options{})
		s, err := tier.Import(testShard, 2, slices.Concat(manifest, sealed(exportID(testShard), changes)))
		if err != nil {
			return
		}
		if again := must(tier.Import(testShard, 3, s.Export())); !bytes.Equal(again.Export(), s.Export()) {
			t.Error("a second handoff changed the store")
		}
	})
}

func FuzzPack(f *testing.F) {
	pack := packOf(f, newTier(nil, Options{}), 3, 0, 40)
	pack.Entries()
	stored := pack.stored
	f.Add(stored[:pack.size], stored[pack.size:len(stored)-packTrailerSize-4])
	f.Fuzz(func(t *testing.T, records, labels []byte) {
		end := uint32(len(records))
		stored := slices.Concat(records, sealed(packIndexID(pack.object, end), labels), le.AppendUint32(nil, end), []byte(packMagic))
		raw := parsePack(pack.object, records).Sound
		whole := parsePack(pack.object, stored).Sound
		for _, e := range slices.Concat(raw, whole, parseRecords(pack.object, 0, records)) {
			if len(e.Summed.Data) != int(e.Location.Length) || !bytes.Equal(chunk.AddSums(e.Name, e.Summed.Data).Sums, e.Summed.Sums) {
				t.Errorf("%v was accepted with the wrong length or checksums", e.Name)
			}
		}
	})
}
