package namespace

import (
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

func TestOnlyTheDecodedInodesOfShardsInUseAreKept(t *testing.T) {
	for shard := range ident.Shard(2) {
		d := new(decodedInode)
		d.Ino = ident.NewIno(shard, 1)
		decodedInodes[shard].Store(d)
	}
	ForgetDecoded(func(shard ident.Shard) bool { return shard == 0 })
	if kept, left := decodedInodes[0].Swap(nil), decodedInodes[1].Swap(nil); kept == nil || left != nil {
		t.Errorf("the shard in use has %v, and the other %v", kept, left)
	}
}
