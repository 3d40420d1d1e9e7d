package wire_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/testkit/wiretest"
)

func TestASlowLookUpFailsNoDial(t *testing.T) {
	simulate(t, func(f *fixture) {
		client := wire.NewClient(wire.ClientOptions{Network: wiretest.WithSlowNames(f.Net.Host("new")), Credential: f.Credential("new", creds.Client)})
		defer client.Close()
		if err := f.echo(client); err != nil {
			f.Error(err)
		}
		if !wire.Listens(f.Context(), wiretest.WithSlowNames(f.Net.Host("new")), f.node.Addr) {
			f.Error("a node that runs does not seem to listen")
		}
	})
}

func TestASlowLookUpFailsOnlyATunnelsFirstUse(t *testing.T) {
	simulate(t, func(f *fixture) {
		via := f.detour(f.client, "c", anyAddr)
		via.Server.AllowTunnels(wiretest.WithSlowNames(f.Net.Host("via")), anyAddr)
		_ = f.echo(f.client) // The client cannot know what its tunnel waits for.
		if err := f.echo(f.client); err != nil {
			f.Error(err)
		}
		time.Sleep(wiretest.SlowLookUp)
	})
}
