package history

import (
	"cmp"
	"context"
	"hash/maphash"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"
)

// search looks for a legal order as porcupine does, except that it places a read as soon as that is legal, and never takes it back.
// No order is lost by that, since a read changes nothing. Otherwise each read that waits out a fault doubles the work.
type search struct {
	model porcupine.Model
	ops   []porcupine.Operation // in order of call
	seed  maphash.Seed
	tried map[position]bool
}

type position struct {
	placed uint64 // a hash of the set of operations; a collision can only hide an order
	state  any
}

// hasOrder reports whether it has found a legal order.
func (p *partition) hasOrder() bool {
	model, _ := p.limited()
	s := search{model: model, ops: p.operations(), seed: maphash.MakeSeed(), tried: map[position]bool{}}
	slices.SortStableFunc(s.ops, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	return s.extend(position{state: model.Init()}, nil, 0)
}

// extend places the open operations, and all from next on. It may reorder open.
func (s *search) extend(at position, open []int, next int) bool {
	if s.tried[at] {
		return false
	}
	s.tried[at] = true
	firstReturn := int64(math.MaxInt64)
	for _, i := range open {
		firstReturn = min(firstReturn, s.ops[i].Return)
	}
	for ; next < len(s.ops) && s.ops[next].Call <= firstReturn; next++ {
		open, firstReturn = append(open, next), min(firstReturn, s.ops[next].Return)
	}
	slices.SortStableFunc(open, func(a, b int) int { return cmp.Compare(s.ops[a].Return, s.ops[b].Return) })

	type move struct {
		place int // in open
		state any
	}
	var moves []move
	for place, i := range open {
		legal, state := s.model.StepContext(context.Background(), at.state, s.ops[i].Input, s.ops[i].Output)
		if legal && state == at.state && s.ops[i].Metadata.(*Op).onlyReads() {
			moves = []move{{place, state}}
			break
		} else if legal {
			moves = append(moves, move{place, state})
		}
	}
	return len(open) == 0 || slices.ContainsFunc(moves, func(m move) bool {
		placed := at.placed ^ maphash.Comparable(s.seed, open[m.place])
		return s.extend(position{placed, m.state}, slices.Concat(open[:m.place], open[m.place+1:]), next)
	})
}

// onlyReads counts a change that was refused as a read.
func (op *Op) onlyReads() bool {
	return !op.Request.Verb.changes() || op.Reply != nil && op.Reply.Errno != 0
}
