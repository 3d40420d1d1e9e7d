package transfer_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/ops/transfer"
)

var seeds = flag.String("seeds", "1-10", "the `range` of seeds for TestSeeds")

// TestSeeds has the model judge runs over trees that change at random. A seed does not fix the order of goroutines.
func TestSeeds(t *testing.T) {
	var first, last uint64
	if _, err := fmt.Sscanf(*seeds, "%d-%d", &first, &last); err != nil {
		t.Fatalf("-seeds takes a range such as 1-5000: %v", err)
	}
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withStudio(t, withACLs, func(s studio) { playSeed(s, seed) })
		})
	}
}

// editor is what os.Root and client.FS have in common.
type editor interface {
	FS() fs.FS
	Lstat(name string) (fs.FileInfo, error)
	ReadFile(name string) ([]byte, error)
	Readlink(name string) (string, error)
	WriteFile(name string, data []byte, perm fs.FileMode) error
	Mkdir(name string, perm fs.FileMode) error
	Symlink(oldname, newname string) error
	Link(oldname, newname string) error
	Rename(oldname, newname string) error
	RemoveAll(name string) error
	Chmod(name string, mode fs.FileMode) error
	Lchown(name string, uid, gid int) error
	Chtimes(name string, atime, mtime time.Time) error
}

// quietRoot reads without moving access times, which would wipe out an export's marks.
type quietRoot struct{ *os.Root }

