package namespace

import (
	"maps"
	"os"
	"regexp"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// fate says what becomes of one class of keys. A salvage keeps whatever it does not know, and a restore from a backup drops it,
// so each new class needs a thought for both.
type fate struct {
	// past is set if a snapshot sees the value that the key had then.
	past bool
	// restored is set if a tree from a backup may have such keys.
	restored bool
	salvage  string
}

var fates = map[byte]fate{
	classInode:       {true, true, "kept, and marked if it has lost writes"},
	classEntry:       {true, true, "kept until the repair"},
	classChunk:       {true, true, "packed without the lost writes"},
	classXattrs:      {true, true, "kept"},
	classLayer:       {false, true, "as its chunk"},
	classPiece:       {false, true, "kept while it has users"},
	classPack:        {false, true, "kept"},
	classSparse:      {false, true, "kept"},
	classAccount:     {false, true, "kept without its allowance"},
	classBank:        {false, true, "kept, and it recalls before it grants"},
	classTagging:     {false, true, "kept"},
	classClaim:       {false, true, "kept"},
	classSummary:     {false, true, "kept, with the salvage's position"},
	classLocks:       {false, false, "dropped"},
	classIntent:      {false, false, "kept, and the bound comes before it"},
	classDecision:    {false, false, "kept"},
	classPatch:       {false, false, "retired"},
	classOrphan:      {false, false, "kept until the repair"},
	classKept:        {false, false, "kept"},
	classListened:    {false, false, "kept"},
	classAnswer:      {false, false, "kept"},
	classPublication: {false, false, "kept for the repair"},
	classLost:        {false, false, "added to"},
	classJob:         {false, false, "ended, and reported"},
	classMark:        {false, false, "kept, or dropped and reported"},
	classPast:        {false, false, "packed, or dropped with its mark"},
	classChange:      {false, false, "as its past row"},
	classEvent:       {false, false, "kept"},
}

func TestEachClassOfKeysHasAFate(t *testing.T) {
	source, err := os.ReadFile("keys.go")
	must(t, err)
	declared := regexp.MustCompile(`(class\w+) += '(.)'`).FindAllSubmatch(source, -1)
	if len(declared) < len(fates) {
		t.Fatalf("only %d classes were found", len(declared))
	}
	for _, class := range declared {
		if fate, stated := fates[class[2][0]]; !stated || fate.past != hasPast(string(class[2])) {
			t.Errorf("say what a snapshot, a restore and a salvage do with %s", class[1])
		}
	}
}

func TestARestoreReadsJustTheClassesThatItKeeps(t *testing.T) {
	tree := newTree(t)
	tree.raise()
	s := tree.of(ident.Root)
	must(t, s.update(func(t *Txn) error { return t.Mark(1, "backup") }))
	read := map[byte]bool{classSparse: true, classTagging: true} // Those are made from other rows.
	_, err := Extract(func(from, to string, fn func(string, []byte)) error {
		read[from[0]] = true
		return s.state.Scan(from, to, func(key string, raw []byte) bool { fn(key, raw); return true })
	}, 1, func(string, []byte) {})
	must(t, err)
	// These only say what the snapshot has, and which of its files are barred.
	maps.DeleteFunc(read, func(class byte, _ bool) bool { return class == classMark || class == classPast || class == classLost })
	for class, fate := range fates {
		if read[class] != fate.restored {
			t.Errorf("class %c has the fate %+v", class, fate)
		}
	}
}
