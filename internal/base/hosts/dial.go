package hosts

import (
	"cmp"
	"context"
	"net"
	"time"
)

// nextAddressAfter is how long one address of a name has to accept before the next is tried beside it.
const nextAddressAfter = 250 * time.Millisecond

// DialAny returns a connection to whichever of a name's addresses accepts first. If none does, it returns the first failure.
func DialAny(ctx context.Context, addrs []string, dial func(context.Context, string) (net.Conn, error)) (_ net.Conn, failure error) {
	if len(addrs) == 1 {
		return dial(ctx, addrs[0])
	}
	type attempt struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended, over := make(chan attempt), make(chan struct{})
	defer close(over)
	for begun, failed := 0, 0; failed < len(addrs); {
		var next <-chan time.Time
		if begun < len(addrs) {
			go func(addr string) {
				conn, err := dial(ctx, addr)
				select {
				case ended <- attempt{conn, err}:
				case <-over:
					if err == nil {
						_ = conn.Close()
					}
				}
			}(addrs[begun])
			begun, next = begun+1, time.After(nextAddressAfter)
		}
		select {
		case a := <-ended:
			if a.err == nil {
				return a.conn, nil
			}
			failed, failure = failed+1, cmp.Or(failure, a.err)
		case <-next:
		}
	}
	return nil, failure
}
