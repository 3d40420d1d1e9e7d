package shard_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// Every commit is late, though the links have room. A quarter of a flush would need 64 s for a node's packs.
func TestLateCommitsDoNotKeepOldWritesOutOfTheBucket(t *testing.T) {
	const shards, size, flushAfter = 24, 300 << 10, 20 * time.Second
	simulate(t, simcluster.Options{Seed: 9, Nodes: 3, Shards: shards, JournalBytes: 256 << 20, FlushAfter: flushAfter}, func(w world) {
		c := w.client("writer")
		for _, name := range w.Names(simcluster.AllNodes) {
			w.SetProxy(name, func(bodyBytes int) error {
				if bodyBytes >= size {
					time.Sleep(2 * time.Second)
				}
				return nil
			})
		}
		var logs []ident.Ino
		for _, dir := range w.folderPerShard(c, shards) {
			w.write(c, w.create(c, dir, "frame", syscall.S_IFREG), 0, noise(1, size))
			logs = append(logs, w.create(c, dir, "log", syscall.S_IFREG))
		}
		w.Net.SetDelay(60*time.Millisecond, 60*time.Millisecond)
		for i, end := 0, time.Now().Add(2*flushAfter); time.Now().Before(end); i++ {
			w.write(c, logs[i%shards], 0, []byte("line"))
		}
		if stored := w.packedBytes(); stored < shards*size {
			t.Errorf("after twice the time to flush, the bucket has %d of %d bytes", stored, shards*size)
		}
		time.Sleep(2 * time.Second) // No PUT is to outlast the test.
	})
}
