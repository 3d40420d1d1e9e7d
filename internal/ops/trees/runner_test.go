package trees_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// cloneTakes is about how many times as long as a removal a clone takes.
const cloneTakes = 12

// atEachMoment runs a script for delays that cover a removal of the shot, once that is flushed.
func atEachMoment(t *testing.T, script func(s studio, delay time.Duration)) {
	step := time.Millisecond / 2
	if simcluster.RaceDetector || testing.Short() {
		step *= 9
	}
	for delay := 3 * time.Millisecond; delay < 16*time.Millisecond; delay += step {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			withShot(t, func(s studio) {
				s.liveBytes()
				script(s, delay)
			})
		})
	}
}

// runner returns the node that runs the jobs in the root.
func (s studio) runner() simcluster.Target { return s.runnerIn(ident.Root) }

func (s studio) runnerIn(dir ident.Ino) simcluster.Target {
	router, err := s.Admin().Router(s.ctx)
	s.must(err, router.Ready(s.ctx))
	defer router.Close()
	addr, _ := router.Table().Owners(dir.Shard())
	name, _, _ := strings.Cut(addr, ":")
	return simcluster.Target(name)
}

func TestJobsOutliveTheirNodeAndTheirCommand(t *testing.T) {
	atEachMoment(t, func(s studio, delay time.Duration) {
		want := s.describe("shot")
		for i, run := range []func(*trees.Job) error{
			func(job *trees.Job) error { return job.Clone(s.ctx, "/shot", "/branch") },
			func(job *trees.Job) error { return job.Remove(s.ctx, "/shot") },
		} {
			laptop, err := s.Client(s.ctx, fmt.Sprint("laptop", i), "a")
			s.must(err)
			runner := s.runner()
			go func() { s.Log(run(trees.NewJob(laptop, root))) }()
			time.Sleep([]time.Duration{cloneTakes * delay, delay}[i])
			s.Kill(runner)
			laptop.Close()
			time.Sleep(20 * time.Second)
			s.Start(runner)
			s.must(s.AwaitSettled(s.ctx))
		}
		s.wantRoot("[d branch/]")
		s.wantTree("branch", want)
		s.must(s.job(root).Remove(s.ctx, "/branch"))
		if time.Sleep(fsop.KeepOpenFor + time.Minute); s.liveBytes() != 0 {
			s.Error("removed files are kept for a runner that has died")
		}
	})
}

// By then the same paths have other trees.
func TestARunnerThatWakesFromAPauseHarmsNothing(t *testing.T) {
	atEachMoment(t, func(s studio, delay time.Duration) {
		want := s.describe("shot")
		for i, steps := range [][]func() error{
			{func() error { return s.job(root).Clone(s.ctx, "/shot", "/branch") }, func() error { return s.tree.Rename("branch", "moved") }},
			{func() error { return s.job(root).Remove(s.ctx, "/shot") }, func() error { return s.tree.Rename("moved", "shot") }},
		} {
			runner := s.runner()
			paused := time.AfterFunc([]time.Duration{cloneTakes * delay, delay}[i], func() { s.Pause(runner) })
			s.must(steps[0](), steps[1]())
			if !paused.Stop() {
				s.Resume(runner)
			}
			time.Sleep(20 * time.Second)
			s.must(s.AwaitSettled(s.ctx))
		}
		s.wantRoot("[d shot/]")
		s.wantTree("shot", want)
	})
}

func TestAnInterruptedCommandSaysWhatBecomesOfItsJob(t *testing.T) {
	atEachMoment(t, func(s studio, delay time.Duration) {
		want := s.describe("shot")
		calledOff := func(delay time.Duration, run func(context.Context) error) bool {
			brief, cancel := context.WithTimeout(s.ctx, delay)
			defer cancel()
			err := run(brief)
			s.Log(err)
			time.Sleep(10 * time.Second)
			return err != nil && strings.Contains(err.Error(), "stays as it was")
		}
		if !calledOff(cloneTakes*delay, func(ctx context.Context) error { return s.job(root).Clone(ctx, "/shot", "/branch") }) {
			s.wantTree("branch", want)
			s.must(s.job(root).Remove(s.ctx, "/branch"))
		}
		s.wantRoot("[d shot/]")
		if calledOff(delay, func(ctx context.Context) error { return s.job(root).Remove(ctx, "/shot") }) {
			s.wantTree("shot", want)
		} else {
			s.wantRoot("[]")
		}
	})
}

