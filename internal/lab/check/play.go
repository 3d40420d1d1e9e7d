package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/check/view"
	"github.com/shoal-fs/shoal/internal/lab/check/workload"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

const (
	// ledgerDirs leaves little chance that a node owns none of the ledger's shards.
	ledgerDirs   = 48
	auditTimeout = 5 * time.Minute
)

// play runs a scenario. An error means that it reached no verdict.
func (s *settings) play(ctx context.Context, scenario scenario, progress io.Writer) (_ *result, err error) {
	folder, err := os.MkdirTemp(s.folder, "shoal-check-"+scenario.name+"-")
	if err != nil {
		return nil, err
	}
	r := &rig{
		settings: s, access: s.given, evidence: folder, progress: progress,
		random: rand.New(rand.NewPCG(s.seed, 0)), members: map[string]*member{},
		result: &result{Scenario: scenario.name, Seed: s.seed, Timings: []*timing{}, Counts: map[string]int64{}},
	}
	defer func() {
		if halted := r.halt(); halted != nil {
			err = errors.Join(err, halted)
		} else if r.result.Evidence == "" {
			err = errors.Join(err, os.RemoveAll(folder))
		}
	}()
	r.life, r.endLife = context.WithCancel(ctx)
	r.ctx, r.abort = context.WithCancelCause(ctx)
	defer r.abort(nil)
	if err := r.start(scenario); err != nil {
		return nil, err
	}
	trials := 1
	if scenario.trials > 0 {
		trials = cmp.Or(s.trials, scenario.trials)
	}
	for number := range trials {
		if r.sleep(warmUp + r.upTo(warmUp)); r.ctx.Err() != nil {
			break
		}
		scenario.trial(r, number)
		r.settle()
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return r.result, r.judge()
}

func (r *rig) start(scenario scenario) (err error) {
	r.root = fmt.Sprintf("check-%08x", rand.Uint32())
	options, load := r.settings.cluster, workload.Options{Seed: r.seed, Root: r.root, LedgerDirs: ledgerDirs, Marks: true}
	if scenario.tune != nil {
		scenario.tune(r.settings, &options, &load)
	}
	if scenario.name != watch {
		options.Dir, options.DieWithCaller = filepath.Join(r.evidence, "cluster"), true
		if r.cluster, err = devcluster.Up(r.ctx, options); err != nil {
			return err
		}
		if r.endStarter, err = r.cluster.StartThrough("check", "--"+starterFlag); err != nil {
			return err
		}
		r.access = accessTo(r.cluster)
	}
	if r.own, err = r.freshView(); err != nil {
		return err
	}
	if publisher, can := r.own.(view.Publisher); can && scenario.immutable {
		load.MakeImmutable = publisher.MakeImmutable
	}
	if r.run, err = workload.Start(r.life, load, r.own); err != nil {
		return err
	}
	for i := range r.access.mounts {
		r.joinMount(i)
	}
	for i := 0; i < r.clients && len(r.access.addrs) > 0; i++ {
		fs, err := r.freshView()
		if err != nil {
			return err
		}
		r.join(fmt.Sprint("client-", i), fs)
	}
	return context.Cause(r.ctx)
}

// judge ends the load and reaches the verdict.
func (r *rig) judge() error {
	if cause := context.Cause(r.ctx); cause != nil {
		r.run.Fail("the scenario could not go on: %v", cause)
		r.run.Excuse(history.Everyone, "the scenario has been given up")
		r.saveProfiles("", "goroutine")
	} else if r.run.Stop() {
		r.result.Audited = r.audit()
	} else {
		r.saveProfiles("", "goroutine")
	}
	r.findCrashes()
	for _, t := range r.result.Timings {
		if t.missed() {
			r.run.Fail("%v", t)
		}
	}
	recorded := r.run.History()
	r.result.Took, r.result.Verdict = r.run.Now(), recorded.Check()
	if r.result.Passed = r.result.Err() == nil; r.result.Passed {
		return nil
	}
	r.result.Evidence = r.evidence
	return r.result.Save(r.evidence)
}

func (r *rig) audit() workload.Audited {
	fresh, err := r.freshView()
	if err != nil {
		r.run.Fail("no client could be started for the audit: %v", err)
		return workload.Audited{}
	}
	ctx, cancel := context.WithTimeout(r.life, auditTimeout)
	defer cancel()
	defer fresh.Close()
	return r.run.Audit(ctx, fresh)
}

var crashLine = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*`)

func (r *rig) logs() []string {
	if r.cluster == nil {
		return nil
	}
	paths, _ := filepath.Glob(filepath.Join(r.cluster.Dir(), "logs", "*.log")) // the pattern is well formed
	return paths
}

// findCrashes sees those that a later start would hide.
func (r *rig) findCrashes() {
	for _, path := range r.logs() {
		log, err := os.ReadFile(path)
		if err != nil {
			r.run.Fail("%v", err)
		} else if line := crashLine.Find(log); line != nil {
			r.run.Fail("%s has a crash: %s", filepath.Base(path), line)
		}
	}
}

// saveProfiles adds to the evidence these profiles of each process that answers.
func (r *rig) saveProfiles(prefix string, kinds ...string) {
	for _, path := range r.logs() {
		name := strings.TrimSuffix(filepath.Base(path), ".log")
		for _, kind := range kinds {
			if profile, err := r.cluster.Profile(r.life, name, kind, 0); err == nil {
				if err := os.WriteFile(filepath.Join(r.evidence, prefix+name+"."+kind+".pprof"), profile, 0o644); err != nil {
					r.run.Fail("%v", err)
				}
			}
		}
	}
}

// halt leaves nothing running or mounted. Of the cluster, it keeps the logs.
func (r *rig) halt() (err error) {
	if r.cluster != nil {
		err = r.cluster.Abort() // first, so that no call is left waiting on a mount
	}
	if r.endStarter != nil {
		r.endStarter()
	}
	if r.endLife(); r.run != nil {
		r.run.Stop()
	}
	var closing sync.WaitGroup
	for _, m := range r.members {
		closing.Go(func() { m.fs.Close() })
	}
	if r.own != nil {
		r.own.Close()
	}
	closing.Wait()
	if err != nil || r.cluster == nil {
		return err
	}
	return errors.Join(os.Rename(filepath.Join(r.cluster.Dir(), "logs"), filepath.Join(r.evidence, "logs")), os.RemoveAll(r.cluster.Dir()))
}
