package fsclient_test

import (
	"bytes"
	"context"
	"sync"
	"testing"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const heldWindows = 24

// largerThanItsCache opens a new file at a client whose cache has room for an eighth of it.
func largerThanItsCache(ctx context.Context, p pair) (*fsclient.File, []byte) {
	data := randomBytes(heldWindows * fsop.MaxIO)
	reader := must(p.cluster.ClientWith(ctx, "c", fsclient.Options{Zone: "c", CacheBytes: int64(len(data) / 8)}))
	return reader.Open(p.create(ctx, "frame", data).Ino()), data
}

func TestAViewOutlastsItsWindowsEviction(t *testing.T) {
	changed := func() (views int) {
		inPair(t, func(ctx context.Context, p pair) {
			f, data := largerThanItsCache(ctx, p)
			var held fsclient.Held
			viewed := map[int][]byte{}
			for n := range heldWindows {
				offset := n * 7 % heldWindows * fsop.MaxIO // Out of order, so nothing is read ahead.
				viewed[offset] = must(f.View(ctx, make([]byte, fsop.MaxIO), uint64(offset), &held))
			}
			for offset, view := range viewed {
				if !bytes.Equal(view, data[offset:][:fsop.MaxIO]) {
					views++
				}
			}
		})
		return views
	}
	if views := changed(); views > 0 {
		t.Errorf("%d views have changed", views)
	}
	defer fsclient.RuleHoldWindows.Omit()()
	if changed() == 0 {
		t.Error("no buffer was reused without the rule")
	}
}

func TestStreamsThatEvictEachOthersWindowsGetTheirOwnBytes(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f, data := largerThanItsCache(ctx, p)
		var reading sync.WaitGroup
		for _, piece := range []int{fsop.MaxIO, fsop.MaxIO, 300_000, 3 * fsop.MaxIO} {
			reading.Go(func() {
				buf := make([]byte, piece)
				for offset := 0; offset < len(data); offset += piece {
					if n, err := f.Read(ctx, buf, uint64(offset)); err != nil || !bytes.Equal(buf[:n], data[offset:min(offset+piece, len(data))]) {
						t.Errorf("%d bytes at %d are wrong, with the error %v", n, offset, err)
					}
				}
			})
		}
		reading.Wait()
	})
}
