package wire_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Times here are virtual.
func (f *fixture) within(limit time.Duration, do func()) {
	f.Helper()
	began := time.Now()
	do()
	if took := time.Since(began); took > limit {
		f.Fatalf("took %v, want at most %v", took, limit)
	}
}

func TestSilentPeerIsNoticed(t *testing.T) {
	for name, silence := range map[string]func(*fixture){
		"requests cut": func(f *fixture) { f.Net.Cut("c", "n") },
		"replies cut":  func(f *fixture) { f.Net.Cut("n", "c") },
		"paused":       func(f *fixture) { f.Net.Pause("n") },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(f *fixture) {
				ended := f.startHang(f.Context(), f.client, nil)
				time.Sleep(time.Minute)
				silence(f)
				f.within(4*time.Second, func() { f.wantCode(<-ended, wire.Unreachable, "no answer") })
				f.within(4*time.Second, func() { f.wantCode(f.echo(f.client), wire.Unreachable, "no answer") })
				time.Sleep(10 * time.Second)
				f.wantHanging(0)
				f.Net.HealAll()
				f.Net.Resume("n")
				f.within(10*time.Millisecond, f.mustEcho)
			})
		})
	}
}

func TestTheGridDoesNotChangeWhenASilentPeerIsGivenUp(t *testing.T) {
	for offset := time.Duration(0); offset < clock.GridStep; offset += clock.GridStep / 5 {
		simulate(t, func(f *fixture) {
			f.mustEcho()
			time.Sleep(time.Minute + offset)
			f.Net.Cut("c", "n")
			began := time.Now()
			if f.wantCode(f.echo(f.client), wire.Unreachable, "no answer"); time.Since(began) != 3*time.Second {
				f.Errorf("%v off the grid, it took %v", offset, time.Since(began))
			}
		})
	}
}

func TestImpatientCallsUncoverADeadConnection(t *testing.T) {
	simulate(t, func(f *fixture) {
		f.mustEcho()
		f.Net.Isolate("n")
		ctx, cancel := context.WithTimeout(f.Context(), 10*time.Millisecond)
		defer cancel()
		if err := <-f.startHang(ctx, f.client, nil); !errors.Is(err, context.DeadlineExceeded) {
			f.Fatal(err)
		}
		time.Sleep(2 * time.Second)
		f.within(2*time.Second, func() { f.wantCode(f.echo(f.client), wire.Unreachable, "") })
	})
}

func TestCallAfterRestartOrHealDoesNotInheritAFailure(t *testing.T) {
	simulate(t, func(f *fixture) {
		f.Net.Isolate("n")
		early := f.startHang(f.Context(), f.client, nil)
		time.Sleep(3*time.Second - 100*time.Microsecond)
		f.Net.Rejoin("n")
		f.within(10*time.Millisecond, f.mustEcho)
		f.wantCode(<-early, wire.Unreachable, "")

		f.Net.Crash("n", true)
		f.within(time.Millisecond, func() { f.wantCode(f.echo(f.client), wire.Unreachable, "") })
		handleAll(f.Node("n").Server)
		f.within(10*time.Millisecond, f.mustEcho)
	})
}

// spy is a Network that counts, and can lose dials and slow writes.
type spy struct {
	wire.Network
	dials, writes atomic.Int32
	lostDials     int32         // how many dials hang at first
	pace          time.Duration // for each 16 KiB written
}

type spyConn struct {
	net.Conn
	spy *spy
}

func (f *fixture) spyClient(s *spy) *wire.Client {
	s.Network = f.Net.Host("spy")
	client := wire.NewClient(wire.ClientOptions{Network: s, Credential: f.Credential("spy", creds.Node)})
	f.Cleanup(client.Close)
	return client
}

func (s *spy) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if s.dials.Add(1) <= s.lostDials {
		<-ctx.Done()
	}
	conn, err := s.Network.Dial(ctx, addr)
	return spyConn{conn, s}, err
}

func (c spyConn) Write(p []byte) (n int, err error) {
	c.spy.writes.Add(1)
	for n < len(p) && err == nil {
		time.Sleep(c.spy.pace)
		var more int
		more, err = c.Conn.Write(p[n:min(len(p), n+16<<10)])
		n += more
	}
	return n, err
}

