package fsclient_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

func TestOpenFileIsReadWithoutARequestWhileItIsReplaced(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		reader := p.b.Open(p.create(ctx, "texture", []byte("old")).Ino())
		readAll(ctx, reader, 99)
		p.create(ctx, "next", []byte("new"))
		if sent := requestsOf(p.b, func() {
			p.want(p.a.Rename(ctx, root, fsop.Rename{Dir: ident.Root, Name: "next", NewDir: ident.Root, NewName: "texture"}), nil)
			if got := readAll(ctx, reader, 99); string(got) != "old" {
				p.Errorf("the replaced file reads as %q", got)
			}
		}); sent != 0 {
			p.Errorf("%d requests were sent", sent)
		}
		if inode, _, err := p.b.Stat(ctx, reader.Ino()); err != nil || inode.Nlink != 0 {
			p.Errorf("the replaced file has %d links (%v)", inode.Nlink, err)
		}
	})
}

func TestLeasedContentsShowEachChangeAtOnce(t *testing.T) {
	changes := map[string]func(ctx context.Context, f *fsclient.File){
		"oNe":  func(ctx context.Context, f *fsclient.File) { must(f.Write(ctx, root, []byte("N"), 1)) },
		"ones": func(ctx context.Context, f *fsclient.File) { must(f.Append(ctx, root, []byte("s"))) },
		"on": func(ctx context.Context, f *fsclient.File) {
			must(f.SetAttr(ctx, root, fsop.SetAttr{Size: new(uint64(2))}))
		},
		"o\x00e": func(ctx context.Context, f *fsclient.File) {
			must(f.Allocate(ctx, root, fsop.Allocate{Offset: 1, Length: 1, Zero: true}))
		},
		"one\x00": func(ctx context.Context, f *fsclient.File) { must(f.Allocate(ctx, root, fsop.Allocate{Length: 4})) },
	}
	stale := func() (count int) {
		inPair(t, func(ctx context.Context, p pair) {
			for want, change := range changes {
				f := p.create(ctx, fmt.Sprintf("%x", want), []byte("one"))
				reader := p.b.Open(f.Ino())
				readAll(ctx, reader, 99)
				if change(ctx, f); string(readAll(ctx, reader, 99)) != want {
					count++
				}
			}
		})
		return count
	}
	if count := stale(); count > 0 {
		t.Errorf("%d changes were not seen", count)
	}
	defer namespace.RuleOutdateData.Omit()()
	if count := stale(); count != len(changes) {
		t.Errorf("without the rule only %d changes were missed", count)
	}
}
