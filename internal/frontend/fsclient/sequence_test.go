package fsclient_test

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAColdSequenceIsFollowedFromFileToFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, count = 600 << 10, 150
		ctx := t.Context()
		fatal := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		cluster, err := simcluster.Up(ctx, simcluster.Options{Seed: 1, Nodes: 3, Shards: 1, CacheBytes: 128 << 20})
		fatal(err)
		defer cluster.Close()
		c, err := cluster.Client(ctx, "writer", "a")
		fatal(err)
		name := func(frame int) string { return fmt.Sprintf("sh010_v2.%04d.jp2", frame) }
		content := func(frame int) []byte {
			data := make([]byte, size)
			pattern.Stream(frame).Fill(data, 0)
			return data
		}
		for frame := range count {
			attr, err := c.Create(ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: name(frame), Mode: syscall.S_IFREG | 0o644})
			fatal(err)
			_, err = c.Open(attr.Ino).Write(ctx, fsop.User{}, content(frame), 0)
			fatal(err)
		}
		fatal(cluster.Stop(ctx))
		cluster.Wipe(simcluster.AllNodes)
		cluster.Start(simcluster.AllNodes)
		fatal(cluster.AwaitSettled(ctx))
		c, err = cluster.Client(ctx, "player", "a")
		fatal(err)

		// play returns how many frames were late, after the first second.
		play := func(from, to, step, length int) (late int) {
			start := time.Now()
			for frame := from; frame != to; frame += step {
				began := time.Now()
				found, err := c.Lookup(ctx, ident.Root, name(frame))
				fatal(err)
				f, got := c.Open(found.Ino), make([]byte, length)
				f.OpenedAs(ident.Root, name(frame), size)
				_, err = f.Read(ctx, got[:length/2], 0)
				fatal(err)
				_, err = f.Read(ctx, got[length/2:], uint64(length/2))
				if f.Close(); err != nil || !bytes.Equal(got, content(frame)[:length]) {
					t.Fatalf("frame %d is wrong (%v)", frame, err)
				}
				if time.Since(began) > time.Second/24 && began.Sub(start) > time.Second {
					late++
				}
				time.Sleep(time.Second/24 - time.Since(began))
			}
			return late
		}
		if late := play(0, 40, 1, size) + play(149, 89, -2, size); late > 0 {
			t.Errorf("%d frames were late", late)
		}
		time.Sleep(time.Second)
		gets := cluster.Bucket.Stats().Gets
		if late := play(100, 148, 2, 4096); late < 10 {
			t.Errorf("reading only a tile of each file fetched ahead: %d GETs, %d late", cluster.Bucket.Stats().Gets-gets, late)
		}
	})
}

func TestSeekFindsHolesAndDataAnywhere(t *testing.T) {
	withFreshFile(t, func(t *testing.T, f *freshFile) {
		const far, spread, size = 1 << 40, 300, 1 << 45
		write := func(offset uint64) {
			_, err := f.writer.Write(t.Context(), fsop.User{}, []byte{1}, offset)
			f.check(err)
		}
		write(far)
		for i := range uint64(spread) { // more than one reply lists, with no hole between them
			write(2*far + (i+1)*chunk.Size - 1)
		}
		_, err := f.writer.SetAttr(t.Context(), fsop.User{}, fsop.SetAttr{Size: new(uint64(size))})
		f.check(err)
		c, inode := f.reader()
		end := uint64(2*far + spread*chunk.Size)
		for _, seek := range []struct{ from, data, hole uint64 }{
			{0, 0, uint64(len(f.data))}, {8 << 20, far, 8 << 20}, {far, far, far + 1}, {far + 1, 2 * far, far + 1},
			{2*far + 5, 2*far + 5, end}, {end - 1, end - 1, end},
		} {
			data, dataErr := c.SeekExtent(t.Context(), inode.Ino, seek.from, 1, false, false)
			hole, holeErr := c.SeekExtent(t.Context(), inode.Ino, seek.from, 1, true, false)
			if f.check(errors.Join(dataErr, holeErr)); data != seek.data || hole != seek.hole {
				t.Errorf("%+v: data at %d, and a hole at %d", seek, data, hole)
			}
		}
		for _, from := range []uint64{end, size} {
			if _, err := c.SeekExtent(t.Context(), inode.Ino, from, 1, false, false); !errors.Is(err, syscall.ENXIO) {
				t.Errorf("data after %d: %v", from, err)
			}
		}
	})
}
