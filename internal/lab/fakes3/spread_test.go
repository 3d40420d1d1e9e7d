package fakes3

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

func TestASpreadShowsItsStoresAsOneBucket(t *testing.T) {
	var stores []*Store
	var addrs []string
	for range 3 {
		store := openStore(t, t.TempDir(), Settings{})
		server := httptest.NewServer(store)
		t.Cleanup(server.Close)
		stores, addrs = append(stores, store), append(addrs, server.Listener.Addr().String())
	}
	front := func() bucket.Bucket {
		spread, err := NewSpread(addrs, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		return connect(t, spread)
	}
	one, other, ctx := front(), front(), t.Context()

	var keys []string
	for i := range maxBatchKeys + 50 {
		keys = append(keys, fmt.Sprintf("%02d/%04d", i%20, i))
		if _, err := one.Put(ctx, keys[i], []byte(keys[i]), bucket.IfAbsent); err != nil {
			t.Fatal(err)
		}
	}
	for i, store := range stores {
		if puts := store.Counters().Puts; puts < 100 {
			t.Errorf("store %d took only %d PUTs", i, puts)
		}
	}
	if _, err := other.Put(ctx, keys[7], nil, bucket.IfAbsent); !errors.Is(err, bucket.ErrCondition) {
		t.Errorf("a second conditional PUT gave %v", err)
	}
	if data, _, err := other.Get(ctx, keys[7], bucket.Range{Offset: 3, Length: 4}); err != nil || string(data) != "0007" {
		t.Errorf("got %q, %v", data, err)
	}
	checkListing := func(want []string) {
		t.Helper()
		var got []string
		for after, more := "", true; more; after = got[len(got)-1] {
			var page []bucket.Object
			var err error
			if page, more, err = other.List(ctx, "", after); err != nil || len(page) > maxBatchKeys {
				t.Fatalf("a page of %d, %v", len(page), err)
			}
			for _, object := range page {
				got = append(got, object.Key)
			}
		}
		if !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			t.Errorf("%d keys are listed in place of %d, or out of order", len(got), len(want))
		}
	}
	checkListing(keys)
	if err := one.Delete(ctx, keys[:100]); err != nil {
		t.Fatal(err)
	}
	checkListing(keys[100:])

	change(t, stores[1], Settings{FailDelete: 1})
	if err := one.Delete(ctx, keys[100:200]); err == nil {
		t.Error("a delete succeeded although one store kept its keys")
	}
	change(t, stores[1], Settings{LoseReply: 1})
	if _, _, err := one.List(ctx, "", ""); err == nil {
		t.Error("a listing succeeded without one store")
	}
}
