package shard

import (
	"testing"
	"testing/synctest"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/route"
	"github.com/shoal-fs/shoal/internal/testkit/wiretest"
)

func TestAPeersRefusalOfThisNodeIsNoAnswerForItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := wiretest.New(t, 1)
		revoked, peer := cluster.Node("revoked"), cluster.Node("peer")
		peer.Server.SetRevoked([]uint64{revoked.Serial})
		router := route.NewRouter(route.Options{Client: revoked.Peers, Random: ident.SeededRandom(1)})
		defer router.Close()
		router.Update(route.FromConfig(&config.Config{
			Epoch:  1,
			Nodes:  []config.Node{{Name: "peer", Addr: peer.Addr, State: config.Active, Boot: 1}},
			Shards: []config.Shard{{Segments: []config.Segment{{Owner: 1}}}},
		}))
		host := &Host{Options: Options{Router: router, Peers: revoked.Peers}}
		if _, err := ask(t.Context(), host, prepareMethod, 0, &prepareRequest{}); !wire.Is(err, wire.Unreachable) {
			t.Errorf("got %#v, which a client would not retry", err)
		}
	})
}
