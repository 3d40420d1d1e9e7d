package fsclient_test

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// writeOutOfTurn sends a second write too early, and a first one again too late. It returns what the file held after each.
func writeOutOfTurn(ctx context.Context, p pair) (early, late string) {
	f := p.create(ctx, "frame", nil)
	lease := must(f.LeaseUnsaved(ctx, root))
	first, second := fsclient.Numbered{Number: 5}, fsclient.Numbered{Offset: 1, Number: 9, After: 5}
	if _, err := lease.WriteNumbered(ctx, second, []byte("22")); err != nil {
		p.want(err, fsop.OutOfTurn)
	}
	early = string(readAll(ctx, f, 10))
	must(lease.WriteNumbered(ctx, first, []byte("11")))
	must(lease.WriteNumbered(ctx, second, []byte("22")))
	must(lease.WriteNumbered(ctx, first, []byte("11")))
	p.want(lease.Release(ctx), nil)
	_, err := lease.WriteNumbered(ctx, fsclient.Numbered{Number: 10}, []byte("33"))
	p.want(err, syscall.EIO)
	return early, string(readAll(ctx, f, 10))
}

func TestNumberedWritesAreMadeOnceAndInOrder(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		if early, late := writeOutOfTurn(ctx, p); early != "" || late != "122" {
			p.Errorf("the file held %q, and then %q", early, late)
		}
	})
}

func TestAFreshWriteIsNeverPassedOver(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		lease := must(p.create(ctx, "frame", nil).LeaseUnsaved(ctx, root))
		must(lease.WriteNumbered(ctx, fsclient.Numbered{Offset: 1, Number: 2, Fresh: true}, []byte("2")))
		_, err := lease.WriteNumbered(ctx, fsclient.Numbered{Number: 1, Fresh: true}, []byte("1"))
		p.want(err, syscall.EIO)
	})
}

func TestWithoutTurnsAFileHoldsNoPrefixOfItsWrites(t *testing.T) {
	defer namespace.RuleWritesInTurn.Omit()()
	inPair(t, func(ctx context.Context, p pair) {
		if early, late := writeOutOfTurn(ctx, p); early != "\x0022" || late != "112" {
			p.Errorf("the file held %q, and then %q", early, late)
		}
	})
}

// countOldSizes has b learn a file's size in each way, while a has a write that it saves only once its lease is recalled.
func countOldSizes(ctx context.Context, p pair) (old int) {
	stat := func(ino ident.Ino) uint64 {
		inode, _, err := p.b.Stat(ctx, ino)
		p.want(err, nil)
		return inode.Size
	}
	for name, size := range map[string]func(ident.Ino) uint64{
		"stat":   stat,
		"lookup": func(ino ident.Ino) uint64 { must(p.b.Lookup(ctx, ident.Root, "lookup")); return stat(ino) },
		"list":   func(ino ident.Ino) uint64 { must(p.b.List(ctx, ident.Root, 0, true)); return stat(ino) },
		"open": func(ino ident.Ino) uint64 {
			attr, _, err := p.b.LeaseSize(ctx, ino)
			p.want(err, nil)
			return attr.Size
		},
	} {
		f := p.create(ctx, name, nil)
		lease, seen := must(f.LeaseUnsaved(ctx, root)), make(chan uint64, 1)
		if !lease.AllowsUnsaved() {
			p.Fatal("a file's only user may not answer writes early")
		}
		go func() { seen <- size(f.Ino()) }()
		time.Sleep(time.Second)
		must(lease.WriteNumbered(ctx, fsclient.Numbered{Number: 1}, []byte("new")))
		if p.want(lease.Release(ctx), nil); <-seen != 3 {
			old++
		}
	}
	return old
}

func TestEveryLookAtAFileWaitsForUnsavedWrites(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		if old := countOldSizes(ctx, p); old != 0 {
			p.Errorf("%d ways gave the old size", old)
		}
	})
}

func TestWithoutARecallALookMissesUnsavedWrites(t *testing.T) {
	defer namespace.RuleLooksRecall.Omit()()
	inPair(t, func(ctx context.Context, p pair) {
		if old := countOldSizes(ctx, p); old != 4 {
			p.Errorf("%d ways gave the old size", old)
		}
	})
}

