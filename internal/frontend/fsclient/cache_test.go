package fsclient

import (
	"context"
	"math/rand"
	"reflect"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/quick"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func TestTableKeepsItsBoundAndItsHotEntries(t *testing.T) {
	cache := table[int]{limit: 64 << 10}
	cache.put(0, &entry[int]{})
	for id := range uint64(50000) {
		cache.put(id+1, &entry[int]{extra: uint32(id % 300)})
		if cache.bytes > cache.limit {
			t.Fatalf("%d bytes", cache.bytes)
		}
		if id == 1000 {
			cache.put(0, &entry[int]{})
		}
		if cache.get(0) == nil && id > 1000 {
			t.Fatalf("the entry in use was evicted after %d others", id)
		}
	}
}

func TestTableNeverFindsWhatWasRemoved(t *testing.T) {
	cache := table[int64]{limit: 1 << 30}
	var removed atomic.Int64
	var readers sync.WaitGroup
	const rounds = 20000
	for range 2 {
		readers.Go(func() {
			for gone := int64(0); gone < rounds; gone = removed.Load() {
				if e := cache.get(0); e != nil && e.value <= gone {
					t.Errorf("found version %d after %d was removed", e.value, gone)
					return
				}
			}
		})
	}
	for version := int64(1); version <= rounds; version++ {
		cache.put(0, &entry[int64]{value: version})
		cache.put(uint64(version), &entry[int64]{}) // makes the table grow
		cache.remove(0)
		removed.Store(version)
	}
	readers.Wait()
}

func TestAPackedAttrKeepsEveryField(t *testing.T) {
	for seed := range int64(16) {
		filled, _ := quick.Value(reflect.TypeFor[fsop.Attr](), rand.New(rand.NewSource(seed)))
		attr, _ := reflect.TypeAssert[fsop.Attr](filled)
		if packed := packAttr(&attr); packed.unpack() != attr {
			t.Errorf("%+v comes back as %+v", attr, packed.unpack())
		}
	}
}

func TestIdleInodeIsSmall(t *testing.T) {
	const count = 100_000
	var before, after runtime.MemStats
	cache := table[packedInode]{limit: 1 << 30}
	runtime.GC()
	runtime.ReadMemStats(&before)
	for id := range uint64(count) {
		cache.put(id, &entry[packedInode]{})
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	if each := (after.HeapAlloc - before.HeapAlloc) / uint64(cache.count); each >= 200 {
		t.Errorf("%d bytes an inode", each)
	} else {
		t.Logf("%d bytes an inode", each)
	}
}

func TestMergedMissesAreLinearizable(t *testing.T) {
	run := func() (stale, requests int64) {
		synctest.Test(t, func(t *testing.T) {
			var f flights
			var version, old, sent atomic.Int64
			var callers sync.WaitGroup
			read := func() {
				atLeast := version.Load()
				got, err := merged(context.Background(), &f, question{}, func() (int64, bool) { return 0, false }, func() (int64, error) {
					sent.Add(1)
					defer time.Sleep(time.Second)
					return version.Load(), nil
				})
				if err != nil || got < atLeast {
					old.Add(1)
				}
			}
			callers.Go(read)
			synctest.Wait()
			version.Add(1)
			for range 50 {
				callers.Go(read)
			}
			callers.Wait()
			stale, requests = old.Load(), sent.Load()
		})
		return stale, requests
	}
	if stale, requests := run(); stale != 0 || requests != 2 {
		t.Errorf("%d stale answers from %d requests", stale, requests)
	}
	defer RuleShareOnlyLater.Omit()()
	if stale, _ := run(); stale == 0 {
		t.Error("no stale answer with the rule left out")
	}
}

func TestReadAheadShrinksWhenItIsEvictedUnread(t *testing.T) {
	var s stream
	file := &fsop.Attr{Size: 1 << 40}
	offset := uint64(0)
	read := func(missed bool) (ahead uint64) {
		s.advance(new(habits), file, offset, offset+fsop.MaxIO, 1<<30, missed)
		offset += fsop.MaxIO
		return s.aheadTo - offset
	}
	for range 10 {
		read(false)
	}
	if full, after := read(false), read(true); full != maxReadAhead || after != full/2 {
		t.Errorf("%d bytes ahead, and %d after a miss", full, after)
	}
}
