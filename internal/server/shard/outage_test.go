package shard_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// metered counts the bytes that a client sends.
type metered struct {
	wire.Network
	sent *atomic.Int64
}

type meteredConn struct {
	net.Conn
	sent *atomic.Int64
}

func (m metered) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := m.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return meteredConn{conn, m.sent}, nil
}

func (c meteredConn) Write(p []byte) (int, error) {
	c.sent.Add(int64(len(p)))
	return c.Conn.Write(p)
}

// More writes wait for a full journal than the node's budget has room for, so the rest are told that it is busy.
func TestWritersThatWaitDoNotKeepSendingTheirBytes(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 48, Shards: 1, JournalBytes: 16 << 20}, func(w world) {
		const writes = 100
		var sent atomic.Int64
		c, err := fsclient.Dial(w.ctx, fsclient.Options{
			Addrs: w.Addrs(), Credential: w.Credential(creds.Client), Network: metered{w.Net.Host("writer"), &sent}, Clock: w.Clock("writer"),
		})
		w.must(err)
		f, data := c.Open(w.create(c, ident.Root, "frames", syscall.S_IFREG)), noise(1, fsop.MaxIO)
		w.CutBucket(simcluster.AllNodes)
		var writers sync.WaitGroup
		for i := range uint64(writes) {
			writers.Go(func() { _, _ = f.Write(w.ctx, root, data, i*fsop.MaxIO) })
		}
		defer writers.Wait()
		defer c.Close()
		time.Sleep(5 * time.Second)
		before := sent.Load()
		time.Sleep(2 * time.Second)
		if again := (sent.Load() - before) >> 20; again > writes {
			w.Errorf("%d waiting writes of 1 MiB sent %d MiB in 2 s", writes, again)
		}
	})
}

// The write waits for room throughout, and is sent a second time after a reset.
func TestAWriteThatWaitsOutTheBucketGetsNoError(t *testing.T) {
	t.Parallel()
	t.Run("large", func(t *testing.T) { waitOutTheBucket(t, noise(2, 32<<10), true) })
	t.Run("small", func(t *testing.T) { waitOutTheBucket(t, []byte("pixels"), false) }) // it may fit the room for small changes
}

func waitOutTheBucket(t *testing.T, data []byte, mustWait bool) {
	simulate(t, simcluster.Options{Seed: 49, Shards: 1, JournalBytes: 8 << 20}, func(w world) {
		c, other := w.client("writer"), w.client("other")
		f := c.Open(w.create(c, ident.Root, "frame", syscall.S_IFREG))
		filler := other.Open(w.create(other, ident.Root, "filler", syscall.S_IFREG))
		time.Sleep(8 * time.Minute)
		w.CutBucket(simcluster.AllNodes)
		written := make(chan error, 2)
		go func() { _, err := filler.Write(w.ctx, root, noise(1, 16<<20), 0); written <- err }()
		time.Sleep(time.Minute)
		go func() { _, err := f.Write(w.ctx, root, data, 0); written <- err }()
		time.Sleep(time.Second)
		w.Net.Reset("writer", string(w.owner()))
		time.Sleep(14 * time.Minute)
		if mustWait && len(written) > 0 {
			w.Fatal("a write did not wait")
		}
		w.HealBucket(simcluster.AllNodes)
		w.must(<-written)
		w.must(<-written)
	})
}
