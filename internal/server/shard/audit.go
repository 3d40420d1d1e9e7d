package shard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

const (
	// tablesPerRunByte is the most that an audit's tables and report usually take for each byte of a shard's runs.
	tablesPerRunByte = 2
	// auditsAtOnce bounds those of small shards.
	auditsAtOnce = 32
	// auditPackMemory bounds the packs that a node's audits hold. Each audit reads up to packsPerAudit side by side.
	auditPackMemory = 4 * packBytes
	packsPerAudit   = 4
	// auditTimeout is how long every read of an object must fail before an audit names its files.
	auditTimeout = 30 * time.Second
)

// auditee is an owner that is being audited.
type auditee struct {
	*owner
	memory, packMemory *semaphore.Weighted // They are the node's AuditBytes and auditPackMemory.
}

// memoryFor returns what an audit reserves. It makes do with that, in several passes if it must. A large shard is audited alone.
func (o auditee) memoryFor(snapshot *tier.Snapshot) int64 {
	return min(o.host.AuditBytes/auditsAtOnce+snapshot.RunBytes()*tablesPerRunByte, o.host.AuditBytes)
}

func (h *Host) serveAudits() {
	memory, packMemory := semaphore.NewWeighted(h.AuditBytes), semaphore.NewWeighted(auditPackMemory)
	pager := audit.NewPager(h.Server, uint64(h.Self))
	handle(h, audit.Shard, func(r *audit.ShardRequest) ident.Shard { return r.Shard },
		func(o *owner, ctx context.Context, r *audit.ShardRequest) (*audit.ShardReport, error) {
			report, err := auditee{o, memory, packMemory}.audit(ctx, r)
			if err != nil {
				return nil, err
			}
			return pager.FirstPage(report), nil
		})
	handle(h, audit.Names, func(r *audit.NamesRequest) ident.Shard { return r.Shard },
		func(o *owner, ctx context.Context, r *audit.NamesRequest) (*audit.NamesReply, error) {
			return auditee{o, memory, packMemory}.auditNames(ctx, r)
		})
	handle(h, audit.Holdings, func(r *audit.HoldingsRequest) ident.Shard { return r.Shard },
		func(o *owner, ctx context.Context, _ *audit.HoldingsRequest) (*audit.HoldingsReply, error) {
			return auditee{o, memory, packMemory}.holdings(ctx)
		})
	audit.Journal.Handle(h.Server, func(ctx context.Context, _ creds.Identity, _ *wire.Empty, _ []byte) (*audit.JournalReport, [][]byte, error) {
		report := &audit.JournalReport{}
		return report, nil, h.Journal.Scrub(ctx, func(shard ident.Shard, pos ident.Pos, size int64, damaged bool) {
			report.Records++
			report.Bytes += size
			if damaged && len(report.Damaged) == audit.MaxFindings {
				report.Unlisted++
			} else if damaged {
				report.Damaged = append(report.Damaged, audit.Record{Shard: shard, Pos: pos})
			}
		})
	})
}

// withSnapshot runs a long job on the state as it is now, while the shard goes on. It succeeds only if that state has
// become visible and the shard is still served here, so that no object that it needs can have been deleted.
func (o auditee) withSnapshot(ctx context.Context, job func(context.Context, *tier.Snapshot) error) error {
	ctx, cancel := context.WithCancel(tier.AsFallible(ctx, auditTimeout))
	defer cancel()
	defer context.AfterFunc(o.ctx, cancel)()
	defer o.keepObjects()()
	o.mu.Lock()
	if o.life.gone() {
		o.mu.Unlock()
		return o.notOwnerError()
	}
	snapshot, pending := o.commits.Store().Snapshot(), o.commits.Pending()
	o.mu.Unlock()

	memory := o.memoryFor(snapshot)
	err := o.memory.Acquire(ctx, memory)
	if err == nil {
		defer o.memory.Release(memory)
		if err = o.commits.AwaitVisible(ctx, pending); err == nil {
			err = job(ctx, snapshot)
		}
	}
	if o.ctx.Err() != nil {
		return o.notOwnerError()
	}
	return o.commits.View(ctx, func(commit.View) error { return err })
}

