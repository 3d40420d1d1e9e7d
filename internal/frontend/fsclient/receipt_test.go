package fsclient_test

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// asLeft copies a receipt, as a process that died now would leave it.
func asLeft(r *fsclient.Receipt) *fsclient.Receipt {
	type memory [unsafe.Sizeof(*r)]byte
	return (*fsclient.Receipt)(unsafe.Pointer(new(*(*memory)(unsafe.Pointer(r)))))
}

// afterRepeatedAppends has a process die at each stage of an append, and returns what its successors make of the file.
func afterRepeatedAppends(ctx context.Context, p pair) string {
	f, secret := p.create(ctx, "log", nil), wire.Secret{1}
	start := func(name string, left *fsclient.Predecessor) *fsclient.Client {
		return must(p.cluster.ClientWith(ctx, name, fsclient.Options{Zone: "a", Secret: secret, Predecessor: left}))
	}
	client := start("c", nil)
	for _, stage := range []struct {
		data string
		cut  func(node string)
	}{
		{"a", func(string) {}}, // answered
		{"b", func(node string) { p.cluster.Net.Cut(node, "c") }}, // made, with no answer
		{"c", func(node string) { p.cluster.Net.Cut("c", node) }}, // not made
	} {
		receipt, log := new(fsclient.Receipt), client.Open(f.Ino())
		must(log.Append(ctx, root, []byte("-")))
		for _, node := range p.cluster.Names("nodes") {
			stage.cut(string(node))
		}
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			_, _ = log.Append(fsclient.WithReceipt(ctx, receipt), root, []byte(stage.data))
		}()
		time.Sleep(500 * time.Millisecond)
		synctest.Wait()
		left := asLeft(receipt)
		client.Close()
		<-ended
		for _, node := range p.cluster.Names("nodes") {
			p.cluster.Net.Heal(string(node), "c")
			p.cluster.Net.Heal("c", string(node))
		}

		client = start("c", &fsclient.Predecessor{Receipts: []*fsclient.Receipt{left}})
		// Another change must leave the slot alone, and a failure of another kind the receipt.
		must(client.SetAttr(ctx, root, fsop.SetAttr{Ino: f.Ino(), MtimeNow: true}))
		_, err := client.Create(fsclient.WithReceipt(ctx, left), root, fsop.Create{Dir: ident.Root, Name: "log", Mode: syscall.S_IFREG})
		p.want(err, syscall.EEXIST)
		written := must(client.Open(f.Ino()).Append(fsclient.WithReceipt(ctx, left), root, []byte(stage.data)))
		client.Discard(left)
		if size := len(readAll(ctx, f, 20)); written.End != uint64(size) {
			p.Errorf("the append of %q ended at %d in a file of %d bytes", stage.data, written.End, size)
		}
	}
	return string(readAll(ctx, f, 20))
}

func TestASuccessorRepeatsAChangeWithoutMakingItTwice(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		if got := afterRepeatedAppends(ctx, p); got != "-a-b-c" {
			p.Errorf("the file holds %q", got)
		}
	})
}

func TestWithoutReceiptsARepeatedChangeIsMadeTwice(t *testing.T) {
	defer fsclient.RuleReceipt.Omit()()
	inPair(t, func(ctx context.Context, p pair) {
		if got := afterRepeatedAppends(ctx, p); !strings.HasPrefix(got, "-aa-bb") {
			p.Errorf("the file holds %q", got)
		}
	})
}

func TestARemovedFileOutlastsShortLivedSuccessors(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		made := p.create(ctx, "scratch", []byte("data"))
		made.Close()
		p.want(p.a.Remove(ctx, root, fsop.Remove{Dir: ident.Root, Name: "scratch"}), nil)
		var held *fsclient.File
		for range 3 * fsop.KeepOpenFor / (5 * time.Second) {
			client := must(p.cluster.ClientWith(ctx, "c", fsclient.Options{Zone: "a", Secret: wire.Secret{1}, Predecessor: new(fsclient.Predecessor)}))
			held = client.OpenHolding(fsclient.Holding{Ino: made.Ino(), ID: 1}, func(fsclient.Holding) {})
			client.KeepAdopted()
			time.Sleep(5 * time.Second)
		}
		_, err := held.Read(ctx, make([]byte, 4), 0)
		p.want(err, nil)
	})
}
