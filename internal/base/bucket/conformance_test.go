package bucket_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/lab/fakes3"
)

// TestConformance holds every implementation to the one contract of Bucket.
func TestConformance(t *testing.T) {
	implementations := map[string]func(*testing.T) bucket.Bucket{
		"memory": func(*testing.T) bucket.Bucket { return bucket.NewMemory(bucket.MemoryOptions{}) },
		"s3": func(t *testing.T) bucket.Bucket {
			return dialS3(t, "s3://test", serveStandin(t, fakes3.Settings{}))
		},
		"s3 with a prefix": func(t *testing.T) bucket.Bucket {
			endpoint := serveStandin(t, fakes3.Settings{})
			mustPut(t, dialS3(t, "s3://test", endpoint), "some/wherever/k", []byte("a neighbour"))
			return dialS3(t, "s3://test/some/where/", endpoint)
		},
	}
	checks := map[string]func(*testing.T, bucket.Bucket){
		"round trip": conformRoundTrip, "ranges": conformRanges, "conditions": conformConditions, "races": conformRaces,
		"listing and deleting": conformListAndDelete, "cancelled": conformCancelled,
	}
	for implementation, open := range implementations {
		for name, check := range checks {
			t.Run(implementation+"/"+name, func(t *testing.T) {
				t.Parallel()
				check(t, open(t))
			})
		}
	}
}

func mustPut(t *testing.T, b bucket.Bucket, key string, data []byte) bucket.ETag {
	t.Helper()
	etag, err := b.Put(t.Context(), key, data, bucket.Always)
	if err != nil || etag == "" {
		t.Errorf("put %q: ETag %q, %v", key, etag, err)
	}
	return etag
}