// auditNames finds the names that lead to the requested inodes.
func (o auditee) auditNames(ctx context.Context, req *audit.NamesRequest) (reply *audit.NamesReply, _ error) {
	err := o.withSnapshot(ctx, func(ctx context.Context, snapshot *tier.Snapshot) (err error) {
		hidden := false
		reply, err = namespace.FindNames(req.Inos, func(from, to string, fn func(string, []byte)) error {
			damage, err := snapshot.Walk(ctx, from, to, fn)
			hidden = hidden || slices.ContainsFunc(damage, tier.RunDamage.LosesKeys)
			return err
		})
		if err == nil {
			reply.Hidden = hidden
		}
		return err
	})
	return reply, err
}

// audit checks the shard's metadata, its damaged records and its packs, and reports the files that are affected.
func (o auditee) audit(ctx context.Context, req *audit.ShardRequest) (*audit.ShardReport, error) {
	report, kept := &audit.ShardReport{}, o.host.config.Load().Snapshots.Kept
	var watched []ident.Pos
	for _, record := range req.Damaged {
		watched = append(watched, record.Pos)
	}
	slices.Sort(req.Only)
	return report, o.withSnapshot(ctx, func(ctx context.Context, snapshot *tier.Snapshot) error {
		a := &shardAudit{auditee: o, req: req, report: report, snapshot: snapshot, packs: map[chunk.Object]*auditedPack{}}
		a.auditor = namespace.NewAuditor(o.id, report, watched)
		a.auditor.TableBytes, a.auditor.ReportBytes = o.memoryFor(snapshot), 2*o.host.AuditBytes
		report.Runs, report.Bytes = int64(snapshot.RunCount()), snapshot.RunBytes()
		walk := func(from, to string, fn func(string, []byte)) error { return a.walk(ctx, from, to, fn) }
		if err := walk("", "", a.auditor.Take); err != nil {
			return err
		}
		if err := a.auditJournals(ctx); err != nil {
			return err
		}
		for _, s := range kept {
			if !a.auditor.HasSnapshot(s.Number) && o.host.config.Load().Snapshots.Numbered(s.Number) != nil {
				report.Add(audit.Finding{What: fmt.Sprintf("its part of snapshot %q is lost: copy out what you need, and delete the snapshot", s.Name), Harmless: s.Incomplete})
			}
		}
		switch err := a.auditor.EachSpan(walk, func() error { a.nameDamaged(); return a.auditPacks(ctx) }); {
		case errors.Is(err, namespace.ErrReportTooLarge):
			return fmt.Errorf("%w for the memory of its node: raise that node's --max-memory", err)
		case err != nil:
			return err
		}
		a.finish()
		return nil
	})
}

// shardAudit is the state of one audit.
type shardAudit struct {
	auditee
	req      *audit.ShardRequest
	report   *audit.ShardReport
	snapshot *tier.Snapshot
	auditor  *namespace.Auditor
	damage   []*runDamage
	packs    map[chunk.Object]*auditedPack
}

type runDamage struct {
	tier.RunDamage
	what  string
	named bool // It is set once the report has a file that it affects.
}

// auditedPack is one that some span has bytes in.
type auditedPack struct {
	sampled, read bool
	named         bool // It is set once the report has a file that cannot be read from it.
	fault         error
}

// walk notes each damage once, however many passes meet it.
func (a *shardAudit) walk(ctx context.Context, from, to string, fn func(string, []byte)) error {
	damage, err := a.snapshot.Walk(ctx, from, to, fn)
	if err != nil {
		return err
	}
	earlier := a.damage
	for _, d := range damage {
		if slices.ContainsFunc(earlier, func(e *runDamage) bool {
			return e.Key == d.Key && e.First == d.First && e.Last == d.Last && e.LosesKeys() == d.LosesKeys()
		}) {
			continue
		}
		what := fmt.Sprintf("its metadata in run %s is damaged (%v)", d.Key, d.Cause)
		if d.Mended {
			what += ", and has now been mended from the run's parity"
		}
		if d.Unsealed {
			if err := a.withFlushLock(ctx, flusher.reseal); err != nil {
				return err
			}
			what += ", and a new checkpoint has now been sealed"
		}
		a.damage = append(a.damage, &runDamage{RunDamage: d, what: what})
	}
	return nil
}

