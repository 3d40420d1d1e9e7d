package ledger

import (
	"maps"
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/frontend/mount/shm"
)

func TestASuccessorFindsWhatWasLeft(t *testing.T) {
	const pairs, others = Kind[[2]int](1), Kind[int](2)
	file, err := shm.New("test")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	open := func() *Ledger {
		l, err := Open(file, 1)
		if err != nil {
			t.Fatal(err)
		}
		return l
	}
	first := open()
	kept, deleted := pairs.Add(first, [2]int{1, 10}), pairs.Add(first, [2]int{2, 20})
	deleted.Delete()
	pairs.Add(first, [2]int{3, 30}) // in the same slot
	deleted.Update(func(p *[2]int) { p[1] = -1 })
	deleted.Delete()
	kept.Update(func(p *[2]int) { p[1] = 11 })
	others.Add(first, 5)
	pairs.Add(first, [2]int{4, 40}).Delete()
	longest := strings.Repeat("n", MaxNote)
	if first.SetNote([]byte("old")) != nil || first.SetNote([]byte(longest)) != nil || first.SetNote([]byte(longest+"n")) == nil {
		t.Error("notes are not taken up to the limit, and refused past it")
	}

	second := open()
	for record := range others.All(second) {
		record.Delete()
	}
	for i := 5; i < 8; i++ {
		pairs.Add(second, [2]int{i, 10 * i})
	}
	got := map[int]int{}
	for _, p := range pairs.All(second) {
		got[p[0]] = p[1]
	}
	if want := map[int]int{1: 11, 3: 30, 5: 50, 6: 60, 7: 70}; !maps.Equal(got, want) {
		t.Errorf("the records are %v, want %v", got, want)
	}
	if used := second.shared.used.Load(); used != 5 {
		t.Errorf("five records have used %d slots", used)
	}
	if string(second.Note()) != longest {
		t.Error("the note is lost")
	}
	if _, err := Open(file, 2); err == nil || !strings.Contains(err.Error(), "version 1") {
		t.Errorf("opening another version gave %v", err)
	}
}
