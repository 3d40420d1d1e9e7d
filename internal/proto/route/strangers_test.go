package route

import (
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/testkit/wiretest"
)

// serveWeb puts a server that is no node on a host, and returns its address.
func (f *fixture) serveWeb(host string) string {
	web, err := f.Net.Host(host).Listen(wiretest.Addr(host))
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { web.Close() })
	go func() {
		for conn, err := web.Accept(); err == nil; conn, err = web.Accept() {
			_, _ = io.WriteString(conn, "HTTP/1.1 400 Bad Request\r\n\r\n")
		}
	}()
	return wiretest.Addr(host)
}

func (f *fixture) askForTable(ctx context.Context, addr string) error {
	_, _, err := getTable.Call(ctx, f.client, addr, &tableRequest{})
	return err
}

func TestAStrangerAtADeadOwnersAddressGivesNoAnswer(t *testing.T) {
	simulate(t, func(f *fixture) {
		f.Net.Crash("n1", true)
		f.serveWeb("n1")
		time.AfterFunc(8*time.Second, func() { f.publish(testConfig(2, 5, atN2), f.nodes...) })
		if tried := f.do(10*time.Second, f.askForTable); tried[0] != n1 || tried[len(tried)-1] != n2 {
			f.Errorf("the call tried %v", tried)
		}
	})
}

func TestAStrangerAmongProvenSeedsIsWaitedOut(t *testing.T) {
	simulate(t, func(f *fixture) {
		f.Net.Isolate("n1")
		time.AfterFunc(8*time.Second, func() { f.Net.Rejoin("n1") })
		router := NewRouter(Options{Client: f.Client("successor", creds.Client), Seeds: []string{f.serveWeb("web"), n1}, Proven: true, Random: ident.SeededRandom(f.seed)})
		defer router.Close()
		if err := router.Ready(f.Context()); err != nil {
			f.Error(err)
		}
	})
}

// named is a network on which "farm:7000" stands for several nodes.
type named struct {
	wire.Network
	addrs []string
}

func (n named) Resolve(_ context.Context, addr string) ([]string, error) {
	if addr != "farm:7000" {
		return []string{addr}, nil
	}
	return slices.Clone(n.addrs), nil
}

func TestOneNodeBehindANameIsEnough(t *testing.T) {
	simulate(t, func(f *fixture) {
		f.Net.Pause("n1")
		defer f.Net.Resume("n1")
		f.Net.Isolate("n2")
		client := wire.NewClient(wire.ClientOptions{Network: named{f.Net.Host("new"), []string{n1, n2, n3}}, Credential: f.Credential("new", creds.Client)})
		defer client.Close()
		ctx, cancel := context.WithTimeout(f.Context(), time.Second)
		defer cancel()
		if err := f.newRouter(client, "farm:7000").Ready(ctx); err != nil {
			f.Error(err)
		}
	})
}
