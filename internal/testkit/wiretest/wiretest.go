// Package wiretest gives tests a certificate authority, and servers and clients on a simulated network.
//
//	cluster := wiretest.New(t, seed)
//	node := cluster.Node("n0")
//	method.Handle(node.Server, handler)
//	reply, _, err := method.Call(ctx, cluster.Client("c0", creds.Client), node.Addr, request)
//	cluster.Net.Isolate("n0")
package wiretest

import (
	"log/slog"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/testkit/simnet"
)

// ClusterID is the identifier of every Cluster.
const ClusterID ident.Cluster = 0x5ea1

// Cluster closes all that it has made when the test ends.
type Cluster struct {
	Net       *simnet.Net
	Authority *creds.Authority
	t         testing.TB
}

// New makes an empty cluster. Under testing/synctest, call it inside the bubble.
func New(t testing.TB, seed uint64) *Cluster {
	t.Helper()
	authority, err := creds.NewAuthority(ClusterID)
	if err != nil {
		t.Fatal(err)
	}
	return &Cluster{Net: simnet.New(seed), Authority: authority, t: t}
}

// Addr returns the address of the node on the named host.
func Addr(name string) string { return name + ":7000" }

// Credential issues a credential.
func (c *Cluster) Credential(name string, role creds.Role) *creds.Credential {
	c.t.Helper()
	credential, err := c.Authority.Issue(creds.Identity{Name: name, Role: role})
	if err != nil {
		c.t.Fatal(err)
	}
	return credential
}

// Client makes a client on the named host.
func (c *Cluster) Client(name string, role creds.Role) *wire.Client {
	client := wire.NewClient(wire.ClientOptions{Network: c.Net.Host(name), Credential: c.Credential(name, role)})
	c.t.Cleanup(client.Close)
	return client
}

// Node is a server, and the client with which it calls itself and others.
type Node struct {
	Name   string
	Addr   string
	Serial uint64 // of its credential
	Server *wire.Server
	Peers  *wire.Client
	served chan struct{}
}

// Node starts a node on the named host. It serves at once, and answers a method as soon as that is handled. After
// Node.Close or Net.Crash, the name may be used again.
func (c *Cluster) Node(name string) *Node {
	c.t.Helper()
	return c.NodeBehind(name, nil)
}

// NodeBehind is Node with a turnstile for its clients.
func (c *Cluster) NodeBehind(name string, turnstile *wire.Turnstile) *Node {
	c.t.Helper()
	network, credential := c.Net.Host(name), c.Credential(name, creds.Node)
	n := &Node{Name: name, Addr: Addr(name), Serial: credential.Identity().Serial, served: make(chan struct{})}
	listener, err := network.Listen(n.Addr)
	if err != nil {
		c.t.Fatal(err)
	}
	n.Server = wire.NewServer(wire.ServerOptions{Credential: credential, Turnstile: turnstile, Log: slog.New(slog.DiscardHandler)})
	n.Peers = wire.NewClient(wire.ClientOptions{Network: network, Credential: credential, Self: n.Server, SelfAddr: n.Addr})
	go func() {
		defer close(n.served)
		_ = n.Server.Serve(listener) // fails when the host crashes
	}()
	c.t.Cleanup(n.Close)
	return n
}

// Close stops the node, and frees its address.
func (n *Node) Close() {
	n.Peers.Close()
	n.Server.Close()
	<-n.served
}