// nameDamaged reports the files of the present span whose metadata is in a damaged part of a run.
func (a *shardAudit) nameDamaged() {
	for _, d := range a.damage {
		if inos := a.auditor.Described(d.First, d.Last); len(inos) > 0 {
			d.named = true
			addForEach(a.report, inos, d.what, !d.LosesKeys())
		}
	}
}

// finish reports the damage that affects no known file, and the disagreements.
func (a *shardAudit) finish() {
	a.auditor.Finish(!slices.ContainsFunc(a.damage, (*runDamage).LosesKeys))
	for _, d := range a.damage {
		if !d.named {
			addForEach(a.report, nil, d.what, !d.LosesKeys())
		}
	}
	for name, pack := range a.packs {
		if pack.fault != nil && !pack.named {
			what := fmt.Sprintf("pack %s is damaged where no file has its bytes: %v", tier.Key(a.id, name), pack.fault)
			a.report.Add(audit.Finding{What: what, Harmless: true})
		}
	}
}

// auditJournals reports the files whose records are damaged, or in no journal that answers.
func (a *shardAudit) auditJournals(ctx context.Context) error {
	for _, record := range a.req.Damaged {
		what := fmt.Sprintf("record %d of shard %d is damaged in the journal of node %s", record.Pos, a.id, record.Node)
		var err error
		if record.Pos <= a.log.Committed() { // A later record is the leftover of an earlier owner.
			if _, err = a.host.Journal.Payload(ctx, a.id, record.Pos); err != nil && !unreadable(err) {
				return err
			}
		}
		addForEach(a.report, a.auditor.Touched(record.Pos), what, !wire.Is(err, wire.Corrupt))
	}
	absent, err := a.log.Absent(ctx, slices.Sorted(maps.Keys(a.auditor.Unflushed)), auditTimeout)
	if err != nil {
		return err
	}
	named := map[ident.Ino]bool{}
	for _, pos := range absent {
		for _, ino := range a.auditor.Unflushed[pos] {
			named[ino] = true
		}
	}
	for ino := range named {
		a.report.Add(audit.Finding{Ino: ino, What: "no journal that answers has all its unflushed bytes: see `shoal status`"})
	}
	return nil
}

// choosePack returns nil unless the request asks for a pack, in which the present span has some bases.
func (a *shardAudit) choosePack(name chunk.Object, bases []namespace.Placement) *auditedPack {
	chosen := func(p namespace.Placement) bool {
		return slices.ContainsFunc(a.auditor.Users(p.Name), func(ino ident.Ino) bool {
			_, found := slices.BinarySearch(a.req.Only, ino)
			return found
		})
	}
	if a.req.SkipPacks || len(a.req.Only) > 0 && !slices.ContainsFunc(bases, chosen) {
		return nil
	}
	if a.packs[name] == nil {
		a.packs[name] = &auditedPack{sampled: a.req.Sample <= 0 || a.host.Random.Float64() < a.req.Sample}
	}
	if !a.packs[name].sampled {
		return nil
	}
	return a.packs[name]
}

// reseal writes a checkpoint that a salvage can find, with a new catalog if it needs one.
func (o flusher) reseal(ctx context.Context) error {
	if err := o.record(ctx, func(t *namespace.Txn) error { t.Restate(); return nil }, nil); err != nil {
		return err
	}
	return o.checkpoint(ctx)
}