func (r quietRoot) ReadFile(name string) ([]byte, error) {
	file, err := r.OpenFile(name, os.O_RDONLY|syscall.O_NOATIME, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

type tree struct {
	editor
	top string
}

func (t tree) at(file string) string { return path.Join(t.top, file) }

// add leaves out what is not there.
func (t tree) add(p picture, file string) {
	info, err := t.Lstat(t.at(file))
	if err != nil {
		return
	}
	i := item{mode: info.Mode(), mtime: info.ModTime().UnixNano()}
	switch sys := info.Sys().(type) {
	case *syscall.Stat_t:
		i.uid, i.gid, i.inode = sys.Uid, sys.Gid, sys.Ino
	case *client.Attr:
		i.uid, i.gid, i.inode = sys.UID, sys.GID, sys.Ino
	}
	if i.mode.IsRegular() {
		data, _ := t.ReadFile(t.at(file))
		i.content = string(data)
	} else if !i.mode.IsDir() {
		i.content, _ = t.Readlink(t.at(file))
	}
	p[file] = i
}

func (t tree) picture() picture {
	p := picture{}
	_ = fs.WalkDir(t.FS(), t.top, func(file string, _ fs.DirEntry, _ error) error {
		t.add(p, path.Clean("."+strings.TrimPrefix(file, t.top)))
		return nil
	})
	return p
}

// play is the course of one seed. Odd ones import, and even ones export.
type play struct {
	studio
	random         *rand.Rand
	exports        bool
	source, target tree
	writes         int
	story          []string // It tells of the last run.
}

var drawnNames = []string{"a", "b", "c", "A", "v2", ".shoal-job-1", ".shoal-partial-1"}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

func (p *play) oneIn(n int) bool { return p.random.IntN(n) == 0 }

func (p *play) pickPath(from picture, fits func(item) bool) string {
	files := slices.DeleteFunc(slices.Sorted(maps.Keys(from)), func(file string) bool { return !fits(from[file]) || isPartial(file) })
	return pick(p.random, append(files, ".")[:max(len(files), 1)]...)
}

func anything(item) bool   { return true }
func isFolder(i item) bool { return i.mode.IsDir() }
func isFile(i item) bool   { return i.mode.IsRegular() }

func playSeed(s studio, seed uint64) {
	root, err := os.OpenRoot(s.dir)
	s.must(err)
	defer root.Close()
	p := &play{studio: s, random: rand.New(rand.NewPCG(seed, 0)), source: tree{quietRoot{root}, "old"}, target: tree{s.worker, "show"}}
	if p.exports = seed%2 == 0; p.exports {
		p.source, p.target = p.target, tree{quietRoot{root}, "out"}
		s.must(s.worker.Mkdir("show", 0o755))
	}
	p.change(p.source, 40)
	for range 6 {
		p.runOnce(true)
		p.change(p.source, p.random.IntN(12))
		p.change(p.target, p.random.IntN(4))
	}
	p.runOnce(false)
	p.publishBeforeShares()
	if !p.exports {
		p.loseMount()
		for range 3 {
			p.repeatUnconfirmed()
		}
		p.coverSource()
	}
}

// coverSource has runs of every kind add files from a twin of the source. A copy names an origin only while all its files came from
// there, so the source itself may then delete none of those.
func (p *play) coverSource() {
	p.in(deleting)
	p.sh("cd ..; mv old covered; cp -a covered old")
	now := p.source.picture()
	var added []string
	for range 8 {
		p.writes++
		added = append(added, path.Join(path.Dir(p.pickPath(now, isFile)), fmt.Sprint("from the twin", p.writes)))
		p.must(p.source.WriteFile(p.source.at(added[len(added)-1]), nil, 0o644))
	}
	for range p.random.IntN(4) {
		p.must(p.source.RemoveAll(p.source.at(p.pickPath(now, isFile))))
	}
	for range 1 + p.random.IntN(2) {
		options := pick(p.random, plain, deleting, p.listing(added...), p.listing(added[:4]...))
		options.Shares = 1 + p.random.IntN(3)
		for _, options.Share = range p.random.Perm(options.Shares) {
			p.inUnconfirmed(options, "old", "/show")
		}
	}
	before := p.target.picture()
	p.sh("cd ..; mv old twin; mv covered old")
	p.inUnconfirmed(deleting, "old", "/show")
	after := p.target.picture()
	for _, file := range added {
		if _, had := before[file]; had && after[file] != before[file] {
			p.Errorf("the covered source has taken %q, which came from its twin", file)
		}
	}
}

// repeatUnconfirmed swaps a folder's files for strays. What a dry run without DeleteFolders then refuses to delete must outlast
// any number of such runs, also ones that fail, are killed or do not delete.
func (p *play) repeatUnconfirmed() {
	p.change(p.source, 10)
	p.writes++
	p.must(p.source.WriteFile(p.source.at(fmt.Sprint("not empty", p.writes)), nil, 0o644))
	p.must(p.start(p.ctx, newOutcome(deleting)))
	now := p.source.picture()
	folder := path.Dir(p.pickPath(now, isFile))
	for _, file := range slices.Sorted(maps.Keys(now)) {
		if path.Dir(file) == folder && !isFolder(now[file]) && !p.oneIn(5) {
			p.must(p.source.RemoveAll(p.source.at(file)))
		}
	}
	for range 1 + p.random.IntN(12) {
		p.writes++
		if stray := p.source.at(path.Join(folder, fmt.Sprint("stray", p.writes))); p.oneIn(3) {
			p.must(p.source.Mkdir(stray, 0o755))
		} else {
			p.must(p.source.WriteFile(stray, nil, 0o644))
		}
	}
	r := &run{early: p.source.picture(), before: p.target.picture()}
	dry := p.inUnconfirmed(transfer.Options{Delete: true, DryRun: true}, "old", "/show")
	p.story = p.story[:0]
	for round := range 4 {
		trouble := func(n int) bool { return round < 2 && p.oneIn(n) }
		shares := 1 + p.random.IntN(3)
		for _, share := range p.random.Perm(shares) {
			o := newOutcome(transfer.Options{Delete: !trouble(4), Share: share, Shares: shares})
			ctx, kill := context.WithCancel(p.ctx)
			quirks, mishap := p.drawQuirks(r, kill, func(n int) bool { return n > 5 && trouble(2) }) // Nothing moves.
			o.DeleteFolders = false
			o.GiveSource(quirks)
			err := p.start(ctx, o)
			kill()
			p.story = append(p.story, fmt.Sprintf("share %d of %d, delete %v, %s: changes %q, failures %q, error %v", share, shares, o.Delete, mishap, o.changed, o.failed, err))
		}
	}
	after := p.target.picture()
	for file := range r.before {
		if _, stays := after[file]; !stays && !slices.Contains(dry.changed, fmt.Sprint(transfer.Deleted, " ", file)) {
			p.Fatalf("a repeat has deleted %s, though the first run would fail with %q\n%s", file, dry.failed, strings.Join(p.story, "\n"))
		}
	}
}

// loseMount makes a folder a volume for one import. The next finds the bare folder, which may have strays or be gone.
func (p *play) loseMount() {
	point := p.pickPath(p.source.picture(), isFolder)
	if point == "." {
		return
	}
	bare := p.local(p.source.at(point))
	p.must(os.Rename(bare, p.local("volume")), os.Mkdir(bare, 0o755), os.WriteFile(p.local("volume/on the volume"), nil, 0o644))
	if syscall.Mount(p.local("volume"), bare, "", syscall.MS_BIND, "") != nil {
		return
	}
	p.in(deleting)
	p.must(syscall.Unmount(bare, syscall.MNT_DETACH))
	before := p.target.picture()
	if p.change(tree{p.source.editor, p.source.at(point)}, p.random.IntN(6)); p.oneIn(3) {
		p.must(os.RemoveAll(bare))
	}
	p.must(os.WriteFile(p.local("old/not empty"), nil, 0o644))
	o := newOutcome(deleting)
	p.must(p.start(p.ctx, o))
	maps.DeleteFunc(o.failed, func(file string, _ error) bool { return file != point && isWithin(point, file) }) // These may have to stay closed.
	p.wantFailures(o, nil, []string{point})
	after := p.target.picture()
	for file, old := range before {
		if isWithin(file, point) && after[file] != old {
			p.Errorf("without the mount on %s, %s has become %v, and was %v", point, file, after[file], old)
		}
	}
	p.in(transfer.Options{Delete: true, FormerMounts: []string{point}})
	r := run{deletes: true, succeeded: true, early: p.source.picture(), source: p.source.picture(), before: after, after: p.target.picture()}
	if wrongs := r.judge(); len(wrongs) > 0 {
		p.Errorf("once %s is called a former mount: %q", point, wrongs)
	}
}

// publishBeforeShares renames files over others, or to names that others have just left, and has the model judge the losses of each
// share by itself. A later share would make up for them.
func (p *play) publishBeforeShares() {
	r := &run{deletes: !p.oneIn(4), succeeded: true, alone: true, early: p.source.picture(), after: p.target.picture()}
	files := slices.DeleteFunc(slices.Sorted(maps.Keys(r.early)), func(file string) bool { return !isFile(r.early[file]) })
	p.random.Shuffle(len(files), func(i, k int) { files[i], files[k] = files[k], files[i] })
	for len(files) > 1 {
		p.must(p.source.Rename(p.source.at(files[1]), p.source.at(files[0])))
		files = files[1+p.random.IntN(2):]
	}
	r.source = p.source.picture()
	for _, share := range p.random.Perm(3) {
		o := newOutcome(transfer.Options{Delete: r.deletes, Share: share, Shares: 3})
		p.wantFailures(o, p.start(p.ctx, o), nil)
		r.before, r.after = r.after, p.target.picture()
		if wrongs := r.judge(); len(wrongs) > 0 {
			p.Fatalf("%s\nshare %d, source %v\n\ttarget %v\n\tresult %v", strings.Join(wrongs, "\n"), share, r.source, r.before, r.after)
		}
	}
}

// change passes over the changes that the tree refuses.
func (p *play) change(t tree, times int) {
	for range times {
		now := t.picture()
		some, file := t.at(p.pickPath(now, anything)), t.at(p.pickPath(now, isFile))
		folder := t.at(p.pickPath(now, isFolder))
		fresh := path.Join(folder, pick(p.random, drawnNames...))
		write := func(to string) { // All have one size, and many one time.
			p.writes++
			if info, err := t.Lstat(to); (err != nil || info.Mode().IsRegular()) && t.WriteFile(to, fmt.Appendf(nil, "%06d", p.writes), 0o644) == nil {
				_ = t.Chtimes(to, time.Time{}, time.Unix(pick[int64](p.random, 1000, 2000), 1))
			}
		}
		switch kind := p.random.IntN(16); {
		case kind < 3:
			write(fresh)
		case kind < 6:
			_ = t.Mkdir(fresh, 0o755)
		case kind < 8:
			_ = t.Link(file, fresh)
		case kind == 8:
			write(file)
		case kind == 9:
			_ = t.Symlink(pick(p.random, drawnNames...), fresh)
		case kind == 10:
			_ = t.Rename(some, fresh)
		case kind == 11 && some != t.top:
			if _ = t.RemoveAll(some); p.oneIn(3) {
				write(some)
			} else if p.oneIn(2) {
				_ = t.Mkdir(some, 0o755)
			}
		case kind == 12:
			_ = t.Lchown(some, p.random.IntN(3), p.random.IntN(3))
		case kind == 13 && file != t.top: // A name gets a file of its own, as from cp -a.
			was := now[strings.TrimPrefix(file, t.top+"/")]
			p.must(t.RemoveAll(file), t.WriteFile(file, []byte(was.content), was.mode.Perm()), t.Chtimes(file, time.Time{}, time.Unix(0, was.mtime)))
		default:
			_ = t.Chmod(file, pick[fs.FileMode](p.random, 0o600, 0o640, 0o644, 0o604))
			_ = t.Chmod(pick(p.random, folder, path.Dir(file)), pick[fs.FileMode](p.random, 0o700, 0o750, 0o755, 0o705))
		}
	}
}

// runOnce draws a run, makes it and has it judged. Without trouble it is a whole one that deletes.
func (p *play) runOnce(trouble bool) {
	oneIn := func(n int) bool { return trouble && p.oneIn(n) }
	r := &run{deletes: !oneIn(3), early: p.source.picture(), before: p.target.picture()}
	options := transfer.Options{Delete: r.deletes, Verify: oneIn(4)}
	if oneIn(4) {
		r.excluded, options.Exclude = "v2", []string{pick(p.random, "v2", "v[[:digit:]]", "[!.a-c]2*")}
	}
	if oneIn(3) {
		for range 1 + p.random.IntN(4) {
			r.list = append(r.list, path.Join(p.pickPath(pick(p.random, r.early, r.before), anything), pick(p.random, "", "", "", "", "b")))
		}
		options.Only = p.listing(r.list...).Only
	}
	shares := []int{0}
	if oneIn(3) {
		options.Shares = 2 + p.random.IntN(2)
		shares = p.random.Perm(options.Shares)
	}
	ctx, kill := context.WithCancel(p.ctx)
	defer kill()
	quirks, mishap := p.drawQuirks(r, kill, oneIn)
	together := p.oneIn(2)
	p.story = append(p.story[:0], fmt.Sprintf("list %q, exclude %q, delete %v, verify %v, shares %v, together %v, %s\n\tsource %v\n\ttarget %v",
		r.list, r.excluded, r.deletes, options.Verify, shares, together, mishap, r.early, r.before))

	var mu sync.Mutex
	var moments []picture
	var changes []string
	watch := func(did transfer.Action, file string) {
		change := fmt.Sprint(did, " ", file)
		moment := picture{}
		for p.target.add(moment, file); file != "."; p.target.add(moment, file) {
			file = path.Dir(file)
		}
		mu.Lock()
		defer mu.Unlock()
		moments, changes = append(moments, moment), append(changes, change)
	}
	var running sync.WaitGroup
	r.succeeded = true
	for _, options.Share = range shares {
		o := newOutcome(options)
		o.Changed = watch
		o.GiveSource(quirks)
		running.Go(func() {
			err := p.start(ctx, o)
			mu.Lock()
			defer mu.Unlock()
			r.succeeded = r.succeeded && err == nil && len(o.failed) == 0
			p.story = append(p.story, fmt.Sprintf("\tshare %d: failures %q, error %v", o.Share, o.failed, err))
		})
		if !together {
			running.Wait()
		}
	}
	running.Wait()
	r.source, r.after = p.source.picture(), p.target.picture()
	wrongs := r.judge()
	if mishap == "no mishap" && r.list == nil && r.excluded == "" && r.deletes && len(r.source) > 1 && !r.succeeded {
		wrongs = append(wrongs, "it fails for no reason")
	}
	for _, moment := range moments {
		then := run{early: r.early, source: r.source, before: r.before, after: moment}
		then.judgeOpenness(func(format string, args ...any) { wrongs = append(wrongs, "meanwhile "+fmt.Sprintf(format, args...)) })
	}
	if len(wrongs) > 0 {
		p.Fatalf("%s\n%s\n\tchanges %q\n\tresult %v", strings.Join(wrongs, "\n"), strings.Join(p.story, "\n"), changes, r.after)
	}
}

func (p *play) start(ctx context.Context, o *outcome) error {
	if p.exports {
		return o.Export(ctx, p.mover, p.user, "/show", p.local("out"))
	}
	return o.Import(ctx, p.mover, p.user, p.local("old"), "/show")
}

// drawQuirks may have one of the first calls to the source fail, kill the run, or follow a move in the source.
func (p *play) drawQuirks(r *run, kill func(), oneIn func(int) bool) (_ transfer.Quirks, mishap string) {
	from, to := p.pickPath(r.early, anything), path.Join(p.pickPath(r.early, isFolder), "moved")
	due, strike := 1+p.random.Int64N(int64(2*len(r.early))), func() error { return nil }
	switch mishap = "no mishap"; {
	case oneIn(7):
		mishap, strike = "an error", func() error { return syscall.EIO }
	case oneIn(6):
		mishap, strike = "a kill", func() error { kill(); return nil }
	case oneIn(5) && r.early[to] == item{}:
		mishap, strike = fmt.Sprint("a move of ", from, " to ", to), func() error { _ = p.source.Rename(p.source.at(from), p.source.at(to)); return nil }
	}
	var calls atomic.Int64
	return transfer.Quirks{Untyped: oneIn(4), Renumbered: oneIn(4) && !p.exports, Before: func(string, string) error {
		if calls.Add(1) == due {
			return strike()
		}
		return nil
	}}, mishap
}
