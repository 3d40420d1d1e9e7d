package fsclient_test

import (
	"context"
	"math"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// asLeft copies a receipt, as a process that died now would leave it.
func asLeft(r *fsclient.Receipt) *fsclient.Receipt {
	type memory [unsafe.Sizeof(*r)]byte
	return (*fsclient.Receipt)(unsafe.Pointer(new(*(*memory)(unsafe.Pointer(r)))))
}

// afterRepeatedAppends has a process die at each stage of an append, and returns what its successors make of the file.
// Each of them has some more bytes to append.
func afterRepeatedAppends(ctx context.Context, p pair, more string) string {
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
		var written fsclient.Written
		if more != "" {
			written = must(client.SettleRepeat(ctx, left))
		}
		if written.Bytes == 0 {
			written = must(client.Open(f.Ino()).Append(fsclient.WithReceipt(ctx, left), root, []byte(stage.data+more)))
		}
		client.Discard(left)
		if size := len(readAll(ctx, f, 20)); written.End != uint64(size) {
			p.Errorf("the append of %q ended at %d in a file of %d bytes", stage.data, written.End, size)
		}
	}
	return string(readAll(ctx, f, 20))
}

func TestASuccessorRepeatsAChangeWithoutMakingItTwice(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		if got := afterRepeatedAppends(ctx, p, ""); got != "-a-b-c" {
			p.Errorf("the file holds %q", got)
		}
	})
}

func TestASuccessorWritesOtherBytesOnlyIfTheFirstWereNotWritten(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		if got := afterRepeatedAppends(ctx, p, "+"); got != "-a-b-c+" {
			p.Errorf("the file holds %q", got)
		}
	})
}

func TestWithoutReceiptsARepeatedChangeIsMadeTwice(t *testing.T) {
	defer fsclient.RuleReceipt.Omit()()
	inPair(t, func(ctx context.Context, p pair) {
		if got := afterRepeatedAppends(ctx, p, ""); !strings.HasPrefix(got, "-aa-bb") {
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

// fillWithLargest gives each field the value that takes most room.
func fillWithLargest(t *testing.T, v reflect.Value) {
	switch {
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			fillWithLargest(t, field)
		}
	case v.CanUint():
		v.SetUint(math.MaxUint64)
	case v.CanInt():
		v.SetInt(math.MinInt64)
	case v.Type() == reflect.TypeFor[fsop.ACL]():
		v.SetString(strings.Repeat("x", 8*fsop.MaxACLEntries))
	case v.Kind() != reflect.Bool:
		t.Fatalf("a %v has no known bound", v.Type())
	}
}

func TestTheLargestResultFitsAReceipt(t *testing.T) {
	change, result := fsop.Change{Write: &fsop.Write{}}, fsop.Result{}
	fillWithLargest(t, reflect.ValueOf(&change.Ticket).Elem())
	fillWithLargest(t, reflect.ValueOf(&result).Elem())
	defer func() {
		if failure := recover(); failure != nil {
			t.Fatal(failure)
		}
	}()
	new(fsclient.Receipt).Settle(&change, &result)
}

func TestARepeatedCreateReturnsTheLongestACLs(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		p.want(p.cluster.Admin().ChangePolicy(ctx, config.PolicyChange{AllowACLs: true}), nil)
		time.Sleep(time.Second)
		acl := []byte{2, 0, 0, 0, 1, 0, 7, 0, 255, 255, 255, 255, 4, 0, 7, 0, 255, 255, 255, 255}
		for group := range byte(fsop.MaxACLEntries - 4) {
			acl = append(acl, 8, 0, 7, 0, group, 0, 0, 0)
		}
		acl = append(acl, 16, 0, 7, 0, 255, 255, 255, 255, 32, 0, 0, 0, 255, 255, 255, 255)
		p.want(p.a.SetXattr(ctx, root, fsop.SetXattr{Ino: ident.Root, Xattr: fsop.Xattr{Name: fsop.DefaultACLName, Value: acl}}), nil)
		receipt := new(fsclient.Receipt)
		mkdir := func(left *fsclient.Predecessor) fsop.Attr {
			client := must(p.cluster.ClientWith(ctx, "c", fsclient.Options{Zone: "a", Secret: wire.Secret{1}, Predecessor: left}))
			return must(client.Create(fsclient.WithReceipt(ctx, receipt), root, fsop.Create{Dir: ident.Root, Name: "shot", Mode: syscall.S_IFDIR | 0o777}))
		}
		first := mkdir(nil)
		again := mkdir(&fsclient.Predecessor{Receipts: []*fsclient.Receipt{receipt}})
		if again.Ino != first.Ino || again.ACL != first.ACL || again.DefaultACL != first.DefaultACL || first.ACL == "" {
			p.Errorf("the folder was %+v, and in the repeated call %+v", first, again)
		}
	})
}

func TestASuccessorKnowsOfSnapshotsFromItsStart(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		p.want(p.cluster.Admin().CreateSnapshot(ctx, "night", func(admin.Progress) {}), nil)
		client := must(p.cluster.ClientWith(ctx, "c", fsclient.Options{Zone: "a", Secret: wire.Secret{1}, Predecessor: new(fsclient.Predecessor)}))
		if all := must(client.Snapshots(ctx, "")); len(all) != 1 {
			p.Errorf("the snapshots are %v", all)
		}
	})
}
