package route

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

var (
	echoMethod = wire.Method[wire.Empty, wire.Empty]{ID: 101, Name: "echo", Role: creds.ReadOnly, Confined: wire.NoFiles, Lane: wire.Probe, Borrows: true, Inline: true, Echoes: true}
	// helloMethod is a client's first echo from a node, over the connection that its reads and writes will use.
	helloMethod = wire.Method[wire.Empty, wire.Empty]{ID: 102, Name: "hello", Role: creds.ReadOnly, Confined: wire.NoFiles, Lane: wire.Bulk, Borrows: true, Inline: true, Echoes: true}

	// Large fills more than one packet of any Ethernet, even with jumbo frames. A wrong MTU lets only small ones through.
	Large = make([]byte, 10<<10)
)

// Echo sends a large message straight to a node, and waits for one back.
func (r *Router) Echo(ctx context.Context, addr string) error {
	_, _, err := echoMethod.Call(ctx, r.client, addr, &wire.Empty{}, Large)
	return err
}

// After a large echo that was quicker than anything which counts against a node, so many probes are small.
const smallEchoes = 3

// Probe is Echo for a node's steady probes. It is large only now and then, until one is slow or fails.
func (r *Router) Probe(ctx context.Context, addr string) (err error) {
	began, small := time.Now(), r.smallEchoes.Add(-1) >= 0
	if small {
		err = Ping(ctx, r.client, addr)
	} else {
		err = r.Echo(ctx, addr)
	}
	if err != nil || time.Since(began) >= worthComparing {
		r.smallEchoes.Store(0)
	} else if !small {
		r.smallEchoes.Store(smallEchoes)
	}
	return err
}

// Ping makes an empty call to a node.
func Ping(ctx context.Context, client *wire.Client, addr string) error {
	_, _, err := echoMethod.Call(ctx, client, addr, &wire.Empty{})
	return err
}

func answerEcho(_ context.Context, _ creds.Identity, _ *wire.Empty, payload []byte) (*wire.Empty, [][]byte, error) {
	return &wire.Empty{}, [][]byte{Large[:min(len(Large), len(payload))]}, nil
}

func (r *Router) answerHello(ctx context.Context, from creds.Identity, req *wire.Empty, payload []byte) (*wire.Empty, [][]byte, error) {
	r.hellos.Add(1)
	return answerEcho(ctx, from, req, payload)
}

// Hellos counts the clients' greetings that have reached this node.
func (r *Router) Hellos() uint32 { return r.hellos.Load() }
