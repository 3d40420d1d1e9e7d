package transfer_test

import (
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
)

// The model judges a run by pictures of the two trees. It shares no code with the package.

// item is what a path stands for. No two writes have the same content.
type item struct {
	mode     fs.FileMode
	uid, gid uint32
	mtime    int64
	content  string
	inode    uint64
}

func (i item) String() string {
	return fmt.Sprintf("{%v %d:%d %q at %d, inode %d}", i.mode, i.uid, i.gid, i.content, i.mtime, i.inode)
}

// picture is a tree, by path. The top is ".".
type picture map[string]item

// viewer is a user with one group.
type viewer struct{ uid, gid uint32 }

var viewers = []viewer{{1, 1}, {1, 2}, {2, 1}, {2, 2}, {3, 1}, {3, 2}, {3, 3}}

func (i item) grants(v viewer, right fs.FileMode) bool {
	switch {
	case v.uid == i.uid: // An owner can change the mode.
		return true
	case v.gid == i.gid:
		return i.mode>>3&right != 0
	}
	return i.mode&right != 0
}

func (p picture) shows(file string, v viewer) bool {
	i, found := p[file]
	shows := found && i.mode.IsRegular() && i.grants(v, 4)
	for file != "." {
		file = path.Dir(file)
		shows = shows && p[file].grants(v, 1)
	}
	return shows
}

func isWithin(file, folder string) bool {
	return folder == "." || file == folder || strings.HasPrefix(file, folder+"/")
}

func isPartial(file string) bool { return len(path.Base(file)) == len(".shoal-partial-")+26 }

// run is one command, or several shares of one.
type run struct {
	list     []string // It is nil for the whole tree.
	excluded string   // It is a name.
	deletes  bool
	// alone is set for one share of several, which need not leave the trees the same.
	alone bool
	// succeeded is set if every share has run, and none has failed.
	succeeded bool
	// The source was as early has it when the run began, and as source has it at the end.
	early, source, before, after picture
}

func (r *run) excludes(file string) bool {
	return slices.Contains(strings.Split(file, "/"), r.excluded)
}

func (r *run) selects(file string) bool {
	return !r.excludes(file) && (r.list == nil || slices.ContainsFunc(r.list, func(listed string) bool { return isWithin(file, listed) }))
}

// judge returns how the run has broken the first three rules.
func (r *run) judge() (wrongs []string) {
	wrong := func(format string, args ...any) { wrongs = append(wrongs, fmt.Sprintf(format, args...)) }
	if r.succeeded && !r.alone && maps.Equal(r.early, r.source) {
		r.judgeSameness(wrong)
	}
	r.judgeLosses(wrong)
	r.judgeOpenness(wrong)
	slices.Sort(wrongs)
	return slices.Compact(wrongs)
}

func (r *run) judgeSameness(wrong func(string, ...any)) {
	for file, want := range r.source {
		if !r.selects(file) {
			continue
		}
		got := r.after[file]
		for other, sibling := range r.source {
			copied, found := r.after[other]
			if !r.excludes(other) && (sibling.inode == want.inode) != (found && copied.inode == got.inode) {
				wrong("differs: the links of %s", file)
			}
		}
		if got.inode = want.inode; got != want {
			wrong("differs: %s is %v, and not %v", file, got, want)
		}
	}
	for file := range r.after {
		if _, found := r.source[file]; !found && r.selects(file) && (r.deletes || isPartial(file) && r.source[path.Dir(file)].mode.IsDir()) {
			wrong("differs: %s is left", file)
		}
	}
	for _, listed := range r.list {
		for above := path.Dir(listed); above != "."; above = path.Dir(above) {
			if r.source[above].mode.Type() == fs.ModeSymlink && !r.excludes(listed) {
				wrong("differs: %s leads through a link, and is not reported", listed)
			}
		}
	}
}

func (r *run) judgeLosses(wrong func(string, ...any)) {
	holds := func(p picture, content string) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(p)), func(file string) bool { return r.selects(file) && p[file].content == content })
	}
	for file, old := range r.before {
		now, stays := r.after[file]
		original, inSource := r.source[file]
		switch _, wasInSource := r.early[file]; {
		case isPartial(file):
		case !stays && (!r.selects(file) || !r.deletes && !inSource && !wasInSource):
			wrong("lost: %s, which was not to be deleted", file)
		case !stays && inSource && original == r.early[file] && original.mode.IsDir() == old.mode.IsDir():
			wrong("lost: %s, which the source has", file)
		case (!stays || r.alone) && old.mode.IsRegular() && r.early[file].content == old.content && r.early[file].mtime == old.mtime &&
			r.succeeded && holds(r.source, old.content) && !holds(r.after, old.content):
			wrong("lost: %s, which has only moved", file)
		case stays && !r.selects(file) && (old.mode.IsDir() != now.mode.IsDir() || !old.mode.IsDir() && now != old && !r.isLinkedToSelected(file)):
			wrong("lost: the state of %s, which is not selected", file)
		}
	}
}

func (r *run) isLinkedToSelected(file string) bool {
	for _, source := range []picture{r.early, r.source} {
		for _, others := range []picture{r.early, r.source} {
			for other, i := range others {
				if i.inode == source[file].inode && r.selects(other) && !r.excludes(file) {
					return true
				}
			}
		}
	}
	return false
}

// judgeOpenness holds at any moment. What was open before the run is not its doing.
func (r *run) judgeOpenness(wrong func(string, ...any)) {
	for file, now := range r.after {
		for _, v := range viewers {
			wasOpen := r.before.shows(file, v) && r.before[file].content == now.content
			if r.early[file].content == now.content && r.early[file] == r.source[file] && r.after.shows(file, v) && !wasOpen && !r.source.shows(file, v) {
				wrong("exposed: %s", file)
			}
		}
	}
}

func TestTheModelNoticesEachKindOfWrong(t *testing.T) {
	open, closed := item{mode: fs.ModeDir | 0o755, inode: 1}, item{mode: fs.ModeDir | 0o700, inode: 1}
	frame, twin, other := item{mode: 0o644, content: "1", inode: 2}, item{mode: 0o644, content: "1", inode: 3}, item{mode: 0o644, content: "2", inode: 2}
	empty, one := picture{".": open}, picture{".": open, "a": frame}
	link := picture{".": open, "a": {mode: fs.ModeSymlink, inode: 2}}
	for want, r := range map[string]run{
		"differs: a is":           {succeeded: true, source: one, after: picture{".": open, "a": other}},
		"differs: a is left":      {succeeded: true, deletes: true, source: empty, after: one},
		"differs: the links":      {succeeded: true, source: picture{".": open, "a": frame, "b": frame}, after: picture{".": open, "a": frame, "b": twin}},
		"differs: a/b leads":      {succeeded: true, list: []string{"a/b"}, source: link, after: link},
		"lost: a, which was not":  {deletes: true, list: []string{"b"}, source: empty, before: one, after: empty},
		"lost: a, which the":      {deletes: true, source: one, before: one, after: empty},
		"lost: a, which has only": {succeeded: true, deletes: true, early: one, source: picture{".": open, "b": frame}, before: one, after: empty},
		"lost: the state of a":    {excluded: "a", source: one, before: one, after: picture{".": open, "a": other}},
		"exposed: a":              {source: picture{".": closed, "a": frame}, before: empty, after: one},
	} {
		if r.early == nil {
			r.early = r.source
		}
		if wrongs := r.judge(); len(wrongs) == 0 || !strings.HasPrefix(wrongs[0], want) {
			t.Errorf("the model finds %q, and not %q", wrongs, want)
		}
	}
}
