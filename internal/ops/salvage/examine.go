package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/journal"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

// An owner that still runs is given ownerTries, a second apart, to checkpoint what only it has.
const ownerTries = 20

var errNoCheckpoint = errors.New("it has no checkpoint, and without the watermarks nothing shows that it never had one")

// The rules of a salvage.
var (
	RuleReadJournals    = rule.Declare("a salvage keeps the records on the volumes that are left")
	RuleBoundByLoss     = rule.Declare("a salvage's bound comes before each write whose bytes are lost, and each unfinished transaction")
	RuleOperatorVouches = rule.Declare("a salvage that cannot look for running nodes needs the operator's word that they have ended")
)

// state is a shard as far as the bucket and the journals have it. It is for one goroutine at a time.
type state struct {
	*Plan
	id      ident.Shard
	epoch   ident.Epoch // of the salvage, or zero while it only looks
	search  *tier.Search
	remains *journal.Remains
	series  watermark.Series

	// unusable is the position of the newest checkpoint that the configuration or a journal names, and that will not do.
	unusable    ident.Pos
	whyUnusable error
	disowned    bool // some seal
	// unserved is the mark of the seal, if neither the configuration nor the watermarks show that it has been in service.
	unserved *watermark.Mark

	start config.Checkpoint
	store *tier.Store
	view  namespace.View
	last  ident.Pos // the state is that after this record

	lost    namespace.LostRecords
	losses  []*namespace.Loss
	records int // that have been replayed
}

// RuleDropUncertain keeps a position from standing for two changes.
var RuleDropUncertain = rule.Declare("a salvage gives up the last records that a lost takeover may have replaced")

// load reads a shard's newest usable checkpoint, and the records that follow it without a gap. If damage is set, it
// gives up every checkpoint for that reason.
func (p *Plan) load(ctx context.Context, id ident.Shard, epoch ident.Epoch, damage error) (s *state, err error) {
	s = &state{Plan: p, id: id, epoch: epoch, remains: journal.NoRemains(), series: p.ledger.Series(id)}
	if !p.ledger.stored.IsZero() {
		s.series.Doubt(p.ledger.stored)
	}
	// The journals go first. Once they have answered under a fence, no owner can commit a checkpoint and delete what it outdates.
	if p.o.Client != nil && RuleReadJournals.Kept() {
		if s.remains, err = journal.FindRemains(ctx, p.o.Client, p.config, id); err != nil {
			return nil, err
		}
	}
	if err := s.pickCheckpoint(ctx); err != nil {
		return nil, err
	}
	if damage != nil {
		s.start, s.search.Skipped = config.Checkpoint{}, damage
	}
	if s.store, err = p.objects.Open(ctx, id, epoch, s.start.Manifest); err != nil {
		return nil, err
	}
	s.view, s.last = namespace.View{Map: s.store.Waiting(ctx)}, s.start.Through
	// An uncertain record may make a file under a number by which a client knows another.
	end := s.certainEnd()
	if !RuleDropUncertain.Kept() {
		end = math.MaxUint64
	}
	for {
		if s.last = s.remains.PastSkips(s.last); s.last >= end {
			return s, nil
		}
		records, err := s.remains.Read(ctx, s.last+1, end, true)
		if err != nil || len(records) == 0 {
			return s, err
		}
		for _, record := range records {
			if err := namespace.Replay(record.Header, s.store.Set); err != nil {
				return nil, fmt.Errorf("replaying position %d: %w", s.last+1, err)
			}
			s.last++
			s.records++
		}
	}
}

func (s *state) pickCheckpoint(ctx context.Context) (err error) {
	shard, newest := &s.config.Shards[s.id], ident.Epoch(math.MaxUint64)
	if segment := shard.Newest(); segment != nil { // any later object is from a salvage that did not finish
		newest = max(segment.Epoch, segment.Successor.Epoch)
	}
	if s.search, err = s.objects.FindCheckpoint(ctx, s.id, newest, s.undone); err != nil {
		return err
	}
	if since := s.config.LivesSince; s.strangers != nil { // after a way back, an earlier release's seals lie behind the upgrade's
		err := s.search.SampleSeals(ctx, since, since+math.MaxInt32, func(seal *tier.Seal) {
			if mark, life, err := watermark.ParseNote(seal.Note); err == nil && life == 0 {
				s.strangers.meet(life, seal, mark)
			}
		})
		if err != nil {
			return err
		}
	}
	if seal := s.search.Seal; seal != nil {
		mark, _, err := watermark.ParseNote(seal.Note)
		if err != nil {
			return err
		}
		if isMisdated(mark, seal) {
			mark.At = 0
		}
		if max(shard.Base.Through, s.series.Last()) < mark.Pos {
			s.unserved = &mark
		}
		s.series.Add(mark)
		s.remains.Follow(seal.Epoch)
		s.start = config.Checkpoint{Through: mark.Pos, Manifest: seal.Manifest}
	}
	for _, known := range append(s.remains.Checkpoints, shard.Base) {
		if known.Through <= s.start.Through {
			continue
		}
		if err := s.search.Usable(ctx, known.Manifest); err == nil {
			s.start = known
		} else if !wire.Is(err, wire.Corrupt) {
			return err
		} else if known.Through > s.unusable {
			s.unusable, s.whyUnusable = known.Through, fmt.Errorf("the checkpoint at position %d cannot be used: %w", known.Through, err)
		}
	}
	return nil
}

