package check

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/check/view"
	"github.com/shoal-fs/shoal/internal/lab/check/workload"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

// heldUpGoal is one lease, and time for the change itself.
const heldUpGoal = clock.LeaseTerm + 500*time.Millisecond

// mountFault has a mount cache a file's bytes, its size and the absence of a name, and changes all three while the
// mount is out of reach.
func mountFault(name, about string, action devcluster.Action) scenario {
	about += ": it delays a writer by at most one lease, and shows nothing stale"
	return scenario{name: name, about: about, trials: 5, needsMount: true, trial: func(r *rig, number int) {
		w := r.newWitness()
		if w == nil {
			return
		}
		defer w.Close()
		victim := number % len(r.access.mounts)
		mount := r.members[mountName(victim)].fs
		var held view.File
		r.sleep(warmUp) // a file that has just changed gets no lease
		r.step("fill the mount's caches", func(context.Context) (err error) {
			if held, err = mount.Open(w.path, os.O_RDONLY); err != nil {
				return err
			}
			for _, look := range slices.Repeat(w.looks(mount, held, oldText), 3) {
				err = errors.Join(err, look())
			}
			return err
		})
		if r.ctx.Err() != nil {
			return
		}
		defer held.Close()

		undo := r.inflictOnMount(action, victim)
		began := r.run.Now()
		r.step("change the witness", func(context.Context) error {
			return errors.Join(w.WriteAt([]byte(newText), 0), r.own.Mkdir(w.dir+"/"+newText))
		})
		r.measure("a writer is held up", heldUpGoal, r.run.Now()-began)

		var looking errgroup.Group
		for _, look := range w.looks(mount, held, newText) {
			looking.Go(func() error {
				if err := look(); action != devcluster.Kill || !errors.Is(err, syscall.ENOTCONN) {
					return err
				}
				return nil
			})
		}
		r.sleep(time.Second + r.upTo(4*time.Second))
		r.measure("longest call of the other clients", heldUpGoal, r.longestStallSince(began))
		undo()
		back := r.run.Now()
		r.step("read through the mount", func(context.Context) error { return looking.Wait() })
		r.deposit(1 << 10)
		r.measure("until the mount works again", 0, r.run.Now()-back)
	}}
}

// republishImmutable keeps each mount out of reach for longer than its leases, so that the others publish without it.
func republishImmutable(r *rig, number int) {
	for _, action := range []devcluster.Action{devcluster.Pause, devcluster.Cut} {
		undo, began := r.inflictOnMount(action, r.random.IntN(len(r.access.mounts))), r.run.Now()
		r.sleep(2*clock.LeaseTerm + r.upTo(time.Second))
		r.measure("longest call of the other clients", 0, r.longestStallSince(began))
		undo()
		r.sleep(warmUp)
	}
	r.fault(devcluster.Crash, mountName(number%len(r.access.mounts)))
	r.sleep(warmUp)
	undo := r.inflict(devcluster.Kill, r.nthNode(number))
	r.deposit(1 << 10)
	undo()
}

func tuneRemounts(_ *settings, cluster *devcluster.Options, _ *workload.Options) {
	cluster.CacheMemory, cluster.CacheDisk = soakCache, 2*soakCache
}

// remounts owes service throughout: no mount is excused, and no call may fail.
func remounts(r *rig, _ int) {
	r.underRenderNight(func(*night.Crew) {
		for n, end := 0, r.run.Now()+r.duration; r.run.Now() < end && r.ctx.Err() == nil; n++ {
			action, what := devcluster.Crash, "crashes"
			if n%2 == 1 {
				action, what = devcluster.Restart, "planned restarts"
			}
			r.sleep(r.upTo(2 * time.Second))
			began := r.run.Now()
			r.fault(action, mountName(r.random.IntN(len(r.access.mounts))))
			r.measure("until a successor serves, of "+what, 0, r.run.Now()-began)
			r.result.Counts[what]++
		}
	})
}

func tuneSaveOnClose(_ *settings, cluster *devcluster.Options, load *workload.Options) {
	cluster.SaveOnClose, load.Bursts = true, true
}

// saveOnClose is chaos without the death, pause or cut of a mount, which may lose writes under that option.
func saveOnClose(r *rig, _ int) {
	remount := func() (undo func()) {
		r.fault(pick(r.random, devcluster.Crash, devcluster.Restart), mountName(r.random.IntN(len(r.access.mounts))))
		return func() {}
	}
	r.strikeWhileScaling(r.strikeNode, r.strikeNode, r.strikeNode, r.strikeZone, r.strikeZone, remount, remount, r.strikeBucket, r.storm)
}

// looks returns reads that fail unless the witness has the text. With newText, it also has a neighbour of that name.
func (w *witness) looks(fs view.FS, held view.File, text string) []func() error {
	return []func() error{
		func() error { return expectText(held, text) },
		func() error {
			attr, err := fs.Stat(w.path)
			if err == nil && attr.Size != int64(len(text)) {
				return fmt.Errorf("the size is %d, not %d", attr.Size, len(text))
			}
			return err
		},
		func() error {
			_, err := fs.Stat(w.dir + "/" + newText)
			if text == oldText && errors.Is(err, syscall.ENOENT) {
				return nil
			}
			return err
		},
	}
}
