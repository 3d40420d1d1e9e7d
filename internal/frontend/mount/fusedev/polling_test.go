package fusedev

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
)

// What a request's node tells the handler to do. The waits are for the answer to a later request.
const (
	answerAtOnce = iota + 2
	waitWithContext
	waitUnannounced
)

// fakeKernel has a socket for a device, and is also its handler.
type fakeKernel struct {
	slowAbsence
	t      *testing.T
	conn   *Conn
	end    int
	ids    *atomic.Uint64
	calls  sync.Map     // a *fakeCall for each id
	polled atomic.Int64 // requests that pollers have served
}

type fakeCall struct {
	answered, release chan struct{}
	isPolled          chan bool
}

// newKernels serves a home connection and its guest. When the test ends, the first must end by itself.
func newKernels(t *testing.T, patience time.Duration) (both [2]*fakeKernel) {
	ids := new(atomic.Uint64)
	for i := range both {
		ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		opts := Options{Inbox: newInbox(t), Log: slog.New(slog.DiscardHandler)}
		both[i] = &fakeKernel{t: t, conn: newConn(os.NewFile(uintptr(ends[0]), "device"), opts), end: ends[1], ids: ids}
	}
	both[0].conn.AlsoPoll(both[1].conn)
	both[0].conn.poller.pollFor, both[0].conn.poller.stuckAfter = patience, patience
	for _, k := range [...]*fakeKernel{both[1], both[0]} {
		var running sync.WaitGroup
		running.Go(func() { _ = k.conn.Serve(context.WithoutCancel(t.Context()), k) })
		running.Go(k.takeReplies)
		t.Cleanup(func() {
			_ = unix.Shutdown(k.end, unix.SHUT_RDWR)
			running.Wait()
			k.conn.Close()
			_ = unix.Close(k.end)
		})
	}
	return both
}

func (k *fakeKernel) callOf(id uint64) *fakeCall {
	call, _ := k.calls.Load(id)
	return call.(*fakeCall)
}

func (k *fakeKernel) takeReplies() {
	for {
		var reply fuse.OutHeader
		if count, err := unix.Read(k.end, Bytes(&reply)); count > 0 {
			close(k.callOf(reply.Unique).answered) // A second answer would panic.
		} else if err != unix.EINTR {
			return
		}
	}
}

func (k *fakeKernel) Handle(r *Request) {
	call := k.callOf(r.Unique)
	shift := r.shift.Load()
	polled := shift != nil && shift == r.conn.poller.shift.Load()
	if call.isPolled <- polled; polled {
		k.polled.Add(1)
	}
	switch r.NodeId {
	case waitWithContext:
		done := r.Context().Done()
		if polled && shift == r.conn.poller.shift.Load() {
			k.t.Error("the shift goes on while its poller waits")
		}
		select {
		case <-call.release:
		case <-done:
		}
	case waitUnannounced:
		<-call.release
	}
	r.Reply(nil)
}

func (k *fakeKernel) send(op Opcode, how uint64) *fakeCall {
	call := &fakeCall{make(chan struct{}), make(chan struct{}), make(chan bool, 1)}
	request := fuse.InHeader{Opcode: uint32(op), Unique: k.ids.Add(idStep), NodeId: how}
	request.Length = uint32(len(Bytes(&request)))
	k.calls.Store(request.Unique, call)
	if _, err := unix.Write(k.end, Bytes(&request)); err != nil {
		k.t.Error(err)
	}
	return call
}

func (c *fakeCall) isAnsweredWithin(limit time.Duration) bool {
	select {
	case <-c.answered:
		return true
	case <-time.After(limit):
		return false
	}
}

// patient lets even a starved poller go on.
const patient = 500 * time.Millisecond

// passesABlockedPoller blocks a poller that has nobody behind it, and reports whether each connection still answers.
func passesABlockedPoller(t *testing.T, how uint64, limit time.Duration, omitted ...*rule.Rule) bool {
	both := newKernels(t, patient)
	for home := both[0]; ; {
		for i := range 4 * pollsFrom {
			<-both[i%2].send(Getattr, answerAtOnce).answered
		}
		alone := home.conn.idle.Load() == 0 && both[1].conn.idle.Load() == 0 && both[1].polled.Load() > 0
		blocked := home.send(Getattr, how)
		staged, passes := <-blocked.isPolled && alone, true
		if staged {
			passes = allAnswer(both, limit, omitted)
		}
		close(blocked.release)
		if <-blocked.answered; staged {
			return passes
		}
	}
}

// allAnswer leaves the rules out only meanwhile, since a poller that loses a race for a request needs the watch too.
func allAnswer(both [2]*fakeKernel, limit time.Duration, omitted []*rule.Rule) bool {
	for _, r := range omitted {
		defer r.Omit()()
	}
	return both[0].send(Getattr, answerAtOnce).isAnsweredWithin(limit) && both[1].send(Getattr, answerAtOnce).isAnsweredWithin(limit)
}

func TestABlockedPollerHoldsNobodyUpOnlyByTheRule(t *testing.T) {
	t.Run("with", func(t *testing.T) {
		if !passesABlockedPoller(t, waitUnannounced, time.Minute) {
			t.Error("a request is not answered")
		}
	})
	t.Run("without", func(t *testing.T) {
		for range 20 { // A helper may take the request.
			if !passesABlockedPoller(t, waitUnannounced, 2*patient, RuleWatchPollers) {
				return
			}
		}
		t.Error("the check passes without the rule")
	})
	t.Run("a handler that waits with its context ends the shift itself", func(t *testing.T) {
		if !passesABlockedPoller(t, waitWithContext, time.Minute) {
			t.Error("a request is not answered")
		}
	})
}

func TestEachRequestIsAnsweredAsShiftsComeAndGo(t *testing.T) {
	both := newKernels(t, 2*time.Millisecond)
	var callers sync.WaitGroup
	for seed := range uint64(6) {
		callers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for i := 0; i < 500 || seed == 0 && min(both[0].polled.Load(), both[1].polled.Load()) == 0; i++ {
				op, how := Getattr, uint64(answerAtOnce)
				if draw := random.IntN(100); draw < 3 {
					how += uint64(draw)
				} else if draw < 5 {
					op, how = Fsync, waitUnannounced
				}
				first := both[random.IntN(2)].send(op, how)
				second := both[random.IntN(2)].send(Getattr, answerAtOnce)
				passed := second.isAnsweredWithin(time.Minute)
				if close(first.release); !passed || !first.isAnsweredWithin(time.Minute) {
					t.Error("a request is not answered")
					return
				}
			}
		})
	}
	callers.Wait()
}
