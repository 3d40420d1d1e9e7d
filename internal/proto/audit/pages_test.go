package audit_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/audit"
)

func TestAReportLargerThanAFrameArrivesWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, _ := creds.NewAuthority(1)
		credential, _ := authority.Issue(creds.Identity{Name: "node", Role: creds.Node})
		server := wire.NewServer(wire.ServerOptions{Credential: credential})
		defer server.Close()
		client := wire.NewClient(wire.ClientOptions{Credential: credential, Self: server, SelfAddr: "n:1"})
		defer client.Close()

		const count = wire.MaxFrame/255 + 1
		pager, longest := audit.NewPager(server, 1), strings.Repeat("n", 255)
		audit.Shard.Handle(server, func(context.Context, creds.Identity, *audit.ShardRequest, []byte) (*audit.ShardReport, [][]byte, error) {
			whole := &audit.ShardReport{Claims: make([]audit.Claim, count/2)}
			for i := range count {
				whole.Names = append(whole.Names, audit.Name{Dir: ident.Ino(i), Name: longest})
			}
			return pager.FirstPage(whole), nil, nil
		})
		report, _, err := audit.Shard.Call(t.Context(), client, "n:1", &audit.ShardRequest{})
		if err == nil {
			err = report.Complete(t.Context(), client, "n:1")
		}
		if err != nil {
			t.Fatal(err)
		}
		if len(report.Names) != count || len(report.Claims) != count/2 || report.Names[count-1].Dir != count-1 {
			t.Errorf("%d names and %d claims arrived, of %d and half as many", len(report.Names), len(report.Claims), count)
		}
	})
}
