package fsclient_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
)

func TestAPlayerHasTheNextFramesAtHandAndFetchesEachOnce(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		const size, count, played, ahead = fsclient.LeastFrame, 16, 8, 2
		name := func(frame int) string { return fmt.Sprintf("shot.%04d.exr", frame) }
		text := func(frame int) string { return strings.Repeat(string(rune('a'+frame)), size) }
		for frame := range count {
			p.put(ctx, ident.Root, name(frame), text(frame))
		}
		time.Sleep(5 * time.Second) // until the files are leased again
		for frame := range played {
			want := text(frame)
			if frame == played-1 { // It has been fetched already.
				f := p.a.Open(must(p.a.Lookup(ctx, ident.Root, name(frame))).Ino)
				must(f.Write(ctx, root, []byte("new"), 0))
				want = "new" + want[3:]
			}
			before := p.b.Stats().FetchedBytes
			f := p.b.Open(must(p.b.Lookup(ctx, ident.Root, name(frame))).Ino)
			if string(readAll(ctx, f, size)) != want {
				p.Errorf("frame %d is wrong", frame)
			}
			if waited := p.b.Stats().FetchedBytes > before; waited != (frame < 4) && frame < played-1 {
				p.Errorf("frame %d was waited for: %t", frame, waited)
			}
			f.OpenedAs(ident.Root, name(frame), size) // It comes last, so that its fetches are counted apart.
			f.Close()
			time.Sleep(time.Second / 24)
		}
		if fetched := p.b.Stats().FetchedBytes; fetched < (played+ahead)*size || fetched > (played+ahead+1)*size {
			p.Errorf("%d frames were fetched", fetched/size)
		}
	})
}
