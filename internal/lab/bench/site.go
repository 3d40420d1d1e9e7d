package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

// defaultClients stand in for mounts where there are none.
const defaultClients = 8

// siteFlags say where a workload runs.
type siteFlags struct {
	mountPoints     []string
	sync            bool
	clients         int
	clientCache     byteSize
	dir             string
	addrs           []string
	credential      string
	adminCredential string
	zones           []string
	nodes, mounts   int
	hardware        devcluster.Hardware
	cluster         devcluster.Options // further settings of a cluster to start
}

func (f *siteFlags) register(flags *pflag.FlagSet) {
	flags.StringSliceVar(&f.mountPoints, "mount", nil, "run on these `folders`, which all show the same tree, of any file system")
	// --sync makes another file system promise what Shoal does for each write. It gains no speed, and is off because renderers do not ask for it.
	// Turn it on to compare like with like: journal/figures-of-0.4.0.md has MooseFS's figures both ways. See journal/write-path.md.
	flags.BoolVar(&f.sync, "sync", false, "on mounts, open every file for writing with O_SYNC")
	flags.IntVar(&f.clients, "clients", 0, "run on this many Go clients, instead of mounts")
	flags.Var(&f.clientCache, "client-cache", "each Go client's cache (default: a share of a quarter of the memory)")
	flags.StringVar(&f.dir, "dir", "", "use the local cluster in this `folder`")
	flags.StringSliceVar(&f.addrs, "addr", nil, "use the cluster that has nodes at these `addresses`")
	flags.StringVar(&f.credential, "credential", "", "the Go clients' credential `file`, with --addr")
	flags.StringVar(&f.adminCredential, "admin-credential", "", "an admin's credential `file`, with --addr, to follow the cluster's status")
	flags.StringSliceVar(&f.zones, "zone", nil, "the `zones` that Go clients are dealt to (default: those of a local cluster)")
	flags.IntVar(&f.nodes, "nodes", 6, "nodes of the cluster to start, if none is named")
	flags.IntVar(&f.mounts, "mounts", 4, "mounts of the cluster to start, if none is named")
	flags.DurationVar(&f.hardware.ZoneRoundTrip, "zone-round-trip", 0, "in the cluster to start, the delay added between zones")
	flags.DurationVar(&f.hardware.LocalRoundTrip, "local-round-trip", 0, "in the cluster to start, the delay added within a zone")
	flags.Var((*byteSize)(&f.hardware.LinkSpeed), "link-speed", "in the cluster to start, what each node and mount can send, and receive, in a second")
	flags.Var((*byteSize)(&f.hardware.DiskSpeed), "disk-speed", "in the cluster to start, what each journal can write in a second")
}

// startsCluster reports whether no cluster is named.
func (f *siteFlags) startsCluster() bool {
	return f.dir == "" && len(f.addrs) == 0 && len(f.mountPoints) == 0
}

func (f *siteFlags) check(flags *pflag.FlagSet) error {
	switch {
	case f.dir != "" && len(f.addrs) > 0:
		return errors.New("--dir and --addr each name a cluster: give one")
	case flags.Changed("clients") && len(f.mountPoints) > 0:
		return errors.New("a run uses either --mount or --clients: give one")
	case flags.Changed("clients") && f.clients < 1 || f.mounts < 1:
		return errors.New("--clients and --mounts must be at least 1")
	case len(f.addrs) == 0 && f.credential+f.adminCredential != "":
		return errors.New("a credential needs --addr, to say which cluster it is for")
	case len(f.addrs) > 0 && len(f.mountPoints) == 0 && f.credential == "":
		return errors.New("Go clients need --credential") //nolint:staticcheck // Go is a name
	case !f.startsCluster() && (flags.Changed("nodes") || flags.Changed("mounts")):
		return errors.New("--nodes and --mounts describe a cluster to start, so they cannot go with --mount, --dir or --addr")
	case !f.startsCluster() && f.hardware != devcluster.Hardware{}:
		return errors.New("round trips and speeds describe a cluster to start: give them to `shoal dev up` for one that is named")
	case f.nodes < 3:
		return errors.New("--nodes must be at least 3, one for each zone")
	}
	return nil
}

// site is the place of a run: either mount points or a number of clients, and the cluster behind them if it is known.
type site struct {
	mountPoints []string
	sync        bool
	clients     int
	dialer      dialer              // has no addresses without a cluster and a client's credential
	local       *devcluster.Cluster // nil unless the cluster is a local one
	temporary   bool                // the cluster goes when the run ends
	watcher     *watcher            // nil if the cluster's status cannot be had
	hardware    devcluster.Hardware // what a local cluster pretends to run on
	notes       []string
	removed     atomic.Int64 // It counts the calls of removeTree.
}