func seededBytes(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func conformRoundTrip(t *testing.T, b bucket.Bucket) {
	objects := map[string][]byte{"empty": {}, "a": []byte("1"), "a/b": []byte("2"), "odd +%&?#<é": []byte("3"), "big": seededBytes(5<<20 + 1)}
	for key, data := range objects {
		if _, _, err := b.Get(t.Context(), key, bucket.Range{}); !errors.Is(err, bucket.ErrNotFound) {
			t.Errorf("get %q before its put: %v", key, err)
		}
		put := mustPut(t, b, key, data)
		if got, etag, err := b.Get(t.Context(), key, bucket.Range{}); err != nil || etag != put || !bytes.Equal(got, data) {
			t.Errorf("get %q: %d of %d bytes, ETag %s for %s, %v", key, len(got), len(data), etag, put, err)
		}
	}
	if page, _, err := b.List(t.Context(), "odd", ""); err != nil || len(page) != 1 ||
		page[0] != (bucket.Object{Key: "odd +%&?#<é", Size: 1, Stored: page[0].Stored}) || time.Since(page[0].Stored).Abs() > time.Hour {
		t.Errorf("list: %v, %v", page, err)
	}
}

func conformRanges(t *testing.T, b bucket.Bucket) {
	data := seededBytes(100_000)
	mustPut(t, b, "k", data)
	for _, r := range [][2]int64{{0, 1}, {0, 100_000}, {99_999, 1}, {4097, 70_000}} {
		if got, _, err := b.Get(t.Context(), "k", bucket.Range{Offset: r[0], Length: r[1]}); err != nil || !bytes.Equal(got, data[r[0]:][:r[1]]) {
			t.Errorf("range %v: %d bytes, %v", r, len(got), err)
		}
	}
	for _, r := range [][2]int64{{0, 100_001}, {99_999, 2}, {100_000, 1}, {-1, 5}, {5, 0}, {5, -1}} {
		if got, _, err := b.Get(t.Context(), "k", bucket.Range{Offset: r[0], Length: r[1]}); err == nil || errors.Is(err, bucket.ErrShort) != (r[0] >= 0 && r[1] > 0) {
			t.Errorf("range %v is outside the object, but gave %d bytes, %v", r, len(got), err)
		}
	}
}

func conformConditions(t *testing.T, b bucket.Bucket) {
	try := func(value string, only bucket.Condition, want error) bucket.ETag {
		t.Helper()
		etag, err := b.Put(t.Context(), "k", []byte(value), only)
		if !errors.Is(err, want) {
			t.Fatalf("put %q if %+v: %v, want %v", value, only, err, want)
		}
		return etag
	}
	try("no object", bucket.IfMatch(`"1"`), bucket.ErrCondition)
	first := try("first", bucket.IfAbsent, nil)
	try("no condition", "", bucket.ErrEmptyCondition)
	try("no ETag", bucket.IfMatch(""), bucket.ErrEmptyCondition)
	try("exists", bucket.IfAbsent, bucket.ErrCondition)
	second := try("second", bucket.IfMatch(first), nil)
	try("outdated", bucket.IfMatch(first), bucket.ErrCondition)
	if got, etag, err := b.Get(t.Context(), "k", bucket.Range{}); string(got) != "second" || etag != second {
		t.Errorf("the object is %q with ETag %s, %v", got, etag, err)
	}
}

func conformRaces(t *testing.T, b bucket.Bucket) {
	only := bucket.IfAbsent
	for round := range 10 {
		var group sync.WaitGroup
		var winners atomic.Int32
		var winner atomic.Value
		for writer := range 16 {
			group.Go(func() {
				value := fmt.Sprint(round, "/", writer)
				if _, err := b.Put(t.Context(), "k", []byte(value), only); err == nil {
					winners.Add(1)
					winner.Store(value)
				} else if !errors.Is(err, bucket.ErrCondition) && !errors.Is(err, bucket.ErrConflict) {
					t.Error(err)
				}
			})
		}
		group.Wait()
		got, etag, err := b.Get(t.Context(), "k", bucket.Range{})
		if err != nil || winners.Load() != 1 || string(got) != winner.Load() {
			t.Fatalf("round %d: %d winners, among them %v; the object is %q, %v", round, winners.Load(), winner.Load(), got, err)
		}
		only = bucket.IfMatch(etag)
	}
}

func conformListAndDelete(t *testing.T, b bucket.Bucket) {
	keys := make([]string, 1003)
	var group sync.WaitGroup
	for i := range keys {
		keys[i] = fmt.Sprintf("p/%04d", i)
	}
	for some := range slices.Chunk(append([]string{"o", "q"}, keys...), 32) {
		group.Go(func() {
			for _, key := range some {
				mustPut(t, b, key, []byte(key))
			}
		})
	}
	group.Wait()
	expect := func(prefix, after string, want []string, wantMore bool) {
		t.Helper()
		page, more, err := b.List(t.Context(), prefix, after)
		same := slices.EqualFunc(page, want, func(o bucket.Object, key string) bool { return o.Key == key && o.Size == int64(len(key)) })
		if err != nil || !same || more != wantMore {
			t.Fatalf("list %q after %q: %d keys for %d, more %v, %v", prefix, after, len(page), len(want), more, err)
		}
	}
	expect("p/", "", keys[:1000], true)
	expect("p/", keys[999], keys[1000:], false)
	expect("p/", keys[2], keys[3:], false)
	expect("z", "", nil, false)
	if err := b.Delete(t.Context(), keys); err == nil {
		t.Error("one request deleted more than 1,000 keys")
	}
	for _, batch := range [][]string{keys[:1000], {keys[0], "never there", keys[1001]}, {}} {
		if err := b.Delete(t.Context(), batch); err != nil {
			t.Fatal(err)
		}
	}
	expect("", "", []string{"o", keys[1000], keys[1002], "q"}, false)
}

func conformCancelled(t *testing.T, b bucket.Bucket) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := b.Put(ctx, "k", []byte("v"), bucket.Always); !errors.Is(err, context.Canceled) {
		t.Errorf("put: %v", err)
	}
}
