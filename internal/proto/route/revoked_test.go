package route

import (
	"slices"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

func TestClientRefusesARevokedNode(t *testing.T) {
	simulate(t, func(f *fixture) {
		retired := f.Node("retired")
		f.newRouter(retired.Peers).Serve(retired.Server)
		call := func() error {
			_, _, err := getTable.Call(f.Context(), f.client, retired.Addr, &tableRequest{})
			return err
		}
		for i, revoked := range [][]uint64{{7}, {7, retired.Serial}, {7, retired.Serial}, {8}} {
			next := testConfig(ident.Epoch(2+i), 5, atN1)
			next.Revoked = revoked
			f.publish(next, f.nodes...)
			time.Sleep(time.Second)
			if err := call(); !slices.Equal(f.Table().Revoked, revoked) || wire.Is(err, wire.Unreachable) != slices.Contains(revoked, retired.Serial) {
				f.Fatalf("with %v revoked the table has %v, and a call gives %v", revoked, f.Table().Revoked, err)
			}
		}
	})
}

func TestOneNodeThatKnowsOfARevocationIsEnoughForARefusal(t *testing.T) {
	simulate(t, func(f *fixture) {
		f.publish(testConfig(2, 5, atN1), f.nodes...)
		time.Sleep(time.Second)
		f.nodes[0].server.Close()
		if err := f.Refusal(f.Context()); err != nil {
			f.Fatalf("with a node down the refusal is %v", err)
		}
		f.nodes[len(f.nodes)-1].server.SetRevoked([]uint64{f.client.Serial()})
		time.Sleep(time.Second)
		if err := f.Refusal(f.Context()); !wire.Is(err, wire.Denied) {
			f.Fatalf("the refusal is %v", err)
		}
	})
}
