package wire_test

import (
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/testkit/wiretest"
)

// listenWith starts a node on a real socket.
func listenWith(t testing.TB, credential *creds.Credential) (addr string, _ *wire.Server) {
	listener, err := wire.TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := wire.NewServer(wire.ServerOptions{Credential: credential})
	handleAll(server)
	t.Cleanup(server.Close)
	go func() { _ = server.Serve(listener) }()
	return listener.Addr().String(), server
}

func TestANewNodeResumesASessionOnlyIfItHasTheSameCredential(t *testing.T) {
	cluster := wiretest.New(t, 1)
	shared, own, worker := cluster.Credential("node", creds.Node), cluster.Credential("node", creds.Node), cluster.Credential("worker", creds.Client)
	client := wire.NewClient(wire.ClientOptions{Network: wire.TCP{}, Credential: worker})
	defer client.Close()
	for i, step := range []struct {
		credential *creds.Credential
		resumed    bool
	}{{shared, false}, {shared, true}, {shared, true}, {own, false}} {
		addr, _ := listenWith(t, step.credential)
		if exerciseEcho(t, client, addr); wire.Resumed(client, addr) != step.resumed {
			t.Errorf("node %d has resumed: %v", i, !step.resumed)
		}
	}
}

func TestATicketDoesNotOutliveARevocation(t *testing.T) {
	cluster := wiretest.New(t, 1)
	node, worker := cluster.Credential("node", creds.Node), cluster.Credential("worker", creds.Client)
	for name, revoke := range map[string]func(*wire.Client, *wire.Server){
		"the worker's": func(_ *wire.Client, s *wire.Server) { s.SetRevoked([]uint64{worker.Identity().Serial}) },
		"the node's":   func(c *wire.Client, _ *wire.Server) { c.SetRevoked([]uint64{node.Identity().Serial}) },
	} {
		client := wire.NewClient(wire.ClientOptions{Network: wire.TCP{}, Credential: worker})
		first, _ := listenWith(t, node)
		exerciseEcho(t, client, first)
		second, server := listenWith(t, node)
		revoke(client, server)
		if _, _, err := (wire.Method[wire.Empty, wire.Empty]{ID: 1}).Call(t.Context(), client, second, &wire.Empty{}); err == nil || !strings.Contains(err.Error(), "revoked") {
			t.Errorf("with %s credential revoked, a call gave %v", name, err)
		}
		client.Close()
	}
}

// BenchmarkFirstConnection counts both ends of a worker's first connection to a node.
func BenchmarkFirstConnection(b *testing.B) {
	cluster := wiretest.New(b, 1)
	shared := cluster.Credential("node", creds.Node)
	for name, credential := range map[string]*creds.Credential{"resumed": shared, "full": cluster.Credential("node", creds.Node)} {
		b.Run(name, func(b *testing.B) {
			worker := cluster.Credential("worker", creds.Client)
			day, _ := listenWith(b, shared)
			night, _ := listenWith(b, credential)
			for b.Loop() {
				b.StopTimer()
				client := wire.NewClient(wire.ClientOptions{Network: wire.TCP{}, Credential: worker})
				client.Connect(b.Context(), day, wire.Control)
				b.StartTimer()
				client.Connect(b.Context(), night, wire.Control)
				client.Close()
			}
		})
	}
}
