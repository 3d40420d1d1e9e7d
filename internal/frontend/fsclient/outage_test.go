package fsclient_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The shard has dropped answers since the client's last change. The power fails unnoticed, so the next is sent.
func TestAChangeSentIntoAnOutageOutlastsIt(t *testing.T) {
	for name, readsFirst := range map[string]bool{"after a read": true, "after silence": false} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(ctx context.Context, p pair) {
				ctx = context.WithoutCancel(ctx) // it outlasts the usual limit
				log := p.b.Open(p.create(ctx, "log", []byte("a")).Ino())
				must(log.Append(ctx, root, []byte("b")))
				p.create(ctx, "later", nil)
				time.Sleep(forgetAfter)
				if readsFirst {
					must(p.b.Lookup(ctx, ident.Root, "absent"))
				}
				p.cluster.Crash(simcluster.AllNodes, false)()
				time.AfterFunc(forgetAfter, func() { p.cluster.Start(simcluster.AllNodes) })
				must(log.Append(ctx, root, []byte("c")))
				if got := string(readAll(ctx, log, 9)); got != "abc" {
					p.Errorf("the file holds %q", got)
				}
			})
		})
	}
}

func TestAChangeAfterALookUpIsOneRequest(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		p.create(ctx, "earlier", nil)
		time.Sleep(forgetAfter)
		must(p.b.Lookup(ctx, ident.Root, "dir"))
		dir := ident.Root
		if sent := requestsOf(p.b, func() {
			for range 8 {
				dir = must(p.b.Create(ctx, root, fsop.Create{Dir: dir, Name: "dir", Mode: syscall.S_IFDIR})).Ino
			}
		}); sent != 8 {
			p.Errorf("8 changes took %d requests", sent)
		}
	})
}

func TestARevokedReadOnlyClientIsDeniedItsReads(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		credential := must(p.cluster.Issue(creds.Identity{Name: "viewer", Role: creds.ReadOnly}))
		viewer := must(fsclient.Dial(ctx, fsclient.Options{
			Addrs: p.cluster.Addrs(), Credential: credential, Network: p.cluster.Net.Host("viewer"), Clock: p.cluster.Clock("viewer"), Random: ident.SeededRandom(1),
		}))
		defer viewer.Close()
		p.want(p.cluster.Admin().Revoke(ctx, credential.Identity().Serial), nil)
		time.Sleep(5 * time.Second)
		_, err := viewer.Lookup(ctx, ident.Root, "name")
		p.want(err, syscall.EACCES)
	})
}
