package route

import (
	"context"

	"github.com/shoal-fs/shoal/internal/creds"
	"github.com/shoal-fs/shoal/internal/wire"
)

var (
	echoMethod = wire.Method[wire.Empty, wire.Empty]{ID: 101, Name: "echo", Role: creds.ReadOnly, Lane: wire.Background + 1, Borrows: true, Prompt: true}
	// echoPayload fills more than one packet of any Ethernet, even with jumbo frames.
	echoPayload = make([]byte, 10<<10)
)

// Echo sends a large message to a node, and waits for one back. A wrong MTU lets only small ones through.
func (r *Router) Echo(ctx context.Context, addr string) error {
	_, _, err := echoMethod.Call(ctx, r.client, addr, &wire.Empty{}, echoPayload)
	return err
}

func (r *Router) answerEcho(context.Context, creds.Identity, *wire.Empty, []byte) (*wire.Empty, [][]byte, error) {
	return &wire.Empty{}, [][]byte{echoPayload}, nil
}
