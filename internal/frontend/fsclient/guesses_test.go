package fsclient_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func TestAFarClientsGuessesCostAWriterOnlyAFewRoundTrips(t *testing.T) {
	const roundTrip = 150 * time.Millisecond
	for name, change := range map[string]func(ctx context.Context, p pair, asset string){
		"of files": func(ctx context.Context, p pair, asset string) {
			_, mesh := follow(ctx, p.a, "assets", asset, "geo", "mesh.usdc")
			must(p.a.Open(mesh.Ino).Write(ctx, root, []byte("MESH"), 0))
		},
		"of folders": func(ctx context.Context, p pair, asset string) {
			_, dir := follow(ctx, p.a, "assets", asset)
			p.put(ctx, dir.Ino, "new", "MESH")
		},
	} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(ctx context.Context, p pair) {
				p.plantAssets(ctx, 60)
				c := p.mountAt(ctx, roundTrip)
				p.openAssets(ctx, c, []int{0, 1})
				time.Sleep(2 * time.Second)
				if got := roundTrips(roundTrip, func() {
					for i := 2; i < 60; i++ {
						change(ctx, p, fmt.Sprintf("%03d", i))
					}
				}); got > 5 {
					p.Errorf("58 changes to what nobody has used took %d round trips", got)
				}
				if got := requestsOf(c, func() { p.openAssets(ctx, c, []int{1}) }); got != 0 {
					p.Errorf("what was in use took %d requests afterwards", got)
				}
				if textAt(ctx, c, true, "assets", "059", "geo", "mesh.usdc") != "MESH 59" && textAt(ctx, c, false, "assets", "059", "new") != "MESH" {
					p.Error("the last change does not show")
				}
			})
		})
	}
}

func TestOneFrameLeasesItsNeighboursOnlyUntilAWriterComes(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		shot := p.mkdir(ctx, ident.Root, "shot")
		for i := range 60 {
			p.put(ctx, shot, fmt.Sprint(i), "old")
		}
		time.Sleep(time.Minute)
		textAt(ctx, p.mountAt(ctx, longRoundTrip), false, "shot", "0")
		time.Sleep(time.Second)
		if got := roundTrips(longRoundTrip, func() {
			for i := 1; i < 60; i++ {
				_, frame := follow(ctx, p.a, "shot", fmt.Sprint(i))
				must(p.a.Open(frame.Ino).Write(ctx, root, []byte("new"), 0))
			}
		}); got > 6 {
			p.Errorf("59 frames took %d round trips", got)
		}
	})
}

func TestALibraryIsFetchedWholeOnlyOnceItIsLoaded(t *testing.T) {
	const size = 5 << 20
	withPair(t, func(ctx context.Context, p pair) {
		for i := range 4 {
			f := p.a.Open(must(p.a.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: fmt.Sprint(i, ".so"), Mode: syscall.S_IFREG})).Ino)
			must(f.Write(ctx, root, make([]byte, size), 0))
			f.Close()
		}
		time.Sleep(time.Minute)
		c := p.mountAt(ctx, longRoundTrip)
		fetched := func(name string, use func(*fsclient.File, ident.Ino)) uint64 {
			before := c.Stats().FetchedBytes
			dir, inode := follow(ctx, c, name)
			f := c.Open(inode.Ino)
			defer f.Close()
			f.OpenedAs(dir, name, inode.Size)
			must(f.Read(ctx, make([]byte, 64), 0))
			use(f, inode.Ino)
			time.Sleep(5 * time.Second)
			return c.Stats().FetchedBytes - before
		}
		header := func(*fsclient.File, ident.Ino) {}
		if got := fetched("0.so", header); got > 64<<10 {
			p.Errorf("a header took %d bytes", got)
		}
		if got := fetched("1.so", func(f *fsclient.File, _ ident.Ino) { must(f.Fill(ctx, make([]byte, 4096), size-4096)) }); got != size {
			p.Errorf("a page fault brought %d bytes", got)
		}
		if next, later := fetched("2.so", header), fetched("3.so", header); next != size || later > 64<<10 {
			p.Errorf("the next two headers took %d and %d bytes", next, later)
		}
	})
}
