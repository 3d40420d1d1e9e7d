// Package chronicle takes and deletes snapshots beside any other load, and checks them. The simulator and `shoal check`
// both run it through their faults.
//
// A snapshot must show a folder of the chronicle's own as it was at some moment of the command that took it. The rest of
// the tree must have no half of a change of names. All of it must read the same for as long as the snapshot is kept, and a
// diff must list what differs from the one before.
package chronicle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"reflect"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/snapdiff"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const mostKept = 3

// Options describes a run.
type Options struct {
	Client *fsclient.Client
	Admin  *admin.Cluster
	Seed   uint64
	// Name is that of a new folder in the root, and begins those of the snapshots.
	Name string
	// ChangeEvery and SnapshotEvery are mean pauses.
	ChangeEvery, SnapshotEvery time.Duration
	// MayFail, if set, reports whether the bucket has lately denied objects that it has. A read that has failed is then repeated,
	// and a change that has failed is the last.
	MayFail func() bool
	// BackUp, if set, is given each snapshot that has been judged. It reports whether it has backed that up.
	BackUp func(ctx context.Context, snapshot string) (bool, error)
}

// Run is a chronicle at work.
type Run struct {
	o       Options
	script  script
	stop    context.CancelFunc
	working sync.WaitGroup
	// Only the goroutine that takes snapshots uses these, until Stop has returned.
	kept     []snapshot
	taken    int
	backedUp *picture

	mu sync.Mutex
	// states has those of the script's folder, from the last that had been acknowledged when the present snapshot began.
	states []state
	// stepping is closed once the change that is under way is in states. It is nil between two.
	stepping chan struct{}
	// doubted is the state before a change that was allowed to fail, and so may not have been made. None follows it.
	doubted state
	failure error
}

type snapshot struct {
	fsop.Snapshot
	*picture
}

