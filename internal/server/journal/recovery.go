package journal

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// This file decides, without any I/O, where a log ends after its owner has gone.

// sealReport is one replica's answer to a seal.
type sealReport struct {
	sealAnswer
	promiseEnds clock.Instant // on this node's clock
	arrived     clock.Instant
}

type replicaID struct {
	epoch  ident.Epoch
	volume ident.Volume
}

// recovery says how a new segment goes on from the earlier ones.
type recovery struct {
	// The new segment begins after from, and earlier has the records up to there.
	from    ident.Pos
	earlier []config.Link
	// The records after from, through last, are to be copied from the segment of source.
	source     ident.Epoch
	last       ident.Pos
	checkpoint config.Checkpoint
	// notBefore is when the last promise to an earlier owner has run out.
	notBefore clock.Instant
	mustSkip  bool // as in Log
	// These are as in mark.
	skips    []ident.Pos
	lost     ident.Pos
	overlap  Overlap
	renewals lastRenewals
}

// assurance says how sure a segment's answers are to have all that it committed.
type assurance uint8

const (
	// doubtful answers may lack a record that was on just the volumes that are lost or damaged.
	doubtful assurance = iota
	// unvouched ones have it all, unless two disks have gone back.
	unvouched
	vouched
)

// finding is what the answers so far show.
type finding struct {
	recovery
	// void lists the last segments, if they never started and never will. An earlier one may have been built on.
	void []ident.Epoch
	// spoilt lists the segments that may have lost a committed record.
	spoilt []ident.Epoch
	// unwitnessed lists the segments for which no replica vouches, and of which the witness is still to be asked.
	unwitnessed []*config.Segment
	// waitingFor is empty if recovery is final.
	waitingFor string
}

// mustSeal returns the segments that a takeover has to seal, as far as its answers show, oldest first.
func mustSeal(c *config.Config, id config.SegmentID, answers map[replicaID]sealReport) (segments []*config.Segment) {
	all := segmentsInDoubt(&c.Shards[id.Shard], answers)
	for i := range all {
		if !all[i].Closed && all[i].Epoch < id.Epoch && (len(segments) == 0 || RuleSealEverySegment.Kept()) {
			segments = append(segments, &all[i])
		}
	}
	return segments
}

// decide weighs the answers to the seals of the takeover that is to write segment id, and what the witness has said.
func decide(c *config.Config, id config.SegmentID, answers map[replicaID]sealReport, witnessed map[ident.Epoch]ident.Pos) finding {
	f := finding{recovery: fromBase(&c.Shards[id.Shard])}
	var notBefore clock.Instant
	var waits []string
	var mustSkip bool
	for _, segment := range mustSeal(c, id, answers) {
		heard, promiseEnds, missing, sure := weighSeal(c, segment, answers)
		void := f.void
		if f.void = nil; missing != "" {
			waits = append(waits, missing)
			continue
		}
		notBefore, mustSkip = max(notBefore, promiseEnds), mustSkip || sure != vouched
		committed, asked := witnessed[segment.Epoch]
		if sure == unvouched && !asked {
			f.unwitnessed = append(f.unwitnessed, segment)
		}
		next, started, intact := continuation(segment, heard)
		if started && RuleReceiptsWitness.Kept() {
			committed = max(committed, inTwoZones(heard, func(t sealReport) ident.Pos { return t.Acknowledged }))
		}
		switch {
		case !intact || next.last < committed:
			f.spoilt = append(f.spoilt, segment.Epoch)
			waits = append(waits, fmt.Sprintf("the segment of epoch %d has lost committed records on two volumes; "+
				"bring back their newest disks, or run shoal salvage", segment.Epoch))
		case next.lost != 0:
			f.spoilt = append(f.spoilt, segment.Epoch)
			waits = append(waits, "a client has seen changes that the journals no longer have, because two disks have gone back; run shoal salvage")
		case sure == doubtful:
			f.spoilt = append(f.spoilt, segment.Epoch)
			waits = append(waits, fmt.Sprintf("two volumes of the segment of epoch %d are damaged or lost, and may have had "+
				"its last committed records; run shoal salvage", segment.Epoch))
		case started:
			f.recovery = next
		default:
			f.void = append(void, segment.Epoch)
		}
	}
	f.notBefore, f.mustSkip, f.waitingFor = notBefore, f.mustSkip || mustSkip, strings.Join(waits, "; ")
	return f
}

