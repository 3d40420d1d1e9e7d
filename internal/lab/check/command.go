// Package check is `shoal check`: it puts real processes under load and faults, and judges all that their clients saw.
// The load and the judge are packages workload and history, which also run under virtual time.
package check

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/lab/check/readpaths"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

const starterFlag = "starter"

// settings are the command's flags.
type settings struct {
	seed     uint64
	trials   int // zero for each scenario's own number
	duration time.Duration
	excused  time.Duration
	clients  int
	folder   string
	previous string // the program of the previous release
	json     bool
	// These make the process a helper of a parent check.
	starter, caller, box, job bool

	cluster devcluster.Options // of the check's own clusters
	given   access             // to somebody else's
	dir     string
}

// Command returns `shoal check`.
func Command() *cobra.Command { return command(devcluster.Options{JournalSize: 256 << 20}) }

func command(cluster devcluster.Options) *cobra.Command {
	s := settings{cluster: cluster}
	cmd := &cobra.Command{
		Use:   "check SCENARIO...",
		Short: "Check the promises under load and faults",
		Long: `Runs mounts and Go clients against real processes, and records every call. A scenario passes if each file and
directory is linearizable, a fresh client reads back every acknowledged byte, no call fails, none waits over 10 s while
the faults allow service, and its own goals are met. A failure leaves the history, pictures of it and the logs.

Each scenario but watch starts a local cluster of its own.

Scenarios:
` + catalogue(),
		Example: `  shoal check chaos --duration 5m
  shoal check node-kill zone-cut --trials 20 --json
  shoal check upgrade-night --from /opt/shoal-0.6.0/shoal
  shoal check watch --dir /tmp/demo
  shoal check watch --mount /mnt/a,/mnt/b --addr store1:7460 --credential client.pem`,
		RunE: s.run,
	}
	flags := cmd.Flags()
	flags.Uint64Var(&s.seed, "seed", 0, "decides the load and the faults (default: a new one)")
	flags.IntVar(&s.trials, "trials", 0, "how often a scenario repeats its fault (default: its own number)")
	flags.DurationVar(&s.duration, "duration", time.Minute, "how long chaos, gray, every-way, remounts, soak and watch run")
	flags.DurationVar(&s.excused, "excuse", 0, "let calls wait for this long at the start of watch, for faults that rule service out")
	flags.IntVar(&s.clients, "clients", 3, "how many Go clients make load")
	flags.StringVar(&s.folder, "folder", os.TempDir(), "the `folder` for the clusters, and for the evidence of a failure")
	flags.StringVar(&s.previous, "from", "", "the `program` of the previous release, for the upgrades")
	flags.BoolVar(&s.json, "json", false, "print one line of JSON for each scenario")
	flags.IntVar(&s.cluster.Nodes, "nodes", 6, "the nodes of each cluster")
	flags.IntVar(&s.cluster.Mounts, "mounts", 2, "the mounts of each cluster")
	flags.IntVar(&s.cluster.Shards, "shards", 0, "the shards of each cluster (default: as for format)")
	flags.StringVar(&s.dir, "dir", "", "watch the local cluster in this `folder`")
	flags.StringSliceVar(&s.given.mounts, "mount", nil, "watch through these mount `points`")
	flags.StringSliceVar(&s.given.addrs, "addr", nil, "watch through Go clients of the nodes at `host:port`")
	flags.StringVar(&s.given.credential, "credential", "", "the `file` of a client credential, with --addr")
	flags.BoolVar(&s.starter, starterFlag, false, "only start the processes that the parent check asks for")
	flags.BoolVar(&s.caller, callerFlag, false, "only make the system calls that the parent check asks for")
	flags.BoolVar(&s.box, boxFlag, false, "only mount /proc, and become the command that follows")
	flags.BoolVar(&s.job, jobFlag, false, "only be a job that the parent check kills")
	for _, name := range []string{starterFlag, callerFlag, boxFlag, jobFlag} {
		flags.Lookup(name).Hidden = true
	}
	cmd.MarkFlagsRequiredTogether("addr", "credential")
	cmd.MarkFlagsMutuallyExclusive("dir", "addr")
	cmd.MarkFlagsMutuallyExclusive("dir", "mount")
	return cmd
}

