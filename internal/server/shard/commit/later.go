package commit

import "github.com/shoal-fs/shoal/internal/base/calltrace"

// Changes to one folder each build on the one before. If each had a goroutine to publish it, those would take the lock
// one after another, and the wake-ups would set the folder's speed. So whoever publishes a record also publishes all that
// need nothing more.

// MaySettleLater reports whether the record may be given to SettleLater, because it revokes no lease.
func (r *Record) MaySettleLater() bool { return r.recall == nil && RuleCommitFirst.Kept() }

// SettleLater is Settle without a goroutine that waits for the commit. It passes the outcome to done, which must not block.
func (p *Pipeline) SettleLater(r *Record, done func(error)) {
	r.later.Store(&done)
	fail := func() {
		if r.later.Swap(nil) != nil {
			done(p.env.NotOwner())
		}
	}
	p.log.Then(r.pos, func() {
		if r.later.Load() == nil {
			return
		} else if p.log.Wait(p.lifetime, r.pos) != nil {
			p.fenced()
			fail()
			return
		}
		r.trace.Mark(calltrace.Commit)
		var published []publication
		var visible <-chan struct{}
		p.writers.run(func() {
			published = p.publishReady()
			visible = firstHidden([]*Record{r})
		})
		if p.acknowledge(published); visible != nil {
			go func() {
				if p.Await(p.lifetime, visible) != nil {
					fail()
				}
			}()
		}
	})
}

// publication is a record of SettleLater that has become visible.
type publication struct {
	record    *Record
	announced Recall
	done      func(error)
}

// publishReady publishes the committed records of SettleLater that build on no hidden one. The caller holds the lock, and
// must pass the result to acknowledge without it.
func (p *Pipeline) publishReady() (published []publication) {
	committed := p.log.Committed()
	for i := 0; i < len(p.pending.records) && p.pending.records[i].pos <= committed; {
		r := p.pending.records[i]
		if r.BuildsOn(func(*Record) bool { return true }) {
			i++
		} else if done := r.later.Swap(nil); done == nil {
			i++
		} else {
			published = append(published, publication{r, p.publish(r), *done})
		}
	}
	return published
}

func (p *Pipeline) acknowledge(published []publication) {
	for _, shown := range published {
		if shown.record.visible != nil {
			shown.record.trace.Mark(calltrace.Others)
		} else {
			shown.record.trace.Mark(calltrace.Commit)
		}
		if shown.announced != nil {
			go func() { shown.done(p.awaitAnnounced(shown.record, shown.announced)) }()
		} else {
			shown.done(nil)
		}
	}
}
