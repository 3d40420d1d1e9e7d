package journal

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A replica that has synced a record may tell the client whose change it is. A report is a replica's acknowledgment to
// somebody else, so it is given on the same terms, and the owner must reckon with reports that it never hears of.

// queuedFactor is how many round trips a commit takes before half of one is not worth three more messages.
const queuedFactor = 5

// beatTime follows the mean round trip of a node's heartbeats, which wait for no disk.
type beatTime struct{ atomic.Int64 }

func (b *beatTime) value() time.Duration { return time.Duration(b.Load()) }

func (b *beatTime) add(took time.Duration) { b.Add(int64(took-b.value()) / 16) }

// WorthReporting is false while the replicas are busy, and commits spend nearly all their time in queues that a heartbeat
// passes. Reports would then only lengthen those. If load slows the network itself, the hop that they save is worth all the more.
func (l *Log) WorthReporting() bool {
	took, trip := l.service.commitTime.value(), l.service.beatTime.value()
	return slices.ContainsFunc(l.followers, func(f *follower) bool {
		batches, _ := f.peer.inFlight(lightRoute)
		return !f.peer.local() && (batches < 2 || took < queuedFactor*max(trip, f.peer.backlog.distance()))
	})
}

// ReportTo has the replicas give a client reports for the next record. Stage must follow, under the same lock of the caller's.
func (l *Log) ReportTo(to ident.Client, report fsop.SyncReport) {
	l.mu.Lock()
	defer l.mu.Unlock()
	report.Epoch, report.Pos = l.id.Epoch, l.assigned+1
	l.reports = append(l.reports, dueReport{to, report})
}

// addReports completes an offer. The caller holds the log's mu.
func (f *follower) addReports(o *offer) {
	for _, due := range f.log.reports {
		if pos := due.Report.Pos; pos >= o.First && pos < o.First+ident.Pos(o.Count) {
			o.Reports, f.reported = append(o.Reports, due), max(f.reported, pos)
		}
	}
}

// forgetReports drops those that would come after the owner's own reply. The caller holds mu.
func (l *Log) forgetReports() {
	l.reports = slices.DeleteFunc(l.reports, func(due dueReport) bool { return due.Report.Pos <= l.Committed() })
}

// giveReports follows a batch's sync.
func (s *Service) giveReports(batch *offerBatch, answers []answer) {
	notices := s.options.Server.Notices()
	defer notices.Send()
	for i, a := range answers {
		for _, due := range batch.Offers[i].Reports {
			if a.Verdict == taken && a.Synced.Pos >= due.Report.Pos {
				due.Report.Volume = s.volume.ID()
				notices.Add(due.To, &due.Report)
			}
		}
	}
}
