package fsclient_test

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
)

func TestAClientSaysOnceThatItsZoneHasNoNode(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		credential := must(p.cluster.Issue(creds.Identity{Name: "worker", Role: creds.Client}))
		logs := map[ident.Zone]*strings.Builder{"": {}, "a": {}, "b": {}, "A": {}}
		var clients []*fsclient.Client
		for zone, log := range logs {
			clients = append(clients, must(fsclient.Dial(ctx, fsclient.Options{
				Addrs: p.cluster.Addrs(), Credential: credential, Network: p.cluster.Net.Host("worker"), Clock: p.cluster.Clock("worker"),
				Zone: zone, Log: slog.New(slog.NewTextHandler(log, nil)),
			})))
		}
		p.cluster.Crash("zone-b", false)()
		time.Sleep(20 * time.Second)
		for _, client := range clients {
			client.Close()
		}
		for zone, want := range map[ident.Zone]int{"": 0, "a": 0, "b": 1, "A": 1} {
			if log := logs[zone].String(); strings.Count(log, "no node runs in this client's zone") != want {
				p.Errorf("a client of zone %q should warn %d times, and logs %q", zone, want, log)
			}
		}
	})
}
