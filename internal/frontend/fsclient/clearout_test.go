package fsclient_test

import (
	"context"
	"errors"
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

func TestTheRemovalOfAnotherClientsTreeWaitsForFewRevocations(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		const folders, files = 10, 10
		top := putFolder(ctx, p.b, ident.Root, "tree")
		for i := range folders {
			folder := putFolder(ctx, p.b, top, fmt.Sprint(i))
			for n := range files {
				must(p.b.Lookup(ctx, folder, fmt.Sprint(n)))
				putFile(ctx, p.b, folder, fmt.Sprint(n), 1)
			}
		}
		time.Sleep(time.Second)
		before := p.a.Stats()
		for _, folder := range must(p.a.List(ctx, top, 0, false)).Entries {
			for _, file := range must(p.a.List(ctx, folder.Ino, 0, false)).Entries {
				must(p.a.Lookup(ctx, folder.Ino, file.Name)) // as a kernel does
				_, _, err := p.a.Stat(ctx, file.Ino)
				p.want(errors.Join(err, p.a.Remove(ctx, root, fsop.Remove{Dir: folder.Ino, Name: file.Name})), nil)
			}
			p.want(p.a.Remove(ctx, root, fsop.Remove{Dir: top, Name: folder.Name, IsDir: true}), nil)
		}
		after := p.a.Stats()
		if requests, early := after.Requests-before.Requests, after.EarlyAnswers-before.EarlyAnswers; requests > 150 || early < 50 {
			p.Errorf("110 removals took %d requests, and %d were answered early", requests, early)
		}
	})
}
