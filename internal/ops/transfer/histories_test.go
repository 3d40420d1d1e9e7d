package transfer_test

import (
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/ops/transfer"
)

var histories = flag.Uint64("histories", 100, "how many histories of missing mounts to try")

// history is a tree in which volumes are mounted over folders, and go missing again. Folders are swapped by renames, so no
// mount leaves any trace but another inode.
type history struct {
	studio
	random *rand.Rand
	name   string
	// points has the mount points, oldest first. The last few are missing.
	points  []string
	missing int
	// truth has each file's version as it is with all mounts in place.
	truth   map[string]string
	changed []string
	version int64
	steps   []string
	deleted int
}

func (h *history) at(inside string) string { return h.local(path.Join(h.name, "tree", inside)) }

func (h *history) aside(i int) string { return h.local(path.Join(h.name, fmt.Sprint("aside", i))) }

func (h *history) note(step ...any) {
	h.steps = append(h.steps, strings.TrimSpace(fmt.Sprintln(step...)))
}

func (h *history) anyPath() (inside string) {
	for range h.random.IntN(3) {
		inside = path.Join(inside, []string{"a", "b"}[h.random.IntN(2)])
	}
	return path.Join(inside, []string{"a", "b", "f", "g", "h", "i"}[h.random.IntN(6)])
}

func isAtOrBelow(inside, top string) bool {
	return top == "." || strings.HasPrefix(inside+"/", top+"/")
}

func (h *history) holdsAMount(inside string) bool {
	return slices.ContainsFunc(h.points, func(point string) bool { return isAtOrBelow(point, inside) })
}

func (h *history) remove(inside string) {
	h.note("remove", inside)
	h.must(os.RemoveAll(h.at(inside)))
	h.changed = append(h.changed, inside)
}

// write makes only new names while a mount is missing, since a later version of a file rightly replaces its copy.
// Otherwise a file and a folder may take each other's place.
func (h *history) write(inside string) {
	if _, err := os.Lstat(h.at(inside)); h.holdsAMount(inside) || h.missing > 0 && (!os.IsNotExist(err) || h.truth[inside] != "") {
		return
	}
	for above := inside; above != "."; above = path.Dir(above) {
		if info, err := os.Lstat(h.at(above)); err == nil && info.IsDir() == (above == inside) {
			h.remove(above)
		}
		h.changed = append(h.changed, above)
	}
	h.note("write", inside)
	h.version++
	h.must(os.MkdirAll(path.Dir(h.at(inside)), 0o755), os.WriteFile(h.at(inside), fmt.Append(nil, h.version), 0o644))
	h.must(os.Chtimes(h.at(inside), time.Time{}, time.Unix(h.version, 0)))
}

// cover moves a folder's contents to a new volume, and leaves the old ones beneath it, or none.
func (h *history) cover(point string) {
	if info, err := os.Lstat(h.at(point)); err != nil || !info.IsDir() {
		return
	}
	covered, bare := h.aside(len(h.points)), h.random.IntN(4) == 0
	h.note("cover", point, bare)
	h.sh(fmt.Sprintf("mv %[1]q %[2]q; cp -a %[2]q %[1]q; if %v; then rm -rf %[2]q/*; fi", h.at(point), covered, bare))
	h.points = append(h.points, point)
}

func (h *history) swap(i int) {
	h.note("swap", h.points[i])
	spare := h.aside(-1)
	h.must(os.Rename(h.at(h.points[i]), spare), os.Rename(h.aside(i), h.at(h.points[i])), os.Rename(spare, h.aside(i)))
}

func (h *history) loseAMount() {
	if i := len(h.points) - 1 - h.missing; i >= 0 {
		if _, err := os.Lstat(h.at(h.points[i])); err == nil {
			h.swap(i)
			h.missing++
		}
	}
}

func (h *history) mountAll() {
	for ; h.missing > 0; h.missing-- {
		h.swap(len(h.points) - h.missing)
	}
}

func versionsIn(tree fs.FS, top string) map[string]string {
	versions := map[string]string{}
	_ = fs.WalkDir(tree, top, func(name string, entry fs.DirEntry, _ error) error {
		if entry != nil && entry.Type().IsRegular() {
			text, _ := fs.ReadFile(tree, name)
			inside, _ := filepath.Rel(top, name)
			versions[inside] = string(text)
		}
		return nil
	})
	return versions
}

