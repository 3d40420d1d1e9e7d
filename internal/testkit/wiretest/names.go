package wiretest

import (
	"context"
	"net"
	"strings"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/hosts"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// SlowLookUp is how long a look-up takes if the first name server is silent.
const SlowLookUp = 5 * time.Second

// resolved begins the address of a simulated host, once its name has been looked up.
const resolved = "at."

type slowNames struct {
	wire.Network
	hosts.Book
}

// WithSlowNames returns a network on which each simulated host has a name that takes SlowLookUp to look up.
func WithSlowNames(network wire.Network) wire.Network {
	n := &slowNames{Network: network}
	n.LookUp = func(_ context.Context, host string) ([]string, error) {
		time.Sleep(SlowLookUp)
		return []string{resolved + host}, nil
	}
	return n
}

// Dial looks a name up by itself, as the system's does.
func (n *slowNames) Dial(ctx context.Context, addr string) (net.Conn, error) {
	addr, known := strings.CutPrefix(addr, resolved)
	if !known {
		if err := clock.Sleep(ctx, SlowLookUp); err != nil {
			return nil, err
		}
	}
	return n.Network.Dial(ctx, addr)
}
