package shard

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// maxLockWait bounds how long one request waits for a file lock to be free.
const maxLockWait = time.Minute

// lastHeardWithin allows for a client's last message having come after its last renewal of a lock.
const lastHeardWithin = time.Second

// holding is a client that has locks or the write lease on an inode.
type holding struct {
	client ident.Client
	ino    ident.Ino
}

// clientLiveness is when clients last said that they still hold what they do. It is not in the log: a new owner gives every
// client the full time to say so again, unless the log knows that it was silent already. The owner's mu guards it.
type clientLiveness struct {
	// since is when the owner began to listen without a break. Silence before that counts for nothing.
	since clock.Instant
	// marked is when it last told the orphans' clock how long it had listened, or a later time from which it next will.
	marked           clock.Instant
	lockers, writers map[holding]clock.Instant
	makers           makerWords
	open             openLists
	pleas            map[ident.Client]clock.Instant
	// spare has the spare words of closes that are waiting, or is nil.
	spare map[ident.Client]fsop.FileVersions
	// unfinished has the watched files whose writers are to be judged. It is nil unless a task does that.
	unfinished map[ident.Ino]bool
	// unlisted is when no configuration was last known to name the owner, since it had woken without the bucket.
	unlisted clock.Instant
	// ticked is when the owner was last known to run. inside counts each client's renewals that it has yet to answer.
	ticked clock.Instant
	inside map[ident.Client]int
	// untold has, for each silent client that may have any file open, a position by which it had fallen silent.
	untold map[ident.Client]ident.Pos
	// inherited is the last position of earlier owners.
	inherited ident.Pos
	// recalled counts the requests that wait for each write lease to close.
	recalled map[fsop.WriteLease]int
	watches  map[ident.Client]*closeWatch
	queues   lockQueues
	checks   uint64 // It counts the checks of closes that have been made so far.
}

func newClientLiveness() clientLiveness {
	return clientLiveness{
		lockers: map[holding]clock.Instant{}, writers: map[holding]clock.Instant{}, makers: makerWords{}, pleas: map[ident.Client]clock.Instant{},
		inside: map[ident.Client]int{}, recalled: map[fsop.WriteLease]int{}, watches: map[ident.Client]*closeWatch{}, queues: lockQueues{}, open: openLists{},
	}
}

func decrement[K comparable](counts map[K]int, key K) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}

// forget drops what is too old to matter.
func (k *clientLiveness) forget(now clock.Instant) {
	k.queues.forget(now)
	k.makers.forget(now)
	maps.DeleteFunc(k.pleas, func(_ ident.Client, at clock.Instant) bool { return now.Sub(at) > fsop.WriteLeaseTerm })
	maps.DeleteFunc(k.lockers, func(_ holding, at clock.Instant) bool { return now.Sub(at) > fsop.KeepLocksFor })
	maps.DeleteFunc(k.writers, func(_ holding, at clock.Instant) bool { return now.Sub(at) > fsop.UnsavedLeaseTerm })
}

// termRemaining returns how much of a term remains that began when a client was last heard. The caller holds o.mu.
func (o *owner) termRemaining(term time.Duration, heard clock.Instant) time.Duration {
	if o.resetLivenessAfterStall(); RuleSilenceAfresh.Kept() {
		heard = max(heard, o.liveness.since)
	} else if heard == 0 {
		return 0
	}
	return heard.Add(term).Sub(o.host.Clock.Now())
}

// silentSince takes a holder's last renewal. A mount of 0.3.0 cannot find an unlisted owner, so meanwhile a holder is silent
// only if the node is known to miss it altogether.
func (k *clientLiveness) silentSince(h *Host, holder ident.Client, renewed clock.Instant) clock.Instant {
	if k.unlisted <= renewed {
		return renewed
	}
	return max(renewed, min(k.unlisted, h.Clock.Now().Add(-h.Grantor.Missed(holder))))
}

