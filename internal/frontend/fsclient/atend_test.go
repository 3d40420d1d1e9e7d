package fsclient_test

import (
	"context"
	"testing"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func TestAWriteAtTheEndIsRefusedAnywhereElse(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		ino := p.create(ctx, "log", []byte("old")).Ino()
		log := p.b.Open(ino)
		for _, offset := range []uint64{0, 2, 4} {
			_, err := log.WriteAtEnd(ctx, root, []byte("new"), offset)
			p.want(err, fsop.EndMoved)
		}
		if written := must(log.WriteAtEnd(ctx, root, []byte("new"), 3)); written.End != 6 || written.Attr.Size != 6 {
			p.Fatalf("the write gave %+v", written)
		}
	})
}
