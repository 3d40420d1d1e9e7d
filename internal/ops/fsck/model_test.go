package fsck_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var modelSeeds = flag.String("seeds", "1-2", "the seeds of the model tests, as FIRST-LAST")

const modelRunsFor = 200 * time.Second

func eachModelSeed(t *testing.T, test func(t *testing.T, seed uint64)) {
	if simcluster.RaceDetector || testing.Short() {
		t.Skip("a seed takes minutes under the race detector")
	}
	t.Parallel()
	var first, last uint64
	if _, err := fmt.Sscanf(*modelSeeds, "%d-%d", &first, &last); err != nil || first > last {
		t.Fatalf("-seeds takes FIRST-LAST, not %q", *modelSeeds)
	}
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { test(t, seed) })
	}
}

func pause(random *rand.Rand, longest time.Duration) {
	time.Sleep(time.Duration(random.Int64N(int64(longest))))
}

func (w *world) clients(count int) (clients []*fsclient.Client) {
	for i := range count {
		c, err := w.Client(w.ctx, fmt.Sprint("c", i), simcluster.Zones[i])
		w.must(err)
		clients = append(clients, c)
	}
	return clients
}

// repeatAll repeats each step side by side, for modelRunsFor or until one fails.
func (w *world) repeatAll(steps ...func() error) {
	w.Helper()
	group, ctx := errgroup.WithContext(w.ctx)
	end := time.Now().Add(modelRunsFor)
	for _, step := range steps {
		group.Go(func() (err error) {
			for err == nil && ctx.Err() == nil && time.Now().Before(end) {
				err = step()
			}
			return err
		})
	}
	w.must(group.Wait())
}

// A model file keeps only windows of its bytes, around the edges of requests, chunks and pages of chunks.
const windowSize = 96 << 10

var windowAt = [...]uint64{0, fsop.MaxIO - windowSize/2, chunk.Size - windowSize/2, 2*chunk.Size - windowSize/2, 256*chunk.Size - windowSize/2}

type modelFile struct {
	ino     ident.Ino
	size    uint64
	windows [len(windowAt)][windowSize]byte
	xattrs  map[string]string
	links   uint32
}

func (f *modelFile) zero(from, to uint64) {
	for i, at := range windowAt {
		if low, high := max(from, at), min(to, at+windowSize); low < high {
			clear(f.windows[i][low-at : high-at])
		}
	}
}

type modelName struct {
	dir  ident.Ino
	name string
}

// modeller has two folders to itself. It makes each call through any client, and knows what each must answer.
type modeller struct {
	ctx     context.Context
	random  *rand.Rand
	clients []*fsclient.Client
	dirs    [2]ident.Ino
	files   map[modelName]*modelFile
}

func (m *modeller) anyName() modelName {
	return modelName{m.dirs[m.random.IntN(2)], fmt.Sprint(m.random.IntN(3))}
}

func (m *modeller) noise(size int) []byte { return contents(fmt.Sprint(m.random.Uint64()), size) }

func (m *modeller) step() error {
	pause(m.random, 200*time.Millisecond)
	c, at := m.clients[m.random.IntN(len(m.clients))], m.anyName()
	f, err := m.lookUpOrCreate(c, at)
	if err != nil {
		return err
	}
	window := min(m.random.IntN(len(windowAt)), m.random.IntN(len(windowAt)))
	switch kind := m.random.IntN(100); {
	case kind < 46:
		return m.changeBytes(c, f, window, kind)
	case kind < 53:
		return m.changeName(c, f, at, kind-46)
	case kind < 58:
		x := fsop.Xattr{Name: fmt.Sprint("user.", m.random.IntN(3)), Value: m.noise(m.random.IntN(3000))}
		f.xattrs[x.Name] = string(x.Value)
		return c.SetXattr(m.ctx, root, fsop.SetXattr{Ino: f.ino, Xattr: x})
	case kind < 65:
		return m.checkListing(c, at.dir)
	}
	return m.checkFile(c, f, window)
}

