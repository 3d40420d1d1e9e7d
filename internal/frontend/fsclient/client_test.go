package fsclient_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var root fsop.User

// pair is a cluster with two clients, named "a" and "b".
type pair struct {
	*testing.T
	cluster *simcluster.Cluster
	a, b    *fsclient.Client
}

func withPair(t *testing.T, run func(ctx context.Context, p pair)) {
	t.Parallel()
	inPair(t, run)
}

// inPair is withPair for a test that leaves out a rule, and so must run alone.
func inPair(t *testing.T, run func(ctx context.Context, p pair)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
		defer cancel()
		cluster := must(simcluster.Up(ctx, simcluster.Options{Seed: 1, Nodes: 3, Shards: 4, CacheBytes: 128 << 20, JournalBytes: 512 << 20}))
		defer cluster.Close()
		run(ctx, pair{t, cluster, must(cluster.Client(ctx, "a", "a")), must(cluster.Client(ctx, "b", "b"))})
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (p pair) want(err, want error) {
	p.Helper()
	if err != want { //nolint:errorlint // errnos must be bare
		p.Fatalf("got error %v, want %v", err, want)
	}
}

func (p pair) create(ctx context.Context, name string, data []byte) *fsclient.File {
	f := p.a.Open(must(p.a.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: name, Mode: syscall.S_IFREG | 0o644})).Ino)
	must(f.Write(ctx, root, data, 0))
	return f
}

func randomBytes(size int) []byte {
	data := make([]byte, size)
	must(rand.NewChaCha8([32]byte{}).Read(data))
	return data
}

func readAll(ctx context.Context, f *fsclient.File, limit int) []byte {
	buf := bytes.Repeat([]byte{0xee}, limit)
	return buf[:must(f.Read(ctx, buf, 0))]
}

func requestsOf(c *fsclient.Client, run func()) uint64 {
	before := c.Stats().Requests
	run()
	return c.Stats().Requests - before
}

func TestCachedAnswersLastUntilAChange(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f := p.create(ctx, "f", []byte("one"))
		p.want(p.a.SetXattr(ctx, root, fsop.SetXattr{Ino: f.Ino(), Xattr: fsop.Xattr{Name: "user.k", Value: []byte("1")}}), nil)
		reader := p.b.Open(f.Ino())
		look := func() string {
			dir, _, err := p.b.Access(ctx, ident.Root)
			p.want(err, nil)
			return fmt.Sprintf("%v %s %s %o %d", must(p.b.Lookup(ctx, ident.Root, "g")).Ino != 0, readAll(ctx, reader, 99),
				must(p.b.Xattrs(ctx, f.Ino()))[0].Value, dir.Mode&0o777, len(must(p.b.List(ctx, ident.Root, 0, false)).Entries))
		}
		first := look()
		held := must(p.b.Lookup(ctx, ident.Root, "g")).Lease
		if sent := requestsOf(p.b, func() {
			for range 20 {
				time.Sleep(time.Second)
				look()
			}
		}); sent != 0 || held.Until() == 0 {
			p.Errorf("%d requests with a warm cache; lease until %d", sent, held.Until())
		}
		p.create(ctx, "g", nil)
		must(f.Append(ctx, root, []byte("two")))
		must(p.a.SetAttr(ctx, root, fsop.SetAttr{Ino: ident.Root, Mode: new(uint32(0o711))}))
		p.want(p.a.SetXattr(ctx, root, fsop.SetXattr{Ino: f.Ino(), Xattr: fsop.Xattr{Name: "user.k", Value: []byte("2")}}), nil)
		if got := look(); got != "true onetwo 2 711 2" || held.Until() != 0 {
			p.Errorf("saw %q, and then %q; lease until %d", first, got, held.Until())
		}
	})
}

func TestProbesAndLongListingsAreCheap(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		const files = fsop.MaxDirPage + 100
		for i := range files {
			p.create(ctx, fmt.Sprint("f", i), nil).Close()
		}
		if sent := requestsOf(p.b, func() {
			for i := range 2 * files {
				found := must(p.b.Lookup(ctx, ident.Root, fmt.Sprint("f", i)))
				if (found.Ino != 0) != (i < files) {
					p.Fatalf("name %d gave %+v", i, found.Entry)
				}
				if found.Ino != 0 {
					_, _, err := p.b.Stat(ctx, found.Ino)
					p.want(err, nil)
				}
			}
		}); sent > 60 {
			p.Errorf("%d requests", sent)
		}
		names := map[string]bool{}
		for after, more := fsop.Cookie(0), true; more; {
			page := must(p.b.List(ctx, ident.Root, after, false))
			for _, entry := range page.Entries {
				names[entry.Name], after = true, fsop.CookieOf(entry.Name)
			}
			more = page.More
		}
		if len(names) != files {
			p.Errorf("listed %d names", len(names))
		}

		const rounds = 50
		if sent := requestsOf(p.b, func() {
			for i := range rounds {
				p.create(ctx, fmt.Sprint("new", i), nil).Close()
				if must(p.b.Lookup(ctx, ident.Root, fmt.Sprint("new", i))).Ino == 0 {
					p.Fatal("a new name is absent")
				}
			}
		}); sent != rounds {
			p.Errorf("%d requests for %d look-ups in a changing directory", sent, rounds)
		}
	})
}

