package history

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/anishathalye/porcupine"
)

func TestReadsThatWaitOutAFaultDoNotExhaustTheSearch(t *testing.T) {
	for _, c := range []struct {
		last  ID
		legal bool
	}{{1, true}, {2, true}, {3, false}} {
		h := historyOf(File, []step{done(Request{Verb: Write, ID: 1, Count: 1}), beside(done(Request{Verb: Write, ID: 2, Count: 1})), read(c.last)})
		for thread := range 24 {
			stat := Op{Thread: 3 + thread, Object: h.Ops[0].Object, Request: Request{Verb: Stat}, Reply: &Reply{Size: 1, Perm: FirstPerm}, Called: 1, Returned: 100}
			h.Ops = append(h.Ops, stat)
		}
		if p := partitions(h.Ops)[0]; p.hasOrder() != c.legal || c.legal && p.check() != nil {
			t.Errorf("a history that ends with %d is not found to be legal=%v", c.last, c.legal)
		}
	}
}

// The other search may place the half of a given-up change that has no request anywhere in its call.
func TestTheSearchAgreesWithPorcupine(t *testing.T) {
	random, verdicts := rand.New(rand.NewPCG(1, 1)), map[bool]int{}
	for range 20_000 {
		var ops []Op
		for i := range 2 + random.IntN(6) {
			op := Op{Thread: i, Object: Object{Names, "x"}, Reply: &Reply{}, Called: random.Int64N(20)}
			op.Returned = op.Called + random.Int64N(12)
			from := random.IntN(2)
			verb := []Verb{Link, Publish, Remove, Rename, Read, Stat}[random.IntN(6)]
			op.Request = Request{Verb: verb, ID: ID(1 + random.IntN(2)), Name: FileSlots[from], To: FileSlots[1-from]}
			switch random.IntN(4) {
			case 0:
				op.Reply, op.GivenUp = nil, random.IntN(3) > 0
			case 1:
				op.Reply.Errno = syscall.ENOENT
			default:
				op.Reply.Contents, op.Reply.Ino = []ID{op.Request.ID}, uint64(op.Request.ID)
			}
			ops = append(ops, op)
		}
		for _, p := range partitions(ops) {
			operations := p.operations()
			for i, o := range operations {
				operations[i].Call = o.Metadata.(*Op).Called
			}
			legal := porcupine.CheckOperations(p.model(), operations)
			if verdicts[legal]++; p.hasOrder() != legal {
				t.Fatalf("only one search finds an order for %v", ops)
			}
		}
	}
	if min(verdicts[true], verdicts[false]) < 2000 {
		t.Errorf("the verdicts are %v", verdicts)
	}
}
