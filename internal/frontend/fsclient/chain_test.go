package fsclient_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestThePiecesOfALongWriteShareTheirWaits(t *testing.T) {
	const sync, pieces = 20 * time.Millisecond, fsclient.MaxChain
	for _, at := range []level.Level{level.Current, level.Previous} {
		synctest.Test(t, func(t *testing.T) {
			ctx := t.Context()
			cluster := must(simcluster.Up(ctx, simcluster.Options{Seed: 1, Nodes: 3, Shards: 1, JournalBytes: 512 << 20, DiskLatency: sync, Level: at}))
			defer cluster.Close()
			p, data := pair{T: t, a: must(cluster.Client(ctx, "a", "a"))}, randomBytes(pieces*fsop.MaxIO-5)
			f := p.create(ctx, "frame", data) // The nodes learn how fast the journals are.
			began := time.Now()
			written := must(f.Write(ctx, root, data, 3))
			if took := time.Since(began); took >= pieces*sync {
				t.Errorf("at level %v, %d pieces took %v", at, pieces, took)
			}
			if written.Bytes != len(data) || written.End != written.Attr.Size || !bytes.Equal(readAll(ctx, f, 2*len(data))[3:], data) {
				t.Errorf("at level %v, the file is wrong after %+v", at, written)
			}
		})
	}
}

// bytesPastARefusal writes a chain whose first piece alone is too long for a quota.
func bytesPastARefusal(t *testing.T) (past uint64) {
	inPair(t, func(ctx context.Context, p pair) {
		show := must(p.a.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: "show", Mode: syscall.S_IFDIR | 0o755}))
		projects := must(p.cluster.Admin().Projects(ctx))
		defer projects.Close()
		must(projects.Create(ctx, "/show", func(project.Usage) {}))
		must(projects.SetQuota(ctx, "/show", new(int64(fsop.MaxIO/2)), nil))
		f := p.a.Open(must(p.a.Create(ctx, root, fsop.Create{Dir: show.Ino, Name: "frame", Mode: syscall.S_IFREG | 0o644})).Ino)
		const start = 3 * fsop.MaxIO // The last piece then begins a chunk, and is charged only for itself.
		must(f.Write(ctx, root, []byte("x"), 0))
		written, err := f.WriteChain(ctx, root, start, []fsclient.Piece{{Data: make([]byte, fsop.MaxIO)}, {Data: []byte("y")}})
		inode, _, _ := p.b.Stat(ctx, f.Ino())
		if past = inode.Size - 1; past == 0 {
			if p.want(err, syscall.EDQUOT); written.Bytes != 0 {
				p.Errorf("%d bytes are said to be written", written.Bytes)
			}
		}
	})
	return past
}

func TestAChainEndsAtAPieceThatIsRefused(t *testing.T) {
	if past := bytesPastARefusal(t); past != 0 {
		t.Errorf("the file has grown by %d bytes", past)
	}
	defer namespace.RuleChainInOrder.Omit()()
	if bytesPastARefusal(t) == 0 {
		t.Error("the rule makes no difference")
	}
}

func TestChainsLeaveNoGapsThroughFaults(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f, data := p.create(ctx, "frame", nil), randomBytes(1<<20)
		reader := p.b.Open(f.Ino())
		var acknowledged, pause atomic.Int64
		pause.Store(int64(5 * time.Millisecond))
		var stop atomic.Bool
		var running sync.WaitGroup
		running.Go(func() {
			for at := 0; !stop.Load(); time.Sleep(time.Duration(pause.Load())) {
				var pieces []fsclient.Piece
				for i := range fsclient.MaxChain {
					pieces = append(pieces, fsclient.Piece{Data: data[at+31*i:][:31]})
				}
				at += must(f.WriteChain(ctx, root, uint64(at), pieces)).Bytes
				acknowledged.Store(int64(at))
			}
		})
		running.Go(func() {
			for ; !stop.Load(); time.Sleep(time.Duration(pause.Load()) * 3 / 2) {
				atLeast := int(acknowledged.Load())
				if got := readAll(ctx, reader, atLeast+64<<10); len(got) < atLeast || !bytes.HasPrefix(data, got) {
					p.Errorf("read %d bytes, perhaps wrong ones, after %d were acknowledged", len(got), atLeast)
				}
			}
		})
		for i := range 40 {
			time.Sleep(7 * time.Millisecond)
			p.cluster.Net.Reset("a", fmt.Sprint("n", i%3))
		}
		pause.Store(int64(300 * time.Millisecond))
		p.want(p.cluster.Scale(ctx, 4), nil)
		for _, node := range []simcluster.Target{"n0", "n1", "n2"} {
			p.cluster.Kill(node)
			time.Sleep(4 * time.Second)
			p.cluster.Start(node)
			p.want(p.cluster.AwaitSettled(ctx), nil)
		}
		stop.Store(true)
		running.Wait()
		if got := readAll(ctx, reader, len(data)); !bytes.Equal(got, data[:acknowledged.Load()]) {
			p.Errorf("the file has %d bytes, perhaps wrong ones, and %d were acknowledged", len(got), acknowledged.Load())
		}
	})
}

func TestManyChainsShareTheSlots(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		const writers, each = fsop.MaxSlots, 2 * fsclient.MaxChain
		f, data := p.create(ctx, "frame", nil), randomBytes(writers*each)
		var running sync.WaitGroup
		for w := range writers {
			running.Go(func() {
				for at, end := w*each, (w+1)*each; at < end; {
					var pieces []fsclient.Piece
					for i := at; i < end; i++ {
						pieces = append(pieces, fsclient.Piece{Data: data[i : i+1]})
					}
					at += must(f.WriteChain(ctx, root, uint64(at), pieces)).Bytes
				}
			})
		}
		if running.Wait(); !bytes.Equal(readAll(ctx, f, 2*len(data)), data) {
			p.Error("the file is wrong")
		}
	})
}

func TestAChainOnAFullLinkIsNotBroken(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f, piece := p.create(ctx, "frame", nil), fsclient.Piece{Data: randomBytes(fsop.MaxIO / 4)}
		p.cluster.Net.SetSpeed("a", len(piece.Data))
		if written := must(f.WriteChain(ctx, root, 0, []fsclient.Piece{piece, piece, piece, piece})); written.Bytes != fsop.MaxIO {
			p.Errorf("the chain has ended after %d bytes", written.Bytes)
		}
		if p.a.MayChain() {
			p.Error("chains go on, although they only lengthen the link's queue")
		}
		if time.Sleep(time.Minute); !p.a.MayChain() {
			p.Error("chains never begin again")
		}
	})
}
