package namespace

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"unsafe"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func walkOf(state plainMap) Walk {
	keys := slices.Sorted(maps.Keys(state))
	return func(from, to string, fn func(string, []byte)) error {
		first, _ := slices.BinarySearch(keys, from)
		for i := first; i < len(keys) && (to == "" || keys[i] < to); i++ {
			fn(keys[i], state[keys[i]])
		}
		return nil
	}
}

func auditWithin(shard ident.Shard, state plainMap, tables, listed int64, visit func(*Auditor)) (*audit.ShardReport, error) {
	report, walk := &audit.ShardReport{}, walkOf(state)
	a := NewAuditor(shard, report, nil)
	a.TableBytes, a.ReportBytes = tables, listed
	err := cmp.Or(walk("", "", a.Take), a.EachSpan(walk, func() error { visit(a); return nil }))
	a.Finish(true)
	slices.SortFunc(report.Findings, func(x, y audit.Finding) int { return cmp.Or(cmp.Compare(x.Ino, y.Ino), cmp.Compare(x.What, y.What)) })
	return report, err
}

// auditOf audits a state in one pass, and again in many. It panics if that makes any difference.
func auditOf(shard ident.Shard, state plainMap) *audit.ShardReport {
	whole, err := auditWithin(shard, state, math.MaxInt64, math.MaxInt64, func(*Auditor) {})
	parts, other := auditWithin(shard, state, 200, math.MaxInt64, func(*Auditor) {})
	if err != nil || other != nil || !reflect.DeepEqual(whole, parts) {
		panic(fmt.Sprintf("one pass gives %+v, %v, and many give %+v, %v", whole, err, parts, other))
	}
	return whole
}

// crowdedShard has a folder for every tenth file, and a pack for each file.
func crowdedShard(t *testing.T, files int) plainMap {
	tree := newTree(t)
	shard, pack := tree.shards[0], chunk.Object{Epoch: 1}
	for i := range files {
		ino := tree.create(ident.Root, fmt.Sprint("file", i), syscall.S_IFREG|0o644)
		req := tree.request(fsop.Change{Write: &fsop.Write{Ino: ino}})
		req.PayloadLength = 100
		_, err := tree.run(req)
		must(t, err)
		pack.Seq++
		must(t, shard.update(func(t *Txn) error {
			recipe, _ := t.Recipe(ino, 0, 0, 0)
			return t.Packed(pack, []Placement{{recipe.Name, chunk.Location{Pack: pack, Length: 100}}}, recipe)
		}))
		if i%10 == 0 {
			tree.create(ident.Root, fmt.Sprint("folder", i), syscall.S_IFDIR|0o755)
		}
	}
	return shard.state
}

func TestAnAuditKeepsNoMoreThanItsMemoryOfALargeShard(t *testing.T) {
	const files, memory = 400, 4000
	state, bases := crowdedShard(t, files), 0
	report, err := auditWithin(0, state, memory, math.MaxInt64, func(a *Auditor) {
		bases += len(a.Bases)
		if kept := uintptr(len(a.Bases)) * (unsafe.Sizeof(Placement{}) + unsafe.Sizeof(localEntry{}) + unsafe.Sizeof(contents{})); kept > memory || len(a.inodes) > 2*len(a.Bases)+1 {
			t.Errorf("a span has %d inodes, and %d bytes for its files", len(a.inodes), kept)
		}
	})
	if must(t, err); len(report.Findings) > 0 || report.Files != files || bases != files {
		t.Errorf("the spans have %d bases, and the report is %+v", bases, report)
	}
	if report, err = auditWithin(0, state, memory, 1000, func(*Auditor) {}); !errors.Is(err, ErrReportTooLarge) || len(report.Names) > 1000/reportedWeight {
		t.Errorf("a report with little room has %d names: %v", len(report.Names), err)
	}
}

func TestSpansHaveEachInodeOnceHoweverManyAreWeighed(t *testing.T) {
	const inodes, most = 5 * mostWeights, 1000
	var w weights
	for i := range inodes {
		w.add(ident.NewIno(7, ident.Pos(i)), 1)
	}
	next := ident.Ino(0)
	for first, last := range w.spans(most) {
		if has := (min(last, ident.NewIno(7, inodes)) - first) / ident.MaxShards; first != next || has > most+1 {
			t.Fatalf("after %d comes the span from %d to %d, with %d inodes", next, first, last, has)
		}
		next = last + 1
	}
	if next != 0 || len(w.groups) > mostWeights {
		t.Errorf("the spans end before %d, and there are %d groups", next, len(w.groups))
	}
}

func TestAuditMissesNoLostKey(t *testing.T) {
	tree := newTree(t)
	shard := tree.shards[0]
	var files []ident.Ino
	for _, name := range []string{"dirty", "packed", "unlinked"} {
		files = append(files, tree.create(ident.Root, name, syscall.S_IFREG|0o644))
		req := tree.request(fsop.Change{Write: &fsop.Write{Ino: files[len(files)-1]}})
		req.PayloadLength = 100
		_, err := tree.run(req)
		must(t, err)
	}
	pack := chunk.Object{Epoch: 1, Seq: 1}
	must(t, shard.update(func(t *Txn) error {
		recipe, _ := t.Recipe(files[1], 0, 0, 0)
		return t.Packed(pack, []Placement{{recipe.Name, chunk.Location{Pack: pack, Length: 100}}, {Location: chunk.Location{Length: 100}}}, recipe)
	}))
	_, err := tree.do(fsop.Change{Remove: &fsop.Remove{Dir: ident.Root, Name: "unlinked"}})
	must(t, err)
	tree.create(ident.Root, "folder", syscall.S_IFDIR|0o755)

	sound := auditOf(0, shard.state)
	if len(sound.Findings) > 0 || sound.Files != 3 {
		t.Fatalf("a sound shard gives %+v", sound)
	}
	var classes string
	for key := range shard.state {
		if key[0] == classAnswer || key[0] == classDecision {
			continue
		}
		classes += key[:1]
		without := maps.Clone(shard.state)
		delete(without, key)
		if report := auditOf(0, without); len(report.Findings) == 0 && slices.Equal(report.Claims, sound.Claims) {
			t.Errorf("the loss of key %q goes unnoticed", key)
		}
	}
	for _, class := range "ceikopqs" {
		if !strings.ContainsRune(classes, class) {
			t.Errorf("no key of class %c was tried", class)
		}
	}
}
