package commit

import (
	"errors"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// RuleHoldContested keeps a reader from seeing a new value here, and another from then seeing the old one at the last owner.
var RuleHoldContested = rule.Declare("an early read waits for every record that the last owner may still hide")

var errContested = errors.Join(errors.New("the last owner may still serve another value"), errPaused)

// overlap is the time after a takeover in which the last owner's lease still runs. The pipeline then takes no record, and
// answers only the reads to which that owner would give the same answer.
type overlap struct {
	// visible is the position up to which the last owner has shown every record.
	visible ident.Pos
	// contested has the keys that later records have written.
	contested map[string]bool
}

// BeginOverlap comes before Replay.
func (p *Pipeline) BeginOverlap(visible ident.Pos) {
	p.overlap = &overlap{visible: visible, contested: map[string]bool{}}
}

// EndOverlap says that no earlier owner can serve any more. The caller holds the lock.
func (p *Pipeline) EndOverlap() {
	p.overlap = nil
	p.log.NoteVisible(p.VisibleThrough())
	p.Wake()
}

// note takes a key that a replayed record has written. It and guard take a nil overlap.
func (o *overlap) note(pos ident.Pos, key string) {
	if o != nil && pos > o.visible && RuleHoldContested.Kept() {
		o.contested[key] = true
	}
}

func (o *overlap) guard(state namespace.Map) namespace.Map {
	if o == nil {
		return state
	}
	return uncontestedMap{state, o.contested}
}

type uncontestedMap struct {
	state     namespace.Map
	contested map[string]bool
}

func (m uncontestedMap) Get(key string) ([]byte, error) {
	if m.contested[key] {
		return nil, errContested
	}
	return m.state.Get(key)
}

func (m uncontestedMap) Scan(from, to string, fn func(key string, value []byte) bool) error {
	for key := range m.contested {
		if from <= key && key < to {
			return errContested
		}
	}
	return m.state.Scan(from, to, fn)
}
