package pattern

import (
	"bytes"
	"compress/flate"
	"testing"
)

func TestEveryRangeAgreesWithTheWholeAndEveryFlipIsFound(t *testing.T) {
	stream := For(1, "a", 0)
	whole := make([]byte, 48)
	stream.Fill(whole, 0)
	for from := range whole {
		for to := from; to <= len(whole); to++ {
			part := make([]byte, to-from)
			stream.Fill(part, int64(from))
			if _, differs := stream.Mismatch(part, int64(from)); differs || !bytes.Equal(part, whole[from:to]) {
				t.Fatalf("bytes %d to %d differ from the whole", from, to)
			}
			for i := range part {
				part[i] ^= 4
				if at, differs := stream.Mismatch(part, int64(from)); !differs || at != int64(from+i) {
					t.Fatalf("flip at %d in %d to %d: found %v at %d", from+i, from, to, differs, at)
				}
				part[i] ^= 4
			}
		}
	}
}

func TestSeedsNamesAndVersionsShareNothingThatCompresses(t *testing.T) {
	var packed bytes.Buffer
	writer, err := flate.NewWriter(&packed, flate.BestCompression)
	if err != nil {
		t.Fatal(err)
	}
	streams := []Stream{For(1, "a", 0), For(2, "a", 0), For(1, "b", 0), For(1, "a", 1)}
	piece := make([]byte, 4096)
	for _, stream := range streams {
		stream.Fill(piece, 0)
		if _, err := writer.Write(piece); err != nil {
			t.Fatal(err)
		}
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	if packed.Len() < len(streams)*len(piece) {
		t.Fatalf("%d bytes compress to %d", len(streams)*len(piece), packed.Len())
	}
}

func BenchmarkFill(b *testing.B) {
	p := make([]byte, 1<<20)
	b.SetBytes(int64(len(p)))
	for b.Loop() {
		Stream(1).Fill(p, 3)
	}
}

func BenchmarkMismatch(b *testing.B) {
	p := make([]byte, 1<<20)
	Stream(1).Fill(p, 3)
	b.SetBytes(int64(len(p)))
	for b.Loop() {
		Stream(1).Mismatch(p, 3)
	}
}