// undone reports whether a seal has been left by a run that a restore has undone.
func (s *state) undone(seal *tier.Seal) bool {
	mark, life, err := watermark.ParseNote(seal.Note)
	disowned := err == nil && s.config.Disowns(life, seal.Epoch)
	if disowned {
		s.strangers.meet(life, seal, mark)
	}
	s.disowned = s.disowned || disowned
	return disowned
}

// examineShard fills in what is kept of a shard, and what is not.
func (p *Plan) examineShard(ctx context.Context, report *Shard, epoch ident.Epoch) (*state, error) {
	s, err := p.load(ctx, report.ID, epoch, report.damage)
	for try := 1; err == nil && s.ownerHasMore(); try++ {
		if try == ownerTries || clock.Sleep(ctx, time.Second) != nil {
			return nil, errors.New("its owner has changes that no journal has, and has yet to store them: see that node's log, or end it")
		}
		s, err = p.load(ctx, report.ID, epoch, report.damage)
	}
	if err != nil {
		return nil, err
	}
	s.store.Close()
	*report = Shard{ID: s.id, Records: s.records, Skipped: s.search.Skipped, PassedOver: s.disowned, lastEpoch: s.search.LastEpoch, damage: report.damage}
	if s.last < s.unusable {
		report.Skipped = cmp.Or(report.Skipped, s.whyUnusable)
	} else if s.last < s.series.Flushed {
		report.Skipped = cmp.Or(report.Skipped, errors.New("its newest checkpoint is not in the bucket"))
	} else if s.last == 0 && s.search.Runs && len(s.series.Marks) == 0 {
		report.Skipped = cmp.Or(report.Skipped, errors.New("none of its runs has a seal"))
	} else if s.last == 0 && s.id == ident.Root.Shard() && (p.ListsLost || len(p.ledger.Shards) == 0) {
		// Any other shard may never have been used. This one had the root, and nothing says whom that kept out.
		report.Skipped = cmp.Or(report.Skipped, errNoCheckpoint)
	} else if s.last == 0 {
		report.Skipped = cmp.Or(report.Skipped, p.missing[s.id])
		report.blank = report.Skipped == nil && len(s.series.Marks) == 0
	}
	if report.Empty = s.last == 0 && report.Skipped != nil; report.Empty && !slices.Contains(p.o.StartEmpty, s.id) {
		return nil, withCure(s.id, report.Skipped)
	}
	summary, err := s.view.Summary()
	if report.level = summary.Level; err == nil && summary.Jobs > 0 {
		report.Jobs, err = s.view.RunningJobs()
	}
	if err != nil {
		return nil, err
	}
	if err := s.findLosses(ctx); err != nil {
		return nil, err
	}
	if err := s.sortMarks(report); err != nil {
		return nil, err
	}
	whole, err := s.wholeThrough()
	if err != nil {
		return nil, err
	}
	if !s.remains.Disproved { // or the watermarks were taken from a log that had already lost records
		s.series.Doubt(time.Now())
		report.KeptBefore = s.series.Before(whole)
	}
	if err := s.listDamaged(report); err != nil {
		return nil, err
	}
	if report.published, err = s.lineage(); err != nil {
		return nil, err
	}
	report.kept = s.keptVersions()
	return s, s.repeatReport(report)
}

// repeatReport tells what an earlier salvage has lost, if the state is that one's and it may not have finished. Only the
// configuration could say, and that has been lost. The watermarks are no help, since its position is above all of theirs.
func (s *state) repeatReport(report *Shard) error {
	if s.unserved == nil {
		return nil
	}
	summary, err := s.view.Summary()
	if err != nil || summary.Salvaged != s.search.Seal.Epoch {
		return err
	}
	report.Repeated, report.KeptBefore = true, s.unserved.Time()
	files, err := s.view.UndoneFiles()
	for _, attr := range files {
		s.addDamaged(report, &attr, "has lost writes in an earlier salvage")
	}
	return err
}

func withCure(id ident.Shard, damage error) error {
	return fmt.Errorf("%s. Put the objects under %s back from a copy, or give up its files with --start-empty %d", damage.Error(), config.ShardPrefix(id), id)
}

