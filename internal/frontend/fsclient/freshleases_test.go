package fsclient_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A compositor opens a frame as soon as it has its name. Without a lease, each of its reads would go to the owner.
func TestOneRenameAcrossShardsLeavesAFileLeasable(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		frame, shot := p.create(ctx, "frame.tmp", []byte("pixels")), ident.Root
		for i := 0; shot.Shard() == frame.Ino().Shard(); i++ {
			shot = p.mkdir(ctx, ident.Root, fmt.Sprint("shot", i))
		}
		leased := func() bool {
			_, held, err := p.b.Stat(ctx, frame.Ino())
			p.want(err, nil)
			return held != fsclient.Lease{}
		}
		must(p.a.Link(ctx, root, fsop.Link{Ino: frame.Ino(), Dir: shot, Name: "frame.tmp"}))
		if !leased() {
			p.Fatal("a file that has got one new name has no lease")
		}
		p.want(p.a.Rename(ctx, root, fsop.Rename{Dir: shot, Name: "frame.tmp", NewDir: shot, NewName: "frame"}), nil)
		if leased() {
			p.Error("a file that has changed twice in a row has a lease")
		}
		time.Sleep(10 * time.Second)
		if !leased() {
			p.Fatal("a quiet file has no lease")
		}
		p.want(p.a.Rename(ctx, root, fsop.Rename{Dir: shot, Name: "frame", NewDir: shot, NewName: "final"}), nil)
		if !leased() {
			p.Error("a file that has been renamed once has no lease")
		}
	})
}

// A mount leases the size of each file that it opens.
func TestTheFirstWriteToAnEmptyFileRecallsNothingFromItsWriter(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		frame := p.create(ctx, "frame", nil)
		_, _, err := p.a.LeaseSize(ctx, frame.Ino())
		p.want(err, nil)
		for offset := range uint64(2) {
			must(frame.Write(ctx, root, []byte("x"), offset))
		}
		if _, held, err := p.b.LeaseContents(ctx, frame.Ino()); err != nil || held == (fsclient.Lease{}) {
			p.Errorf("the first reader gets no lease, and the error %v", err)
		}
	})
}
