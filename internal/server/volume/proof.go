package volume

import (
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/rule"
)

// Damage at the end of a log looks like a write that a crash has torn, and a log file that is gone looks like one that was
// freed. The proof tells them apart: it is one sector, in a file of its own, that says which log files are in use and how far
// they had been synced. It is written after a sync, so it never claims what a crash can tear. An answer waits for it unless
// stamps vouch for the write.
const (
	proofFile  = "proof"
	proofMagic = 0x666f7270_6c6f6873 // "sholprof"
	// recentFiles is how many files the proof describes one by one. The older ones no longer grow, so a sum does for them.
	recentFiles = 24
)

var (
	// RuleProveSyncs keeps damage to the last acknowledged writes from passing for a torn tail.
	RuleProveSyncs = rule.Declare("a flaw in a log file is damage if the proof or a stamp shows that no crash has made it")
	// RuleProveUnstamped covers what stamps cannot: a file that vanishes whole, and sectors that a crash may leave unsound.
	RuleProveUnstamped = rule.Declare("an answer waits for a proof, unless its write lies in the stamped part of a file that the proof names")
	// RuleProofFollows keeps a file that is put back as it was from passing for one whose last writes were torn.
	RuleProofFollows = rule.Declare("the proof soon covers the writes that have not waited for it")
	// RuleProveFiles keeps a log file that is missing, empty or out of date from passing for a free one.
	RuleProveFiles = rule.Declare("a log file that the proof counts and the folder lacks is a loss")
	// RuleProveBeforeFreeing keeps a crash from leaving a proof that counts a free file.
	RuleProveBeforeFreeing = rule.Declare("a log file is freed only once the stored proof has given it up")
)

// syncedEnd is the salt of one use of a log file, and below it the end of the synced records. It is zero if there are none.
type syncedEnd uint64

func (f *logFile) syncedEnd() syncedEnd {
	if f.end <= firstRecord {
		return 0
	}
	return syncedEnd(f.salt)<<32 | syncedEnd(f.end)
}

func (e syncedEnd) salt() uint32 { return uint32(e >> 32) }
func (e syncedEnd) end() int64   { return int64(uint32(e)) }

// proof is what the proof file says. The zero proof claims nothing.
type proof struct {
	// next is the first sequence of which the proof knows nothing.
	next uint64
	// recent has the files just before next, the newest first. older is the sum of all the others.
	recent [recentFiles]syncedEnd
	older  syncedEnd
	// freeing has one more than the sequence of each file that may be either in use or free. Those are not counted.
	freeing [recycledAtOnce]uint64
}

// counting returns a proof with the same next and freeing, which describes the given files.
func (p proof) counting(files map[uint32]*logFile) proof {
	counted := proof{next: p.next, freeing: p.freeing}
	for _, file := range files {
		if file.sequence >= p.next || slices.Contains(p.freeing[:], file.sequence+1) {
			continue
		}
		if age := p.next - 1 - file.sequence; age < recentFiles {
			counted.recent[age] = file.syncedEnd()
		} else {
			counted.older += file.syncedEnd()
		}
	}
	return counted
}

// end returns how far a recent file is proven to have been synced, or zero.
func (p proof) end(file *logFile) int64 {
	age := p.next - 1 - file.sequence
	if file.sequence >= p.next || age >= recentFiles || p.recent[age].salt() != file.salt || !RuleProveSyncs.Kept() {
		return 0
	}
	return p.recent[age].end()
}

// check returns ErrDamaged if the files, whose ends are known, lack any that the proof counts. Whether a recent file
// reaches its proven end is for scan to say, which can often name the records that are damaged.
func (p proof) check(files map[uint32]*logFile) error {
	if !RuleProveFiles.Kept() {
		return nil
	}
	found := p.counting(files)
	for age, want := range p.recent {
		if got := found.recent[age]; want != 0 && (got == 0 || got.salt() != want.salt()) {
			return fmt.Errorf("%w: a log file with %d synced bytes is missing, empty, or an older copy of itself", ErrDamaged, want.end())
		}
	}
	if found.older != p.older {
		return fmt.Errorf("%w: one of the older log files is missing, cut short, or an older copy of itself", ErrDamaged)
	}
	return nil
}

// words lists the fields in the order in which they follow the magic number.
func (p *proof) words() []*uint64 {
	words := []*uint64{&p.next, (*uint64)(&p.older)}
	for i := range p.recent {
		words = append(words, (*uint64)(&p.recent[i]))
	}
	for i := range p.freeing {
		words = append(words, &p.freeing[i])
	}
	return words
}

func (p proof) encode() []byte {
	words := []uint64{proofMagic}
	for _, word := range p.words() {
		words = append(words, *word)
	}
	return encodeWords(0, words...)
}

func decodeProof(stored []byte) (p proof, intact bool) {
	var magic uint64
	if !decodeWords(0, stored, append([]*uint64{&magic}, p.words()...)...) || magic != proofMagic {
		return proof{}, false
	}
	return p, true
}
