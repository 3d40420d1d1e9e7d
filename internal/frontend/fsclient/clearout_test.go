package fsclient_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func TestOnlyAClearOutRecallsTheLeasesOfAFoldersOtherFiles(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		for i := range 20 {
			p.create(ctx, fmt.Sprint(i), nil).Close()
		}
		time.Sleep(5 * time.Second) // Files that have just changed get no lease.
		left := must(p.b.List(ctx, ident.Root, 0, true)).Entries
		removeFour := func(pause time.Duration) (stillLeased int) {
			for range 4 {
				p.want(p.a.Remove(ctx, root, fsop.Remove{Dir: ident.Root, Name: left[0].Name}), nil)
				left = left[1:]
				time.Sleep(pause)
			}
			time.Sleep(100 * time.Millisecond)
			for _, entry := range left {
				if _, lease := p.b.CachedAttr(entry.Ino); lease.Until() != 0 {
					stillLeased++
				}
			}
			return stillLeased
		}
		if slow, fast := removeFour(100*time.Millisecond), removeFour(0); slow != 16 || fast != 0 {
			p.Errorf("the other client has %d of 16 leases after unlinks with pauses, and %d of 12 after some without", slow, fast)
		}
	})
}