func TestReadsMatchAModel(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		// The span crosses from the first page of the chunk map to the second.
		const span, base = 2 * chunk.Size, (fsop.ChunksPerPage - 1) * chunk.Size
		random, source := ident.SeededRandom(1), randomBytes(2<<20)
		f := p.create(ctx, "f", nil)
		reader := p.b.Open(f.Ino())
		model, size := make([]byte, span), 0
		for range 12 {
			offset, data := random.IntN(span-len(source)), source[random.IntN(len(source)):]
			must(f.Write(ctx, root, data, uint64(base+offset)))
			size = max(size, offset+copy(model[offset:], data))
			if random.IntN(3) == 0 {
				size = random.IntN(span)
				clear(model[size:])
				must(f.SetAttr(ctx, root, fsop.SetAttr{Size: new(uint64(base + size))}))
			}
			time.Sleep(time.Duration(random.IntN(2)) * 3 * time.Second)
			for range 20 {
				offset, buf := random.IntN(span), bytes.Repeat([]byte{0xee}, 1+random.IntN(1<<(10+random.IntN(12))))
				n := must(reader.Read(ctx, buf, uint64(base+offset)))
				if !bytes.Equal(buf[:n], model[min(offset, size):min(offset+len(buf), size)]) {
					p.Fatalf("%d bytes at %d differ", n, offset)
				}
			}
		}
		if p.b.Stats().FetchedBytes == 0 {
			p.Error("no read went through the cache")
		}
	})
}

func TestTilesFetchLittleAndFramesFetchAhead(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		const size, tiles, delay = 20 << 20, 50, 50 * time.Millisecond
		data := randomBytes(size)
		reader, random := p.b.Open(p.create(ctx, "f", data).Ino()), ident.SeededRandom(1)
		buf := make([]byte, 128<<10)
		for range tiles {
			must(reader.Read(ctx, buf[:8<<10], random.Uint64N(size)))
		}
		if fetched := p.b.Stats().FetchedBytes; fetched == 0 || fetched > tiles*2*chunk.BlockSize {
			p.Errorf("fetched %d bytes for %d tiles", fetched, tiles)
		}
		reader = p.b.Open(reader.Ino())
		for _, node := range []string{"n0", "n1", "n2"} {
			p.cluster.Net.SetLinkDelay("b", node, delay, delay)
		}
		start := time.Now()
		for offset := 0; offset < size; offset += len(buf) {
			if must(reader.Read(ctx, buf, uint64(offset))); !bytes.Equal(buf, data[offset:offset+len(buf)]) {
				p.Fatalf("bytes at %d differ", offset)
			}
		}
		trips := time.Since(start) / delay
		if p.Logf("%d round trips", trips); trips > 6 || p.b.Stats().FetchedBytes != size {
			p.Errorf("a frame took %d round trips and %d bytes", trips, p.b.Stats().FetchedBytes)
		}
	})
}

func TestReadVersionFailsOnceTheVersionIsGone(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f := p.create(ctx, "f", []byte("old"))
		inode, _, err := p.b.Stat(ctx, f.Ino())
		p.want(err, nil)
		must(f.Write(ctx, root, []byte("new"), 0))
		if _, err := p.b.Open(f.Ino()).ReadVersion(ctx, &inode, make([]byte, 3), 0); !wire.Is(err, wire.Stale) {
			p.Errorf("got %v", err)
		}
	})
}

func TestAppendsLandOnceThroughFaults(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f := p.create(ctx, "log", nil)
		reader := p.b.Open(f.Ino())
		var acknowledged atomic.Int64
		var stop atomic.Bool
		var running sync.WaitGroup
		for range 3 {
			running.Go(func() {
				for !stop.Load() {
					must(f.Append(ctx, root, []byte("x")))
					acknowledged.Add(1)
					time.Sleep(time.Duration(acknowledged.Load()%200/199)*3*time.Second + 20*time.Millisecond)
				}
			})
		}
		running.Go(func() {
			for ; !stop.Load(); time.Sleep(30 * time.Millisecond) {
				if atLeast, got := acknowledged.Load(), len(readAll(ctx, reader, 1<<15)); int64(got) < atLeast {
					p.Errorf("read %d bytes after %d were acknowledged", got, atLeast)
				}
			}
		})
		for i := range 300 {
			time.Sleep(7 * time.Millisecond)
			p.cluster.Net.Reset("a", fmt.Sprint("n", i%3))
		}
		p.want(p.cluster.Scale(ctx, 5), nil)
		for _, node := range []simcluster.Target{"n0", "n3"} {
			p.cluster.Kill(node)
			time.Sleep(10 * time.Second)
			p.cluster.Start(node)
			p.want(p.cluster.AwaitSettled(ctx), nil)
		}
		stop.Store(true)
		running.Wait()
		if got := len(readAll(ctx, reader, 1<<20)); int64(got) != acknowledged.Load() {
			p.Errorf("%d bytes from %d appends", got, acknowledged.Load())
		}
	})
}

