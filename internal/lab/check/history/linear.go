package history

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/maphash"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"
)

// stepsPerOp and spareSteps bound a search. A count gives the same verdict on any machine, and under virtual time.
const (
	stepsPerOp = 500
	spareSteps = 2_000_000
)

// partition is the operations on one object that say anything of it.
type partition struct {
	object Object
	ops    []*Op
}

func partitions(ops []Op) []*partition {
	var all []*partition
	byObject := map[Object]*partition{}
	for i := range ops {
		op := &ops[i]
		if op.Object == (Object{}) || op.Reply == nil && !op.Request.Verb.changes() {
			continue
		}
		p := byObject[op.Object]
		if p == nil {
			p = &partition{object: op.Object}
			byObject[op.Object], all = p, append(all, p)
		}
		p.ops = append(p.ops, op)
	}
	return all
}

func (p *partition) model() porcupine.Model {
	switch p.object.Kind {
	case File:
		return modelOf(fileState{Perm: FirstPerm}, stepFile)
	case Log:
		return modelOf(0, orderOf(p.ops).step)
	case Marks:
		return modelOf(marksState{}, stepMarks)
	default:
		return modelOf(namesState{}, stepNames)
	}
}

// input is what the search places. A change that was given up is placed twice: within its call, and with no
// request as that returns. Whichever comes first counts, so the search can choose that the change did not happen.
type input struct {
	request *Request
	pair    uint64 // for such a change, a bit that stands for its thread
}

type paired[State comparable] struct {
	State      State
	HalfPlaced uint64
}

// modelOf takes a step function whose reply is nil for a change with no answer. Such a change never returns, so the
// search can put it after everything else, which is the same as its not happening.
func modelOf[State comparable](first State, step func(State, *Request, *Reply) (bool, State)) porcupine.Model {
	seed := maphash.MakeSeed()
	return porcupine.Model{
		Init: func() any { return paired[State]{State: first} },
		Step: func(state, placed, reply any) (bool, any) {
			s, in, legal := state.(paired[State]), placed.(input), true
			if s.HalfPlaced&in.pair == 0 && in.request != nil {
				legal, s.State = step(s.State, in.request, reply.(*Reply))
			}
			s.HalfPlaced ^= in.pair
			return legal, s
		},
		Hash:          func(state any) uint64 { return maphash.Comparable(seed, state.(paired[State])) },
		DescribeState: func(state any) string { return fmt.Sprintf("%+v", state) },
		DescribeOperation: func(placed, reply any) string {
			text, _ := json.Marshal([]any{placed.(input).request, reply}) // they hold nothing that can fail
			return string(text)
		},
		DescribeOperationMetadata: func(op any) string { return op.(*Op).String() },
	}
}

func (p *partition) operations() []porcupine.Operation {
	operations := make([]porcupine.Operation, len(p.ops))
	lanes, pairs := map[int]int{}, map[int]uint64{}
	for i, op := range p.ops {
		if _, known := lanes[op.Thread]; !known {
			lanes[op.Thread] = len(lanes)
		}
		operations[i] = porcupine.Operation{
			ClientId: lanes[op.Thread], Input: input{request: &op.Request}, Call: op.Called, Output: op.Reply, Return: op.Returned, Metadata: op,
		}
		if op.GivenUp {
			if pairs[op.Thread] == 0 {
				if pairs[op.Thread] = 1 << len(pairs); pairs[op.Thread] == 0 {
					panic("history: over 64 threads have given up changes to one object")
				}
			}
			other := operations[i]
			operations[i].Input, other.Input = input{&op.Request, pairs[op.Thread]}, input{nil, pairs[op.Thread]}
			other.Call = other.Return
			operations = append(operations, other)
		} else if op.Reply == nil {
			operations[i].Return = math.MaxInt64
		}
	}
	return operations
}

// limited returns a model that refuses every step once it has taken its share, and says whether that has happened.
func (p *partition) limited() (model porcupine.Model, exhausted func() bool) {
	model = p.model()
	steps := spareSteps + stepsPerOp*len(p.ops)
	model.StepContext = func(_ context.Context, state, request, reply any) (bool, any) {
		if steps--; steps < 0 {
			return false, state
		}
		return model.Step(state, request, reply)
	}
	return model, func() bool { return steps < 0 }
}

// violation is an object whose operations were not shown to be linearizable.
type violation struct {
	*partition
	undecided bool
	info      porcupine.LinearizationInfo
}

// check returns nil if the operations are linearizable.
func (p *partition) check() *violation {
	if p.hasOrder() {
		return nil
	}
	model, exhausted := p.limited()
	result, info := porcupine.CheckOperationsVerbose(model, p.operations(), 0)
	if result == porcupine.Ok {
		return nil
	}
	return &violation{partition: p, undecided: exhausted(), info: info}
}

// stuckAt returns the first operation to return that the longest legal order leaves out.
func (v *violation) stuckAt() *Op {
	var longest []int
	for _, order := range v.info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	longest = slices.Sorted(slices.Values(longest))
	var first *Op
	for i, op := range v.ops {
		if _, placed := slices.BinarySearch(longest, i); !placed && op.Reply != nil && (first == nil || op.Returned < first.Returned) {
			first = op
		}
	}
	return first
}

func (v *violation) String() string {
	if v.undecided {
		return fmt.Sprintf("%s: the search gave up on %d operations, at %v", v.object.Path, len(v.ops), v.stuckAt())
	}
	return fmt.Sprintf("%s is not linearizable: no order explains %v", v.object.Path, v.stuckAt())
}
