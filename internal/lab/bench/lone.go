package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/lab/bench/lone"
	"github.com/shoal-fs/shoal/internal/lab/bench/report"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

const pingTimeout = 10 * time.Second

// floorFlags say how to time the bare operations of a change.
type floorFlags struct {
	site siteFlags
	disk string
}

type loneFlags struct {
	floorFlags
	rounds int
	json   string
}

// loneFile is the JSON file of a run.
type loneFile struct {
	Version int    `json:"version"`
	Passed  bool   `json:"passed"`
	Setting string `json:"setting"`
	*lone.Result
}

func loneCommand() *cobra.Command {
	f := &loneFlags{}
	command := &cobra.Command{
		Use: "lone", Short: "Time single changes through a mount, beside the least that they could take",
		Args: cobra.NoArgs, RunE: interruptible(f.run),
		Example: `  shoal bench lone --zone-round-trip 1ms --local-round-trip 200us
  shoal bench lone --mount /mnt/a,/mnt/b --addr store0:7460 --admin-credential admin.pem --zone a --disk /journal`,
	}
	flags := command.Flags()
	flags.SortFlags = false
	f.site.register(flags)
	f.registerFloor(flags)
	flags.IntVar(&f.rounds, "rounds", 25, "how often each call is made in each of 24 folders")
	flags.StringVar(&f.json, "json", "", "save the figures in this `file`")
	return command
}

// registerFloor follows the site's register.
func (f *floorFlags) registerFloor(flags *pflag.FlagSet) {
	flags.Lookup("zone").Usage = "the `zone` of the first mount (default: as a local cluster has it)"
	flags.StringVar(&f.disk, "disk", "", "time syncs in this `folder`, on a disk like a journal's (default: a local cluster's own)")
}

// floor returns the least that a durable write through the first mount could take, or zero if the site does not show it.
func (f *floorFlags) floor(ctx context.Context, s *site) (_ time.Duration, err error) {
	if s.watcher == nil || s.clients > 0 || f.journalDisk(s) == "" {
		return 0, nil
	}
	var options lone.Options
	hangUp, err := f.addCluster(ctx, s, &options)
	if err != nil {
		return 0, err
	}
	defer hangUp()
	sync, end, err := lone.Sync(f.journalDisk(s))
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, end()) }()
	return lone.Floor(ctx, append(options.Bare, sync))
}

// journalDisk returns a folder in which to time syncs, or "".
func (f *floorFlags) journalDisk(s *site) string {
	if f.disk == "" && s.local != nil {
		return s.local.Dir()
	}
	return f.disk
}

func (f *loneFlags) run(ctx context.Context, command *cobra.Command, console *console) error {
	if err := cmp.Or(f.site.check(command.Flags()), checkOutputs(f.json)); err != nil {
		return err
	} else if f.rounds < 1 {
		return errors.New("--rounds must be at least 1")
	}
	return f.site.visit(ctx, console, func(s *site) (err error) {
		if s.clients > 0 {
			return errors.New("this workload needs a mount")
		}
		views, err := s.views(ctx, 0)
		if err != nil {
			return err
		}
		options := lone.Options{
			Writer: views[0], Reader: views[len(views)-1], Tree: newTreeName("lone"), Seed: newSeed(), Rounds: f.rounds,
			Owner: func(string) (lone.Place, error) { return lone.Unknown, nil },
		}
		if s.watcher != nil {
			hangUp, err := f.addCluster(ctx, s, &options)
			if err != nil {
				return err
			}
			defer hangUp()
		}
		for _, start := range f.ownMachine(s) {
			bare, end, failure := start()
			if failure != nil {
				return failure
			}
			defer func() { err = errors.Join(err, end()) }()
			options.Bare = append(options.Bare, bare)
		}
		if err := makeTree(ctx, views, options.Tree); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, s.removeTree(ctx, console, views[0], options.Tree)) }()
		console.step("Timing %d rounds", f.rounds)
		result, err := lone.Run(ctx, options)
		if err != nil {
			return err
		}
		file := loneFile{Version: 1, Passed: result.Verdict.Count() == 0, Setting: fmt.Sprintf("1 of %d %s; %s", len(views), s.via(), s.machine()), Result: result}
		fmt.Fprint(command.OutOrStdout(), "\n", report.LoneText(file.Setting, result))
		return errors.Join(result.Verdict.Err(), saveJSON(command.OutOrStdout(), f.json, file))
	})
}

// ownMachine lists the bare operations that this machine can time by itself.
func (f *loneFlags) ownMachine(s *site) (starts []func() (lone.Bare, func() error, error)) {
	if disk := f.journalDisk(s); disk != "" {
		starts = append(starts, func() (lone.Bare, func() error, error) { return lone.Sync(disk) })
	}
	if fusedev.Available() == nil {
		starts = append(starts, lone.FUSECall)
	}
	return starts
}

// addCluster has a run find the owners, and time a round trip to each node from where the first mount is.
func (f *floorFlags) addCluster(ctx context.Context, s *site, options *lone.Options) (hangUp func(), _ error) {
	var zone ident.Zone
	var network wire.Network = wire.TCP{}
	credentialFile := f.site.adminCredential
	if s.local != nil {
		credentialFile = s.local.CredentialFile(creds.Admin)
		if number := slices.Index(s.local.Mounts(), s.mountPoints[0]); number >= 0 {
			zone, network = s.local.MountPlace(number, s.hardware)
		}
	}
	if len(f.site.zones) > 0 {
		zone = ident.Zone(f.site.zones[0])
	}
	placeOf := func(node *config.Node) lone.Place {
		switch {
		case zone == "" || node == nil:
			return lone.Unknown
		case node.Zone == zone:
			return lone.SameZone
		}
		return lone.OtherZone
	}
	cluster, err := s.watcher.cluster.Config(ctx)
	if err != nil {
		return nil, err
	}
	options.Owner = func(name string) (lone.Place, error) {
		info, err := os.Lstat(filepath.Join(s.mountPoints[0], name))
		if err != nil {
			return lone.Unknown, err
		}
		shard := int(ident.Ino(info.Sys().(*syscall.Stat_t).Ino).Shard())
		if shard >= len(cluster.Shards) || cluster.Shards[shard].Newest() == nil {
			return lone.Unknown, errors.New("the cluster does not serve it")
		}
		return placeOf(cluster.NodeByBoot(cluster.Shards[shard].Newest().Owner)), nil
	}
	credential, err := creds.Load(credentialFile)
	if err != nil {
		return nil, err
	}
	calls := wire.NewClient(wire.ClientOptions{Network: network, Credential: credential})
	for _, node := range cluster.BySeniority() {
		options.Bare = append(options.Bare, lone.Bare{Name: "round trip to " + string(node.Name), Place: placeOf(&node), Do: func() error {
			ctx, cancel := context.WithTimeout(ctx, pingTimeout)
			defer cancel()
			return route.Ping(ctx, calls, node.Addr)
		}})
	}
	return calls.Close, nil
}