func (s *settings) run(cmd *cobra.Command, names []string) error {
	switch {
	case s.starter:
		return devcluster.ServeStarts()
	case s.caller:
		return readpaths.Serve()
	case s.job:
		return serveJob(names)
	case s.box:
		return enterBox(names)
	}
	chosen, err := s.choose(names)
	if err != nil {
		return fmt.Errorf("%w: see `%s --help`", err, cmd.CommandPath())
	}
	if s.dir != "" {
		local, err := devcluster.OpenRunning(s.dir)
		if err != nil {
			return err
		}
		s.given = accessTo(local)
	}
	if s.seed == 0 {
		s.seed = 1 + rand.Uint64N(1e9)
	}
	var failed []string
	for _, scenario := range chosen {
		result, err := s.play(cmd.Context(), scenario, cmd.ErrOrStderr())
		if err != nil {
			return fmt.Errorf("%s could not run: %w", scenario.name, err)
		}
		if !s.json {
			result.print(cmd.OutOrStdout())
		} else if err := json.NewEncoder(cmd.OutOrStdout()).Encode(result); err != nil {
			return err
		}
		if !result.Passed {
			failed = append(failed, scenario.name)
		}
	}
	if len(failed) > 0 {
		return fmt.Errorf("%s failed: see the evidence", strings.Join(failed, ", "))
	}
	return nil
}

func (s *settings) choose(names []string) (chosen []scenario, _ error) {
	for _, name := range names {
		before := len(chosen)
		for _, scenario := range scenarios {
			canRun := (!scenario.needsRoot || os.Geteuid() == 0) && (!scenario.needsPrevious || s.previous != "")
			if name == scenario.name || name == all && scenario.name != watch && canRun {
				chosen = append(chosen, scenario)
			}
		}
		if len(chosen) == before {
			return nil, fmt.Errorf("there is no scenario %q", name)
		}
	}
	isGiven := s.dir != "" || len(s.given.mounts)+len(s.given.addrs) > 0
	switch {
	case len(chosen) == 0:
		return nil, errors.New("name a scenario, or all")
	case s.trials < 0 || s.duration <= 0 || s.clients < 1:
		return nil, errors.New("--trials, --duration and --clients must be above zero")
	case s.excused < 0 || s.excused >= s.duration || s.excused > 0 && !isGiven:
		return nil, errors.New("--excuse is only for watch, and must be shorter than --duration")
	case isGiven && slices.ContainsFunc(chosen, func(c scenario) bool { return c.name != watch }):
		return nil, errors.New("only watch takes --dir, --mount or --addr, since the other scenarios would damage that cluster")
	case !isGiven && slices.Contains(names, watch):
		return nil, errors.New("watch needs --dir, --mount or --addr")
	case s.cluster.Nodes < 2*len(zones) && slices.ContainsFunc(chosen, func(c scenario) bool { return c.name == hardCasesName }):
		return nil, errors.New(hardCasesName + " needs --nodes of at least 6")
	case s.cluster.Mounts < 1 && slices.ContainsFunc(chosen, func(c scenario) bool { return c.needsMount }):
		return nil, errors.New("the scenarios that fail a mount need --mounts of at least 1")
	case s.previous == "" && slices.ContainsFunc(chosen, func(c scenario) bool { return c.needsPrevious }):
		return nil, errors.New("an upgrade needs --from, with the program of the previous release")
	case os.Geteuid() != 0 && slices.ContainsFunc(chosen, func(c scenario) bool { return c.needsRoot }):
		return nil, errors.New(everyWayName + " needs root, to act as other users and to make namespaces")
	}
	return chosen, nil
}

// access is the ways into a cluster.
type access struct {
	mounts, addrs []string
	credential    string
}

func accessTo(cluster *devcluster.Cluster) access {
	return access{mounts: append(cluster.Mounts(), cluster.OfficeMounts()...), addrs: cluster.Addrs(), credential: cluster.CredentialFile(creds.Client)}
}