// resetLivenessAfterStall starts all silences afresh if the owner may not have been listening. The caller holds o.mu.
func (o *owner) resetLivenessAfterStall() {
	now := o.host.Clock.Now()
	if o.host.config.Load().Shards[o.id].IsDormant(o.epoch) { // Removed files do not age either.
		o.liveness.unlisted, o.liveness.marked = now, max(now, o.liveness.marked)
	}
	if now.Sub(o.liveness.ticked) > tidyEvery*3/2 || now >= o.log.LeaseUntil() {
		o.liveness.since = now
		o.log.ForgetSilences()
	}
}

// beginRenewal counts a client as heard from the arrival of its renewal until the answer, whatever that waits for.
func (o *owner) beginRenewal(client ident.Client, heard map[holding]clock.Instant, inodes ...ident.Ino) (answered func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.liveness.inside[client]++
	return func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		decrement(o.liveness.inside, client)
		for _, ino := range inodes {
			heard[holding{client, ino}] = o.host.Clock.Now()
		}
	}
}

// writeLeaseLeft returns how long it is until a silent client's write lease may be closed. The caller holds o.mu.
func (o *owner) writeLeaseLeft(h holding, term time.Duration) time.Duration {
	if o.liveness.inside[h.client] > 0 {
		return term
	}
	return o.termRemaining(term, o.liveness.silentSince(o.host, h.client, o.liveness.writers[h]))
}

// locksLeft returns how long it is until a rival can break a client's locks, and with them its write lease.
func (o *owner) locksLeft(h holding) time.Duration {
	k := &o.liveness
	left := o.termRemaining(fsop.KeepLocksFor, k.silentSince(o.host, h.client, k.lockers[h]))
	// A silence at earlier owners counts only if this node has not heard from the client either.
	if missed := o.host.Grantor.Missed(h.client); missed > 0 && k.lockers[h] == 0 {
		left = min(left, fsop.KeepLocksFor-min(o.log.Silence(h.client), missed+lastHeardWithin))
	}
	return max(left, o.writeLeaseLeft(h, fsop.WriteLeaseTerm))
}

// isSilent reports whether a holder whose locks have so long left has missed a renewal.
func isSilent(left time.Duration) bool { return left < fsop.KeepLocksFor-clock.LeaseTerm }

// silence returns the test of whether a client's locks on an inode may be broken.
func (o *owner) silence(ino ident.Ino) namespace.Silence {
	return func(client ident.Client) bool {
		return o.locksLeft(holding{client, ino}) <= 0 || !RuleBreakOnlySilent.Kept()
	}
}

// noteFirstRenewal takes a request for a lock or a write lease as its first renewal. The caller holds o.mu.
func (o *owner) noteFirstRenewal(req *namespace.Request) {
	switch from := (holding{req.Ticket.Client, req.Subject()}); {
	case req.SetLock != nil:
		o.liveness.lockers[from], req.Silent = o.host.Clock.Now(), o.silence(from.ino)
		o.log.NoteRenewal(from.client)
		lock := req.SetLock.Lock
		if lock.Client = from.client; lock.Type == fsop.Unlocked {
			o.liveness.queues.giveUpPlace(from.ino, lock)
		} else if req.SetLock.Waits {
			req.Ahead = o.liveness.queues.ahead(from.ino, lock, o.host.Clock.Now())
		}
	case req.LeaseWrites != nil:
		o.liveness.writers[from] = o.host.Clock.Now()
	}
}

// keep renews a client's open files and locks, and tells it which of its locks are gone.
func (o *owner) keep(ctx context.Context, req *fsop.KeepRequest) (*fsop.KeepReply, error) {
	unclosedFiles{o}.noteKeep(req)
	if len(req.Locked) > 0 {
		defer o.beginRenewal(req.Client, o.liveness.lockers, req.Locked...)()
		wire.WillWait(ctx)
		if err := o.log.Renew(ctx, req.Client); err != nil {
			return nil, o.notOwnerError()
		}
	}
	if err := o.keepOpen(ctx, req.Client, req.Open); err != nil {
		return nil, err
	}
	reply := &fsop.KeepReply{}
	// The visible state would confirm a lock whose breaking is already in the log.
	return reply, o.commits.Update(ctx, func(t *namespace.Txn) error {
		reply.Unlocked = nil
		for _, ino := range req.Locked {
			held, err := t.LocksOf(ino, req.Client)
			switch {
			case err != nil:
				return err
			case len(held) == 0:
				reply.Unlocked = append(reply.Unlocked, ino)
			default:
				o.liveness.lockers[holding{req.Client, ino}] = o.host.Clock.Now()
			}
		}
		return nil
	})
}

