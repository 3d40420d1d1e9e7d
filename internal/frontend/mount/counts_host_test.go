package mount_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/journal"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// Calls are counted by a host: one process with two real mounts, and three real nodes on a network and disks in memory.
// Nothing there takes time, so a call's work is over, its background included, when no goroutine can run.

// hostVariable names the folder of the host's mount points.
const hostVariable = "SHOAL_TEST_COUNTING_HOST"

// cost is the work behind a call.
type cost struct {
	Requests   int // from the kernel, for the caller
	RoundTrips int // from the mount to owners and caches, without retries, hedges and the leases' own messages
	Commits    int // records in the shards' logs
	Syncs      int // on the three journals together, without the probes of their disks
	Fetched    int // bytes of files
}

func (c cost) String() string {
	return fmt.Sprintf("cost{%d, %d, %d, %d, %d}", c.Requests, c.RoundTrips, c.Commits, c.Syncs, c.Fetched)
}

// reading is the work since the last reading.
type reading struct {
	Cost     cost
	Requests []string // in their order
}

// What a meter asks of its host.
const (
	askSettle = "settle"
	askRead   = "read"
	askWatch  = "watch"
)

// meter is a test's end of a host. Its own folder is on a mount that gives no timeouts, so that the kernel always asks.
type meter struct {
	folder
	caching folder // the same folder, on a mount that lets the kernel cache as usual
	asks    *json.Encoder
	answers *json.Decoder
	// ignoresSyncs makes each reading's count of them zero.
	ignoresSyncs bool
}

func newMeter(t *testing.T) *meter { return newMeterOn(t, 1) }

// newMeterOn runs the test again as the host. In that process it never returns, and runs the stages before it mounts.
func newMeterOn(t *testing.T, shards int, stages ...func(*simcluster.Cluster)) *meter {
	devtest.NeedFUSE(t)
	if dir := os.Getenv(hostVariable); dir != "" {
		if err := serveHost(dir, shards, stages, os.NewFile(3, "answers")); err != nil {
			fmt.Fprintln(os.Stderr, "the counting host:", err)
			os.Exit(1)
		}
		os.Exit(0)
	}
	t.Parallel()
	dir := t.TempDir()
	answers, hostsEnd, err := os.Pipe()
	must(t, err)
	process := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	process.Env = append(os.Environ(), hostVariable+"="+dir, "GORACE=atexit_sleep_ms=0")
	process.Stderr, process.ExtraFiles = os.Stderr, []*os.File{hostsEnd}
	asks, err := process.StdinPipe()
	must(t, errors.Join(err, process.Start(), hostsEnd.Close()))
	t.Cleanup(func() { must(t, errors.Join(asks.Close(), process.Wait(), answers.Close())) })
	m := &meter{
		folder: folder{t: t, root: filepath.Join(dir, "asking")}, caching: folder{t: t, root: filepath.Join(dir, "caching")},
		asks: json.NewEncoder(asks), answers: json.NewDecoder(answers),
	}
	m.read()
	return m
}

func (m *meter) ask(what string) (answer reading) {
	m.t.Helper()
	must(m.t, m.asks.Encode(what))
	if must(m.t, m.answers.Decode(&answer)); m.ignoresSyncs {
		answer.Cost.Syncs = 0
	}
	return answer
}

// settle waits for the work of the calls so far, so that it shares no batch with that of the next.
func (m *meter) settle() { m.ask(askSettle) }

// read settles, and returns the work since the last read.
func (m *meter) read() reading { return m.ask(askRead) }

type host struct {
	taps    []mount.Tap
	clients []*fsclient.Client // of the mounts
	// marker changes a folder of its own on each shard, whose version is then that log's position.
	marker *fsclient.Client
	marked []ident.Ino
	// These are the totals at the last reading.
	position            ident.Pos
	roundTrips, fetched uint64
	stacks              [4 << 20]byte // for settle

	mu       sync.Mutex // guards the rest
	requests []string
	syncs    int
}

