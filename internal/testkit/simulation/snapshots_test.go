package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/cut"
	"github.com/shoal-fs/shoal/internal/server/shard"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// snapshot takes one, and returns it as a client sees it.
func (w world) snapshot(c *fsclient.Client, name string) fsclient.Snapshot {
	w.Helper()
	w.must(w.Admin().CreateSnapshot(w.ctx, name, nil))
	return w.taken(c, name)
}

func (w world) taken(c *fsclient.Client, name string) fsclient.Snapshot {
	w.Helper()
	listed, err := c.Snapshots(w.ctx, name)
	if w.must(err); len(listed) != 1 {
		w.Fatalf("snapshot %s is not listed", name)
	}
	return c.Snapshot(listed[0].Number)
}

func (w world) has(tree fsclient.Tree, dir ident.Ino, name string) bool {
	w.Helper()
	found, err := tree.Lookup(w.ctx, dir, name)
	w.must(err)
	return found.Ino != 0
}

// dirOn makes a folder in the root whose owner is picked.
func (w world) dirOn(c *fsclient.Client, name string, picked func(owner string) bool) ident.Ino {
	for {
		if dir := w.create(c, ident.Root, name, syscall.S_IFDIR); picked(w.owner(dir)) {
			return dir
		}
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: name, IsDir: true}))
	}
}

// chainBesideASlowLink appends to two files in turn, while one's node hears the cutter only after every pause is over.
func chainBesideASlowLink(w world) error {
	writer, cutter := w.client("writer"), string(w.config().BySeniority()[0].Name)
	near := w.newFile(writer, w.dirOn(writer, "near", func(owner string) bool { return owner == cutter }), "f", 1)
	far := w.newFile(writer, w.dirOn(writer, "far", func(owner string) bool { return owner != cutter }), "f", 1)
	w.Net.SetLinkDelay(cutter, w.owner(far.ino), 400*time.Millisecond, 400*time.Millisecond)
	wrote := background(func() (err error) {
		for until := time.Now().Add(6 * time.Second); err == nil && time.Now().Before(until); time.Sleep(20 * time.Millisecond) {
			err = errors.Join(near.append(w.ctx, writer, 1), far.append(w.ctx, writer, 1))
		}
		return err
	})
	s := w.snapshot(writer, "s")
	w.must(wrote())
	first, _, firstErr := s.Stat(w.ctx, near.ino)
	second, _, secondErr := s.Stat(w.ctx, far.ino)
	if err := errors.Join(firstErr, secondErr); err != nil || first.Size-second.Size > 1 {
		return errors.Join(err, fmt.Errorf("the snapshot has %d appends to one file, and %d to the other", first.Size, second.Size))
	}
	return nil
}

var snapshotSchedules = []struct {
	rule *rule.Rule
	play func(world) error
}{
	{commit.RuleOnlyAt, chainBesideASlowLink},
	{cut.RuleEveryMark, chainBesideASlowLink},

	{shard.RuleSettleMarks, func(w world) error {
		writer, cutter := w.client("writer"), string(w.config().BySeniority()[0].Name)
		from := w.dirOn(writer, "from", func(owner string) bool { return owner != cutter })
		to := w.dirOn(writer, "to", func(owner string) bool { return owner != cutter && owner != w.owner(from) })
		w.create(writer, from, "f", syscall.S_IFREG)
		operator := w.Admin()
		w.must(operator.CreateSnapshot(w.ctx, "first", nil)) // The operator now knows whom to ask.
		w.Net.SetLinkDelay(w.owner(from), w.owner(to), 500*time.Millisecond, 500*time.Millisecond)
		w.must(writer.Rename(w.ctx, root, fsop.Rename{Dir: from, Name: "f", NewDir: to, NewName: "f"}))
		w.must(operator.CreateSnapshot(w.ctx, "s", nil))
		if !w.has(w.taken(writer, "s"), to, "f") {
			return errors.New("the snapshot lacks an acknowledged rename")
		}
		return nil
	}},

	{config.RuleDropOnlyAsTold, func(w world) error {
		reader := w.client("reader")
		s := w.snapshot(reader, "unlisted")
		_, err := config.NewStore(w.Bucket, ident.SeededRandom(0)).Update(w.ctx, func(draft *config.Config) (bool, error) {
			draft.Snapshots = config.Snapshots{}
			return true, nil
		})
		w.must(err)
		w.snapshot(reader, "later")
		time.Sleep(5 * time.Second)
		_, _, err = s.Stat(w.ctx, ident.Root)
		return err
	}},
}

func TestSnapshotsNeedTheirRules(t *testing.T) {
	if ranAlone(t) {
		return
	}
	for _, schedule := range snapshotSchedules {
		t.Run(schedule.rule.Name(), func(t *testing.T) {
			play := func() (violation error) {
				inWorld(t, simcluster.Options{Seed: 1, Shards: 6, FlushAfter: flushAfter}, func(w world) { violation = schedule.play(w) })
				return violation
			}
			if violation := play(); violation != nil {
				t.Fatal(violation)
			}
			defer schedule.rule.Omit()()
			violation := play()
			if violation == nil {
				t.Fatal("nothing went wrong without the rule")
			}
			t.Log("without the rule:", violation)
		})
	}
}

