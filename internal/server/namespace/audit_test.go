package namespace

import (
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func auditOf(state plainMap) *audit.ShardReport {
	report := &audit.ShardReport{}
	a := NewAuditor(0, report, nil)
	for _, key := range slices.Sorted(maps.Keys(state)) {
		a.Take(key, state[key])
	}
	a.Finish(true)
	return report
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

	sound := auditOf(shard.state)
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
		if report := auditOf(without); len(report.Findings) == 0 && slices.Equal(report.Claims, sound.Claims) {
			t.Errorf("the loss of key %q goes unnoticed", key)
		}
	}
	for _, class := range "ceikopqs" {
		if !strings.ContainsRune(classes, class) {
			t.Errorf("no key of class %c was tried", class)
		}
	}
}
