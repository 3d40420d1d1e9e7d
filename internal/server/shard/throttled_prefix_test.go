package shard_test

import (
	"bytes"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The node has memory for two packs, and shard 0 has more to write.
func TestAShardWhosePrefixIsThrottledLeavesOthersTheMemoryToFlush(t *testing.T) {
	besideAThrottledShard(t, 72<<20, 76<<20, 100_000)
}

// The node has memory for one pack, as a larger one has while several of its shards are throttled.
func TestThrottledShardsNeverTakeAllTheMemoryToFlush(t *testing.T) {
	besideAThrottledShard(t, 36<<20, 32<<20, 5<<20)
}

func TestFilesThatWaitForAThrottledShardKeepNoOtherFromBeingPurged(t *testing.T) {
	if simcluster.RaceDetector {
		t.Skip("it needs thousands of files")
	}
	simulate(t, simcluster.Options{Seed: 1, Shards: 2, JournalBytes: 512 << 20}, func(w world) {
		const waiting, size = 5300, 1 << 20
		c := w.client("writer")
		folders := w.folderPerShard(c, 2)
		var names []string
		for i := 0; len(names) < waiting; i++ {
			if name := fmt.Sprint(i); w.create(c, folders[1], name, syscall.S_IFREG).Shard() == 1 {
				w.must(c.Rename(w.ctx, root, fsop.Rename{Dir: folders[1], Name: name, NewDir: folders[0], NewName: name}))
				names = append(names, name)
			}
		}
		time.Sleep(time.Minute) // so that the burst is over, and the frame stays on its folder's shard
		w.write(c, w.create(c, folders[1], "frame", syscall.S_IFREG), 0, noise(1, size))
		w.flush()
		hasFrame := func() bool { // The metadata of so many files is larger than the frame.
			objects, _, err := w.Bucket.List(w.ctx, config.ShardPrefix(1), "")
			w.must(err)
			return slices.ContainsFunc(objects, func(object bucket.Object) bool {
				body, _, _ := w.Bucket.Get(w.ctx, object.Key, bucket.Range{})
				return bytes.Contains(body, noise(1, 1000))
			})
		}
		if !hasFrame() {
			w.Fatal("the frame has not been flushed")
		}
		w.Bucket.SetOptions(bucket.MemoryOptions{ThrottledPrefix: config.ShardPrefix(0)})
		for _, name := range names {
			w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: folders[0], Name: name}))
		}
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: folders[1], Name: "frame"}))
		time.Sleep(fsop.KeepOpenFor + 5*time.Minute)
		if hasFrame() {
			w.Error("the bucket still has the frame")
		}
	})
}

func besideAThrottledShard(t *testing.T, memory int64, throttledBytes, otherBytes int) {
	const shards = 6
	options := simcluster.Options{Seed: 1, Shards: shards, JournalBytes: 512 << 20, BacklogBytes: memory, FlushAfter: 5 * time.Second}
	simulate(t, options, func(w world) {
		c := w.client("writer")
		folders := w.folderPerShard(c, shards)
		w.Bucket.SetOptions(bucket.MemoryOptions{ThrottledPrefix: config.ShardPrefix(0)})
		w.write(c, w.create(c, folders[0], "large", syscall.S_IFREG), 0, make([]byte, throttledBytes))
		time.Sleep(10 * time.Second)
		for _, folder := range folders[1:] {
			w.write(c, w.create(c, folder, "small", syscall.S_IFREG), 0, noise(1, otherBytes))
		}
		time.Sleep(30 * time.Second)
		if flushed := int(w.packedBytes()) / otherBytes; flushed != shards-1 {
			w.Errorf("only %d other shards have flushed", flushed)
		}
	})
}
