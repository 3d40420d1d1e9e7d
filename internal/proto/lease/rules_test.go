package lease

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// schedules has, for each rule, a run that reports whether a reader's cache answered with an outdated version.
var schedules = map[*rule.Rule]func(w *world, o *owner, r *reader) (stale bool){
	RuleRevoke: func(_ *world, o *owner, r *reader) bool {
		r.fetch(o, testKey(1))
		o.change(testKey(1))
		return r.stale(testKey(1))
	},
	RuleNoGrantWhileRecalled: func(w *world, o *owner, r *reader) bool {
		// The owner knows nothing of an eviction, so it grants while one is open.
		key, other := testKey(1), w.reader("other", nil)
		other.fetch(o, key)
		recall := o.Revoke(key)
		r.fetch(o, key)
		o.finish(key, recall)
		return r.stale(key)
	},
	RuleVoidInFlight: func(_ *world, o *owner, r *reader) bool {
		r.fetch(o, testKey(2))
		deliver := r.ask(o, testKey(1))
		o.change(testKey(1))
		deliver()
		return r.stale(testKey(1))
	},
	RuleLapseEndsTerm: func(w *world, o *owner, r *reader) bool {
		r.fetch(o, testKey(1))
		w.Net.Isolate(r.name)
		o.change(testKey(1))
		w.Net.Rejoin(r.name)
		r.fetch(o, testKey(2))
		return r.stale(testKey(1))
	},
	RuleWithinOwnerLease: func(w *world, o *owner, r *reader) bool {
		r.fetch(o, testKey(1))
		o.leaseEnd.Store(int64(clock.Virtual{}.Now().Add(clock.LeaseTerm)))
		time.Sleep(clock.LeaseTerm)
		w.open(w.node("n1"), nil).change(testKey(1))
		return r.stale(testKey(1))
	},
	RuleCarryChanges: func(w *world, o *owner, r *reader) bool {
		r.fetch(o, testKey(0))
		ahead, to := must(ReadCopy(o.CopyAhead())), w.node("n1")
		r.fetch(o, testKey(1))
		state := o.Export(Successor{Addr: to.Addr, Copy: ahead.Serial()})
		o = &owner{w: w, node: to, Table: must(to.OpenOn(ahead, testShard, o.ownerLease, state))}
		o.change(testKey(0))
		o.change(testKey(1))
		return r.stale(testKey(0)) || r.stale(testKey(1))
	},
	RuleQuietHandoff: func(w *world, o *owner, r *reader) bool {
		r.fetch(o, testKey(1))
		w.Net.Isolate(r.name)
		recall := o.begin(testKey(1))
		go func() {
			if recall.Wait(w.Context()) == nil {
				_ = recall.Close()
			}
		}()
		o.handOff(w.node("n1"))
		w.show(testKey(1)) // the change is committed, so the new owner shows it
		return r.stale(testKey(1))
	},
	RuleExportEndsRenewals: func(w *world, o *owner, r *reader) bool {
		r.fetch(o, testKey(1))
		next := w.node("n1")
		w.Net.Partition([]string{r.name}, []string{"n1"})
		o.handOff(next).change(testKey(1))
		return r.stale(testKey(1))
	},
	RuleKeepRegranted: func(w *world, o *owner, _ *reader) bool {
		r := w.reader("slow", &kernel{delay: func(fsop.Key) time.Duration { return time.Second }})
		r.fetch(o, testKey(1))
		r.Hint(testShard, o.node.Addr)
		go r.GiveBack(w.Context(), []fsop.Key{testKey(1)})
		time.Sleep(time.Second / 2)
		r.fetch(o, testKey(1))
		r.keepHitting(testKey(1), time.Second)
		o.change(testKey(1))
		return r.stale(testKey(1))
	},
	RuleForwarderVouches: staleAfterForwarderIsCutOff,
	RuleRepeatWaits:      staleAfterRepeat,
	RuleCarryExpiries: func(w *world, o *owner, r *reader) bool {
		r.fetch(o, testKey(1))
		o.handOff(w.node("n1")).change(testKey(1))
		return r.stale(testKey(1))
	},
}

func TestEachRuleIsNeeded(t *testing.T) {
	for needed, schedule := range schedules {
		t.Run(needed.Name(), func(t *testing.T) {
			run := func() (stale bool) {
				inWorld(t, func(w *world) { stale = schedule(w, w.open(w.node("n0"), nil), w.reader("c0", nil)) })
				return stale
			}
			if run() {
				t.Error("a stale read with the rule kept")
			}
			defer needed.Omit()()
			if !run() {
				t.Error("no stale read with the rule left out")
			}
		})
	}
}
