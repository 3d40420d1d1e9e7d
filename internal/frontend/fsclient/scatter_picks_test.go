package fsclient

import (
	"math/rand/v2"
	"testing"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// pickFor reads pieces of a cold file. It returns how many chunks a read had to wait for, and how many were loaded and never read.
func pickFor(size, length uint64, offsets []uint64) (waits, wasted int) {
	var s scatter
	read := map[uint64]bool{} // has each chunk that the nodes have
	for _, offset := range offsets {
		for at := offset; at < offset+length; at += windowSize {
			if _, has := read[at/chunk.Size]; !has {
				waits++
			}
			read[at/chunk.Size] = true
			for _, index := range s.advance(size, at, min(at+windowSize, offset+length)) {
				if !read[index] {
					read[index] = false
				}
			}
		}
	}
	for _, was := range read {
		if !was {
			wasted++
		}
	}
	return waits, wasted
}

func TestALargeColdFileIsLoadedForADenseReaderInNoOrder(t *testing.T) {
	const chunks, piece = 512, 2 << 20
	var offsets []uint64
	for _, n := range rand.New(rand.NewPCG(1, 2)).Perm(chunks * chunk.Size / piece) {
		offsets = append(offsets, uint64(n)*piece)
	}
	if waits, _ := pickFor(chunks*chunk.Size, piece, offsets); waits > chunks/6 {
		t.Errorf("the reader waited for %d of %d chunks", waits, chunks)
	}
	if _, wasted := pickFor(chunks*chunk.Size, 16<<10, offsets); wasted > 0 {
		t.Errorf("tiles had %d chunks loaded", wasted)
	}
	if _, wasted := pickFor(chunks*chunk.Size, piece, offsets[:chunks/10]); wasted > 8 {
		t.Errorf("a few pieces had %d other chunks loaded", wasted)
	}
}

func TestSmallStreamsThatTakeTurnsInAHugeColdFileAreLoadedAhead(t *testing.T) {
	const streams, each, piece = 8, 32 * chunk.Size, 100_000
	var offsets []uint64
	for at := uint64(0); at < each; at += piece {
		for stream := range uint64(streams) {
			offsets = append(offsets, stream*stream<<32+at)
		}
	}
	if waits, wasted := pickFor(1<<40, piece, offsets); waits > 2*streams || wasted > streams*(mostLoaded/slowGain+1) {
		t.Errorf("%d streams waited for %d chunks, and had %d too many loaded", streams, waits, wasted)
	}
}
