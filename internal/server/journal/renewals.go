package journal

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A client trusts its locks for a while after each renewal that an owner has confirmed. Two zones remember a renewal before
// that, so the seals of a takeover show for how long each client has been silent. Renewals ride on messages that are
// sent anyway, and no disk stores them.

// RuleRenewalsInTwoZones keeps the next owner from breaking a lock that its holder still trusts.
var RuleRenewalsInTwoZones = rule.Declare("a lock's renewal is confirmed only once two zones know of it")

// mostRemembered bounds the clients that a replica remembers. With more, it counts every client as just heard.
const mostRemembered = 1 << 15

// lastRenewals has, for each client, an instant after which it has sent no renewal that was confirmed. The zero value knows no bound.
type lastRenewals struct {
	others clock.Instant // for the clients that are not in last
	last   map[ident.Client]clock.Instant
	tidyAt int // the size of last
}

func (r *lastRenewals) add(renewals []renewal, now clock.Instant) {
	if r.last == nil && len(renewals) > 0 {
		r.last = map[ident.Client]clock.Instant{}
	}
	for _, heard := range renewals {
		r.last[heard.Client] = max(r.last[heard.Client], now.Add(-heard.Ago))
	}
}

// merge takes in what another node has described.
func (r *lastRenewals) merge(told silences, arrived clock.Instant) {
	if r.add(told.Renewals, arrived); told.Others != 0 {
		r.others = max(r.others, arrived.Add(-told.Others))
	}
}

// hear takes renewals as they are made. Any that it was never given came before its first call.
func (r *lastRenewals) hear(renewals []renewal, now clock.Instant) {
	r.others = cmp.Or(r.others, now)
	if r.add(renewals, now); len(r.last) <= r.tidyAt {
		return
	}
	if r.others = max(r.others, now.Add(-fsop.KeepLocksFor)); len(r.last) > mostRemembered {
		r.others = now
	}
	maps.DeleteFunc(r.last, func(_ ident.Client, at clock.Instant) bool { return at <= r.others })
	r.tidyAt = min(2*len(r.last), mostRemembered)
}

func (r *lastRenewals) describe(now clock.Instant) (told silences) {
	if r.others != 0 {
		told.Others = max(1, now.Sub(r.others))
	}
	for _, client := range slices.Sorted(maps.Keys(r.last)) {
		told.Renewals = append(told.Renewals, renewal{client, now.Sub(r.last[client])})
	}
	return told
}

// weighRenewals needs all replicas but one of each segment, since those include one of any two.
func weighRenewals(c *config.Config, id config.SegmentID, answers map[replicaID]sealReport) (found lastRenewals) {
	for _, segment := range mustSeal(c, id, answers) {
		heard := 0
		for _, r := range segment.Replicas {
			t, answered := answers[replicaID{segment.Epoch, r.Volume}]
			if t.Forgetful {
				return lastRenewals{}
			} else if answered {
				heard++
			}
			found.merge(t.Silences, t.arrived)
		}
		if heard < len(segment.Replicas)-1 {
			return lastRenewals{}
		}
	}
	return found
}

// untold is an owner's part: the renewals that two zones may not have yet, oldest first. The log's mu guards it.
type untold struct {
	told   uint64 // how many came before the queue
	queue  []untoldRenewal
	passed chan struct{} // if anyone waits: closed when told rises
}

type untoldRenewal struct {
	client ident.Client
	at     clock.Instant
}

func (u *untold) end() uint64 { return u.told + uint64(len(u.queue)) }

// addRenewals gives an offer those that the replica has not acknowledged. The caller holds the log's mu.
func (f *follower) addRenewals(o offer) offer {
	if u := &f.log.untold; len(u.queue) > 0 {
		now := f.log.service.clock.Now()
		for _, r := range u.queue[max(f.toldRenewals, u.told)-u.told:] {
			o.Renewals = append(o.Renewals, renewal{r.client, now.Sub(r.at)})
			if o.renewalsEnd = max(f.toldRenewals, u.told) + uint64(len(o.Renewals)); len(o.Renewals) == mostRemembered {
				break
			}
		}
	}
	return o
}

// noteTold takes a replica's word that it has an offer's renewals. The caller holds the log's mu.
func (f *follower) noteTold(o *offer) {
	if o.renewalsEnd <= f.toldRenewals {
		return
	}
	f.toldRenewals = o.renewalsEnd
	u := &f.log.untold
	if told := inTwoZones(f.log.followers, func(f *follower) uint64 { return f.toldRenewals }); told > u.told {
		if u.queue, u.told = u.queue[told-u.told:], told; u.passed != nil {
			close(u.passed)
			u.passed = nil
		}
	}
}

// NoteRenewal tells the replicas, with the next record or heartbeat, that a client has just renewed its locks. So two zones
// know of it once a later record is committed.
func (l *Log) NoteRenewal(client ident.Client) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := l.service.clock.Now(); l.err == nil {
		l.untold.queue = append(l.untold.queue, untoldRenewal{client, now})
		l.renewals.hear([]renewal{{Client: client}}, now)
	}
}

// Silence returns for how long at least a client has renewed no lock at this owner or any earlier one.
func (l *Log) Silence(client ident.Client) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.renewals.others == 0 {
		return 0
	}
	return l.service.clock.Now().Sub(max(l.renewals.others, l.renewals.last[client]))
}

// ForgetSilences counts every client as just heard, because the shard may not have been listening.
func (l *Log) ForgetSilences() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.renewals = lastRenewals{others: l.service.clock.Now()}
}

// Renew is NoteRenewal that returns once two zones know.
func (l *Log) Renew(ctx context.Context, client ident.Client) error {
	l.NoteRenewal(client)
	l.mu.Lock()
	defer l.mu.Unlock()
	for u, end := &l.untold, l.untold.end(); u.told < end && l.err == nil && ctx.Err() == nil && RuleRenewalsInTwoZones.Kept(); {
		if u.passed == nil {
			u.passed = make(chan struct{})
		}
		passed := u.passed
		l.mu.Unlock()
		select {
		case <-passed:
		case <-l.done:
		case <-ctx.Done():
		}
		l.mu.Lock()
	}
	return cmp.Or(l.err, context.Cause(ctx))
}
