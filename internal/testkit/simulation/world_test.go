package simulation_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var root fsop.User

// world is the cluster of a scripted test. Its helpers end the test if the script itself cannot go on.
type world struct {
	*testing.T
	*simcluster.Cluster
	ctx context.Context
}

var quickBucket = bucket.MemoryOptions{MinLatency: 5 * time.Millisecond, MaxLatency: 10 * time.Millisecond}

func inWorld(t *testing.T, options simcluster.Options, script func(w world)) {
	options.JournalBytes = volume.MinLimit
	withRoomyJournals(t, options, script)
}

// withRoomyJournals is inWorld with the journals that the options give, by default simcluster's.
func withRoomyJournals(t *testing.T, options simcluster.Options, script func(w world)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		var trace bytes.Buffer
		defer func() {
			if t.Failed() {
				t.Log(trace.String())
			}
		}()
		options.Log, options.Bucket = slog.New(slog.NewTextHandler(&trace, nil)), &quickBucket
		options.DiskLatency = 200 * time.Microsecond
		cluster, err := simcluster.Up(ctx, options)
		if err != nil {
			t.Fatal(err)
		}
		defer cluster.Close()
		script(world{t, cluster, ctx})
	})
}

func (w world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w world) client(name string) *fsclient.Client {
	w.Helper()
	c, err := w.Client(w.ctx, name, "a")
	w.must(err)
	return c
}

func (w world) config() *config.Config {
	w.Helper()
	c, err := admin.Config(w.ctx, w.Bucket)
	w.must(err)
	return c
}

func (w world) owner(ino ident.Ino) string {
	c := w.config()
	return string(c.NodeByBoot(c.Shards[ino.Shard()].Newest().Owner).Name)
}

func (w world) nodesBut(name string) (others []string) {
	for _, n := range w.Names(simcluster.AllNodes) {
		others = append(others, string(n))
	}
	return slices.DeleteFunc(others, func(other string) bool { return other == name })
}

func (w world) create(c *fsclient.Client, dir ident.Ino, name string, kind uint32) ident.Ino {
	w.Helper()
	attr, err := c.Create(w.ctx, root, fsop.Create{Dir: dir, Name: name, Mode: kind | 0o755})
	w.must(err)
	return attr.Ino
}

// dirApart makes a directory whose owner has none of the other inodes.
func (w world) dirApart(c *fsclient.Client, parent ident.Ino, name string, others ...ident.Ino) ident.Ino {
	w.Helper()
	for {
		dir := w.create(c, parent, name, syscall.S_IFDIR)
		if !slices.ContainsFunc(others, func(other ident.Ino) bool { return w.owner(other) == w.owner(dir) }) {
			return dir
		}
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: parent, Name: name, IsDir: true}))
	}
}

func (w world) lookup(c *fsclient.Client, dir ident.Ino, name string) ident.Ino {
	w.Helper()
	found, err := c.Lookup(w.ctx, dir, name)
	w.must(err)
	return found.Ino
}

func (w world) attr(c *fsclient.Client, ino ident.Ino) fsop.Attr {
	w.Helper()
	inode, _, err := c.Stat(w.ctx, ino)
	w.must(err)
	return inode.Attr
}

// file is an inode, and the bytes that its writers have been told are saved.
type file struct {
	ino  ident.Ino
	want []byte
}

func (w world) newFile(c *fsclient.Client, dir ident.Ino, name string, size int) *file {
	w.Helper()
	f := &file{ino: w.create(c, dir, name, syscall.S_IFREG)}
	w.must(f.append(w.ctx, c, size))
	return f
}

func (f *file) append(ctx context.Context, c *fsclient.Client, size int) error {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(f.ino), byte(len(f.want)), byte(len(f.want) >> 8)}).Read(data)
	open := c.Open(f.ino)
	defer open.Close()
	_, err := open.Append(ctx, root, data)
	if err == nil {
		f.want = append(f.want, data...)
	}
	return err
}

func (f *file) check(ctx context.Context, c fsclient.Tree) error {
	open := c.Open(f.ino)
	defer open.Close()
	got := make([]byte, len(f.want)+1)
	n, err := open.Read(ctx, got, 0)
	if err != nil || !bytes.Equal(got[:n], f.want) {
		return fmt.Errorf("inode %d gave %d bytes and the error %v, not the %d bytes that were acknowledged", f.ino, n, err, len(f.want)) //nolint:errorlint // it may be nil
	}
	return nil
}

// restore leaves the cluster nothing but the bucket.
func (w world) restore() {
	w.Helper()
	w.must(w.Stop(w.ctx))
	w.Wipe(simcluster.AllNodes)
	w.Start(simcluster.AllNodes)
	w.must(w.AwaitSettled(w.ctx))
}

// background runs fn, and returns what waits for its result.
func background(fn func() error) (wait func() error) {
	done := make(chan error, 1)
	go func() { done <- fn() }()
	return func() error { return <-done }
}

// handOff declares, as a planner would, that the root's shard goes to another node, and tells the nodes.
func (w world) handOff() error {
	to := ident.NodeName(w.nodesBut(w.owner(ident.Root))[0])
	stored, err := config.NewStore(w.Bucket, ident.SeededRandom(0)).Update(w.ctx, func(draft *config.Config) (bool, error) {
		return true, draft.DeclareHandoff(0, draft.NodeByName(to).Boot, draft.Shards[0].Volumes())
	})
	if err != nil {
		return err
	}
	planner := wire.NewClient(wire.ClientOptions{Network: w.Net.Host("planner"), Credential: w.Credential(creds.Node)})
	defer planner.Close()
	var telling sync.WaitGroup
	for _, addr := range w.Addrs() {
		telling.Go(func() { _, _, _ = control.Tell.Call(w.ctx, planner, addr, stored.Since(0)) }) // the node may have crashed
	}
	telling.Wait()
	return nil
}
