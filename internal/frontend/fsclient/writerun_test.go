package fsclient_test

import (
	"context"
	"testing"
)

func TestALongRunOfWritesCostsItsWatcherOneRequest(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f, size := p.create(ctx, "frame", nil), uint64(0)
		for _, step := range []struct{ writes, requests uint64 }{{10, 0}, {300, 1}, {1, 0}, {300, 0}} {
			for end := size + step.writes; size < end; size++ {
				must(f.Write(ctx, root, []byte("x"), size))
			}
			requests := requestsOf(p.a, func() {
				if inode, _, err := p.a.Stat(ctx, f.Ino()); err != nil || inode.Size != size {
					p.Errorf("after %d writes the size is %d: %v", size, inode.Size, err)
				}
			})
			if requests != step.requests {
				p.Errorf("after %d writes a stat took %d requests, want %d", size, requests, step.requests)
			}
		}
	})
}
