package simnet_test

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/testkit/simnet"
)

// pair is a connection from host a to host b.
type pair struct {
	*testing.T
	*simnet.Net
	listener net.Listener
	a, b     net.Conn
}

func simulate(t *testing.T, seed uint64, test func(*pair)) {
	synctest.Test(t, func(t *testing.T) {
		p := &pair{T: t, Net: simnet.New(seed)}
		var err error
		p.listener, err = p.Host("b").Listen("b:1")
		p.want(err, nil)
		p.a, p.b = p.connect()
		test(p)
	})
}

func (p *pair) want(got, want error) {
	p.Helper()
	if !errors.Is(got, want) {
		p.Fatalf("got %v, want %v", got, want)
	}
}

func (p *pair) dial() (net.Conn, error) {
	ctx, cancel := context.WithTimeout(p.Context(), time.Second)
	defer cancel()
	return p.Host("a").Dial(ctx, "b:1")
}

func (p *pair) wantDial(want error) {
	p.Helper()
	_, err := p.dial()
	p.want(err, want)
}

func (p *pair) connect() (a, b net.Conn) {
	a, err := p.dial()
	p.want(err, nil)
	b, err = p.listener.Accept()
	p.want(err, nil)
	return a, b
}

func (p *pair) write(conn net.Conn, text string) {
	p.Helper()
	_, err := io.WriteString(conn, text)
	p.want(err, nil)
}

var errQuiet = os.ErrDeadlineExceeded

// expect reads for a second, and checks what came and how that ended.
func (p *pair) expect(conn net.Conn, text string, end error) {
	p.Helper()
	p.want(conn.SetReadDeadline(time.Now().Add(time.Second)), nil)
	got, err := io.ReadAll(conn)
	if string(got) != text {
		p.Fatalf("read %q, want %q", got, text)
	}
	p.want(err, end)
}

func TestStreamsKeepOrderAndEnd(t *testing.T) {
	simulate(t, 1, func(p *pair) {
		for _, letter := range "abcdefghij" {
			p.write(p.a, string(letter))
		}
		p.want(p.a.Close(), nil)
		p.expect(p.b, "abcdefghij", nil)
		p.expect(p.a, "", net.ErrClosed)
		_, err := p.b.Write([]byte("x"))
		p.want(err, syscall.EPIPE)
	})
}

func TestSeedDecidesWhichConnectionOvertakes(t *testing.T) {
	arrivals := func(seed uint64) (order []int) {
		simulate(t, seed, func(p *pair) {
			var senders []net.Conn
			arrived := make(chan int)
			for i := range 10 {
				a, b := p.connect()
				senders = append(senders, a)
				go func() {
					_, _ = b.Read(make([]byte, 1))
					arrived <- i
				}()
			}
			for _, a := range senders {
				p.write(a, "x")
			}
			for range senders {
				order = append(order, <-arrived)
			}
		})
		return order
	}
	if first := arrivals(1); slices.IsSorted(first) || !slices.Equal(first, arrivals(1)) || slices.Equal(first, arrivals(2)) {
		t.Fatalf("seed 1 gives %v and then %v; seed 2 gives %v", first, arrivals(1), arrivals(2))
	}
}

func TestCutIsOneWayAndHealResumes(t *testing.T) {
	simulate(t, 1, func(p *pair) {
		p.write(p.a, "arrived ")
		time.Sleep(time.Second)
		p.write(p.a, "caught ")
		p.Cut("a", "b")
		p.write(p.a, "held")
		p.write(p.b, "back")
		p.expect(p.b, "arrived ", errQuiet)
		p.expect(p.a, "back", errQuiet)
		p.wantDial(context.DeadlineExceeded)
		p.want(p.a.Close(), nil)
		p.expect(p.b, "", errQuiet)
		p.Heal("a", "b")
		p.expect(p.b, "caught held", nil)
		p.wantDial(nil)
	})
}

func TestPausedHostFillsItsBuffers(t *testing.T) {
	simulate(t, 1, func(p *pair) {
		p.Pause("b")
		p.wantDial(nil)
		p.want(p.a.SetWriteDeadline(time.Now().Add(time.Second)), nil)
		sent, err := p.a.Write(make([]byte, 8<<20))
		p.want(err, os.ErrDeadlineExceeded)
		p.expect(p.b, "", errQuiet)
		go p.write(p.b, "late")
		p.expect(p.a, "", errQuiet)
		p.Resume("b")
		p.expect(p.a, "late", errQuiet)
		p.expect(p.b, string(make([]byte, sent)), errQuiet)
	})
}

func TestKilledProcessResets(t *testing.T) {
	simulate(t, 1, func(p *pair) {
		dead := p.Host("b")
		p.write(p.b, "last")
		p.Crash("b", true)
		p.expect(p.a, "last", syscall.ECONNRESET)
		p.wantDial(syscall.ECONNREFUSED)
		_, err := p.Host("b").Listen("b:1")
		p.want(err, nil)
		p.wantDial(nil)
		_, err = dead.Dial(p.Context(), "b:1")
		p.want(err, syscall.ENETDOWN)
	})
}

func TestPowerCutIsSilentUntilRestartAndTraffic(t *testing.T) {
	simulate(t, 1, func(p *pair) {
		idle, _ := p.connect()
		p.write(p.b, "lost")
		p.Crash("b", false)
		p.write(p.a, "anyone?")
		p.expect(p.a, "", errQuiet)
		p.wantDial(context.DeadlineExceeded)
		p.Host("b")
		p.expect(p.a, "", syscall.ECONNRESET)
		p.expect(idle, "", errQuiet)
		p.write(idle, "anyone?")
		p.expect(idle, "", syscall.ECONNRESET)
	})
}

func TestResetLosesWhatIsOnItsWay(t *testing.T) {
	simulate(t, 1, func(p *pair) {
		p.write(p.b, "lost")
		p.Reset("a", "b")
		p.expect(p.a, "", syscall.ECONNRESET)
		p.expect(p.b, "", syscall.ECONNRESET)
		p.wantDial(nil)
	})
}
