package salvage

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/tier"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

// Without the configuration and the watermarks, the history's last entry says which runs have led to the tree. A seal of any
// other run has either been undone, or is later than the history. A calendar may have been wrong, so no time decides that alone.

// ErrRunsInDoubt means that Options.UnlistedRuns is needed.
var ErrRunsInDoubt = errors.New("the bucket has checkpoints of a run that its history lacks, and nothing shows whether that run was the last or was undone")

// Ruling is the operator's word on the runs that are in doubt.
type Ruling string

// The zero Ruling leaves them in doubt.
const (
	KeepRuns Ruling = "keep"
	DropRuns Ruling = "drop"
)

// strangers sorts the runs that the history's last entry disowns.
type strangers struct {
	history  []watermark.Entry
	recorded int64 // It is the last entry's.
	ruling   Ruling

	mu    sync.Mutex             // It guards the rest.
	later map[ident.CacheID]bool // The zero life stands for a release up to 0.2.0.
	doubt error
}

// isMisdated reports whether a seal's mark has a time by which the store already had that seal.
func isMisdated(mark watermark.Mark, seal *tier.Seal) bool {
	return !seal.Stored.IsZero() && clock.IsAhead(mark.Time(), seal.Stored)
}

// meet takes one of their seals. It does nothing unless the history stands in for the watermarks.
func (s *strangers) meet(life ident.CacheID, seal *tier.Seal, mark watermark.Mark) {
	// A run that has an entry came before the last one, which does not descend from it.
	if s == nil || slices.ContainsFunc(s.history, func(e watermark.Entry) bool { return e.Life == life }) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// Epochs rise from run to run, but those of a release up to 0.2.0 say nothing, since it skipped none after a way back.
	later := seal.Epoch >= s.history[len(s.history)-1].Begun
	agrees := func(at int64) bool { return at == 0 || later == (at > s.recorded) }
	if life == 0 || !agrees(mark.At) || isMisdated(mark, seal) && !agrees(seal.Stored.UnixNano()) {
		if later = s.ruling == KeepRuns; s.ruling == "" && s.doubt == nil {
			s.doubt = fmt.Errorf("%w. One is dated %s, and the history ends at %s, but a calendar may have been wrong. Repeat the command with "+
				"--unlisted-runs keep if no backup has been copied over the bucket since that run, and otherwise with --unlisted-runs drop",
				ErrRunsInDoubt, mark.Time().UTC().Format(time.RFC3339), time.Unix(0, s.recorded).UTC().Format(time.RFC3339))
		}
	}
	if later {
		s.later[life] = true
	}
}

// settle returns the lives that are later than the history, once no shard is being read.
func (s *strangers) settle() (later []ident.CacheID, _ error) {
	if s == nil {
		return nil, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.later)), s.doubt
}
