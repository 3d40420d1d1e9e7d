package shard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// RuleEarlyDecision keeps a project's usage exact once a change across shards has returned.
var RuleEarlyDecision = rule.Declare("a transaction that may have been answered early does not count as running")

// troublePause is the wait before background work that has failed is tried again.
const troublePause = time.Second

// mostBirthPatience is less than a takeover of the shard that was drawn would take.
const mostBirthPatience = 2 * time.Second

// transactions is an owner's part in changes that span shards. The owner's mu guards it.
//
// A change is committed by two phases. Each participant logs an intent, finishes its revocations and votes. The
// coordinator then logs its own steps, the client's answer and the decision in one record, and may acknowledge as soon
// as that is visible: the intents hold back every reader until the participants have caught up. For the same reason the
// decision may be answered early.
type transactions struct {
	// unannounced has the decisions of earlier owners, until this one starts.
	unannounced []namespace.Decision
	// These fields serve the owner as a coordinator.
	lastSeq    uint64
	running    map[namespace.TxID]*transaction
	announcing int

	// These fields serve it as a participant.
	intents map[namespace.TxID]openIntent
	// newborn has the inodes that intents make, until the outcome is visible. Nothing can change one before then.
	newborn map[ident.Ino]fsop.Attr
	claims  map[fsop.Key]clock.Instant // Each says until when the loser to a hold is likely to try again.

	reserved map[fsop.Key]reservation // It has the names that are reserved, in either role.
}

// transaction is one that this owner coordinates. It is running until it has aborted, or its decision is visible.
type transaction struct {
	others   []ident.Shard
	decision namespace.Decision
	over     chan struct{}
	// The owner's mu guards these.
	decided bool
	early   bool // The replicas may have told the client of the decision.
}

func beginTransaction(o *owner, others []ident.Shard) *transaction {
	tx := &transaction{others: others, over: make(chan struct{})}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.transactions.lastSeq++
	id := namespace.TxID{Coordinator: o.id, Epoch: o.epoch, Seq: o.transactions.lastSeq}
	tx.decision, o.transactions.running[id] = namespace.Decision{Tx: id, Votes: make([]namespace.Vote, len(others))}, tx
	return tx
}

// end tells the participants to abort, unless the transaction is decided. Each result is closed once an intent holds nothing.
func (tx *transaction) end(o *owner) (releases []chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.transactions.running, tx.decision.Tx)
	close(tx.over)
	for i := 0; !tx.decided && i < len(tx.others); i++ {
		released := make(chan struct{})
		if tx.decision.Votes[i].Prepared != 0 {
			releases = append(releases, released)
		}
		o.spawn(func() { // A participant that misses this message asks for the outcome.
			defer close(released)
			_, _ = ask(o.ctx, o.host, finishMethod, tx.others[i], &finishRequest{Shard: tx.others[i], Tx: tx.decision.Tx})
		})
	}
	return releases
}

// queryShard asks another shard for a fact that a change needs, and adds the answer to the request.
func (o *owner) queryShard(ctx context.Context, req *namespace.Request, q namespace.Question) error {
	fact, err := ask(ctx, o.host, tellMethod, q.Ino.Shard(), &q)
	if err != nil {
		return err
	}
	if req.Facts == nil {
		req.Facts = namespace.Facts{}
	}
	req.Facts[q] = *fact
	return nil
}

// coordinate makes a change that spans shards, by the two phases that transactions describes. If it does not decide, it
// tells the participants to abort.
func (o *owner) coordinate(ctx context.Context, req *namespace.Request, m *maker, plan *namespace.Plan) (answer namespace.Answer, _ error) {
	tx := beginTransaction(o, plan.Others(o.id))
	gaveWay, err := o.collectVotes(ctx, req, plan, tx.others, &tx.decision)
	decision := &tx.decision
	var own *commit.Proposal // It is this shard's own step, if the votes have come that far.
	if err == nil {
		m.answer, m.alone = &answer, !req.Background
		own = &commit.Proposal{
			Maker:     &m.Maker,
			Answer:    m.prepareAnswer,
			Impatient: true,
			ForCaller: true,
			Build: o.losingToHolds(plan.Steps, func(t *namespace.Txn) (err error) {
				o.unclaim(plan.Steps)
				if err := (inodeTurns{o}).check(plan.Steps, req.Since); err != nil {
					return err
				}
				answer, err = t.Decide(req, plan, decision)
				return err
			}),
			Staged:    func() { tx.decided, tx.early = true, m.early },
			Published: func() { o.announce(decision) },
		}
		err = o.commits.Propose(ctx, own)
	} else if wire.Is(err, wire.Posix) {
		own = &commit.Proposal{Impatient: true, Build: o.losingToHolds(plan.Steps, func(t *namespace.Txn) error { return t.Confirm(plan.On(o.id)) })}
		err = cmp.Or(o.commits.Propose(ctx, own), err)
	}

	releases := tx.end(o)
	if err != nil && wire.AsError(err).Code == wire.Posix {
		return o.refuse(ctx, req, err)
	}
	// A try that lost to this one's intent at one participant would leave an intent at another, and so on for ever.
	if errors.Is(err, namespace.ErrRaced) && len(tx.others) > 1 {
		for _, released := range releases {
			if err := o.commits.Await(ctx, released); err != nil {
				return answer, err
			}
		}
	}
	// What gave way is now waited for with nothing held. The next try meets whatever else a rehearsal finds.
	if errors.Is(err, commit.ErrGaveWay) {
		own.DryRun = true
		_ = o.commits.Propose(ctx, own)
	}
	for _, shard := range gaveWay {
		_, _ = ask(ctx, o.host, prepareMethod, shard, &prepareRequest{Shard: shard, Tx: decision.Tx, Steps: plan.On(shard), Rehearse: true})
	}
	return answer, err
}

