package bucket_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

func TestMemoryConditionsRangesAndPages(t *testing.T) {
	ctx, m := t.Context(), bucket.NewMemory(bucket.MemoryOptions{PageSize: 2})
	var etag bucket.ETag
	for _, key := range []string{"b", "a/3", "a/2", "a/1"} {
		var err error
		if etag, err = m.Put(ctx, key, []byte("hello"), bucket.IfAbsent); err != nil {
			t.Fatal(err)
		}
	}
	for key, only := range map[string]bucket.Condition{"a/1": bucket.IfAbsent, "a/2": bucket.IfMatch(etag), "c": bucket.IfMatch(etag)} {
		if _, err := m.Put(ctx, key, nil, only); !errors.Is(err, bucket.ErrCondition) {
			t.Errorf("put %s if %+v: %v", key, only, err)
		}
	}
	if data, got, err := m.Get(ctx, "a/1", bucket.Range{Offset: 1, Length: 3}); string(data) != "ell" || got != etag {
		t.Errorf("range: %q, %q, %v", data, got, err)
	}
	if _, _, err := m.Get(ctx, "a/1", bucket.Range{Offset: 3, Length: 3}); err == nil {
		t.Error("a range past the end was served")
	}
	if page, more, err := m.List(ctx, "a/", ""); len(page) != 2 || !more {
		t.Errorf("first page: %v, %v, %v", page, more, err)
	}
	if page, more, err := m.List(ctx, "a/", "a/2"); len(page) != 1 || page[0].Key != "a/3" || more {
		t.Errorf("last page: %v, %v, %v", page, more, err)
	}
	if err := m.Delete(ctx, []string{"b", "missing"}); err != nil {
		t.Fatal(err)
	}
	if _, _, err := m.Get(ctx, "b", bucket.Range{}); !errors.Is(err, bucket.ErrNotFound) {
		t.Errorf("deleted key: %v", err)
	}
	if stats := m.Stats(); stats.Objects != 3 || stats.Bytes != 15 {
		t.Errorf("stats: %+v", stats)
	}
}

func TestMemoryFaults(t *testing.T) {
	for name, fault := range map[string]struct {
		options       bucket.MemoryOptions
		atOnce, later int // objects
	}{
		"down":         {bucket.MemoryOptions{Down: true}, 0, 0},
		"lost request": {bucket.MemoryOptions{LostRequests: 1}, 0, 0},
		"lost reply":   {bucket.MemoryOptions{LostReplies: 1}, 1, 1},
		"late write":   {bucket.MemoryOptions{LateWrites: 1, LateBy: time.Minute}, 0, 1},
		"stall":        {bucket.MemoryOptions{Stalls: 1}, 0, 0},
		"slow reply":   {bucket.MemoryOptions{MinLatency: 1500 * time.Millisecond}, 1, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := bucket.NewMemory(fault.options)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := m.Put(ctx, "key", []byte("data"), bucket.Always)
			atOnce := m.Stats().Objects
			time.Sleep(time.Minute)
			if later := m.Stats().Objects; err == nil || atOnce != fault.atOnce || later != fault.later {
				t.Errorf("%s: error %v, %d objects at once and %d later", name, err, atOnce, later)
			}
		})
	}
}

func TestMemoryThrottlesAndCorrupts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := bucket.NewMemory(bucket.MemoryOptions{RequestsPerSecond: 1, CorruptBodies: 1})
		if _, err := m.Put(t.Context(), "key", []byte("data"), bucket.Always); err != nil {
			t.Fatal(err)
		}
		if data, _, err := m.Get(t.Context(), "key", bucket.Range{}); err != nil || string(data) == "data" {
			t.Errorf("corrupt body: %q, %v", data, err)
		}
		if _, _, err := m.Get(t.Context(), "key", bucket.Range{}); !errors.Is(err, bucket.ErrThrottled) {
			t.Errorf("over the limit: %v", err)
		}
	})
}