// ownLocks returns the locks that the asking client holds on an inode.
func (o *owner) ownLocks(ctx context.Context, req *fsop.InodeRequest) (*fsop.OwnLocksReply, error) {
	reply := &fsop.OwnLocksReply{}
	return reply, o.commits.Update(ctx, func(t *namespace.Txn) (err error) {
		reply.Locks, err = t.LocksOf(req.Ino, req.Holder)
		return err
	})
}

// testLock returns a lock that conflicts with the requested one, and breaks those of silent clients. If the request asks to
// wait, it queues until the lock is free or the time is up.
func (o *owner) testLock(ctx context.Context, req *fsop.TestLockRequest) (*fsop.TestLockReply, error) {
	reply := &fsop.TestLockReply{}
	var waiter *lockWaiter
	if req.Wait > 0 {
		var leave func()
		waiter, leave = o.queueForLock(ctx, req.Ino, req.Lock)
		defer leave()
	}
	deadline := o.host.Clock.Now().Add(min(req.Wait, maxLockWait))
	for asked := map[ident.Client]bool{}; ; {
		var woken <-chan struct{}
		var untilSilent time.Duration
		// This needs no admission: it only takes away locks that were admitted.
		err := o.commits.Propose(ctx, &commit.Proposal{Exempt: true, Build: func(t *namespace.Txn) (err error) {
			reply.Conflict, err = t.TestLock(req.Ino, req.Lock, o.silence(req.Ino))
			woken, untilSilent = o.commits.Woken(), o.locksLeft(holding{reply.Conflict.Client, req.Ino})
			if err == nil && req.Wait > 0 && reply.Conflict.Type == fsop.Unlocked {
				reply.Conflict, err = t.Yields(req.Ino, req.Lock, o.liveness.queues.ahead(req.Ino, req.Lock, o.host.Clock.Now()))
				untilSilent = keepPlaceFor
			}
			if err != nil || waiter == nil || reply.Conflict.Type == fsop.Unlocked {
				return err
			}
			held, err := t.LocksOf(req.Ino, req.Lock.Client)
			if leader := o.liveness.queues.leader(req.Ino, waiter, o.host.Clock.Now()); leader != nil && !slices.ContainsFunc(held, waiter.isOf) {
				woken, untilSilent = leader.left, 0
			}
			return err
		}})
		wait, holder := deadline.Sub(o.host.Clock.Now()), reply.Conflict.Client
		switch {
		case err != nil || reply.Conflict.Type == fsop.Unlocked:
			return reply, err
		case req.Wait == 0 && reply.Conflict.Spoilt && holder != req.Lock.Client && isSilent(untilSilent):
			// A program that finds no lock recovers the file. So it must not be told of one that is about to be broken.
			wire.WillWait(ctx)
			_, err = o.commits.AwaitEither(ctx, woken, time.After(renewalDelay/2))
		case req.Wait > 0 && wait > 0:
			if untilSilent > 0 {
				wait = min(wait, untilSilent)
			}
			_, err = o.commits.AwaitEither(ctx, woken, time.After(wait))
		case req.Wait == 0 && reply.Conflict.Lingers && !asked[holder] && RuleCheckCloses.Kept():
			asked[holder] = true
			err = o.awaitCloses(ctx, holding{holder, req.Ino})
		default:
			return reply, nil
		}
		if err != nil {
			return nil, err
		}
	}
}
