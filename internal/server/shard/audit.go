package shard

import (
	"context"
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
	// auditMemory bounds the metadata that a node audits at once. A larger shard is audited alone.
	auditMemory = 128 << 20
	// auditPackMemory bounds the packs that a node's audits hold. Each audit reads up to packsPerAudit side by side.
	auditPackMemory = 4 * packBytes
	packsPerAudit   = 4
	// auditTimeout is how long every read of an object must fail before an audit names its files.
	auditTimeout = 30 * time.Second
)

// auditee is an owner that is being audited.
type auditee struct {
	*owner
	memory, packMemory *semaphore.Weighted // They are the node's auditMemory and auditPackMemory.
}

func (h *Host) serveAudits() {
	memory, packMemory := semaphore.NewWeighted(auditMemory), semaphore.NewWeighted(auditPackMemory)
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

	memory := min(snapshot.RunBytes(), auditMemory)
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
	return report, o.withSnapshot(ctx, func(ctx context.Context, snapshot *tier.Snapshot) error {
		auditor := namespace.NewAuditor(o.id, report, watched)
		damage, err := snapshot.Walk(ctx, "", "", auditor.Take)
		if err != nil {
			return err
		}
		report.Runs, report.Bytes = int64(snapshot.RunCount()), snapshot.RunBytes()
		auditor.Finish(!slices.ContainsFunc(damage, tier.RunDamage.LosesKeys))
		for _, d := range damage {
			what := fmt.Sprintf("its metadata in run %s is damaged (%v)", d.Key, d.Cause)
			if d.Mended {
				what += ", and has now been mended from the run's parity"
			}
			if d.Unsealed {
				if err := o.withFlushLock(ctx, flusher.reseal); err != nil {
					return err
				}
				what += ", and a new checkpoint has now been sealed"
			}
			addForEach(report, auditor.Described(d.First, d.Last), what, !d.LosesKeys())
		}
		for _, record := range req.Damaged {
			what := fmt.Sprintf("record %d of shard %d is damaged in the journal of node %s", record.Pos, o.id, record.Node)
			if record.Pos <= o.log.Committed() { // A later record is the leftover of an earlier owner.
				if _, err = o.host.Journal.Payload(ctx, o.id, record.Pos); err != nil && !unreadable(err) {
					return err
				}
			}
			addForEach(report, auditor.Touched(record.Pos), what, !wire.Is(err, wire.Corrupt))
			err = nil
		}
		absent, err := o.log.Absent(ctx, slices.Sorted(maps.Keys(auditor.Unflushed)), auditTimeout)
		if err != nil {
			return err
		}
		named := map[ident.Ino]bool{}
		for _, pos := range absent {
			for _, ino := range auditor.Unflushed[pos] {
				named[ino] = true
			}
		}
		for ino := range named {
			report.Add(audit.Finding{Ino: ino, What: "no journal that answers has all its unflushed bytes: see `shoal status`"})
		}
		for _, s := range kept {
			if !auditor.HasSnapshot(s.Number) && o.host.config.Load().Snapshots.Numbered(s.Number) != nil {
				report.Add(audit.Finding{What: fmt.Sprintf("its part of snapshot %q is lost: copy out what you need, and delete the snapshot", s.Name), Harmless: s.Incomplete})
			}
		}
		if req.SkipPacks {
			return nil
		}
		o.choosePacks(auditor, req)
		return o.auditPacks(ctx, auditor, report)
	})
}

// choosePacks removes the packs that a request does not ask for.
func (o auditee) choosePacks(auditor *namespace.Auditor, req *audit.ShardRequest) {
	slices.Sort(req.Only)
	chosen := func(p namespace.Placement) bool {
		return len(req.Only) == 0 || slices.ContainsFunc(auditor.Users(p.Name), func(ino ident.Ino) bool {
			_, found := slices.BinarySearch(req.Only, ino)
			return found
		})
	}
	maps.DeleteFunc(auditor.Bases, func(_ chunk.Object, used []namespace.Placement) bool {
		return !slices.ContainsFunc(used, chosen) || req.Sample > 0 && o.host.Random.Float64() >= req.Sample
	})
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

// auditPacks checks several packs side by side, and adds what it finds to the report.
func (o auditee) auditPacks(ctx context.Context, auditor *namespace.Auditor, report *audit.ShardReport) error {
	var mu sync.Mutex // It guards report.
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(packsPerAudit)
	for pack, bases := range auditor.Bases {
		group.Go(func() error {
			findings, bytes, err := o.auditPack(ctx, auditor, pack, bases)
			mu.Lock()
			defer mu.Unlock()
			report.Packs++
			report.Bytes += bytes
			for _, f := range findings {
				report.Add(f)
			}
			return err
		})
	}
	return group.Wait()
}

// auditPack reads one pack, and returns a finding for each of its bases that cannot be read.
func (o auditee) auditPack(ctx context.Context, auditor *namespace.Auditor, pack chunk.Object, bases []namespace.Placement) (findings []audit.Finding, bytes int64, _ error) {
	memory := int64(0) // It becomes about the pack's size.
	for _, base := range bases {
		memory = max(memory, int64(base.Location.Offset+base.Location.Length))
	}
	memory = min(memory, packBytes)
	if err := o.packMemory.Acquire(ctx, memory); err != nil {
		return nil, 0, err
	}
	defer o.packMemory.Release(memory)
	contents, err := o.host.Tier.ReadPack(ctx, o.id, pack)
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
			if _, err = o.host.Tier.ReadChunk(ctx, base.Name, base.Location); err != nil && !unreadable(err) {
				return nil, 0, err
			}
		}
		if start := base.Name.Chunk().Index * chunk.Size; err != nil {
			what := fmt.Sprintf("its bytes from %d to %d cannot be read: %v", start, start+uint64(base.Location.Length), err)
			if base.Name.IsLayer() {
				what = fmt.Sprintf("some of its bytes from %d to %d cannot be read: %v", start, start+chunk.Size, err)
			}
			findings = append(findings, findingsOfUsers(auditor, &o.host.config.Load().Snapshots, base.Name, what)...)
		}
	}
	if contents.Fault != nil && len(findings) == 0 {
		what := fmt.Sprintf("pack %s is damaged where no file has its bytes: %v", tier.Key(o.id, pack), contents.Fault)
		findings = append(findings, audit.Finding{What: what, Harmless: true})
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