func TestScalingKeepsTheCacheWarm(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		reader := p.b.Open(p.create(ctx, "f", []byte("texture")).Ino())
		readAll(ctx, reader, 99)
		reader.Close()
		var scaled atomic.Bool
		go func() {
			defer scaled.Store(true)
			if err := errors.Join(p.cluster.Scale(ctx, 6), p.cluster.Scale(ctx, 3)); err != nil {
				p.Error(err)
			}
		}()
		if sent := requestsOf(p.b, func() {
			for ; !scaled.Load(); time.Sleep(10 * time.Millisecond) {
				readAll(ctx, reader, 99)
			}
		}); sent != 0 {
			p.Errorf("%d requests", sent)
		}
	})
}

func TestCancelledWriteIsOverWhenItReturns(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f := p.create(ctx, "f", []byte("...."))
		p.cluster.Cut("a")
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		buf := []byte("1111")
		_, err := f.Write(brief, root, buf, 0)
		p.want(err, syscall.EINTR)
		copy(buf, "22xx")
		time.AfterFunc(10*time.Second, func() { p.cluster.Heal("a") })
		must(f.Write(ctx, root, buf[:2], 0))
		time.Sleep(time.Minute)
		if got := readAll(ctx, f, 9); string(got) != "22.." {
			p.Errorf("got %q", got)
		}
		p.a.Close()
		_, err = f.Read(ctx, buf, 0)
		p.want(err, syscall.ENOTCONN)
	})
}

func TestOpenFileOutlivesItsName(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f := p.create(ctx, "f", []byte("kept"))
		p.want(p.b.Remove(ctx, root, fsop.Remove{Dir: ident.Root, Name: "f"}), nil)
		time.Sleep(2 * fsop.KeepOpenFor)
		if got := readAll(ctx, f, 9); string(got) != "kept" {
			p.Errorf("got %q", got)
		}
		f.Close()
		time.Sleep(2 * fsop.KeepOpenFor)
		_, _, err := p.b.Stat(ctx, f.Ino())
		p.want(err, syscall.ESTALE)
	})
}

func TestLocksLastUntilGivenUpOrLost(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		a := p.create(ctx, "db", []byte("data"))
		b := p.b.Open(a.Ino())
		lock := func(kind fsop.LockType, first, last uint64) fsop.Lock {
			return fsop.Lock{Owner: 1, Type: kind, First: first, Last: last}
		}
		p.want(a.TryLock(ctx, lock(fsop.Exclusive, 0, 99)), nil)
		p.want(a.TryLock(ctx, lock(fsop.Unlocked, 10, 19)), nil)
		time.Sleep(3 * fsop.KeepLocksFor)
		p.want(b.TryLock(ctx, lock(fsop.Shared, 5, 15)), syscall.EAGAIN)
		p.want(b.TryLock(ctx, lock(fsop.Shared, 10, 19)), nil)
		if conflict := must(a.TestLock(ctx, lock(fsop.Exclusive, 0, 99))); conflict.Type != fsop.Shared {
			p.Errorf("conflict %+v", conflict)
		}
		must(a.Write(ctx, root, []byte("D"), 0))
		readAll(ctx, a, 9)

		p.cluster.Cut("a")
		p.want(b.WaitLock(ctx, lock(fsop.Exclusive, 0, 99)), nil)
		p.cluster.Heal("a")
		_, err := a.Read(ctx, make([]byte, 4), 0)
		p.want(err, syscall.EIO)
		_, err = a.Write(ctx, root, []byte("x"), 0)
		p.want(err, syscall.EIO)

		b.Close()
		start, again := time.Now(), p.a.Open(a.Ino())
		p.want(again.WaitLock(ctx, lock(fsop.Exclusive, 0, 99)), nil)
		p.want(again.TryLock(ctx, lock(fsop.Unlocked, 0, 1<<63)), nil)
		if took := time.Since(start); took > time.Second || p.a.HasLocks(a.Ino()) {
			p.Errorf("a closed file's lock lasted %v; locks left: %v", took, p.a.HasLocks(a.Ino()))
		}
		time.Sleep(2 * fsop.KeepLocksFor)
		must(again.Write(ctx, root, []byte("x"), 0))
	})
}

func TestAnUnlockWaitsOnlyForItsOwnersLock(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f := p.create(ctx, "db", nil)
		p.cluster.Cut("a")
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		p.want(f.TryLock(brief, fsop.Lock{Owner: 1, Type: fsop.Exclusive, Last: 99}), syscall.EINTR)

		patient, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		p.want(f.TryLock(patient, fsop.Lock{Owner: 2, Last: 99}), nil)

		// The abandoned request may have taken the lock, so its owner's unlock must come after it.
		time.AfterFunc(time.Second, func() { p.cluster.Heal("a") })
		p.want(f.TryLock(ctx, fsop.Lock{Owner: 1, Last: 99}), nil)
		time.Sleep(fsop.KeepLocksFor)
		p.want(p.b.Open(f.Ino()).TryLock(ctx, fsop.Lock{Owner: 3, Type: fsop.Exclusive, Last: 99}), nil)
	})
}