// weighSeal returns a segment's answers and when its owner's lease is surely over, or says whose answer is missing.
func weighSeal(c *config.Config, segment *config.Segment, answers map[replicaID]sealReport) (heard []sealReport, promiseEnds clock.Instant, missing string, sure assurance) {
	var vouching, lost, short int
	var whole bool
	var vouchedPromise clock.Instant
	var absent []string
	for _, r := range segment.Replicas {
		t, answered := answers[replicaID{segment.Epoch, r.Volume}]
		switch {
		case answered:
			vouches := !t.Restarted || !RuleRestartedNeverVouches.Kept()
			if cut := firstUnreadable(segment, r.Volume, answers); cut != 0 {
				t.Last, t.MayHaveLost, vouches = cut-1, true, vouches && !RuleDamagedNeverVouches.Kept()
			}
			if t.MayHaveLost {
				short++
			}
			heard, promiseEnds = append(heard, t), max(promiseEnds, t.promiseEnds)
			if vouches {
				vouching, vouchedPromise, whole = vouching+1, max(vouchedPromise, t.promiseEnds), whole || t.Whole
			}
		case slices.Contains(c.Lost, r.Volume):
			lost++
		default:
			absent = append(absent, holderName(c, r))
		}
	}
	switch {
	case whole || vouching >= len(segment.Replicas)-1 || vouching > 0 && !RuleSealAllButOne.Kept():
		// Any two replicas that committed a record or gave a lease include one of these, or a whole one has all that they did.
		return heard, vouchedPromise, "", vouched
	case len(absent) == 0 && lost <= 1:
		if lost+short >= config.CommitZones && RuleTwoLossesHideTheEnd.Kept() {
			return heard, promiseEnds, "", doubtful
		}
		return heard, promiseEnds, "", unvouched
	case lost > 1:
		return nil, 0, fmt.Sprintf("the segment of epoch %d has lost %d of its %d volumes, so its end cannot be known",
			segment.Epoch, lost, len(segment.Replicas)), doubtful
	default:
		return nil, 0, fmt.Sprintf("waiting for %s to answer for the segment of epoch %d; start it, or if its disk is gone for good, run shoal node lost",
			strings.Join(absent, " or "), segment.Epoch), doubtful
	}
}

// firstUnreadable returns the first record that is damaged on a volume, is not known to be committed, and is on no other
// that has answered, or zero. That volume then counts as one that has come back without the rest of its records.
func firstUnreadable(segment *config.Segment, on ident.Volume, answers map[replicaID]sealReport) ident.Pos {
	var settled ident.Pos
	for _, r := range segment.Replicas {
		t := answers[replicaID{segment.Epoch, r.Volume}]
		if settled = max(settled, t.Committed); r.Volume != on {
			settled = max(settled, t.Last)
		}
		if t.Mark != nil && (t.Mark.Number > 1 || segment.Started) {
			settled = max(settled, t.Mark.At)
		}
	}
	damaged := answers[replicaID{segment.Epoch, on}].Damaged
	if i, _ := slices.BinarySearch(damaged, settled+1); i < len(damaged) {
		return damaged[i]
	}
	return 0
}

func holderName(c *config.Config, r config.Replica) string {
	if node := c.NodeByVolume(r.Volume); node != nil {
		return "node " + string(node.Name)
	}
	return fmt.Sprintf("volume %v in zone %s", r.Volume, r.Zone)
}

// continuation says how to go on from a sealed segment, if it started. It is not intact if the answers prove that
// something committed is on none of their volumes.
func continuation(segment *config.Segment, heard []sealReport) (next recovery, started, intact bool) {
	var last, committed ident.Pos
	for _, t := range heard {
		last, committed = max(last, t.Last), max(committed, t.Committed)
	}
	var latest *mark
	starts := 0
	for _, t := range heard {
		if t.Mark == nil {
			continue
		}
		if t.Mark.Number > 1 {
			committed = max(committed, t.Mark.At)
		}
		// Damage may have cut a replica's records short of its mark, which then counts as never received.
		if t.Mark.At > last {
			continue
		}
		if starts++; latest == nil || t.Mark.Number > latest.Number {
			latest = t.Mark
		}
	}
	if latest == nil {
		checkpointed := slices.ContainsFunc(heard, func(t sealReport) bool { return t.Mark != nil && t.Mark.Number > 1 })
		return next, false, !segment.Started && !checkpointed
	}

	// An owner appends and checkpoints only after its start record has committed.
	from := latest.From
	if segment.Started || starts >= config.CommitZones || latest.Number > 1 || last > latest.At || !RuleCopyUncertainStart.Kept() {
		from = max(latest.At, committed, inTwoZones(heard, func(t sealReport) ident.Pos { return t.Last }))
	}
	if !RuleCopyUncertainTail.Kept() {
		from = last
	}
	return recovery{
		from: from, earlier: extended(latest.Earlier, latest.From, config.Link{Epoch: segment.Epoch, End: from}),
		source: segment.Epoch, last: last, checkpoint: latest.Checkpoint, mustSkip: latest.MustSkip, skips: latest.Skips, lost: latest.Lost,
	}, true, committed <= last
}