// run imports in some way, and returns the files whose true version the copy has had and lost.
func (h *history) run(confirmed bool) (lost []string) {
	options := transfer.Options{Delete: confirmed || h.random.IntN(4) > 0}
	listed := slices.DeleteFunc(slices.Clone(h.changed[max(0, len(h.changed)-10):]), func(string) bool { return h.random.IntN(2) == 0 })
	if !confirmed && len(listed) > 0 && h.random.IntN(2) == 0 {
		options.Only = h.listing(listed...).Only
	} else {
		listed = nil
	}
	shares := []int{0}
	if !confirmed && h.random.IntN(3) == 0 {
		options.Shares, shares = 2, [][]int{{0}, {1}, {0, 1}}[h.random.IntN(3)]
	}
	top := "."
	if part := path.Dir(h.anyPath()); !confirmed && listed == nil && h.random.IntN(3) == 0 {
		top = part
	}
	h.note("import", top, options.Delete, listed, shares, "of", options.Shares)
	before := versionsIn(h.worker.FS(), h.name)
	var running sync.WaitGroup
	for _, options.Share = range shares {
		o := newOutcome(options)
		o.DeleteFolders = confirmed
		running.Go(func() { _ = o.Import(h.ctx, h.mover, h.user, h.at(top), path.Join("/", h.name, top)) }) // An empty or missing source is refused.
	}
	running.Wait()
	after := versionsIn(h.worker.FS(), h.name)
	for inside, version := range before {
		if after[inside] != version && h.truth[inside] == version {
			lost = append(lost, inside)
		} else if after[inside] == "" && !confirmed {
			h.deleted++
		}
	}
	if confirmed && len(h.truth) > 0 && !maps.Equal(after, h.truth) {
		h.Errorf("after %q the copy has %v, and not %v", h.steps, after, h.truth)
	}
	return lost
}

func (h *history) play() (lost []string) {
	h.must(os.MkdirAll(h.at("."), 0o755))
	for range 8 {
		h.write(h.anyPath())
	}
	for step := 0; step < 40 && lost == nil; step++ {
		if h.missing == 0 {
			h.truth = versionsIn(os.DirFS(h.at(".")), ".")
		}
		switch inside, draw := h.anyPath(), h.random.IntN(20); {
		case draw < 8 || step == 0:
			lost = h.run(h.missing == 0 && h.random.IntN(10) == 0)
		case draw < 13:
			h.write(inside)
		case h.missing > 0 && draw < 18:
			h.mountAll()
		case h.missing > 0 || draw >= 17:
			h.loseAMount()
		case draw >= 15:
			h.cover(path.Dir(inside))
		case !h.holdsAMount(inside):
			if _, err := os.Lstat(h.at(inside)); err == nil {
				h.remove(inside)
			}
		}
	}
	return lost
}

// firstLoss plays histories until one loses a file, and returns its story. It also counts the right deletions.
func firstLoss(t *testing.T, seeds uint64) (story string, deleted int) {
	const perCluster = 50
	for first := uint64(0); first < seeds && story == ""; first += perCluster {
		withStudio(t, withACLs, func(s studio) {
			for seed := first; seed < min(first+perCluster, seeds) && story == ""; seed++ {
				h := &history{studio: s, random: rand.New(rand.NewPCG(seed, 0)), name: fmt.Sprint("show", seed)}
				if lost := h.play(); lost != nil {
					story = fmt.Sprintf("seed %d loses %q after:\n%s", seed, lost, strings.Join(h.steps, "\n"))
				}
				deleted += h.deleted
			}
		})
	}
	return story, deleted
}

func TestNoHistoryOfMissingMountsLosesAFile(t *testing.T) {
	if story, deleted := firstLoss(t, *histories); story != "" || deleted == 0 {
		t.Errorf("imports have rightly deleted %d files, and %s", deleted, story)
	}
}

func TestSomeHistoryLosesAFileWithoutEachRule(t *testing.T) {
	for _, r := range []*rule.Rule{transfer.RuleDisownOrigin, transfer.RuleKeepNewer} {
		restore := r.Omit()
		story, _ := firstLoss(t, 1000)
		if restore(); story == "" {
			t.Errorf("nothing is lost without the rule that %s", r.Name())
		}
		t.Log(story)
	}
}

func TestAListDeletesNoFolderThatAnotherVolumeHasAdded(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir show; touch show/a show/b")
		s.in(plain)
		s.sh("mv show ../covered; cp -a ../covered show; mkdir show/shot; touch show/shot/frame")
		s.inUnconfirmed(plain, "old/show/shot", "/show/show/shot")
		s.sh("rm -r show; mv ../covered show")
		if o := s.inUnconfirmed(s.listing("show/shot"), "old", "/show"); o.failed["show/shot"] == nil {
			s.Errorf("the covered folder has made the changes %q", o.changed)
		}
		s.stat("show/shot/frame")
	})
}

func TestACoveredFolderBringsNoOldLinkBack(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir show; ln -s old show/scene")
		s.in(plain)
		s.sh("mv show ../covered; mkdir show; touch -d @1000 show/scene")
		s.in(deleting)
		s.sh("rm -r show; mv ../covered show")
		if o := s.inUnconfirmed(plain, "old", "/show"); o.failed["show/scene"] == nil {
			s.Errorf("the covered folder has made the changes %q", o.changed)
		}
	})
}

func TestACoveredFolderOpensNothingAgain(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir -p show/bids; touch show/bids/a show/notes")
		s.in(plain)
		s.sh("mv show ../covered; cp -a ../covered show; chmod go= show/bids show/notes")
		s.inUnconfirmed(plain, "old", "/show")
		s.sh("rm -r show; mv ../covered show")
		s.wantFailures(s.inUnconfirmed(plain, "old", "/show"), nil, []string{"show/bids", "show/notes"})
		for _, name := range []string{"show/bids", "show/notes"} {
			if mode, _ := s.stat(name); mode.Perm()&0o077 != 0 {
				s.Errorf("%s has the mode %v", name, mode)
			}
		}
	})
}
