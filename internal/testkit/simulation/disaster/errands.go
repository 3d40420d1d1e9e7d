package disaster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// Before a disaster the operator may run an errand that ends with the word that some disks can go. Machines come back
// unasked meanwhile, the disks do go, and nothing may be lost.

// unasked is true one time in n, in a seed with errands.
func (r *run) unasked(n int) bool { return r.errands != nil && oneIn(r.errands, n) }

func (r *run) runErrand(restore bool) error {
	if r.errands == nil {
		return nil
	}
	switch errand := r.errands.IntN(8); {
	case restore || errand == 0:
		return r.undoARun()
	case errand == 1:
		return r.stopAndDiscard()
	case errand == 2:
		return r.drainAndDiscard()
	}
	return nil
}

// work has a crew write for a while, and during a job, which may be nil.
func (r *run) work(job func() error) ([]*file, error) {
	workers, err := r.startCrew("worker", r.folders, time.Second)
	if err != nil {
		return nil, err
	}
	if time.Sleep(between(r.errands, 0, 3*time.Second)); job != nil {
		err = job()
	}
	files, _, failure := workers.stop()
	return files, errors.Join(err, failure)
}

func (r *run) stopAndDiscard() error {
	files, err := r.work(nil)
	if err != nil {
		return err
	}
	r.note("stopping, and discarding the journals")
	all := r.Names(simcluster.AllNodes)
	calm := r.rebootAtRandom(all[:r.errands.IntN(2)])
	if err = r.Admin().Stop(r.ctx, nil); err == nil {
		calm()
		calm = r.rebootAtRandom(all)
		time.Sleep(between(r.errands, 0, 20*time.Second))
	}
	if calm(); err != nil {
		return err
	}
	if err := r.demandOut(all...); err != nil {
		return err
	}
	r.Wipe(simcluster.AllNodes)
	if err := r.startAfterStop(); err != nil {
		return err
	}
	return r.demandWhole(files)
}

func (r *run) drainAndDiscard() error {
	all := r.Names(simcluster.AllNodes) // dealt to the zones in turn
	leaving := all[min(len(all)-1, len(simcluster.Zones)):]
	r.note("draining %v, and discarding the journals", leaving)
	files, err := r.work(func() error {
		if oneIn(r.errands, 2) { // while it drains
			defer r.rebootAtRandom(leaving[:1])()
		}
		return r.Admin().Drain(r.ctx, nil, leaving...)
	})
	if err != nil {
		return err
	}
	calm := r.rebootAtRandom(leaving)
	time.Sleep(between(r.errands, 0, 20*time.Second))
	calm()
	if err := r.demandOut(leaving...); err != nil {
		return err
	}
	for _, name := range leaving {
		r.Wipe(simcluster.Target(name))
	}
	if err := errors.Join(r.demandWhole(files), r.Admin().Undrain(r.ctx, leaving...)); err != nil {
		return err
	}
	r.Start(simcluster.AllNodes)
	return r.AwaitSettled(r.ctx)
}

// rebootAtRandom keeps restarting the machines, on whatever their disks hold, until calm is called.
func (r *run) rebootAtRandom(names []ident.NodeName) (calm func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var machines sync.WaitGroup
	for _, name := range names {
		random := ident.SeededRandom(r.errands.Uint64())
		machines.Go(func() {
			for pause := 2 * time.Second; clock.Sleep(ctx, between(random, 0, pause)) == nil; pause *= 2 {
				r.note("rebooting %s", name)
				r.Kill(simcluster.Target(name))
				r.Start(simcluster.Target(name))
			}
		})
	}
	return func() {
		cancel()
		machines.Wait()
	}
}

func (r *run) demandOut(names ...ident.NodeName) error {
	c, err := admin.Config(r.ctx, r.Bucket)
	if err != nil {
		return err
	}
	for _, n := range c.Nodes {
		if slices.Contains(names, n.Name) || slices.Contains(names, n.Former) {
			return fmt.Errorf("node %s has joined unasked", n.Name)
		}
	}
	return nil
}

// startAfterStop restarts the nodes that exit meanwhile, as their service would.
func (r *run) startAfterStop() error {
	if err := r.Admin().Resume(r.ctx); err != nil {
		return err
	}
	for range 3 {
		r.Start(simcluster.AllNodes)
		time.Sleep(2 * time.Second)
	}
	err := r.AwaitSettled(r.ctx)
	r.lastOutage, r.outageBegan = time.Now(), time.Time{}
	return err
}

// demandWhole is the judgement after no loss at all.
func (r *run) demandWhole(files []*file) error { return r.judge(r.newJudgement(), files) }