func TestACommandThatLosesItsTerminalLeavesItsJobRunning(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.MkdirAll("shot"+strings.Repeat(deepFolder, 10), 0o755))
		want := s.describe("shot")
		ctx, cancel := context.WithCancelCause(s.ctx)
		defer cancel(nil)
		time.AfterFunc(10*time.Millisecond, func() { cancel(trees.ErrDetached) })
		if err := s.job(root).Clone(ctx, "/shot", "/branch"); !errors.Is(err, trees.ErrDetached) {
			s.Errorf("the clone gives %v", err)
		}
		time.Sleep(time.Minute)
		s.wantTree("branch", want)
	})
}

func TestARepeatedCommandWaitsForTheSameJob(t *testing.T) {
	withShot(t, func(s studio) {
		for _, run := range []func() error{
			func() error { return s.job(root).Clone(s.ctx, "/shot", "/branch") },
			func() error { return s.job(root).Remove(s.ctx, "/shot") },
		} {
			repeat := make(chan error, 1)
			time.AfterFunc(10*time.Millisecond, func() { repeat <- run() })
			s.must(run(), <-repeat)
		}
		s.wantRoot("[d branch/]")
	})
}

// The runner's own credential reaches everything.
func TestAVendorsJobKeepsToItsProject(t *testing.T) {
	withShot(t, func(s studio) {
		projects, err := s.Admin().Projects(s.ctx)
		s.must(err, s.tree.MkdirAll("show/old", 0o777), s.Admin().CreateSnapshot(s.ctx, "before", nil))
		defer projects.Close()
		show, err := projects.Create(s.ctx, "show", func(project.Usage) {})
		s.must(err)
		credential, err := s.Issue(creds.Identity{Name: "vendor", Role: creds.Client, Project: show.ID})
		s.must(err)
		vendor, err := fsclient.Dial(s.ctx, fsclient.Options{Addrs: s.Addrs(), Credential: credential, Network: s.Net.Host("vendor"), Clock: s.Clock("vendor")})
		s.must(err)
		defer vendor.Close()
		ino := func(path string) ident.Ino {
			entry, _, err := s.job(root).Find(s.ctx, path)
			s.must(err)
			return entry.Ino
		}
		before, err := vendor.FindSnapshot(s.ctx, "before")
		s.must(err)
		shot, loot := treejob.Place{Dir: ident.Root, Name: "shot", Ino: ino("/shot")}, treejob.Place{Dir: show.ID.Top(), Name: "loot"}
		want := s.describe(".")
		for i, spec := range []treejob.Spec{
			{Target: shot},
			{Target: loot, Source: shot},
			{Target: loot, Source: treejob.Place{Ino: shot.Ino}},
			{Target: loot, Source: treejob.Place{Ino: ino("/shot/hero")}},
			{Target: loot, Source: treejob.Place{Ino: ino("/shot/latest")}},
			{Target: loot, Source: treejob.Place{Ino: ino("/show/old")}, Snapshot: before},
			{Target: treejob.Place{Dir: ident.Root, Name: "litter"}, Source: treejob.Place{Ino: ino("/show/old")}},
		} {
			spec.ID = uint64(i)
			if status, err := vendor.AskJob(s.ctx, &treejob.Request{Spec: spec}); err != nil || !strings.Contains(status.Failure, syscall.ESTALE.Error()) {
				s.Errorf("job %d gives %+v and %v", i, status, err)
			}
		}
		nowhere := ident.NewIno(ident.MaxShards-1, 1)
		for i, spec := range []treejob.Spec{
			{Target: loot, Source: treejob.Place{Ino: nowhere}},
			{Target: loot, Source: treejob.Place{Dir: nowhere, Ino: 1}},
			{Target: loot, Source: treejob.Place{Ino: loot.Dir}, Snapshot: 1 << 40},
			{Target: treejob.Place{Dir: loot.Dir, Name: "..", Ino: ident.Root}},
			{Target: treejob.Place{Dir: loot.Dir, Ino: loot.Dir}},
			{Target: treejob.Place{Dir: loot.Dir, Name: "a/b"}, Source: treejob.Place{Ino: loot.Dir}},
			{Target: treejob.Place{Ino: 1}},
		} {
			spec.ID = uint64(100 + i)
			if status, err := vendor.AskJob(s.ctx, &treejob.Request{Spec: spec}); err == nil && status.Failure == "" {
				s.Errorf("senseless job %d gives %+v", i, status)
			}
		}
		delete(want, "show") // A clone has come and gone there.
		got := s.describe(".")
		if delete(got, "show"); !maps.Equal(got, want) {
			s.Errorf("the tree has become %v", got)
		}
		s.must(trees.NewJob(vendor, root).Clone(s.ctx, "/old", "/new"), trees.NewJob(vendor, root).Remove(s.ctx, "/old"))
	})
}

