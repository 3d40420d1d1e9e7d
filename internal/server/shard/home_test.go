package shard_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// put makes a whole file, and reports whether it was born on its directory's shard.
func (w world) put(c *fsclient.Client, dir ident.Ino, name string, size int) (kept bool) {
	w.Helper()
	ino := w.create(c, dir, name, syscall.S_IFREG)
	w.write(c, ino, 0, noise(1, size))
	return ino.Shard() == dir.Shard()
}

func TestBurstSpreadsBeforeAnyDataFlows(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 7, Shards: 16}, func(w world) {
		const frames = 160
		c, shares := w.client("writer"), map[ident.Shard]int{}
		var inos []ident.Ino
		for i := range frames {
			inos = append(inos, w.create(c, ident.Root, fmt.Sprint(i, ".tmp"), syscall.S_IFREG))
			if shares[inos[i].Shard()]++; shares[inos[i].Shard()] > frames/5 {
				w.Fatalf("one of 16 shards has over a fifth of the burst: %v", shares)
			}
		}
		reader := w.client("reader")
		for i, ino := range inos {
			data := noise(uint64(i), 100)
			w.write(c, ino, 0, data)
			w.must(c.Rename(w.ctx, root, fsop.Rename{Dir: ident.Root, Name: fmt.Sprint(i, ".tmp"), NewDir: ident.Root, NewName: fmt.Sprint(i)}))
			found, err := reader.Lookup(w.ctx, ident.Root, fmt.Sprint(i))
			w.must(err)
			w.expect(reader.Open(found.Ino), data)
		}
	})
}

func TestSmallAndRareFilesStayWithTheirDirectory(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 8, Shards: 16}, func(w world) {
		const large = 300 << 10
		renderer, unpacker := w.client("renderer"), w.client("unpacker")
		for i := range 30 {
			if !w.put(renderer, ident.Root, fmt.Sprint("copy", i), large) {
				w.Errorf("file %d of a lone copy was sent away", i)
			}
		}
		for i := range 12 {
			if time.Sleep(time.Second); !w.put(renderer, ident.Root, fmt.Sprint("rare", i), large) {
				w.Errorf("frame %d of one a second was sent away", i)
			}
		}
		for i := range 50 {
			if !w.put(unpacker, ident.Root, fmt.Sprint("small", i), i%2*4096) {
				w.Errorf("small file %d was sent away", i)
			}
		}

		kept, renderers := 0, []*fsclient.Client{renderer, w.client("second")}
		for i := range 30 {
			renderer := renderers[i%2]
			for sidecar := range 5 {
				w.put(renderer, ident.Root, fmt.Sprint("sidecar", i, ".", sidecar), 100)
			}
			if w.put(renderer, ident.Root, fmt.Sprint("frame", i), large) {
				kept++
			}
			if !w.put(unpacker, ident.Root, fmt.Sprint("beside", i), 100) {
				w.Errorf("small file %d was sent away during another client's burst", i)
			}
		}
		if kept > 10 {
			w.Errorf("%d of 30 frames stayed, each after some small files", kept)
		}
	})
}

func TestFramesAreBornAwayFromAFarOwner(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 9, Nodes: 6, Shards: 12}, func(w world) {
		const far, delay = "n1", time.Millisecond
		for _, other := range []string{"n0", "n2", "n3", "n4", "n5", "renderer"} {
			w.Net.SetLinkDelay(far, other, delay, delay)
			w.Net.SetLinkDelay(other, far, delay, delay)
		}
		isFar := func(ino ident.Ino) bool {
			cfg := w.Joined(far).Config()
			return cfg.NodeByBoot(cfg.Shards[ino.Shard()].Newest().Owner).Name == far
		}
		c, shotsAfar := w.client("renderer"), 0
		for i := range 300 { // A node learns its time from its commits.
			w.create(c, ident.Root, fmt.Sprint("earlier", i), syscall.S_IFDIR)
		}
		for i := range 40 {
			shot := w.create(c, ident.Root, fmt.Sprint("shot", i), syscall.S_IFDIR)
			if log := w.create(w.client(fmt.Sprint("logger", i)), shot, "log", syscall.S_IFREG); log.Shard() != shot.Shard() {
				w.Errorf("the file of a client that writes no frames was sent away from shot %d", i)
			}
			time.Sleep(time.Second)
			frame := w.create(c, shot, "frame", syscall.S_IFREG)
			if w.write(c, frame, 10<<20, []byte("end")); i == 0 {
				continue
			}
			if isFar(shot) {
				shotsAfar++
			}
			if isFar(frame) || !isFar(shot) && frame.Shard() != shot.Shard() {
				w.Errorf("shot %d is on shard %d (far: %v), and its frame on shard %d", i, shot.Shard(), isFar(shot), frame.Shard())
			}
		}
		if shotsAfar == 0 {
			w.Error("no shot was on the far node")
		}
	})
}
