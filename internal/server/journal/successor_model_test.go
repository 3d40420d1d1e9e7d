package journal

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// This model visits every state of one segment's consent. Any step may be put off for ever, which stands for a pause, a death
// or a cut. The owner, the successor and a later takeover decide by the product's own functions.

const (
	modelMarks                        = 5 // enough to give the consent and withhold it again
	modelOwn, modelDormant, modelNext = 1, 2, 3
)

var modelConfig = &config.Config{Shards: []config.Shard{{Segments: []config.Segment{
	{
		Epoch: modelOwn, Owner: 1, Started: true, Successor: config.Successor{Epoch: modelDormant, Owner: 2},
		Replicas: []config.Replica{{Volume: 0, Boot: 1}, {Volume: 1, Boot: 2}, {Volume: 2, Boot: 3}},
	},
	{Epoch: modelNext},
}}}}

// consentState counts marks by their numbers. Replica 0 is the owner's.
type consentState struct {
	marks      [modelMarks + 1]consent
	issued     uint8
	has, acked [3]uint8
	sealed     [3]bool
	stopping   bool
	woken      bool // The successor has started.
	passedOver bool // The shard has gone on without sealing the successor.
}

func (x consentState) committed() uint8 {
	return inTwoZones(x.acked[:], func(n uint8) uint8 { return n })
}

// byOwner returns the state after the owner's log has done something.
func (x consentState) byOwner(act func(*Log)) consentState {
	l := &Log{latest: &mark{Number: uint64(x.issued), Consent: x.marks[x.issued]}, committedMark: uint64(x.committed()), stopping: x.stopping}
	act(l)
	x.issued, x.stopping = uint8(l.latest.Number), l.stopping
	x.marks[x.issued] = l.latest.Consent
	return x
}

// seals returns each set of answers that is enough for a takeover.
func (x consentState) seals() (all []map[replicaID]sealReport) {
	for _, heard := range [][]ident.Volume{{0}, {0, 1}, {0, 2}, {1, 2}, {0, 1, 2}} {
		if slices.ContainsFunc(heard, func(r ident.Volume) bool { return !x.sealed[r] }) || len(heard) == 1 && x.has[0] < x.issued {
			continue
		}
		answers := map[replicaID]sealReport{}
		for _, r := range heard {
			answers[replicaID{modelOwn, r}] = sealReport{sealAnswer: sealAnswer{Mark: &mark{Number: uint64(x.has[r]), Consent: x.marks[x.has[r]]}}}
		}
		all = append(all, answers)
	}
	return all
}

func (x consentState) next() (all []consentState) {
	if x.issued < modelMarks && !x.sealed[0] {
		all = append(all,
			x.byOwner(func(l *Log) { l.stepTowards(given) }),
			x.byOwner(func(l *Log) { l.stepTowards(withheld) }),
			x.byOwner(func(l *Log) { l.stopping = l.withdrawConsent() == nil }))
	}
	if y := x; x.stopping && x.committed() == x.issued {
		y.passedOver = true
		all = append(all, y)
	}
	for r := range x.has {
		synced, acknowledged, sealed := x, x, x
		synced.has[r], acknowledged.acked[r], sealed.sealed[r] = min(x.has[r]+1, x.issued), x.has[r], true
		if all = append(all, acknowledged, sealed); !x.sealed[r] { // An acknowledgment may arrive after the seal.
			all = append(all, synced)
		}
	}
	for _, answers := range x.seals() {
		bySuccessor, byTakeover := x, x
		bySuccessor.woken = x.woken || checkConsent(modelConfig, config.SegmentID{Epoch: modelDormant}, answers) == nil
		byTakeover.passedOver = x.passedOver || len(mustSeal(modelConfig, config.SegmentID{Epoch: modelNext}, answers)) == 1
		all = append(all, bySuccessor, byTakeover)
	}
	return all
}

func TestNoOrderOfStepsPassesOverAWokenSuccessor(t *testing.T) {
	search := func() error {
		first := consentState{issued: 1, has: [3]uint8{1, 1, 1}, acked: [3]uint8{1, 1, 1}}
		seen, wakes, goesOn := map[consentState]bool{first: true}, false, false
		for queue := []consentState{first}; len(queue) > 0; queue = queue[1:] {
			for _, y := range queue[0].next() {
				if y.woken && y.passedOver {
					return fmt.Errorf("the shard has two histories in the state %+v", y)
				}
				if wakes, goesOn = wakes || y.woken, goesOn || y.passedOver; !seen[y] {
					seen[y], queue = true, append(queue, y)
				}
			}
		}
		if t.Log(len(seen), "states"); !wakes || !goesOn {
			t.Errorf("the successor can wake: %v; the shard can go on without it: %v", wakes, goesOn)
		}
		return nil
	}
	if err := search(); err != nil {
		t.Fatal(err)
	}
	for _, needed := range []*rule.Rule{RuleWakeOnlyWithConsent, RuleSealTheSuccessor, RuleConsentInTwoSteps, RuleStopWithdrawsConsent} {
		restore := needed.Omit()
		if search() == nil {
			t.Errorf("nothing went wrong without the rule that %s", needed.Name())
		}
		restore()
	}
}