// serveHost answers a meter until its standard input ends.
func serveHost(dir string, shards int, stages []func(*simcluster.Cluster), answers io.Writer) (err error) {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	defer volume.RuleProofFollows.Omit()() // No answer waits for that sync, which comes at a time of its own.
	defer journal.RuleNoteCommits.Omit()() // Nor does any for this one.
	c, err := simcluster.Up(ctx, simcluster.Options{
		Shards: shards, JournalBytes: 512 << 20, CacheBytes: 128 << 20, FlushAfter: time.Hour, Bucket: &bucket.MemoryOptions{},
	})
	if err != nil {
		return err
	}
	c.Net.SetDelay(0, 0)
	h := &host{}
	c.Watch(func(step simcluster.Step) {
		if step.Kind == simcluster.DiskSynced {
			h.note(func() { h.syncs++ })
		}
	})
	if h.marker, err = c.Client(ctx, "marker", ""); err != nil {
		return err
	}
	for shard := range ident.Shard(shards) {
		op := fsop.Create{Dir: ident.Root, Name: fmt.Sprint("marker", shard), Mode: unix.S_IFDIR, Beside: ident.NewIno(shard, 0)}
		marked, err := h.marker.Create(ctx, fsop.User{}, op)
		if h.marked = append(h.marked, marked.Ino); err != nil {
			return err
		}
	}

	for _, stage := range stages {
		stage(c)
	}
	mount.StopWatches()
	taps := mount.TapMounts(func(op fusedev.Opcode) { h.note(func() { h.requests = append(h.requests, op.String()) }) })
	ended := make(chan error)
	defer func() {
		stop()
		for range h.taps {
			err = errors.Join(err, <-ended)
		}
	}()
	for _, name := range []string{"asking", "caching"} {
		options := mount.Options{
			Dir: filepath.Join(dir, name), Dialed: func(client *fsclient.Client) { h.clients = append(h.clients, client) },
			Client: fsclient.Options{Addrs: c.Addrs(), Credential: c.Credential(creds.Client), Network: c.Net.Host(name)},
		}
		if err := os.Mkdir(options.Dir, 0o755); err != nil {
			return err
		}
		go func() { ended <- mount.Serve(ctx, options) }()
		select {
		case tap := <-taps:
			h.taps = append(h.taps, tap)
		case err := <-ended:
			return err
		}
	}
	h.taps[0].GiveNoTimeouts()
	return h.answer(ctx, json.NewDecoder(os.Stdin), json.NewEncoder(answers))
}

func (h *host) note(change func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change()
}

func (h *host) answer(ctx context.Context, asks *json.Decoder, answers *json.Encoder) error {
	for ask := ""; asks.Decode(&ask) == nil; {
		var answer reading
		err := h.settle(ctx)
		for _, client := range h.clients {
			client.FlushCloses(ctx)
		}
		err = errors.Join(err, h.settle(ctx))
		if err == nil && ask == askRead {
			answer, err = h.read(ctx)
		} else if ask == askWatch {
			h.taps[0].WatchOnce()
		}
		if err != nil {
			return err
		}
		if err := answers.Encode(answer); err != nil {
			return err
		}
	}
	return nil
}

func (h *host) read(ctx context.Context) (r reading, _ error) {
	var roundTrips, fetched uint64
	for _, client := range h.clients {
		stats := client.Stats()
		roundTrips, fetched = roundTrips+stats.Requests+stats.Fetches, fetched+stats.FetchedBytes
	}
	h.note(func() { r.Requests, r.Cost.Syncs, h.requests = h.requests, h.syncs, nil })
	var position ident.Pos // of all logs together
	for _, ino := range h.marked {
		marked, err := h.marker.SetAttr(ctx, fsop.User{}, fsop.SetAttr{Ino: ino, MtimeNow: true})
		if err := errors.Join(err, h.settle(ctx)); err != nil {
			return r, err
		}
		position += marked.Version
	}
	h.note(func() { h.syncs = 0 }) // They were the marker's.
	r.Cost.Requests, r.Cost.Commits = len(r.Requests), int(position-h.position)-len(h.marked)
	r.Cost.RoundTrips, r.Cost.Fetched = int(roundTrips-h.roundTrips), int(fetched-h.fetched)
	h.position, h.roundTrips, h.fetched = position, roundTrips, fetched
	return r, nil
}

// blocked matches the head of a goroutine's stack if only an event from outside, or a timer, can wake it while no other runs.
var blocked = regexp.MustCompile(`^goroutine \d+ [^\[]*\[(select|chan |sleep|sync\.Cond|sync\.WaitGroup|syscall|IO wait)`)

// settle returns once, at one instant, every other goroutine is blocked and none is handling a request.
func (h *host) settle(ctx context.Context) error {
	for _, tap := range h.taps {
		if err := tap.AwaitQueued(ctx); err != nil {
			return err
		}
	}
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		size, busy := runtime.Stack(h.stacks[:], true), ""
		if size == len(h.stacks) {
			return errors.New("the goroutines' stacks do not fit their buffer")
		}
		for _, stack := range strings.Split(string(h.stacks[:size]), "\n\n")[1:] { // The first is this one.
			if !blocked.MatchString(stack) || strings.Contains(stack, "mount.Tap.Handle(") {
				busy = stack
			}
		}
		if busy == "" {
			return nil
		} else if time.Since(began) > time.Minute {
			return fmt.Errorf("still at work after a minute: %s", busy)
		}
	}
}