// visit opens the site, and always leaves it tidy after run. The logs of a temporary cluster outlive a failure.
func (f *siteFlags) visit(ctx context.Context, console *console, run func(*site) error) (err error) {
	s := &site{
		mountPoints: f.mountPoints, sync: f.sync, clients: f.clients, temporary: f.startsCluster(),
		dialer: dialer{Addrs: f.addrs, CredentialFile: f.credential, Zones: f.zones, CacheBytes: int64(f.clientCache)},
	}
	if s.temporary {
		var dir string
		if dir, err = os.MkdirTemp("", "shoal-bench-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, discardCluster(console, dir, err != nil && ctx.Err() == nil)) }()
		s.local, err = f.startCluster(ctx, console, s, dir)
	} else if f.dir != "" {
		s.local, err = devcluster.Open(f.dir)
	}
	if err != nil {
		return err
	}
	if s.local != nil {
		options, err := devcluster.Remembered(s.local.Dir())
		if err != nil {
			return err
		}
		s.hardware = *options.Hardware
		s.dialer.Addrs, s.dialer.CredentialFile = s.local.Addrs(), s.local.CredentialFile(creds.Client)
		if len(s.dialer.Zones) == 0 {
			s.dialer.Zones = []string{"a", "b", "c"}
		}
		if s.clients == 0 && len(s.mountPoints) == 0 {
			s.mountPoints = s.local.Mounts()
		}
	}
	if s.local != nil || f.adminCredential != "" {
		if s.watcher, err = newWatcher(ctx, s.local, f.addrs, f.adminCredential); err != nil {
			return err
		}
		defer s.watcher.close()
	}
	if len(s.mountPoints) == 0 && s.clients == 0 {
		s.clients = defaultClients
	}
	if s.dialer.CacheBytes == 0 {
		s.dialer.CacheBytes = min(max(memory()/4/int64(max(s.clients, 1)), 4<<20), 512<<20)
	}
	return s.unlessStuck(ctx, run)
}

func (f *siteFlags) startCluster(ctx context.Context, console *console, s *site, dir string) (*devcluster.Cluster, error) {
	options := f.cluster
	options.Dir, options.Nodes, options.Progress = dir, f.nodes, console.progress
	options.Hardware = &f.hardware
	if f.clients == 0 {
		if err := fusedev.Available(); err != nil {
			s.notes = append(s.notes, fmt.Sprintf("FUSE is not available (%v), so this run uses the Go client.", err))
			console.step("%s", s.notes[0])
		} else {
			options.Mounts = f.mounts
		}
	}
	console.step("Starting %d nodes and %d mounts in %s", options.Nodes, options.Mounts, dir)
	return devcluster.Up(ctx, options)
}

func discardCluster(console *console, dir string, keepLogs bool) error {
	console.step("Removing the cluster")
	// If it cannot be opened, it never came as far as starting a process.
	if cluster, err := devcluster.Open(dir); err == nil {
		if err := cluster.Abort(); err != nil {
			return fmt.Errorf("stopping the cluster in %s: %w", dir, err)
		}
	}
	if keepLogs && os.Rename(filepath.Join(dir, "logs"), dir+"-logs") == nil {
		console.step("Its logs are in %s-logs", dir)
	}
	return os.RemoveAll(dir)
}

// machine describes this one, and what a local cluster adds to it.
func (s *site) machine() string {
	text, h := describeMachine(), s.hardware
	if h.ZoneRoundTrip+h.LocalRoundTrip > 0 {
		text += fmt.Sprintf(", with %v added between zones and %v within one", h.ZoneRoundTrip, h.LocalRoundTrip)
	}
	if h.LinkSpeed > 0 {
		text += fmt.Sprintf(", links of %s/s", humanize.Bytes(uint64(h.LinkSpeed)))
	}
	if h.DiskSpeed > 0 {
		text += fmt.Sprintf(", journals of %s/s", humanize.Bytes(uint64(h.DiskSpeed)))
	}
	return text
}

func (s *site) via() string {
	if s.clients > 0 {
		return "Go clients"
	}
	if s.sync {
		return "mounts with O_SYNC"
	}
	return "mounts"
}

// freeDisk is the room for the run's data, as far as this machine can tell.
func (s *site) freeDisk() (int64, error) {
	switch {
	case s.local != nil:
		return freeDisk(s.local.Dir())
	case len(s.mountPoints) > 0:
		return freeDisk(s.mountPoints[0])
	}
	return math.MaxInt64, nil
}

// views opens the mounts, or up to most clients.
func (s *site) views(ctx context.Context, most int) ([]target.FS, error) {
	if s.clients > 0 {
		return s.dialer.dial(ctx, min(s.clients, most))
	}
	for _, point := range s.mountPoints {
		if info, err := os.Stat(point); err != nil {
			return nil, fmt.Errorf("--mount: %w", err)
		} else if !info.IsDir() {
			return nil, fmt.Errorf("--mount: %s is not a folder", point)
		}
	}
	return mountViews(s.mountPoints, s.sync), nil
}

func mountViews(points []string, sync bool) []target.FS {
	if sync {
		return target.Synced(target.Mounts(points))
	}
	return target.Mounts(points)
}

// auditor returns a dialer for the audit's fresh client, if a client would see the same tree as the targets do.
func (s *site) auditor() dialer {
	if s.clients > 0 || s.local != nil && slices.Equal(s.mountPoints, s.local.Mounts()) {
		return s.dialer
	}
	return dialer{}
}

// makeTree makes a run's folder, and proves that all the targets show it.
func makeTree(ctx context.Context, targets []target.FS, tree string) error {
	var judge referee.Referee
	judge.MakeDirs(ctx, targets[:1], ".", []string{tree})
	if err := judge.Err(ctx); err != nil {
		return fmt.Errorf("making a new folder for the run: %w", err)
	}
	judge.Each(ctx, targets, 1, len(targets), func(i int, view referee.Tree) {
		if _, found, ok := view.On(targets[i]).Probe(tree); ok && !found {
			judge.Fail(referee.Lost, "%v does not show %s, which was made through %v", targets[i], tree, targets[0])
		}
	})
	if err := judge.Err(ctx); err != nil {
		return errors.Join(fmt.Errorf("the mounts must all show one tree: %w", err), targets[0].Remove(tree))
	}
	return nil
}

// removeTree removes a run's folder, even after an interrupt, unless the whole cluster is about to go.
func (s *site) removeTree(ctx context.Context, console *console, view target.FS, tree string) error {
	if s.temporary {
		return nil
	}
	console.step("Removing %s", tree)
	if err := referee.RemoveAll(context.WithoutCancel(ctx), countingRemovals{view, &s.removed}, tree); err != nil {
		return fmt.Errorf("removing %s: %w", tree, err)
	}
	return nil
}