func (m *modeller) lookUpOrCreate(c *fsclient.Client, at modelName) (*modelFile, error) {
	f := m.files[at]
	found, err := c.Lookup(m.ctx, at.dir, at.name)
	switch {
	case err != nil:
		return nil, err
	case f == nil && found.Ino != 0 || f != nil && found.Ino != f.ino:
		return nil, fmt.Errorf("%v leads to inode %d", at, found.Ino)
	case f != nil:
		return f, nil
	}
	attr, err := c.Create(m.ctx, root, fsop.Create{Dir: at.dir, Name: at.name, Mode: syscall.S_IFREG | 0o644})
	m.files[at] = &modelFile{ino: attr.Ino, xattrs: map[string]string{}, links: 1}
	return m.files[at], err
}

func (m *modeller) changeBytes(c *fsclient.Client, f *modelFile, window, kind int) (err error) {
	open := c.Open(f.ino)
	defer open.Close()
	low := m.random.Uint64N(windowSize)
	high := low + 1 + m.random.Uint64N(windowSize-low)
	switch {
	case kind < 30:
		data := m.noise(int(high - low))
		copy(f.windows[window][low:], data)
		f.size = max(f.size, windowAt[window]+high)
		_, err = open.Write(m.ctx, root, data, windowAt[window]+low)
	case kind < 38:
		f.size = windowAt[m.random.IntN(len(windowAt))] + low
		f.zero(f.size, math.MaxUint64)
		_, err = open.SetAttr(m.ctx, root, fsop.SetAttr{Size: new(f.size)})
	default:
		from, to := windowAt[window]+low*m.random.Uint64N(2), windowAt[window+m.random.IntN(len(windowAt)-window)]+high
		punch := fsop.Allocate{Offset: from, Length: to - from, Zero: true, KeepSize: m.random.IntN(2) == 0}
		if f.zero(from, to); !punch.KeepSize {
			f.size = max(f.size, to)
		}
		_, err = open.Allocate(m.ctx, root, punch)
	}
	return err
}

func (m *modeller) changeName(c *fsclient.Client, f *modelFile, at modelName, kind int) (err error) {
	switch to := m.anyName(); {
	case kind < 2:
		f.links--
		delete(m.files, at)
		err = c.Remove(m.ctx, root, fsop.Remove{Dir: at.dir, Name: at.name})
	case kind < 5:
		if replaced := m.files[to]; replaced != f {
			if replaced != nil {
				replaced.links--
			}
			m.files[to] = f
			delete(m.files, at)
		}
		err = c.Rename(m.ctx, root, fsop.Rename{Dir: at.dir, Name: at.name, NewDir: to.dir, NewName: to.name})
	case m.files[to] == nil:
		m.files[to] = f
		f.links++
		_, err = c.Link(m.ctx, root, fsop.Link{Ino: f.ino, Dir: to.dir, Name: to.name})
	}
	return err
}

func (m *modeller) checkFile(c *fsclient.Client, f *modelFile, window int) error {
	inode, _, err := c.Stat(m.ctx, f.ino)
	if err != nil {
		return err
	} else if inode.Size != f.size || inode.Nlink != f.links {
		return fmt.Errorf("the attributes are %+v, and should have %d bytes and %d links", inode.Attr, f.size, f.links)
	}
	listed, err := c.Xattrs(m.ctx, f.ino)
	xattrs := map[string]string{}
	for _, x := range listed {
		xattrs[x.Name] = string(x.Value)
	}
	if err != nil || !maps.Equal(xattrs, f.xattrs) {
		return errors.Join(fmt.Errorf("inode %d has the wrong extended attributes", f.ino), err)
	}
	open := c.Open(f.ino)
	defer open.Close()
	low := m.random.Uint64N(windowSize) * m.random.Uint64N(2)
	offset, got := windowAt[window]+low, bytes.Repeat([]byte{0xee}, int(windowSize-low))
	want := f.windows[window][low:][:min(windowSize-low, f.size-min(f.size, offset))]
	if n, err := open.Read(m.ctx, got, offset); err != nil || !bytes.Equal(got[:n], want) {
		return errors.Join(fmt.Errorf("inode %d gives %d bytes at %d that are not the %d written", f.ino, n, offset, len(want)), err)
	}
	return nil
}

func (m *modeller) checkListing(c *fsclient.Client, dir ident.Ino) error {
	page, err := c.List(m.ctx, dir, 0, m.random.IntN(2) == 0)
	if err != nil {
		return err
	}
	got, want := map[string]ident.Ino{}, map[string]ident.Ino{}
	for _, entry := range page.Entries {
		got[entry.Name] = entry.Ino
	}
	for at, f := range m.files {
		if at.dir == dir {
			want[at.name] = f.ino
		}
	}
	if !maps.Equal(got, want) {
		return fmt.Errorf("directory %d lists %v, not %v", dir, got, want)
	}
	return nil
}

