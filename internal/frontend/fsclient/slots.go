package fsclient

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// maxWrites leaves slots for other changes while writes wait for a full journal, or for a write lease to close.
	maxWrites = fsop.MaxSlots * 3 / 4
	// maxWriteBacks are apart from those, since another client's write-backs may in turn be waiting for them.
	maxWriteBacks = maxUnhurried + fsop.MaxSlots/32
	// maxUnhurried leaves some of those to the files that other clients wait for.
	maxUnhurried = fsop.MaxSlots / 8
)

// slots are the client's places for changes in flight. Each shard has its own, so changes that wait for one shard hold
// nothing that those of another need.
type slots struct {
	mu      sync.Mutex
	byShard map[ident.Shard]*shardSlots
	users   [fsop.MaxSlots]int // counts the shards on which each slot is taken
}

type shardSlots struct {
	changes, writes, writeBacks chan struct{} // hold a token for each one in flight
	taken                       [fsop.MaxSlots]bool
	// unhurried holds a token for each unsaved write in flight that began before its lease was recalled.
	unhurried chan struct{}
	// wroteBack is the clock.Instant at which a write-back was last answered.
	wroteBack atomic.Int64
}

func (s *slots) of(shard ident.Shard) *shardSlots {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byShard[shard] == nil {
		s.byShard[shard] = &shardSlots{
			changes: make(chan struct{}, fsop.MaxSlots), writes: make(chan struct{}, maxWrites), writeBacks: make(chan struct{}, maxWriteBacks),
			unhurried: make(chan struct{}, maxUnhurried),
		}
	}
	return s.byShard[shard]
}

// quota returns the tokens of which a change needs one beside its slot, or nil.
func (s *shardSlots) quota(change *fsop.Change) chan struct{} {
	switch {
	case change.Write != nil && change.Write.Grant != 0:
		return s.writeBacks
	case change.Write != nil, change.Allocate != nil, change.LeaseWrites != nil, change.SetAttr != nil && change.SetAttr.Size != nil:
		return s.writes
	}
	return nil
}

// acquire takes a token that is free even if ctx has ended.
func acquire(ctx context.Context, tokens chan<- struct{}) error {
	select {
	case tokens <- struct{}{}:
		return nil
	default:
	}
	select {
	case tokens <- struct{}{}:
		return nil
	case <-ctx.Done():
		return syscall.EINTR
	}
}

// take waits for a slot. It picks a low one, since a shard stores a reply for each that it has seen. It shares one among
// shards only if all are taken, since a successor of an earlier release has one set for all shards.
func (s *slots) take(ctx context.Context, change *fsop.Change) (uint16, error) {
	on := s.of(change.Subject().Shard())
	quota := on.quota(change)
	if quota != nil {
		if err := acquire(ctx, quota); err != nil {
			return 0, err
		}
	}
	if err := acquire(ctx, on.changes); err != nil {
		if quota != nil {
			<-quota
		}
		return 0, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	best := -1
	for slot := 0; slot < fsop.MaxSlots && (best < 0 || s.users[best] > 0); slot++ {
		if !on.taken[slot] && (best < 0 || s.users[slot] < s.users[best]) {
			best = slot
		}
	}
	on.taken[best] = true
	s.users[best]++
	return uint16(best), nil
}

// inherit takes a slot that a predecessor had.
func (s *slots) inherit(shard ident.Shard, slot uint16) {
	on := s.of(shard)
	on.changes <- struct{}{}
	s.mu.Lock()
	defer s.mu.Unlock()
	on.taken[slot] = true
	s.users[slot]++
}

// settle undoes take.
func (s *slots) settle(change *fsop.Change) {
	shard := change.Subject().Shard()
	s.release(shard, change.Ticket.Slot)
	if quota := s.of(shard).quota(change); quota != nil {
		<-quota
	}
}

// release undoes inherit.
func (s *slots) release(shard ident.Shard, slot uint16) {
	on := s.of(shard)
	s.mu.Lock()
	on.taken[slot] = false
	s.users[slot]--
	s.mu.Unlock()
	<-on.changes
}