// onTwoNodes returns two files with different owners.
func (p pair) onTwoNodes(ctx context.Context) (first, second *fsclient.File) {
	first = p.create(ctx, "frame", nil)
	for i := 0; second == nil || p.a.OwnerOf(second.Ino()) == p.a.OwnerOf(first.Ino()); i++ {
		dir := must(p.a.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: fmt.Sprint(i), Mode: syscall.S_IFDIR | 0o755}))
		second = p.a.Open(must(p.a.Create(ctx, root, fsop.Create{Dir: dir.Ino, Name: "frame", Mode: syscall.S_IFREG | 0o644})).Ino)
	}
	return first, second
}

func (p pair) nodeOf(f *fsclient.File) string {
	name, _, _ := strings.Cut(p.a.OwnerOf(f.Ino()), ":")
	return name
}

// The owner of one file hangs, and cannot be replaced for the first seconds.
func TestChangesThatWaitForOneShardHoldUpNoOther(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		stalled, sound := p.onTwoNodes(ctx)
		stalledLease, soundLease := must(stalled.LeaseUnsaved(ctx, root)), must(sound.LeaseUnsaved(ctx, root))
		owner := simcluster.Target(p.nodeOf(stalled))
		p.cluster.Pause(owner)
		var waiting sync.WaitGroup
		for number := range uint64(fsop.MaxSlots) {
			waiting.Go(func() { must(stalledLease.WriteNumbered(ctx, fsclient.Numbered{Number: 1 + number}, []byte("x"))) })
			waiting.Go(func() { must(p.a.SetAttr(ctx, root, fsop.SetAttr{Ino: stalled.Ino(), AtimeNow: true})) })
		}
		synctest.Wait()
		began := time.Now()
		must(soundLease.WriteNumbered(ctx, fsclient.Numbered{Number: 1}, []byte("x")))
		if took := time.Since(began); took > time.Second/2 {
			p.Errorf("a write to a sound shard took %v", took)
		}
		p.cluster.Resume(owner)
		waiting.Wait()
	})
}

// saveAtRecall stands for a mount with one unsaved write.
type saveAtRecall chan error

func (saveAtRecall) Renewed(*fsclient.WriteLease) {}

func (saved saveAtRecall) Recall(lease *fsclient.WriteLease) {
	_, err := lease.WriteNumbered(context.Background(), fsclient.Numbered{Number: 1}, []byte("x"))
	saved <- err
}

func TestAnUnsavedWriteOutlastsTheSearchForADetour(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f, saved := p.create(ctx, "frame", nil), make(saveAtRecall, 1)
		writer := must(p.cluster.ClientWith(ctx, "c", fsclient.Options{Zone: "a", WriteObserver: saved}))
		must(writer.Open(f.Ino()).LeaseUnsaved(ctx, root))
		time.Sleep(2 * time.Second)
		p.cluster.Net.Cut("c", p.nodeOf(f))
		p.cluster.Net.Cut(p.nodeOf(f), "c")
		inode, _, err := p.b.Stat(ctx, f.Ino())
		if p.want(cmp.Or(err, <-saved), nil); inode.Size != 1 {
			p.Errorf("the file has %d bytes", inode.Size)
		}
	})
}

func TestAnUnsavedWriteOutlastsACutOfThreeSeconds(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		saved := make(saveAtRecall, 1)
		writer := must(p.cluster.ClientWith(ctx, "c", fsclient.Options{Zone: "a", WriteObserver: saved}))
		for phase := time.Duration(0); phase < time.Second/2; phase += 49 * time.Millisecond {
			f := p.create(ctx, phase.String(), nil)
			must(writer.Open(f.Ino()).LeaseUnsaved(ctx, root))
			time.Sleep(time.Second + phase)
			p.cluster.Cut("c")
			time.AfterFunc(3200*time.Millisecond, func() { p.cluster.Heal("c") }) // The rest stands for a real dial.
			_, _, err := p.b.Stat(ctx, f.Ino())
			p.want(cmp.Or(err, <-saved), nil)
		}
	})
}

