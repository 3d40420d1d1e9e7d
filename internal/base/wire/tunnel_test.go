package wire_test

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/testkit/wiretest"
)

// detour cuts a client off from the node, and sends it through another.
func (f *fixture) detour(client *wire.Client, host string, allowed func(addr string) bool) *wiretest.Node {
	via := f.Node("via")
	via.Server.AllowTunnels(f.Net.Host("via"), allowed)
	f.Net.Partition([]string{host}, []string{"n"})
	client.SetDetour(f.node.Addr, via.Addr)
	return via
}

func anyAddr(string) bool { return true }

func TestATunnelCarriesCallsWithTheClientsOwnRole(t *testing.T) {
	simulate(t, func(f *fixture) {
		reader := f.Client("reader", creds.ReadOnly)
		via := f.detour(reader, "reader", anyAddr)
		sent := source[:1<<20]
		if _, got, err := echo.Call(f.Context(), reader, f.node.Addr, nil, sent); err != nil || !bytes.Equal(got, sent) {
			f.Fatalf("%d bytes came back: %v", len(got), err)
		}
		_, _, err := fail.Call(f.Context(), reader, f.node.Addr, nil)
		f.wantCode(err, wire.Denied, "needs the role admin")

		f.Net.HealAll()
		via.Close()
		reader.SetDetour(f.node.Addr, "")
		synctest.Wait()
		if err := f.echo(reader); err != nil {
			f.Errorf("straight again: %v", err)
		}
	})
}

func TestATunnelLeadsOnlyToNodes(t *testing.T) {
	simulate(t, func(f *fixture) {
		f.detour(f.client, "c", func(string) bool { return false })
		f.wantCode(f.echo(f.client), wire.Unreachable, "knows of no node")
	})
}

func TestARevokedCredentialLosesItsTunnel(t *testing.T) {
	simulate(t, func(f *fixture) {
		credential := f.Credential("worker", creds.Client)
		worker := wire.NewClient(wire.ClientOptions{Network: f.Net.Host("worker"), Credential: credential})
		defer worker.Close()
		via := f.detour(worker, "worker", anyAddr)
		if err := f.echo(worker); err != nil {
			f.Fatal(err)
		}
		via.Server.SetRevoked([]uint64{credential.Identity().Serial})
		f.wantCode(f.echo(worker), wire.Unreachable, "")
		f.wantCode(f.echo(worker), wire.Denied, "revoked")
	})
}
