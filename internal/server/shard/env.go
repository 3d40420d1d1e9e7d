package shard

import (
	"cmp"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/server/flushpolicy"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// commitEnv is the owner as its commit pipeline sees it. It ties records to leases and to the work of flushing.
// commit.Env says which of its methods run under the owner's mu.
type commitEnv struct{ *owner }

func (o commitEnv) Gone() bool         { return o.life.gone() }
func (o commitEnv) NotOwner() error    { return o.notOwnerError() }
func (o commitEnv) Quiet() bool        { return o.leases.Quiet() }
func (o commitEnv) Level() level.Level { return o.host.config.Load().Level }

// Suspended is true while the shard waits for a salvage, or for the handoff that will skip positions in its log.
func (o commitEnv) Suspended() bool {
	return o.tiering.stranded.Load() || o.log.MustSkip() && !o.lacksRoot()
}

// Backlogged makes a shard that cannot flush leave the journals to the others. Such a shard takes changes of metadata for
// longer than it takes data, since removing a file may be the cure.
func (o commitEnv) Backlogged(isData bool) bool {
	if o.tiering.stuck.Load() || o.tiering.trying.Load() {
		if pressure := o.log.Pressure(); pressure > flushpolicy.HighPressure || isData && pressure > flushpolicy.SomePressure {
			return true
		}
	}
	return o.overlayFull()
}

// Revoke also decides whether the record must announce a file's size.
func (o commitEnv) Revoke(p *commit.Proposal, r *commit.Record, t *namespace.Txn) commit.Recall {
	if p.Resizes.Ino != 0 && (t.Resized || t.GivenAway) || r.Outdates(fsop.DataKey(p.Resizes.Ino)) && o.restsOnUnheardSize(r, p.Resizes) {
		r.Announces, r.Resized = p.Resizes, t.Resized
	}
	for _, key := range t.Outdated { // A client that gives up its lease may still have the file open.
		if key.Kind == fsop.KindAttr {
			o.leases.NoteHolders(key.Ino)
		}
	}
	o.treeJobs.arrivals.note(o.commits.Last(), t)
	m := cmp.Or(p.Maker, &lease.Maker{})
	m.Spared = nil
	return asRecall(o.leases.RevokeFor(m, t.Outdated))
}

func (o commitEnv) Staged(pos ident.Pos, headerBytes int, before namespace.Summary) {
	o.noteOverlay()
	o.tiering.headers.add(headerBytes)
	if before.Patches == 0 {
		o.oldestPatch = pos
	}
}

// Published tells the holders of a file's size of a record that has changed it.
func (o commitEnv) Published(r *commit.Record) commit.Recall {
	o.emptied = append(o.emptied, r.Emptied...)
	notifier(o).notePublished(r)
	if r.Announces.Ino == 0 || !RuleAnnounceSizes.Kept() {
		return nil
	}
	return asRecall(o.leases.Announce(r.Announces.Ino, r.Announces.Client, r.Resized))
}

// asRecall keeps a nil pointer from becoming an interface that is not nil.
func asRecall(r *lease.Recall) commit.Recall {
	if r == nil {
		return nil
	}
	return r
}
