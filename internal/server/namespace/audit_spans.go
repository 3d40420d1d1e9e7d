package namespace

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// An audit's first pass is a survey of every key, which adds up all that concerns the whole shard. What it must keep for each
// file is kept for one span of inodes at a time. The survey tries a span of all inodes. If that outgrows its memory, the survey
// drops it, and only weighs the inodes. Further passes then take spans that fit.

// These are about the bytes that a span and a report keep for each thing, with the spare room of slices and maps.
const (
	inodeWeight, entryWeight, fileWeight, baseWeight = 12, 32, 40, 64
	mappedWeight, pieceWeight, useWeight             = 80, 160, 24
	reportedWeight                                   = 56
)

// ErrReportTooLarge means that a shard has more folders, and names that link it to other shards, than a report may list.
var ErrReportTooLarge = errors.New("it has too many folders and links to other shards")

const lastIno = ^ident.Ino(0)

// span is what an Auditor keeps of the inodes from first through last. A piece belongs to the span of its origin.
type span struct {
	// Bases lists the span's chunks in each pack.
	Bases map[chunk.Object][]Placement

	first, last ident.Ino
	firstClaim  int // It is the place of the span's first among the report's claims.
	// Its disagreements are as the Auditor's. Its losses hold even if keys are missing.
	disagreements, losses findings

	// These wait for their inodes, in order.
	contents []contents
	children []children
	local    []localEntry // the entries that are not among the report's names; sorted at the first inode

	inodes       []ident.Ino
	unlinked     map[ident.Ino]bool        // until their place in the queue is seen
	layers       map[Address]ownLayers     // until they have been seen
	untagged     []localEntry              // the entries whose inodes are in no project
	users        map[chunk.Name]*pieceUses // It has each piece that a chunk names.
	sharedLayers map[chunk.Name]string     // It has the rows that are no chunk's own, with what they have lost, until their pieces are seen.
}

func (a *Auditor) beginSpan(first, last ident.Ino) {
	a.span = span{
		first: first, last: last, firstClaim: len(a.report.Claims), Bases: map[chunk.Object][]Placement{}, unlinked: map[ident.Ino]bool{},
		layers: map[Address]ownLayers{}, users: map[chunk.Name]*pieceUses{}, sharedLayers: map[chunk.Name]string{},
	}
}

func (s *span) isDropped() bool { return s.first > s.last }

// keeps reports whether the present span has an inode, for which it is then about to take so many bytes.
func (a *Auditor) keeps(ino ident.Ino, bytes int64) bool {
	if a.surveying {
		a.weights.add(ino, bytes)
		// The survey weighs a piece at its row, which comes after its users.
		if !a.isDropped() && a.weights.total+int64(len(a.users))*pieceWeight > a.TableBytes {
			a.reported -= int64(len(a.report.Claims)) * reportedWeight
			a.report.Claims = nil
			a.beginSpan(lastIno, 0)
		}
	}
	return a.first <= ino && ino <= a.last
}

// reports says whether the report has room for one more thing, with a name of some length.
func (a *Auditor) reports(length int) bool {
	a.reported += reportedWeight + int64(length)
	a.tooLarge = a.tooLarge || a.reported > a.ReportBytes
	return !a.tooLarge
}

// EachSpan follows the survey. It calls visit for each span, for which Bases, Users, PastUsers and Described then answer.
// walk must pass on the same state as the survey has seen.
func (a *Auditor) EachSpan(walk Walk, visit func() error) error {
	if a.surveying = false; a.tooLarge {
		return ErrReportTooLarge
	} else if !a.isDropped() {
		return a.endSpan(visit)
	}
	for first, last := range a.weights.spans(a.TableBytes) {
		a.beginSpan(first, last)
		for _, keys := range a.keysOfSpan() {
			if err := walk(keys[0], keys[1], a.Take); err != nil {
				return err
			}
		}
		if err := a.endSpan(visit); err != nil {
			return err
		}
	}
	return nil
}

// keysOfSpan returns the ranges of keys that say anything of the span, in order.
func (a *Auditor) keysOfSpan() [][2]string {
	all := func(class byte) [2]string { return [2]string{key(class), key(class + 1)} }
	own := func(class byte) [2]string { return keysOf(class, a.first, a.last) }
	middle := [][2]string{own(classLayer), all(classEntry), own(classInode), all(classOrphan)}
	if !a.shared.used {
		return slices.Concat([][2]string{own(classChunk)}, middle, [][2]string{own(classXattrs), own(classPiece)})
	}
	past := [2]string{pastBound(key(classChunk)), pastBound(key(classChunk + 1))}
	return slices.Concat([][2]string{all(classChunk)}, middle, [][2]string{past, own(classXattrs), own(classPiece)})
}

// keysOf returns the range of a class's keys that begin with the inodes from first through last.
func keysOf(class byte, first, last ident.Ino) [2]string {
	if last == lastIno {
		return [2]string{key(class, uint64(first)), key(class + 1)}
	}
	return [2]string{key(class, uint64(first)), key(class, uint64(last)+1)}
}

// endSpan hands what the span has found to the Auditor.
func (a *Auditor) endSpan(visit func() error) error {
	if a.passMissing(lastIno); a.tooLarge {
		return ErrReportTooLarge
	}
	for _, ino := range slices.Sorted(maps.Keys(a.unlinked)) {
		a.disagreements.add(ino, "it has no link, but is not queued to be purged")
	}
	for at := range a.layers {
		a.disagreements.add(at.Ino, "its chunk %d does not have the layers that it counts", at.Index)
	}
	a.checkPieces()
	a.checkTags()
	for pack, bases := range a.Bases {
		found := a.placed[pack]
		found.ino = cmp.Or(found.ino, bases[0].Name.Ino)
		for _, base := range bases {
			found.live += int64(base.Location.Length)
		}
		a.placed[pack] = found
	}
	for _, f := range a.losses {
		a.report.Add(f)
	}
	a.findings = append(a.findings, a.disagreements...)
	a.findings = a.findings[:min(len(a.findings), audit.MaxFindings+1)]
	return visit()
}

// mostWeights bounds the groups in which inodes are weighed.
const mostWeights = 1 << 14

// weights adds up bytes for groups of neighbouring inodes. The zero value is empty.
type weights struct {
	groups map[ident.Ino]int64 // by the inode's number without its last shift bits
	shift  int
	total  int64
}

func (w *weights) add(ino ident.Ino, bytes int64) {
	if w.groups == nil {
		w.groups = map[ident.Ino]int64{}
	}
	w.groups[ino>>w.shift] += bytes
	for w.total += bytes; len(w.groups) > mostWeights; w.shift++ {
		wider := make(map[ident.Ino]int64, mostWeights)
		for group, bytes := range w.groups {
			wider[group>>1] += bytes
		}
		w.groups = wider
	}
}

// spans cuts all inode numbers into spans, in order. Only one of a single group weighs more than most.
func (w *weights) spans(most int64) func(yield func(first, last ident.Ino) bool) {
	return func(yield func(first, last ident.Ino) bool) {
		first, bytes := ident.Ino(0), int64(0)
		for _, group := range slices.Sorted(maps.Keys(w.groups)) {
			if bytes > 0 && bytes+w.groups[group] > most {
				if !yield(first, group<<w.shift-1) {
					return
				}
				first, bytes = group<<w.shift, 0
			}
			bytes += w.groups[group]
		}
		yield(first, lastIno)
	}
}