func TestDialsAreSharedAndIdleConnectionsAreQuiet(t *testing.T) {
	simulate(t, func(f *fixture) {
		s := new(spy)
		client := f.spyClient(s)
		exerciseEcho(f.T, client, f.node.Addr)
		time.Sleep(time.Second)
		writes := s.writes.Load()
		time.Sleep(time.Hour)
		if _, _, err := echo.Call(f.Context(), client, f.node.Addr, nil, source[:200<<10]); err != nil {
			f.Fatal(err)
		}
		// One write is the request. The other may be a sign of life during the long reply.
		if more := s.writes.Load() - writes; more > 2 || s.dials.Load() != 1 {
			f.Fatalf("%d dials; %d writes for an idle hour and one call", s.dials.Load(), more)
		}
	})
}

func TestLostConnectIsRepeated(t *testing.T) {
	simulate(t, func(f *fixture) {
		f.client = f.spyClient(&spy{lostDials: 2})
		f.within(time.Second, f.mustEcho)
	})
}

func TestSlowUploadIsNotTakenForSilence(t *testing.T) {
	simulate(t, func(f *fixture) {
		client := f.spyClient(&spy{pace: 100 * time.Millisecond})
		if _, _, err := echo.Call(f.Context(), client, f.node.Addr, nil, source[:4<<20]); err != nil {
			f.Fatal(err)
		}
	})
}

func TestContextIsHonouredWhileTheSocketIsFull(t *testing.T) {
	simulate(t, func(f *fixture) {
		f.mustEcho()
		f.Net.Pause("n")
		for range 20 {
			ctx, cancel := context.WithTimeout(f.Context(), 10*time.Millisecond)
			f.within(10*time.Millisecond, func() {
				if err := <-f.startHang(ctx, f.client, source[:1<<20]); !errors.Is(err, context.DeadlineExceeded) {
					f.Fatal(err)
				}
			})
			cancel()
		}
		f.Net.Resume("n")
		f.mustEcho()
		f.wantHanging(0)
	})
}

func TestPeerThatStopsReadingIsDropped(t *testing.T) {
	simulate(t, func(f *fixture) {
		peer := f.rawPeer(f.Credential("raw", creds.Client), wire.ProtocolVersion)
		request, _ := (&fsop.ReadRequest{Length: 4 << 20}).MarshalMsg(nil)
		peer.mustSend(hang.ID, 1, zeroText, 0)
		var err error
		for call := uint64(2); err == nil; call++ {
			if call == 1000 {
				f.Fatal("the server keeps the connection")
			}
			err = peer.send(produce.ID, call, request, 0)
			time.Sleep(20 * time.Millisecond)
			f.mustEcho()
		}
		f.wantHanging(0)
	})
}

func TestBlockedCallsAreBoundedAndStarveNobody(t *testing.T) {
	simulate(t, func(f *fixture) {
		wire.ShrinkBudgets(f.T, 10, 32)
		ctx, cancel := context.WithCancel(f.Context())
		var last <-chan error
		for i, admitted := range []int32{10, 20, 24, 25, 26} { // past three quarters, a connection gets one
			client := f.Client(fmt.Sprint("c", i), creds.Client)
			for range 11 {
				last = f.startHang(ctx, client, nil)
				time.Sleep(10 * time.Millisecond)
			}
			f.wantHanging(admitted)
			f.wantCode(<-last, wire.Busy, "too many")
			if err := f.echo(client); err != nil {
				f.Fatal(err)
			}
		}
		f.startHang(ctx, f.Client("m", creds.Node), nil)
		f.wantHanging(27)
		cancel()
		f.wantHanging(0)
		for range 10 {
			f.startHang(f.Context(), f.client, nil)
		}
		f.wantHanging(10)
	})
}

func TestCallerMayReuseItsPayloadAfterGivingUp(t *testing.T) {
	simulate(t, func(f *fixture) {
		intact := make(chan bool, 2)
		compare := wire.Method[text, text]{ID: 9, Name: "compare", Role: creds.ReadOnly, Borrows: true}
		compare.Handle(f.node.Server, func(_ context.Context, _ creds.Identity, _ *text, payload []byte) (*text, [][]byte, error) {
			intact <- bytes.Equal(payload, source[:wire.MaxClientRequest-100])
			return nil, nil, nil
		})
		f.mustEcho()
		f.Net.Isolate("c")
		for range cap(intact) { // the first is half sent, and the second only queued
			ctx, cancel := context.WithTimeout(f.Context(), 100*time.Millisecond)
			payload := bytes.Clone(source[:wire.MaxClientRequest-100])
			if _, _, err := compare.Call(ctx, f.client, f.node.Addr, nil, payload); err == nil {
				f.Fatal("a call crossed a cut")
			}
			cancel()
			clear(payload)
		}
		f.Net.Rejoin("c")
		if first, second := <-intact, <-intact; !first || !second {
			f.Fatal("the server got bytes that were changed after the call had returned")
		}
	})
}
