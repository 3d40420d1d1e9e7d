package fsclient_test

import (
	"context"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// straggler is a process that dies while a change of its own is held up in the network.
type straggler struct {
	pair
	c      *fsclient.Client
	mu     sync.Mutex
	traces map[fsclient.Trace]func()
}

func newStraggler(ctx context.Context, p pair) *straggler {
	s := &straggler{pair: p, traces: map[fsclient.Trace]func(){}}
	s.c = must(p.cluster.ClientWith(ctx, "first", fsclient.Options{Secret: wire.Secret{1}, Trace: func(t fsclient.Trace) func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.traces[t] = func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.traces, t)
		}
		return s.traces[t]
	}}))
	return s
}

// dieIn returns the successor.
func (s *straggler) dieIn(ctx context.Context, change func(), receipts ...*fsclient.Receipt) *fsclient.Client {
	for _, node := range s.cluster.Names("nodes") {
		s.cluster.Net.Cut("first", string(node))
	}
	go change()
	time.Sleep(50 * time.Millisecond)
	s.mu.Lock()
	left := &fsclient.Predecessor{Traces: maps.Clone(s.traces), Receipts: receipts}
	s.mu.Unlock()
	return must(s.cluster.ClientWith(ctx, "second", fsclient.Options{Secret: wire.Secret{1}, Predecessor: left}))
}

// arrive lets the change in, before its deadline.
func (s *straggler) arrive() {
	s.cluster.Net.HealAll()
	time.Sleep(time.Second)
}

func afterALateWriteBack(ctx context.Context, p pair) string {
	file, s := p.create(ctx, "mapped", []byte("--")), newStraggler(ctx, p)
	lease := must(s.c.Open(file.Ino()).LeaseWrites(ctx, root))
	successor := s.dieIn(ctx, func() {
		go func() { _ = lease.WriteBack(ctx, []byte("1"), 1) }()
		_ = lease.WriteBack(ctx, []byte("1"), 0)
	})
	adopted := successor.AdoptWriteLease(file.Ino(), lease.Grant(), 0, root)
	p.want(adopted.WriteBack(ctx, []byte("11"), 0), nil)
	p.want(adopted.WriteBack(ctx, []byte("22"), 0), nil)
	s.arrive()
	return string(readAll(ctx, file, 2))
}

func TestAPredecessorsWriteBackDoesNotLandOnALaterOne(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		if got := afterALateWriteBack(ctx, p); got != "22" {
			p.Errorf("the file holds %q", got)
		}
	})
}

func TestWithoutTracesAPredecessorsWriteBackLandsOnALaterOne(t *testing.T) {
	defer fsclient.RuleTrace.Omit()()
	inPair(t, func(ctx context.Context, p pair) {
		if got := afterALateWriteBack(ctx, p); got != "12" && got != "21" {
			p.Errorf("the file holds %q", got)
		}
	})
}

func TestAPredecessorsLockIsNotGrantedLate(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		rival, s := p.create(ctx, "db", nil), newStraggler(ctx, p)
		first := s.c.Open(rival.Ino())
		must(first.Write(ctx, root, []byte("x"), 0))
		successor := s.dieIn(ctx, func() { _ = first.TryLock(ctx, oneByte(1, fsop.Exclusive)) })
		adopted := successor.OpenHolding(fsclient.Holding{Ino: rival.Ino(), ID: 1, InDoubt: true}, func(fsclient.Holding) {})
		p.want(adopted.UnlockAll(ctx), nil)
		s.arrive()
		p.want(rival.TryLock(ctx, oneByte(1, fsop.Exclusive)), nil)
	})
}

func TestAChangeThatASuccessorDoesNotRepeatNeverLands(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		frame, s, receipt := p.create(ctx, "frame", nil), newStraggler(ctx, p), new(fsclient.Receipt)
		first := s.c.Open(frame.Ino())
		must(first.Write(ctx, root, []byte("old"), 0))
		s.dieIn(ctx, func() { _, _ = first.Write(fsclient.WithReceipt(ctx, receipt), root, []byte("bad"), 0) }, receipt).Discard(receipt)
		must(frame.Write(ctx, root, []byte("new"), 0))
		s.arrive()
		if got := string(readAll(ctx, frame, 3)); got != "new" {
			p.Errorf("the file holds %q", got)
		}
	})
}
