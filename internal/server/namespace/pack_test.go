package namespace

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func TestYoungPacksAreNotCompacted(t *testing.T) {
	s := newTree(t).shards[0]
	must(t, s.update(func(txn *Txn) error {
		for i, live := range []int64{10, 10, 50, 30, 50} {
			txn.setPackUse(chunk.Object{Epoch: 1, Seq: uint32(i + 1)}, packUse{}, packUse{Stored: 100, Live: live, Written: fsop.Time(i + 1)})
		}
		return nil
	}))
	for writtenBy, want := range []int{0, 1, 2, 3, 4, 5} {
		packs, err := s.view().SparsePacks(10, fsop.Time(writtenBy), time.Unix(0, 10))
		if must(t, err); len(packs) != want || want > 0 && packs[0].Live != 10 {
			t.Errorf("by %d: %+v", writtenBy, packs)
		}
	}
}

func TestAPackFromTheFutureHoldsNoOtherBack(t *testing.T) {
	s, now := newTree(t).shards[0], time.Unix(1e9, 0)
	must(t, s.update(func(txn *Txn) error {
		for i, age := range []time.Duration{-time.Hour, 2 * time.Hour, -time.Second} {
			txn.setPackUse(chunk.Object{Epoch: 1, Seq: uint32(i + 1)}, packUse{}, packUse{Stored: 100, Live: 10, Written: fsop.Time(now.Add(-age).UnixNano())})
		}
		return nil
	}))
	packs, err := s.view().SparsePacks(10, fsop.Time(now.Add(-time.Hour).UnixNano()), now)
	if must(t, err); len(packs) != 2 {
		t.Errorf("the packs are %+v", packs)
	}
}
