package shard_test

import (
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestNodesThatLoadWhatWasHotFetchNoOtherFiles(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 74, Shards: 4}, func(w world) {
		const files, hot, size = 400, 8, 512
		c := w.client("writer")
		var all []ident.Ino
		for i := range files {
			all = append(all, w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFREG))
			w.write(c, all[i], 0, noise(uint64(i), size))
		}
		w.must(w.Admin().Flush(w.ctx, nil))
		for worker := range 3 {
			c := w.client(fmt.Sprint("worker", worker))
			for i := 0; i < files; i += files / hot {
				f := c.Open(all[i])
				w.expect(f, noise(uint64(i), size))
				f.Close()
			}
		}
		time.Sleep(11 * time.Minute) // The lists of hot chunks are saved.
		w.chill("idle", nil)
		time.Sleep(time.Minute)
		var loaded, others uint64
		for _, name := range w.Names(simcluster.AllNodes) {
			stats := w.Joined(name).Stats().Cache
			loaded, others = loaded+stats.Copied, others+stats.Neighbours
		}
		if loaded < hot || others > 0 {
			t.Errorf("the nodes loaded %d hot files, and %d others", loaded, others)
		}
	})
}

func TestTwoColdReadsDoNotMakeANodeGoThroughAWholeTreeAtOnce(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 75, Shards: 1}, func(w world) {
		const folders, each = 22, 500
		c, lasts := w.client("writer"), make([]ident.Ino, folders)
		var jobs sync.WaitGroup
		for d := range folders {
			jobs.Go(func() {
				dir := w.create(c, ident.Root, fmt.Sprint(d), syscall.S_IFDIR)
				for i := range each {
					lasts[d] = w.create(c, dir, fmt.Sprint(i), syscall.S_IFREG)
					w.write(c, lasts[d], 0, []byte("tiny"))
				}
			})
		}
		jobs.Wait()
		c = w.chill("reader", nil)
		for _, ino := range lasts[:2] {
			_, _, err := c.Stat(w.ctx, ino) // so that the read goes to a cache
			w.must(err)
			jobs.Go(func() {
				f := c.Open(ino)
				defer f.Close()
				w.expect(f, []byte("tiny"))
			})
		}
		jobs.Wait()
		time.Sleep(time.Minute)
		var fetched uint64
		for _, name := range w.Names(simcluster.AllNodes) {
			fetched += w.Joined(name).Stats().Cache.Neighbours
		}
		if fetched < folders*each/2 || fetched >= (folders-2)*each {
			t.Errorf("%d files of %d were fetched ahead", fetched, folders*each)
		}
	})
}