func TestADeadWorkerWithUnsavedWritesHoldsOthersOnlyBriefly(t *testing.T) {
	lookBesideADeadWorker(t, 5*time.Second)
}

func TestADeadWorkerWithUnsavedWritesHoldsOthersForOneLease(t *testing.T) {
	knownbug.Open(t, "F23", "a look at the file waited for")
	lookBesideADeadWorker(t, fsop.WriteLeaseTerm+100*time.Millisecond)
}

func lookBesideADeadWorker(t *testing.T, limit time.Duration) {
	withPair(t, func(ctx context.Context, p pair) {
		f := p.create(ctx, "frame", nil)
		must(f.LeaseUnsaved(ctx, root))
		p.cluster.Cut("a")
		defer p.cluster.Heal("a")
		began := time.Now()
		if _, _, err := p.b.Stat(ctx, f.Ino()); err != nil {
			p.Error(err)
		} else if took := time.Since(began); took > limit {
			p.Errorf("a look at the file waited for %v", took)
		}
	})
}

func TestNobodyPublishesAFileWhoseWriterHasLostAnUnsavedWrite(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		for name, want := range map[string]error{"short": syscall.EIO, "rewritten": nil} {
			f := p.create(ctx, name, nil)
			lease := must(f.LeaseUnsaved(ctx, root))
			p.cluster.Cut("a")
			_, _, err := p.b.Stat(ctx, f.Ino())
			rewrite := func() { must(p.b.Open(f.Ino()).Write(ctx, root, []byte("again"), 0)) }
			if p.want(err, nil); want == nil {
				rewrite()
			}
			p.cluster.Heal("a")
			_, err = lease.WriteNumbered(ctx, fsclient.Numbered{Number: 1}, []byte("lost"))
			p.want(err, syscall.EIO)
			_, err = p.b.Link(ctx, root, fsop.Link{Ino: f.Ino(), Dir: ident.Root, Name: name + " as it is"})
			p.want(err, want)
			rewrite()
			must(p.b.Link(ctx, root, fsop.Link{Ino: f.Ino(), Dir: ident.Root, Name: name + " mended"}))
		}
	})
}

func TestALaterBrokenLeaseDoesNotHideALostWrite(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f := p.create(ctx, "draft", nil)
		var leases [2]*fsclient.WriteLease
		for i := range leases {
			time.Sleep(time.Minute)
			if leases[i] = must(f.LeaseUnsaved(ctx, root)); !leases[i].AllowsUnsaved() {
				p.Fatal("the lease allows no unsaved writes")
			}
			p.cluster.Cut("a")
			_, _, err := p.b.Stat(ctx, f.Ino())
			p.want(err, nil)
			p.cluster.Heal("a")
		}
		_, err := leases[0].WriteNumbered(ctx, fsclient.Numbered{Number: 1}, []byte("lost"))
		p.want(err, syscall.EIO)
		_, err = p.b.Link(ctx, root, fsop.Link{Ino: f.Ino(), Dir: ident.Root, Name: "frame"})
		p.want(err, syscall.EIO)
	})
}

func TestAFileThatHasLostAWriteDoesNotBecomeImmutable(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f := p.create(ctx, "frame", nil)
		must(p.a.Fix(ctx, root, fsop.Fix{Ino: f.Ino(), Add: fsop.WhenReadOnly}))
		lease := must(f.LeaseUnsaved(ctx, root))
		p.cluster.Cut("a")
		_, _, err := p.b.Stat(ctx, f.Ino())
		p.want(err, nil)
		p.cluster.Heal("a")
		_, err = lease.WriteNumbered(ctx, fsclient.Numbered{Number: 1}, []byte("lost"))
		p.want(err, syscall.EIO)
		for _, rewritten := range []bool{false, true} {
			if rewritten {
				must(p.b.Open(f.Ino()).Write(ctx, root, []byte("again"), 0))
			}
			if now := must(p.b.SetAttr(ctx, root, fsop.SetAttr{Ino: f.Ino(), Mode: new(uint32(0o444))})); now.IsImmutable() != rewritten {
				p.Fatalf("whether the file is rewritten is %v, and its fixity is %v", rewritten, now.Fixed)
			}
		}
	})
}