func (w world) bucketBytes() (bytes int64) {
	for after, more := "", true; more; {
		page, goesOn, err := w.Bucket.List(w.ctx, "", after)
		w.must(err)
		for _, object := range page {
			bytes, after = bytes+object.Size, object.Key
		}
		more = goesOn
	}
	return bytes
}

func TestADeletedShotStaysInItsSnapshotUntilThatGoes(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 3, FlushAfter: flushAfter}, func(w world) {
		const frames, frameBytes = 12, 400 << 10
		writer := w.client("writer")
		shot := w.create(writer, ident.Root, "shot", syscall.S_IFDIR)
		var files []*file
		for i := range frames {
			files = append(files, w.newFile(writer, shot, fmt.Sprint(i), frameBytes))
		}
		remove := func(i int) { w.must(writer.Remove(w.ctx, root, fsop.Remove{Dir: shot, Name: fmt.Sprint(i)})) }
		remove(0) // It is an orphan at the snapshot, and so costs that nothing.
		w.snapshot(writer, "s")
		for i := 1; i < frames; i += 2 {
			remove(i)
		}
		time.Sleep(fsop.KeepOpenFor + time.Minute)
		w.must(w.Destroy(w.ctx, "zone-a"))

		reader := w.client("reader")
		for _, f := range files[1:] {
			w.must(f.check(w.ctx, w.taken(reader, "s")))
		}
		if _, _, err := reader.Stat(w.ctx, files[1].ino); !errors.Is(err, syscall.ESTALE) {
			w.Errorf("the live file should have been purged, and gives %v", err)
		}
		operator := w.Admin()
		numbers, err := operator.FindSnapshots(w.ctx, "s")
		w.must(err)
		held, err := operator.Holdings(w.ctx)
		if w.must(err); held.Freed(numbers[0], numbers[0]) != frames/2*frameBytes {
			w.Errorf("the snapshot holds %+v", held)
		}
		w.must(operator.DeleteSnapshots(w.ctx, numbers, nil))
		time.Sleep(time.Minute)
		if live, stored := int64(frames/2-1)*frameBytes, w.bucketBytes(); stored > live*12/10 {
			w.Errorf("the bucket has %d bytes for %d live ones", stored, live)
		}
		if _, _, err := w.client("late").Snapshot(numbers[0]).Stat(w.ctx, shot); !errors.Is(err, syscall.ESTALE) {
			w.Errorf("the deleted snapshot gives %v", err)
		}
		for i := 2; i < frames; i += 2 {
			w.must(files[i].check(w.ctx, w.client(fmt.Sprint("fresh", i))))
		}
	})
}

// The node is frozen, so nothing tells the cutter that it is down. Its shards are taken over only after some seconds.
func TestASnapshotWaitsForADeadNodeAndHoldsNobodyUp(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 12}, func(w world) {
		writer, nodes := w.client("writer"), w.config().BySeniority()
		f := w.newFile(writer, w.dirOn(writer, "dir", func(owner string) bool { return owner == string(nodes[0].Name) }), "f", 1)
		w.Pause(simcluster.Target(nodes[5].Name))
		brief, cancel := context.WithTimeout(w.ctx, 1500*time.Millisecond)
		defer cancel()
		first := background(func() error { return w.Admin().CreateSnapshot(brief, "impatient", nil) })
		second := background(func() error { return w.Admin().CreateSnapshot(w.ctx, "patient", nil) })
		for ; brief.Err() == nil; time.Sleep(5 * time.Millisecond) {
			began := time.Now()
			if w.must(f.append(w.ctx, writer, 1)); time.Since(began) > 20*time.Millisecond {
				w.Errorf("a write took %v", time.Since(began))
			}
		}
		if first() == nil {
			w.Error("a snapshot was taken without some shards")
		}
		w.must(second())
		if kept := w.config().Snapshots.Kept; len(kept) != 1 || kept[0].Name != "patient" {
			w.Errorf("the snapshots are %+v", kept)
		}
		if err := w.Admin().CreateSnapshot(w.ctx, "patient", nil); err == nil || !strings.Contains(err.Error(), "already") {
			w.Errorf("a second snapshot of the name gives %v", err)
		}
	})
}

func TestTheScheduleOutlivesItsPlanner(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 2}, func(w world) {
		w.must(w.Admin().CreateSnapshot(w.ctx, "mine", nil))
		w.must(w.Admin().ScheduleSnapshots(w.ctx, 3*time.Minute, 2, nil))
		w.must(w.Admin().ScheduleSnapshots(w.ctx, time.Minute, 2, nil))
		time.Sleep(2 * time.Minute)
		w.Kill(simcluster.Target(w.config().BySeniority()[0].Name))
		time.Sleep(time.Until(time.Now().Truncate(time.Hour).Add(8*time.Minute + 30*time.Second)))
		var names []string
		for _, s := range w.config().Snapshots.Kept {
			names = append(names, strings.TrimPrefix(s.Name, "auto-2000-01-01T"))
		}
		if got := fmt.Sprint(names); got != "[mine 0003Z 0006Z 0007Z 0008Z]" {
			w.Errorf("the snapshots are %s", got)
		}
	})
}