func TestACloneThatJustFitsItsQuotaOutlivesItsNode(t *testing.T) {
	withShot(t, func(s studio) {
		const source, size = "/shot/pass3/v0/frame3", 3000
		show := "shot"
		for i := 0; show == "shot" || s.runnerIn(s.ino(show)) == s.runnerIn(s.ino(source)); i++ {
			show = fmt.Sprint("show", i)
			s.must(s.tree.Mkdir(show, 0o755))
		}
		projects, err := s.Admin().Projects(s.ctx)
		s.must(err)
		defer projects.Close()
		_, err = projects.Create(s.ctx, show, func(project.Usage) {})
		s.must(err)
		_, err = projects.SetQuota(s.ctx, show, new(int64(size)), nil)
		s.must(err)
		s.liveBytes()
		for delay := 11 * time.Millisecond; delay < 26*time.Millisecond; delay += 2 * time.Millisecond {
			runner, cloned := s.runnerIn(s.ino(show)), make(chan error)
			go func() { cloned <- s.job(root).Clone(s.ctx, source, show+"/copy") }()
			time.Sleep(delay)
			s.Kill(runner)
			if err := <-cloned; err != nil {
				s.Fatalf("after a kill at %v the clone gives %v", delay, err)
			}
			s.Start(runner)
			s.must(s.AwaitSettled(s.ctx), s.tree.Remove(show+"/copy"))
		}
		s.must(s.job(root).Clone(s.ctx, source, show+"/copy"))
		if err := s.job(root).Clone(s.ctx, source, show+"/other"); err == nil || !strings.Contains(err.Error(), "quota") {
			s.Errorf("a second clone gives %v", err)
		}
	})
}

// An earlier run names its copy just after this one has tidied up, and the project has no room for both.
func TestACloneStartsAfreshIfAnEarlierRunsCopyTakesItsRoom(t *testing.T) {
	withShot(t, func(s studio) {
		const shotBytes = 1000 * 39 * 40 / 2
		s.must(s.tree.Mkdir("show", 0o755))
		projects, err := s.Admin().Projects(s.ctx)
		s.must(err)
		defer projects.Close()
		_, err = projects.Create(s.ctx, "show", func(project.Usage) {})
		s.must(err)
		_, err = projects.SetQuota(s.ctx, "show", new(int64(shotBytes+2000)), nil)
		s.must(err, s.tree.WriteFile("show/late", make([]byte, 3000), 0o644))

		cloned := make(chan error, 1)
		go func() { cloned <- s.job(root).Clone(s.ctx, "/shot", "show/copy") }()
		for named := false; !named && len(cloned) == 0; time.Sleep(100 * time.Microsecond) {
			entries, err := s.tree.ReadDir("show")
			s.must(err)
			if own := entries[0].Name(); fsop.IsPrivateName(own) {
				const attempt = "0000000000000001"
				s.must(s.tree.Rename("show/late", "show/"+own[:len(own)-len(attempt)]+attempt))
				named = true
			}
		}
		s.must(<-cloned)
		s.wantTree("show/copy", s.describe("shot"))
	})
}