func (m *modeller) checkAll(c *fsclient.Client) error {
	failures := []error{m.checkListing(c, m.dirs[0]), m.checkListing(c, m.dirs[1])}
	for _, f := range m.files {
		for window := range windowAt {
			failures = append(failures, m.checkFile(c, f, window))
		}
	}
	return errors.Join(failures...)
}

// disturb does one thing to the cluster, and sees it through.
func (w *world) disturb(random *rand.Rand, sound bucket.MemoryOptions) error {
	pause(random, 8*time.Second)
	nodes := w.Names(simcluster.AllNodes)
	node := simcluster.Target(nodes[random.IntN(len(nodes))])
	switch random.IntN(10) {
	case 0, 1, 2:
		return w.Scale(w.ctx, 3+random.IntN(4))
	case 3:
		w.Kill(node)
		pause(random, 6*time.Second)
	case 4:
		w.Pause(node)
		pause(random, 9*time.Second)
		w.Resume(node)
	case 5:
		if o := &sound; random.IntN(2) == 0 {
			o.LateWrites, o.LateBy, o.LostReplies, o.LostRequests, o.Stalls = 0.05, 40*time.Second, 0.03, 0.03, 0.01
		}
		w.Bucket.SetOptions(sound)
		return nil
	case 6:
		return w.Admin().Flush(w.ctx, nil)
	case 7:
		client := simcluster.Target(fmt.Sprint("c", random.IntN(3)))
		w.Cut(client)
		pause(random, 5*time.Second)
		w.Heal(client)
		return nil
	case 8:
		if err := w.Stop(w.ctx); err != nil {
			return err
		}
		if random.IntN(2) == 0 {
			w.Wipe(simcluster.AllNodes)
		}
	case 9:
		// Each of these may come too late, and the nodes are then started again.
		brief, cancel := context.WithTimeout(w.ctx, time.Duration(random.IntN(1500))*time.Millisecond)
		defer cancel()
		_ = w.Admin().Stop(brief, nil)
		for _, wait := range []time.Duration{12 * time.Second, 3 * time.Second} {
			_ = w.Admin().Resume(w.ctx)
			time.Sleep(wait)
		}
	}
	w.Start(simcluster.AllNodes)
	return w.AwaitSettled(w.ctx)
}

// Bytes, holes, links and extended attributes agree with a model through faults, with caches, runs and lease tables so
// small that they keep overflowing, and again from the bucket alone.
func TestModel(t *testing.T) {
	eachModelSeed(t, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 1))
		sound := bucket.MemoryOptions{Seed: seed, MinLatency: 5 * time.Millisecond, MaxLatency: time.Duration(20+random.IntN(300)) * time.Millisecond, PageSize: 7}
		options := simcluster.Options{
			Seed: seed, Nodes: 3 + random.IntN(2), Shards: 1 + random.IntN(4), FlushAfter: time.Duration(1+random.IntN(4)) * time.Second,
			RunBytes: 8 << 10 << random.IntN(4), MetadataBytes: 8 << 10 << random.IntN(6), MaxLeases: 32 << random.IntN(5),
			CacheBytes: 1 << 20 << random.IntN(5), ForwarderShare: 1, Bucket: &sound,
		}
		simulate(t, options, func(w *world) {
			clients, steps := w.clients(3), []func() error{func() error { return w.disturb(random, sound) }}
			var modellers []*modeller
			for i := range uint64(3) {
				m := &modeller{
					ctx: w.ctx, random: rand.New(rand.NewPCG(seed, 7+i)), clients: clients, files: map[modelName]*modelFile{},
					dirs: [2]ident.Ino{w.mkdir(ident.Root, fmt.Sprint(i, "a")), w.mkdir(ident.Root, fmt.Sprint(i, "b"))},
				}
				modellers, steps = append(modellers, m), append(steps, m.step)
			}
			w.repeatAll(steps...)
			w.Bucket.SetOptions(sound)
			time.Sleep(45 * time.Second) // for the late writes
			w.expectHarm()
			w.restart(func() {})
			for _, m := range modellers {
				w.must(m.checkAll(w.c))
			}
		})
	})
}
