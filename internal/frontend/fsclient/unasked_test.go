package fsclient_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/shard"
)

// countLostLeases has a mount read older frames in each way that fetches ahead, beside one with unsaved writes. Its writer
// ignores recalls, as one that is cut off does.
func countLostLeases(ctx context.Context, p pair) (lost int) {
	for _, way := range []struct {
		name      string
		roundTrip time.Duration
		size      int
	}{{"sequence", 0, fsclient.LeastFrame}, {"sweep", longRoundTrip, 100}} {
		dir := p.mkdir(ctx, ident.Root, way.name)
		for i := range 3 {
			p.put(ctx, dir, fmt.Sprintf("frame.%d.exr", i), string(make([]byte, way.size)))
		}
		p.put(ctx, dir, "frame.3.exr", "")
		p.want(p.cluster.Admin().Flush(ctx, nil), nil)
		time.Sleep(time.Minute)
		c := p.mountAt(ctx, way.roundTrip)
		_, unsaved := follow(ctx, p.a, way.name, "frame.3.exr")
		lease := must(p.a.Open(unsaved.Ino).LeaseUnsaved(ctx, root))
		for i := range 3 {
			name := fmt.Sprintf("frame.%d.exr", i)
			_, inode := follow(ctx, c, way.name, name)
			f := c.Open(inode.Ino)
			f.OpenedAs(dir, name, inode.Size)
			readAll(ctx, f, way.size)
			f.Close()
		}
		time.Sleep(2 * fsop.UnsavedLeaseTerm)
		if _, err := lease.WriteNumbered(ctx, fsclient.Numbered{Number: 1}, []byte("new")); err != nil {
			lost++
		}
		c.Close()
	}
	return lost
}

func TestFetchingAheadCostsNoWriterItsLease(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		if lost := countLostLeases(ctx, p); lost != 0 {
			p.Errorf("%d ways ended the lease", lost)
		}
	})
}

func TestAGuessThatRecallsEndsASilentWritersLease(t *testing.T) {
	defer shard.RuleGuessesRecallNothing.Omit()()
	inPair(t, func(ctx context.Context, p pair) {
		if lost := countLostLeases(ctx, p); lost != 2 {
			p.Errorf("%d ways ended the lease", lost)
		}
	})
}

func TestAClientsOwnInquiriesCostNoWriterItsLease(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f := p.create(ctx, "frame", nil)
		lease := must(f.LeaseUnsaved(ctx, root))
		for _, c := range []*fsclient.Client{p.a, p.b} {
			if why := c.WhyWaiting(ctx, f.Ino(), true); !strings.Contains(why, "answers, so") {
				p.Errorf("the diagnosis of a sound node is: %s", why)
			}
			must(c.SavedVersion(ctx, f.Ino()))
		}
		if time.Sleep(time.Second); lease.Recalled() {
			p.Error("the lease is recalled")
		}
	})
}