// Start begins a run. Its calls wait out every fault, until ctx ends.
func Start(ctx context.Context, o Options) (*Run, error) {
	r := &Run{o: o, script: script{client: o.Client, random: ident.SeededRandom(o.Seed), root: &inode{mode: syscall.S_IFDIR | 0o755, entries: map[string]*inode{}}}}
	if err := r.script.create(ctx, &inode{ino: ident.Root, entries: map[string]*inode{}}, o.Name, r.script.root); err != nil {
		return nil, err
	}
	r.states = []state{r.script.state()}
	var running context.Context
	running, r.stop = context.WithCancel(ctx)
	repeat := func(every time.Duration, seed uint64, do func(context.Context, *rand.Rand) error) {
		var err error
		for random := ident.SeededRandom(seed); err == nil && clock.Sleep(running, time.Duration(random.Int64N(int64(2*every)))) == nil; {
			err = do(ctx, random)
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.failure = cmp.Or(r.failure, err)
	}
	r.working.Go(func() { repeat(o.ChangeEvery, o.Seed+1, r.change) })
	r.working.Go(func() { repeat(o.SnapshotEvery, o.Seed+2, r.take) })
	return r, nil
}

func (r *Run) change(ctx context.Context, _ *rand.Rand) error {
	if r.doubted != nil {
		return nil
	}
	stepping := make(chan struct{})
	defer close(stepping)
	r.mu.Lock()
	r.stepping = stepping
	r.mu.Unlock()
	err := r.script.step(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	if errors.Is(err, syscall.EIO) && r.o.MayFail != nil && r.o.MayFail() {
		r.doubted, err = r.states[len(r.states)-1], nil
	}
	if r.states, r.stepping = append(r.states, r.script.state()), nil; err != nil {
		return fmt.Errorf("change %d beside the snapshots: %w", r.script.names, err)
	}
	return nil
}

// untilAnswered repeats an operator's command that has found no node, and so has done nothing.
func untilAnswered(ctx context.Context, command func() error) error {
	for {
		if err := command(); !errors.Is(err, admin.ErrNoNode) || clock.Sleep(ctx, time.Second) != nil {
			return err
		}
	}
}

// untilRead is untilAnswered, and also repeats what a lying bucket may have failed.
func (r *Run) untilRead(ctx context.Context, read func() error) error {
	for {
		err := untilAnswered(ctx, read)
		unreadable := errors.Is(err, syscall.EIO) || wire.Is(err, wire.Corrupt)
		if !unreadable || r.o.MayFail == nil || !r.o.MayFail() || clock.Sleep(ctx, time.Second) != nil {
			return err
		}
	}
}

// take makes a snapshot and judges it. If there are then too many, it reads one again and deletes it.
func (r *Run) take(ctx context.Context, random *rand.Rand) error {
	r.taken++
	name := fmt.Sprint(r.o.Name, "-", r.taken)
	r.mu.Lock()
	r.states = r.states[len(r.states)-1:]
	r.mu.Unlock()
	if err := untilAnswered(ctx, func() error { return r.o.Admin.CreateSnapshot(ctx, name, nil) }); err != nil {
		return fmt.Errorf("taking snapshot %s: %w", name, err)
	}
	if err := r.judge(ctx, name); err != nil {
		return fmt.Errorf("snapshot %s: %w", name, err)
	}
	if r.o.BackUp != nil {
		err := r.untilRead(ctx, func() error {
			done, err := r.o.BackUp(ctx, name)
			if done {
				r.backedUp = r.kept[len(r.kept)-1].picture
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("backing up snapshot %s: %w", name, err)
		}
	}
	if len(r.kept) <= mostKept {
		return nil
	}
	i := random.IntN(len(r.kept))
	if err := r.reread(ctx, r.o.Client, r.kept[i]); err != nil {
		return err
	}
	return r.delete(ctx, i)
}

// allowed returns the states that the snapshot may show which has just been taken.
func (r *Run) allowed() []state {
	r.mu.Lock()
	stepping, count := r.stepping, len(r.states)
	r.mu.Unlock()
	if stepping != nil {
		<-stepping
		count++
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.doubted != nil {
		return append(r.states[:count:count], r.doubted)
	}
	return r.states[:count]
}

func (r *Run) judge(ctx context.Context, name string) error {
	allowed := r.allowed()
	listed, err := r.o.Client.Snapshots(ctx, name)
	if err != nil || len(listed) != 1 {
		return cmp.Or(err, errors.New("it has been taken, and is not listed"))
	}
	s := snapshot{Snapshot: listed[0]}
	if s.picture, err = r.look(ctx, r.o.Client.Snapshot(s.Number)); err != nil {
		return err
	}
	own := s.state.below("/" + r.o.Name)
	if !slices.ContainsFunc(allowed, func(a state) bool { return maps.Equal(a, own) }) {
		return fmt.Errorf("it is none of the %d states that its folder had meanwhile. Against the first, %w", len(allowed), own.difference(allowed[0]))
	}
	r.kept = append(r.kept, s)
	if err := s.checkNames(); err != nil || len(r.kept) < 2 {
		return err
	}
	return r.checkDiff(ctx, r.kept[0], s)
}

// checkDiff compares what the cluster says has changed with what the walks have found.
func (r *Run) checkDiff(ctx context.Context, old, now snapshot) error {
	var changes []snapdiff.Change
	err := r.untilRead(ctx, func() error {
		router, err := r.o.Admin.Router(ctx)
		if err != nil {
			return err
		}
		defer router.Close()
		changes, err = snapdiff.Diff(ctx, snapdiff.Options{Client: r.o.Admin.Client, Router: router, Old: old.Number, New: now.Number})
		return err
	})
	if err != nil {
		return fmt.Errorf("comparing it with %s: %w", old.Name, err)
	}
	listed := map[string]snapdiff.Kind{}
	for _, c := range changes {
		if listed[c.Path] != "" { // It has been removed and added.
			c.Kind = snapdiff.Modified
		}
		listed[strings.TrimSuffix(c.Path, "/")] = c.Kind
	}
	paths := merge(old.state, now.state)
	for p := range listed {
		paths[p] = ""
	}
	for p := range paths {
		if p != "" && !fits(p, listed, old.picture, now.picture) {
			return fmt.Errorf("its diff from %s calls %q %q, where %+v has become %+v", old.Name, p, listed[p], old.attrs[p], now.attrs[p])
		}
	}
	return nil
}

// fits reports whether a diff says the right thing of a path. It need say nothing below a folder that has moved.
func fits(p string, listed map[string]snapdiff.Kind, old, now *picture) bool {
	was, is := old.attrs[p], now.attrs[p]
	for above := path.Dir(p); above != "/"; above = path.Dir(above) {
		if left, came := old.attrs[above].Ino, now.attrs[above].Ino; left != came && (now.has(left) || old.has(came)) {
			return was.Ino != 0 || is.Ino != 0
		}
	}
	switch kind := listed[p]; {
	case was.Ino == is.Ino && was.Version == is.Version && old.attrs[path.Dir(p)].Ino == now.attrs[path.Dir(p)].Ino:
		return kind == ""
	case was.Ino == 0:
		return kind == snapdiff.Added
	case is.Ino == 0:
		return kind == snapdiff.Removed
	default:
		return kind == snapdiff.Modified || kind == "" && old.state[p] == now.state[p]
	}
}

func (r *Run) reread(ctx context.Context, c *fsclient.Client, s snapshot) error {
	again, err := r.look(ctx, c.Snapshot(s.Number))
	if err == nil {
		err = again.state.difference(s.state)
	}
	if err == nil && !reflect.DeepEqual(again.attrs, s.attrs) {
		err = errors.New("some attributes have changed")
	}
	if err != nil {
		return fmt.Errorf("reading snapshot %s again: %w", s.Name, err)
	}
	return nil
}

func (r *Run) delete(ctx context.Context, i int) error {
	s := r.kept[i]
	r.kept = slices.Delete(r.kept, i, i+1)
	if err := untilAnswered(ctx, func() error { return r.o.Admin.DeleteSnapshots(ctx, []ident.Epoch{s.Number}, nil) }); err != nil {
		return fmt.Errorf("deleting snapshot %s: %w", s.Name, err)
	}
	listed, err := r.o.Client.Snapshots(ctx, s.Name)
	if len(listed) > 0 {
		return fmt.Errorf("snapshot %s has been deleted, and is still listed", s.Name)
	}
	return err
}

// Stop waits for the calls that are under way. It returns how many snapshots were taken, and the first thing that was wrong.
func (r *Run) Stop() (taken int, _ error) {
	r.stop()
	r.working.Wait()
	return r.taken, r.failure
}

// Audit follows Stop. It reads the live folder and the snapshots that are left, through a client that has cached nothing.
func (r *Run) Audit(ctx context.Context, fresh *fsclient.Client) error {
	live, err := look(ctx, fresh, r.script.root.ino)
	if err == nil && !maps.Equal(live.state, r.doubted) {
		err = live.state.difference(r.script.state())
	}
	if err != nil {
		return fmt.Errorf("the live folder beside the snapshots: %w", err)
	}
	for _, s := range r.kept {
		err = cmp.Or(err, r.reread(ctx, fresh, s))
	}
	return err
}

// AuditRestored follows Stop. It compares a tree that was restored from the last backup with that one's snapshot.
func (r *Run) AuditRestored(ctx context.Context, restored *fsclient.Client) error {
	got, err := r.look(ctx, restored)
	if err == nil {
		err = cmp.Or(got.state.difference(r.backedUp.state), got.checkNames())
	}
	if err != nil {
		return fmt.Errorf("the restored tree: %w", err)
	}
	return nil
}

// DeleteAll follows Stop, and deletes the snapshots that are left.
func (r *Run) DeleteAll(ctx context.Context) (err error) {
	for err == nil && len(r.kept) > 0 {
		err = r.delete(ctx, 0)
	}
	return err
}

func (r *Run) look(ctx context.Context, s fsclient.Tree) (p *picture, _ error) {
	err := r.untilRead(ctx, func() (err error) {
		p, err = look(ctx, s, ident.Root)
		return err
	})
	return p, err
}
