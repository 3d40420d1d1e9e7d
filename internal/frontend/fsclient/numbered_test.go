package fsclient_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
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