func addForEach(report *audit.ShardReport, inos []ident.Ino, what string, harmless bool) {
	if len(inos) == 0 {
		inos = []ident.Ino{0}
	}
	for _, ino := range inos {
		report.Add(audit.Finding{Ino: ino, What: what, Harmless: harmless})
	}
}

// auditPacks checks the present span's bases, several packs side by side, and adds what it finds to the report.
func (a *shardAudit) auditPacks(ctx context.Context) error {
	var mu sync.Mutex // It guards the report.
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(packsPerAudit)
	for name, bases := range a.auditor.Bases {
		pack := a.choosePack(name, bases)
		if pack == nil {
			continue
		}
		group.Go(func() error {
			findings, bytes, err := a.auditPack(ctx, name, pack, bases)
			mu.Lock()
			defer mu.Unlock()
			if !pack.read {
				a.report.Packs++
				a.report.Bytes += bytes
			}
			pack.read, pack.named = true, pack.named || len(findings) > 0
			for _, f := range findings {
				a.report.Add(f)
			}
			return err
		})
	}
	return group.Wait()
}

// auditPack reads one pack, and returns a finding for each of its bases that cannot be read.
func (a *shardAudit) auditPack(ctx context.Context, name chunk.Object, pack *auditedPack, bases []namespace.Placement) (findings []audit.Finding, bytes int64, _ error) {
	memory := int64(0) // It becomes about the pack's size.
	for _, base := range bases {
		memory = max(memory, int64(base.Location.Offset+base.Location.Length))
	}
	memory = min(memory, packBytes)
	if err := a.packMemory.Acquire(ctx, memory); err != nil {
		return nil, 0, err
	}
	defer a.packMemory.Release(memory)
	contents, err := a.host.Tier.ReadPack(ctx, a.id, name)
	gone := wire.Is(err, wire.Stale) || wire.Is(err, wire.BucketDenied) // An archived pack is denied.
	if err != nil && !gone {
		return nil, 0, err
	}
	sound := map[namespace.Placement]bool{}
	for _, entry := range contents.Sound {
		sound[namespace.Placement{Name: entry.Name, Location: entry.Location}] = true
		bytes += int64(entry.Location.Length)
	}
	for _, base := range bases {
		if sound[base] {
			continue
		}
		if !gone { // Only the chunk's label may be damaged.
			if _, err = a.host.Tier.ReadChunk(ctx, base.Name, base.Location); err != nil && !unreadable(err) {
				return nil, 0, err
			}
		}
		if start := base.Name.Chunk().Index * chunk.Size; err != nil {
			what := fmt.Sprintf("its bytes from %d to %d cannot be read: %v", start, start+uint64(base.Location.Length), err)
			if base.Name.IsLayer() {
				what = fmt.Sprintf("some of its bytes from %d to %d cannot be read: %v", start, start+chunk.Size, err)
			}
			findings = append(findings, findingsOfUsers(a.auditor, &a.host.config.Load().Snapshots, base.Name, what)...)
		}
	}
	if contents.Fault != nil {
		pack.fault = contents.Fault
	}
	return findings, bytes, nil
}

// findingsOfUsers returns one for each file, and each old version of one, that has bytes in a base.
func findingsOfUsers(auditor *namespace.Auditor, all *config.Snapshots, base chunk.Name, what string) (findings []audit.Finding) {
	for _, ino := range auditor.Users(base) {
		findings = append(findings, audit.Finding{Ino: ino, What: what})
	}
	old := audit.Finding{Ino: base.Ino, What: "in an old version, which only snapshots have, " + what}
	for _, user := range auditor.PastUsers(base) {
		var having []fsop.Snapshot
		for _, s := range all.Kept {
			if user.First <= s.Number && s.Number <= user.Last {
				having = append(having[:min(len(having), 1)], fsop.Snapshot{Number: s.Number, Name: s.Name})
			}
		}
		if len(having) > 0 {
			findings = append(findings, audit.Finding{Ino: user.Ino, What: old.What, Snapshots: having})
		}
	}
	if len(findings) == 0 {
		findings = append(findings, old)
	}
	return findings
}
