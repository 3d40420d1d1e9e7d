package fsck_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestPartialAndResumedChecks(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 80, Shards: 64}, func(w *world) {
		const folders, size = 100, 1000
		for i := range folders {
			w.put(w.mkdir(w.mkdir(ident.Root, fmt.Sprint(i)), "below"), fmt.Sprint("f", i), size)
		}
		w.restart(func() { w.damage(contents("f7", size), flip) })
		check := func(change func(*fsck.Options, context.CancelFunc)) (*fsck.Report, error) {
			return asOperator(w, func(ctx context.Context, o fsck.Options) (*fsck.Report, error) {
				ctx, cancel := context.WithCancel(ctx)
				defer cancel()
				change(&o, cancel)
				return fsck.Check(ctx, o)
			})
		}
		found := func(r *fsck.Report) bool { return len(r.Problems) == 1 && r.Problems[0].Path == "/7/below/f7" }
		before := w.Bucket.Stats().Gets
		whole := w.check()
		wholeGets := w.Bucket.Stats().Gets - before

		if r, err := check(func(o *fsck.Options, _ context.CancelFunc) { o.Paths = []string{"/7"} }); err != nil || !found(r) || r.Packs != 1 {
			t.Errorf("a subtree gives %+v and %v", r, err)
		}
		if _, err := check(func(o *fsck.Options, _ context.CancelFunc) { o.Paths = []string{"/7/gone"} }); err == nil || !strings.Contains(err.Error(), "/7/gone") {
			t.Errorf("a missing path gives %v", err)
		}
		if r, err := check(func(o *fsck.Options, _ context.CancelFunc) { o.Sample = 0.4 }); err != nil || r.Packs == 0 || r.Packs > whole.Packs*3/4 || r.Files != folders {
			t.Errorf("a sample of %d packs gives %+v and %v", whole.Packs, r, err)
		}

		saved := t.TempDir()
		_, err := check(func(o *fsck.Options, interrupt context.CancelFunc) {
			o.Resume, o.Progress = saved, func(now fsck.Progress) {
				if now.Step == "shards" && now.Done == 60 {
					interrupt()
				}
			}
		})
		if err == nil {
			t.Fatal("the check was not interrupted")
		}
		before = w.Bucket.Stats().Gets
		r, err := check(func(o *fsck.Options, _ context.CancelFunc) { o.Resume = saved })
		if gets := w.Bucket.Stats().Gets - before; err != nil || !found(r) || r.Packs != whole.Packs || gets > wholeGets*3/4 {
			t.Errorf("in %d GETs, of %d for a whole one, the resumed check gives %+v and %v", gets, wholeGets, r, err)
		}
		if left, _ := os.ReadDir(saved); len(left) > 0 {
			t.Errorf("%d results are left for the next check", len(left))
		}
	})
}

// interruptCheck returns a folder as a check of a tree with one shard leaves it, if it is killed once it has read that.
func interruptCheck(w *world) (folder string) {
	saved, interrupted := w.TempDir(), w.TempDir()
	_, err := asOperator(w, func(ctx context.Context, o fsck.Options) (*fsck.Report, error) {
		o.Resume, o.Progress = saved, func(now fsck.Progress) {
			if now.Step == "shards" && now.Done == 1 {
				w.must(os.CopyFS(interrupted, os.DirFS(saved)))
			}
		}
		return fsck.Check(ctx, o)
	})
	w.must(err)
	return interrupted
}

func resumeCheck(w *world, folder string, maxAge time.Duration) *fsck.Report {
	report, err := asOperator(w, func(ctx context.Context, o fsck.Options) (*fsck.Report, error) {
		o.Resume, o.MaxAge = folder, maxAge
		return fsck.Check(ctx, o)
	})
	w.must(err)
	return report
}

func TestAResumedCheckFindsLaterDamageOrSaysThatItIsFromBefore(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 97, Shards: 1}, func(w *world) {
		w.put(ident.Root, "frame", 1000)
		w.must(w.Admin().Flush(w.ctx, nil))
		folders := map[time.Duration]string{0: interruptCheck(w), time.Hour: interruptCheck(w), time.Second: interruptCheck(w)}
		time.Sleep(time.Second)
		damaged := time.Now()
		w.damage(contents("frame", 1000), flip)
		time.Sleep(2 * time.Second)
		for maxAge, folder := range folders {
			r := resumeCheck(w, folder, maxAge)
			found, dated := len(r.Problems) == 1 && r.Resumed == 0, r.Resumed == 1 && r.AsOf.Before(damaged)
			if tooOld := maxAge == time.Second; found != tooOld || dated == tooOld {
				w.Errorf("with an age of at most %v, and damage at %v, the check gives %+v", maxAge, damaged, r)
			}
		}
	})
}

func TestAResumedCheckUsesNoDamagedResult(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 99, Shards: 1}, func(w *world) {
		w.put(ident.Root, "frame", 1000)
		paths, err := filepath.Glob(filepath.Join(interruptCheck(w), "*"))
		w.must(err)
		sound, err := os.ReadFile(paths[0])
		w.must(err)
		// The last round damages nothing, and shows that a sound result is used.
		for at := range len(sound) + 1 {
			saved, isSound := slices.Clone(sound), at == len(sound)
			if !isSound {
				saved[at] ^= 1
			}
			w.must(os.WriteFile(paths[0], saved, 0o600))
			if r := resumeCheck(w, filepath.Dir(paths[0]), time.Hour); len(r.Problems) > 0 || isSound != (r.Resumed == 1) {
				w.Errorf("with byte %d of %d changed, the check gives %+v", at, len(sound), r)
			}
		}
	})
}

// A salvage among running nodes leaves the tree in the same life, so only the shard can tell of it.
func TestAResumedCheckUsesNoResultFromBeforeASalvage(t *testing.T) {
	for _, kept := range []bool{true, false} {
		if !kept {
			defer fsck.RuleResumeAfterSalvage.Omit()()
		}
		simulateAlone(t, simcluster.Options{Seed: 98, Shards: 1}, func(w *world) {
			w.put(ident.Root, "frame", 1000)
			folder := interruptCheck(w)
			w.must(w.Destroy(w.ctx, "zone-a"))
			w.must(w.Destroy(w.ctx, "zone-b"))
			w.must(w.plan(salvage.Options{Client: w.Admin().Client}).Apply(w.ctx))
			w.startAll()
			if r := resumeCheck(w, folder, time.Hour); kept != (r.Resumed == 0) {
				w.Errorf("the rule is kept (%v), and the check gives %+v", kept, r)
			}
		})
	}
}
