package shard

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/journal"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

const (
	// standbyEvery spaces a standby's rounds, and steerEvery those in which some log's consent is on its way.
	standbyEvery, steerEvery = clock.GridStep, 50 * time.Millisecond
	// consentLingers is how long the bucket must work again before the node's owners withhold their consent.
	consentLingers = 3 * time.Second
	// announceEvery is how often the other nodes are reminded of the shards that are served here unknown to the configuration.
	announceEvery = time.Second
	// siftedShare is the part of the overlays' memory that a standby may take beside them, for the keys of other nodes' logs.
	siftedShare = 8
)

var workingSetMethod = wire.Method[workingSetPage, workingSetPage]{ID: 607, Name: "read-working-set", Role: creds.Node, Lane: wire.Background}

// standby is a node's part in failover without the bucket. While the bucket fails, it has the node's owners consent to their
// dormant successors, gets the node's own successors ready, and wakes those whose owners go silent.
type standby struct {
	host         *Host
	consentUntil clock.Instant
	withheld     bool // No log has given its consent, or is on the way to.
	announced    int  // It counts the shards of the last announcement.
	announcedAt  clock.Instant

	sifting atomic.Bool
	copying *semaphore.Weighted
	// copied has the working sets that are here or on their way. The host's mu guards it.
	copied map[ident.Shard]journal.Standby
}

func startStandby(h *Host) {
	workingSetMethod.Handle(h.Server, func(_ context.Context, _ creds.Identity, req *workingSetPage, _ []byte) (*workingSetPage, [][]byte, error) {
		page, next, err := h.Tier.ExportWorkingSet(req.Shard, req.First)
		return &workingSetPage{req.Shard, next}, [][]byte{page}, err
	})
	if h.BucketFails != nil {
		h.goroutines.Go((&standby{host: h, copying: semaphore.NewWeighted(copiesAtOnce), copied: map[ident.Shard]journal.Standby{}}).run)
	}
}

func (s *standby) run() {
	h := s.host
	grid := h.Clock.Grid()
	for pause := grid.Round(standbyEvery); clock.Sleep(h.ctx, pause) == nil; {
		cfg, now := h.config.Load(), h.Clock.Now()
		if pause = grid.Round(standbyEvery); cfg == nil {
			continue
		}
		if h.BucketFails() {
			s.consentUntil = now.Add(consentLingers)
			s.standBy()
		}
		if give := now < s.consentUntil; give || !s.withheld {
			arrived := h.Journal.SteerConsent(give)
			if s.withheld = arrived && !give; !arrived && give {
				pause = steerEvery
			}
		}
		s.announce(cfg, now)
	}
}

// standBy looks after the dormant segments that may wake here.
func (s *standby) standBy() {
	standbys := s.host.Journal.Standbys()
	var dormant []config.SegmentID
	s.host.mu.Lock()
	for _, next := range standbys {
		if !s.mayWake(next.SegmentID) {
			continue
		}
		if dormant = append(dormant, next.SegmentID); s.copied[next.Shard] != next {
			s.copied[next.Shard] = next
			s.host.goroutines.Go(func() { s.prepare(next.SegmentID) })
		}
	}
	s.host.mu.Unlock()
	s.host.Journal.Forsaken(dormant, s.wake)
	if len(dormant) > 0 && !s.sifting.Swap(true) {
		s.host.goroutines.Go(s.sift)
	}
}

// sift spares a successor most of the replay of a log that has grown long.
func (s *standby) sift() {
	defer s.sifting.Store(false)
	s.host.Journal.Sift(func(header []byte, each func(string)) error {
		return namespace.Replay(header, func(key string, _ []byte) { each(key) })
	}, cmp.Or(s.host.OverlayBytes, fullNodeOverlayBytes.Value())/siftedShare)
}

// mayWake reports whether a segment is still dormant, and the planner has neither replaced it nor begun a stop. The caller
// holds the host's mu.
func (s *standby) mayWake(id config.SegmentID) bool {
	cfg := s.host.config.Load()
	shard := &cfg.Shards[id.Shard]
	return s.host.ctx.Err() == nil && s.host.wokenIn[id.Shard] < id.Epoch && cfg.Run <= config.Settling &&
		shard.IsDormant(id.Epoch) && mayServe(shard.Including(id.Epoch), id.Epoch)
}

// prepare fetches the metadata that a successor could not read from the bucket, or leaves that to the next round. No safety
// rests on it.
func (s *standby) prepare(id config.SegmentID) {
	h := s.host
	if s.copying.Acquire(h.ctx, 1) != nil {
		return
	}
	defer s.copying.Release(1)
	h.mu.Lock()
	var owner *config.Node
	if cfg := h.config.Load(); s.mayWake(id) {
		owner = cfg.NodeByBoot(cfg.Shards[id.Shard].Predecessor(id.Epoch).Owner)
	}
	h.mu.Unlock()
	if owner == nil || !h.BucketFails() || h.copyWorkingSet(h.ctx, owner.Addr, id.Shard) != nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(s.copied, id.Shard)
	}
}

// copyWorkingSet caches the metadata that the owner at an address can give without the bucket.
func (h *Host) copyWorkingSet(ctx context.Context, owner string, id ident.Shard) error {
	for wanted := (&workingSetPage{Shard: id}); ; {
		next, page, err := workingSetMethod.Call(ctx, h.Peers, owner, wanted)
		if err == nil {
			err = h.Tier.ImportWorkingSet(id, page)
		}
		if wanted = next; err != nil || next.First == 0 {
			return err
		}
	}
}

// wake begins the takeover of a dormant segment, in place of any handoff of the shard to this node that can be given up. It runs
// beside the standby's rounds.
func (s *standby) wake(id config.SegmentID) {
	h := s.host
	h.mu.Lock()
	defer h.mu.Unlock()
	claimed := h.assignments[id.Shard]
	if s.mayWake(id) && (h.claimedIn[id.Shard] < id.Epoch || claimed != nil && claimed.giveUp()) {
		h.Log.Debug("the owner is silent and the bucket fails, so the dormant successor wakes", "shard", id.Shard, "epoch", id.Epoch)
		h.assignments[id.Shard] = h.claim(h.config.Load(), id.Shard, id.Epoch)
	}
}

// announce tells the other nodes, for their clients, of the successors that have started here. No configuration does that yet.
func (s *standby) announce(cfg *config.Config, now clock.Instant) {
	h := s.host
	var woken []ident.Shard
	h.mu.Lock()
	for id, a := range h.assignments {
		if a.begun.Load() && cfg.Shards[id].IsDormant(a.epoch) {
			woken = append(woken, id)
		}
	}
	h.mu.Unlock()
	if len(woken) > s.announced {
		h.Log.Warn("shards have been taken over without the bucket, since their owners went silent", "shards", len(woken))
	} else if now.Sub(s.announcedAt) < announceEvery {
		return
	}
	if s.announced, s.announcedAt = len(woken), now; len(woken) > 0 {
		h.goroutines.Go(func() { h.Router.AnnounceWoken(h.ctx, cfg.Epoch, cfg.NodeByBoot(h.Self).Addr, woken) })
	}
}