// collectVotes asks each participant to prepare, puts the votes in the decision, and returns the participants that have
// given way. A new inode needs no shard in particular, so if the shard that was drawn for it does not vote promptly, the
// next try keeps the inode here. The longer that writes queue here, the longer it has.
func (o *owner) collectVotes(ctx context.Context, req *namespace.Request, plan *namespace.Plan, shards []ident.Shard, decision *namespace.Decision) (gaveWay []ident.Shard, _ error) {
	wire.WillWait(ctx)
	voting, isBirth := ctx, req.Create != nil && slices.Equal(shards, []ident.Shard{req.Home})
	if isBirth { // A prepare that the abort overtakes asks for its outcome.
		var cancel context.CancelFunc
		voting, cancel = context.WithTimeout(ctx, commit.Impatience+min(o.host.Journal.QueueAt(o.id), mostBirthPatience))
		defer cancel()
	}
	var group errgroup.Group
	replies := make([]prepareReply, len(shards))
	for i, shard := range shards {
		group.Go(func() error {
			reply, err := ask(voting, o.host, prepareMethod, shard, &prepareRequest{Shard: shard, Tx: decision.Tx, Steps: plan.On(shard), Client: req.Opener(), Since: req.Since})
			if err == nil {
				replies[i], decision.Votes[i] = *reply, reply.Vote
			}
			return err
		})
	}
	err := group.Wait() // It waits for every vote, so that no abort overtakes its prepare.
	if isBirth && ctx.Err() == nil && (err != nil && voting.Err() != nil || replies[0].GaveWay) {
		req.Home = o.id
		return nil, namespace.ErrRaced
	}
	for i, reply := range replies {
		if reply.Busy != 0 {
			err = &busyInodeError{reply.Busy}
		} else if reply.Raced && !errors.Is(err, namespace.ErrRaced) {
			err = namespace.ErrRaced // Whatever another participant has refused was planned on an outdated name.
		}
		if reply.GaveWay {
			gaveWay = append(gaveWay, shards[i])
		}
	}
	return gaveWay, err
}

// announce has the participants finish a decision that is visible, and then forgets it. The caller holds o.mu.
func (o *owner) announce(decision *namespace.Decision) {
	o.transactions.announcing++
	o.spawn(func() {
		o.retryUntilDone("announce a transaction", func() error {
			var group errgroup.Group
			for _, vote := range decision.Votes {
				group.Go(func() error {
					_, err := ask(o.ctx, o.host, finishMethod, vote.Shard, &finishRequest{Shard: vote.Shard, Tx: decision.Tx, Prepared: vote.Prepared, Published: decision.Published, Attempt: decision.Attempt})
					return err
				})
			}
			if err := group.Wait(); err != nil {
				return err
			}
			return o.commits.Propose(o.ctx, &commit.Proposal{Exempt: true, Build: func(t *namespace.Txn) error { t.ForgetDecision(decision.Tx); return nil }})
		})
		o.mu.Lock()
		o.transactions.announcing--
		o.mu.Unlock()
	})
}

// retryUntilDone repeats a job until it succeeds or the owner is done.
func (o *owner) retryUntilDone(what string, job func() error) {
	for err := job(); err != nil && !o.life.hasStopped(); err = job() {
		o.logFailure(what, err)
		if clock.Sleep(o.ctx, troublePause) != nil {
			return
		}
	}
}

// logFailure logs a failure of background work, unless the shard is merely leaving.
func (o *owner) logFailure(what string, err error) {
	if err != nil && o.ctx.Err() == nil && !wire.Is(err, wire.NotOwner) && !errors.Is(err, context.Canceled) {
		o.logger.Warn("cannot "+what, "error", err)
	}
}

// outcome tells a participant what to do with an intent. A transaction that is not running here can never be decided
// later: an earlier owner's decision is either in this state or was never committed.
func (o *owner) outcome(ctx context.Context, req *outcomeRequest) (*namespace.Verdict, error) {
	o.mu.Lock()
	running := o.transactions.running[req.Tx]
	unanswered := running != nil && (!running.early || !RuleEarlyDecision.Kept())
	o.mu.Unlock()
	if unanswered && req.AtOnce {
		return &namespace.Verdict{Running: true}, nil
	} else if running != nil {
		if err := o.commits.Await(ctx, running.over); err != nil {
			return nil, err
		}
	}
	reply := &namespace.Verdict{}
	return reply, o.commits.Update(ctx, func(t *namespace.Txn) (err error) {
		*reply, err = t.Verdict(req.Tx, req.Participant)
		return err
	})
}
