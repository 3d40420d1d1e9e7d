package shard_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/lab/bench/populate"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// chill empties every cache, and returns a new client. whileStopped may be nil.
func (w world) chill(name string, whileStopped func()) *fsclient.Client {
	w.Helper()
	if w.must(w.Stop(w.ctx)); whileStopped != nil {
		whileStopped()
	}
	w.Start(simcluster.AllNodes)
	w.must(w.AwaitSettled(w.ctx))
	return w.client(name)
}

// within fails if a job takes more than so much virtual time, nearly all of which is waiting for the bucket.
func (w world) within(limit time.Duration, what string, job func()) {
	w.Helper()
	began, before := time.Now(), w.Bucket.Stats()
	job()
	took, after := time.Since(began), w.Bucket.Stats()
	if w.Logf("%s: %v and %d GETs", what, took, after.Gets-before.Gets); took > limit {
		w.Errorf("%s took %v", what, took)
	}
}

func (w world) list(c *fsclient.Client, dir ident.Ino) (entries []fsop.DirEntry) {
	w.Helper()
	for after := fsop.Cookie(0); ; after = fsop.CookieOf(entries[len(entries)-1].Name) {
		page, err := c.List(w.ctx, dir, after, false)
		w.must(err)
		if entries = append(entries, page.Entries...); !page.More {
			return entries
		}
	}
}

func (w world) walk(c *fsclient.Client, dir ident.Ino, visit func(file ident.Ino)) {
	for _, e := range w.list(c, dir) {
		if e.Type == syscall.S_IFDIR {
			w.walk(c, e.Ino, visit)
		} else {
			visit(e.Ino)
		}
	}
}

func TestAColdTreeIsNotReadOneGetAfterAnother(t *testing.T) { readColdTree(t, true) }

func TestAColdTreeOnOneShardIsNotReadOneGetAfterAnother(t *testing.T) { readColdTree(t, false) }

// readColdTree scatters the folders by having them made by a client that writes no files.
func readColdTree(t *testing.T, scattered bool) {
	simulate(t, simcluster.Options{Seed: 70, Shards: 64}, func(w world) {
		const fanOut, files, size = 6, 12, 4000
		c := w.client("writer")
		builder := c
		if scattered {
			builder = w.client("builder")
		}
		top := w.create(builder, ident.Root, "top", syscall.S_IFDIR)
		for i := range fanOut {
			middle := w.create(builder, top, fmt.Sprint(i), syscall.S_IFDIR)
			for j := range fanOut {
				leaf := w.create(builder, middle, fmt.Sprint(j), syscall.S_IFDIR)
				for k := range files {
					file := w.create(c, leaf, fmt.Sprint(k), syscall.S_IFREG)
					w.write(c, file, 0, noise(uint64(file.Born()), size))
				}
			}
		}
		c = w.chill("finder", nil)
		var found []ident.Ino
		w.within(time.Second, "a walk", func() { w.walk(c, top, func(file ident.Ino) { found = append(found, file) }) })
		if len(found) != fanOut*fanOut*files {
			t.Fatalf("the walk found %d files", len(found))
		}
		read := func(file ident.Ino) {
			f := c.Open(file)
			defer f.Close()
			w.expect(f, noise(uint64(file.Born()), size))
		}

		time.Sleep(10 * time.Second)
		fetched := func() (chunks uint64) {
			for _, name := range w.Names(simcluster.AllNodes) {
				chunks += w.Joined(name).Stats().Cache.Neighbours
			}
			return chunks
		}
		// Two reads in one pack would be related, and folders fall on shards at random.
		seen := map[ident.Shard]bool{}
		for below := range slices.Chunk(found, fanOut*files) {
			if !scattered {
				break
			}
			file := below[max(0, slices.IndexFunc(below, func(file ident.Ino) bool { return !seen[file.Shard()] }))]
			seen[file.Shard()] = true
			read(file)
			time.Sleep(10 * time.Second)
		}
		if extra := fetched(); extra > 0 {
			t.Errorf("unrelated reads fetched %d other files", extra)
		}
		w.within(2*time.Second, "reading every file", func() {
			for _, file := range found {
				read(file)
			}
		})
	})
}

func TestALargeColdFolderTakesFewGets(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 71, Shards: 1, MetadataBytes: 64 << 20}, func(w world) {
		const files = 100_000
		c := w.chill("reader", func() { w.must(populate.Files(w.ctx, w.Bucket, map[ident.Ino]int{ident.Root: files})) })
		var entries []fsop.DirEntry
		w.within(2*time.Second, "the listing", func() { entries = w.list(c, ident.Root) })
		if len(entries) != files {
			t.Fatalf("the listing has %d names", len(entries))
		}
		w.within(5*time.Second, "a stat of one in fifty", func() {
			for i := 0; i < files; i += 50 {
				_, _, err := c.Stat(w.ctx, entries[i].Ino)
				w.must(err)
			}
		})
	})
}

func TestFlushesGoOnWhileANewOwnerListsItsShard(t *testing.T) {
	slow := bucket.MemoryOptions{MinLatency: 100 * time.Millisecond, MaxLatency: 100 * time.Millisecond, PageSize: 1}
	simulate(t, simcluster.Options{Seed: 72, Shards: 1, FlushAfter: 2 * time.Second, Bucket: &slow}, func(w world) {
		c := w.chill("writer", func() {
			for i := range 300 {
				_, err := w.Bucket.Put(w.ctx, fmt.Sprint(config.ShardPrefix(0), "foreign-", i), []byte("x"), bucket.Always)
				w.must(err)
			}
		})
		file, lists := w.create(c, ident.Root, "log", syscall.S_IFREG), w.Bucket.Stats().Lists
		for range 20 {
			w.write(c, file, 0, []byte("x"))
			w.within(3*time.Second, "a flush", func() { w.must(w.Admin().Flush(w.ctx, nil)) })
			time.Sleep(time.Second)
		}
		if lists = w.Bucket.Stats().Lists - lists; lists < 100 {
			t.Errorf("the owner listed only %d pages meanwhile", lists)
		}
	})
}

func TestEachPageOfAColdListingStartsOnItsScatteredEntries(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 73, Shards: 32}, func(w world) {
		c := w.client("writer")
		var folders []ident.Ino
		for i := range 30 {
			folders = append(folders, w.create(c, ident.Root, fmt.Sprint("folder", i), syscall.S_IFDIR))
		}
		c = w.chill("reader", func() { w.must(populate.Files(w.ctx, w.Bucket, map[ident.Ino]int{ident.Root: 8 * fsop.MaxDirPage})) })
		w.list(c, ident.Root)
		w.within(500*time.Millisecond, "a stat of each folder", func() {
			for _, folder := range folders {
				_, _, err := c.Stat(w.ctx, folder)
				w.must(err)
			}
		})
	})
}
