package commit

import (
	"context"
	"errors"
	"fmt"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// Settle returns once a record from Submit is visible and may be acknowledged. The end of ctx does not stop it. It fails
// only if the owner ends, and the record's fate is then unknown.
func (p *Pipeline) Settle(ctx context.Context, r *Record) error {
	wire.WillWait(ctx)
	announced, err := p.commitAndPublish(r)
	if err != nil {
		return err
	}
	return p.awaitAnnounced(r, announced)
}

// commitAndPublish returns once a record is visible, with what Env.Published has returned.
func (p *Pipeline) commitAndPublish(r *Record) (announced Recall, _ error) {
	if RuleCommitFirst.Kept() && p.log.Wait(p.lifetime, r.pos) != nil {
		p.fenced()
		return nil, p.env.NotOwner()
	}
	if r.trace.Mark(calltrace.Commit); r.recall != nil {
		if r.recall.Wait(p.lifetime) != nil {
			return nil, p.env.NotOwner()
		}
		r.trace.Mark(calltrace.Revoke)
	}
	for {
		beneath, announced := p.tryPublish(r)
		if beneath == nil {
			if r.recall != nil && r.recall.Close() != nil {
				return nil, p.env.NotOwner()
			}
			return announced, nil
		}
		if p.Await(p.lifetime, beneath) != nil {
			return nil, p.env.NotOwner()
		}
		r.trace.Mark(calltrace.Others)
	}
}

// tryPublish makes a record visible, unless it builds on a hidden record. In that case it returns an event to wait for.
func (p *Pipeline) tryPublish(r *Record) (beneath <-chan struct{}, announced Recall) {
	p.mu.Lock()
	if beneath = firstHidden(r.after); beneath != nil {
		p.mu.Unlock()
		return beneath, nil
	}
	announced = p.publish(r)
	above := p.publishReady()
	p.mu.Unlock()
	p.acknowledge(above)
	return nil, announced
}

// publish makes a record visible, and returns what Env.Published has. The caller holds the lock.
func (p *Pipeline) publish(r *Record) (announced Recall) {
	if committed := p.log.Committed(); committed < r.pos && RuleCommitFirst.Kept() {
		panic(fmt.Sprintf("commit: record %d of shard %d would be visible before its commit, which has reached %d", r.pos, p.shard, committed))
	}
	p.pending.show(r)
	p.log.NoteVisible(p.VisibleThrough())
	announced = p.env.Published(r)
	for _, written := range r.images {
		if namespace.IsLocks(written.key) {
			p.Wake()
		}
	}
	if r.onPublish != nil {
		r.onPublish()
	}
	return announced
}

// awaitAnnounced waits until the holders of a file's size have heard of a visible record. announced may be nil.
func (p *Pipeline) awaitAnnounced(r *Record, announced Recall) error {
	defer r.trace.Mark(calltrace.Revoke)
	if announced != nil && errors.Join(announced.Wait(p.lifetime), announced.Close()) != nil {
		return p.env.NotOwner()
	}
	return nil
}
