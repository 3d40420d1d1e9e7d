package fsclient_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// saver stands for a mount with --save-on-close, which gives a lease up once its file's writes are saved.
type saver struct {
	*fsclient.Client
	files map[ident.Ino]*savedFile
	order []ident.Ino
}

type savedFile struct {
	lease   *fsclient.WriteLease
	unsaved sync.WaitGroup
}

func (*saver) Renewed(*fsclient.WriteLease) {}

func (s *saver) Recall(lease *fsclient.WriteLease) { s.files[lease.Ino()].unsaved.Wait() }

// newSaver returns the client "c", with leases on so many files of one shard.
func (p pair) newSaver(ctx context.Context, files int) *saver {
	s := &saver{files: map[ident.Ino]*savedFile{}}
	s.Client = must(p.cluster.ClientWith(ctx, "c", fsclient.Options{Zone: "a", WriteObserver: s}))
	for i := range files {
		ino := must(p.a.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: fmt.Sprint(i), Mode: 0o100644, Small: true})).Ino
		s.files[ino], s.order = &savedFile{lease: must(s.Open(ino).LeaseUnsaved(ctx, root))}, append(s.order, ino)
	}
	return s
}

// save sends some runs of each file, in the order of the files.
func (s *saver) save(ctx context.Context, runs int, data []byte) *errgroup.Group {
	var all errgroup.Group
	for _, ino := range s.order {
		file := s.files[ino]
		var behind chan struct{}
		for i := range uint64(runs) {
			before, sent := behind, make(chan struct{})
			behind = sent
			file.unsaved.Add(1)
			all.Go(func() error {
				defer file.unsaved.Done()
				if before != nil {
					<-before
				}
				write := fsclient.Numbered{Offset: i * uint64(len(data)), Number: i + 1, After: i, Sent: sync.OnceFunc(func() { close(sent) })}
				_, err := file.lease.WriteNumbered(ctx, write, data)
				return err
			})
		}
		time.Sleep(time.Microsecond)
	}
	return &all
}

// lookAtLast saves the files while b looks at the last one, and returns how long that took.
func (p pair) lookAtLast(ctx context.Context, s *saver, runs, runBytes int) time.Duration {
	saves, began := s.save(ctx, runs, randomBytes(runBytes)), time.Now()
	inode, _, err := p.b.Stat(ctx, s.order[len(s.order)-1])
	took := time.Since(began)
	if p.want(err, nil); inode.Size != uint64(runs*runBytes) {
		p.Errorf("the file has %d of %d bytes", inode.Size, runs*runBytes)
	}
	p.want(saves.Wait(), nil)
	return took
}

func TestAWriterOnAThinLinkKeepsItsRecalledLease(t *testing.T) {
	for _, speed := range []int{64 << 10, 16 << 10} {
		inPair(t, func(ctx context.Context, p pair) {
			s := p.newSaver(ctx, 1)
			p.cluster.Net.SetSpeed("c", speed)
			p.lookAtLast(ctx, s, 2, 16*speed)
		})
	}
}

func TestARecalledFileGoesFirstOnAFullLink(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		const files, runs, runBytes = 12, 4, 256 << 10
		s := p.newSaver(ctx, files)
		p.cluster.Net.SetSpeed("c", runBytes)
		if took, all := p.lookAtLast(ctx, s, runs, runBytes), files*runs*time.Second; took > all/2 {
			p.Errorf("a look at one file took %v, and all the files take %v", took, all)
		}
	})
}

func TestARecalledFileGoesFirstAmongManySmallWrites(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		s := p.newSaver(ctx, 100)
		p.delay("c", 400*time.Millisecond)
		if took := p.lookAtLast(ctx, s, 8, 100); took > 4*time.Second {
			p.Errorf("a look at one file took %v", took)
		}
	})
}

// Nothing is answered in time, and no new connection can be made.
func TestAWriterBehindADeepQueueKeepsItsRecalledLease(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		s := p.newSaver(ctx, 1)
		time.Sleep(time.Second)
		p.cluster.Net.SetSpeed("c", 64<<10)
		var deepening sync.WaitGroup
		defer deepening.Wait()
		deepening.Go(func() {
			for delay := time.Duration(0); delay <= 6*time.Second; delay += time.Second / 2 {
				p.delay("c", delay)
				time.Sleep(time.Second)
			}
			time.Sleep(30 * time.Second)
			p.delay("c", time.Millisecond)
		})
		p.lookAtLast(ctx, s, 3, fsop.MaxIO)
	})
}

func TestAnUnsavedWriteWaitsBehindNoOrdinaryOne(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		const speed = 32 << 10
		s := p.newSaver(ctx, 2)
		big := s.Open(s.order[0])
		s.order = s.order[1:]
		time.Sleep(time.Second)
		p.cluster.Net.SetSpeed("c", speed)
		var ordinary sync.WaitGroup
		defer ordinary.Wait()
		ordinary.Go(func() { must(big.Write(ctx, root, randomBytes(fsop.MaxIO), 0)) })
		time.Sleep(time.Second)
		if took := p.lookAtLast(ctx, s, 1, speed/2); took > fsop.MaxIO/speed*time.Second/2 {
			p.Errorf("a look took %v", took)
		}
	})
}