// orEmpty runs a job that reads a shard. If that meets damage in the checkpoint, a shard that may start empty does without it.
func (p *Plan) orEmpty(s *Shard, job func(*Shard) error) error {
	err := job(s)
	switch {
	case !wire.Is(err, wire.Corrupt) || s.damage != nil:
		return err
	case !slices.Contains(p.o.StartEmpty, s.ID):
		return withCure(s.ID, err)
	}
	s.damage = err
	return job(s)
}

// ownerHasMore reports whether the log has a gap, which an owner that still runs has in its memory.
func (s *state) ownerHasMore() bool {
	shard := &s.config.Shards[s.id]
	newest := shard.Newest()
	if s.last >= s.remains.Last || shard.Salvage != 0 || !newest.Started || s.config.NodeByBoot(newest.Owner) == nil {
		return false
	}
	left := slices.DeleteFunc(slices.Clone(newest.Replicas), func(r config.Replica) bool { return s.config.NodeByVolume(r.Volume) == nil })
	return len(left) >= config.CommitZones
}

// findLosses reads every payload that the state needs from the journals.
func (s *state) findLosses(ctx context.Context) error {
	needed, err := s.view.Payloads()
	if err != nil {
		return err
	}
	s.lost = namespace.LostRecords{}
	var soundThrough ident.Pos
	for _, pos := range needed {
		if pos > soundThrough {
			records, err := s.remains.Read(ctx, pos, needed[len(needed)-1], false)
			if err != nil {
				return err
			}
			soundThrough, s.lost[pos] = pos+ident.Pos(len(records))-1, len(records) == 0
		}
	}
	dirty, err := s.dirtyChunks(s.view)
	if err != nil {
		return err
	}
	byFile := map[ident.Ino][]uint64{}
	for _, c := range dirty {
		byFile[c.Ino] = append(byFile[c.Ino], c.Index)
	}
	for _, ino := range slices.Sorted(maps.Keys(byFile)) {
		slices.Sort(byFile[ino])
		if loss, err := s.view.Loss(ino, byFile[ino], s.lost, s.unnamed[ino]); err != nil {
			return err
		} else if loss != nil {
			s.losses = append(s.losses, loss)
		}
	}
	return nil
}

// withPast returns a view that also finds the versions of chunks that only snapshots have.
func (s *state) withPast() (namespace.View, error) {
	view := s.view
	summary, err := view.Summary()
	view.LastMark = summary.LastMark
	return view, err
}

// dirtyChunks returns them oldest first.
func (s *state) dirtyChunks(view namespace.View) (all []namespace.DirtyChunk, _ error) {
	taken := map[namespace.Address]bool{}
	for after := ident.Pos(0); after < s.last; {
		dirty, reached, err := view.Dirty(after, s.last, math.MaxInt64, taken)
		if err != nil {
			return nil, err
		}
		for _, c := range dirty {
			taken[c.Address] = true
		}
		all, after = append(all, dirty...), reached
	}
	return all, nil
}

// certainThrough returns the position up to which the records that are kept are surely those that clients were told of. A
// takeover that has left no trace may have given the later positions to other changes.
func (s *state) certainThrough() ident.Pos {
	return min(s.last, max(s.start.Through, s.certainEnd()))
}

func (s *state) certainEnd() (end ident.Pos) {
	for _, known := range s.series.Commits() {
		end = max(end, s.remains.CertainGiven(known.Epoch, known.Owner, known.Pos))
	}
	return end
}

// wholeThrough returns the position up to which every change is kept.
func (s *state) wholeThrough() (ident.Pos, error) {
	whole := s.certainThrough()
	if !RuleBoundByLoss.Kept() {
		return whole, nil
	}
	for _, loss := range s.losses {
		if !s.unnamed[loss.Attr.Ino] {
			whole = min(whole, loss.First-1)
		}
	}
	// The transaction may have been acknowledged, and its coordinator may since have forgotten that it committed.
	intents, _, err := s.view.Unfinished()
	for _, intent := range intents {
		whole = min(whole, intent.Vote.Prepared-1)
		// The ledger keeps no mark from before a checkpoint, which may hold the intent.
		s.series.Add(watermark.Mark{Pos: intent.Vote.Prepared - 1, At: int64(intent.At)})
	}
	return whole, err
}

func (s *state) listDamaged(report *Shard) error {
	for _, loss := range s.losses {
		var what []string
		if loss.Size < loss.Attr.Size {
			what = append(what, fmt.Sprintf("is cut from %d bytes to %d", loss.Attr.Size, loss.Size))
		}
		if loss.Reverted {
			what = append(what, "has parts that are as before its last writes")
		}
		if loss.Unreadable {
			what = append(what, "has parts that give an I/O error")
		}
		s.addDamaged(report, &loss.Attr, strings.Join(what, ", and "))
	}
	inos, err := s.view.FilesInPacks(func(pack chunk.Object) bool { return !s.search.Has(pack) })
	for _, ino := range inos {
		report.Damaged = append(report.Damaged, File{Ino: ino, What: "has bytes in a pack that is not in the bucket, however old they are"})
	}
	return err
}
