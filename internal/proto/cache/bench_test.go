package cache

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

func BenchmarkMemoryHit(b *testing.B) {
	l := openLocal(b, LocalOptions{MemoryBytes: 1 << 30})
	for n := range 10_000 {
		l.put(testName(n), testChunk(n, 1000))
	}
	b.ReportAllocs()
	for n := 0; b.Loop(); n++ {
		if _, found := l.get(testName(n%10_000), 0, 1); !found {
			b.Fatal("missed")
		}
	}
}

// BenchmarkDiskTile reads one block of a whole chunk from the disk.
func BenchmarkDiskTile(b *testing.B) {
	options := LocalOptions{MemoryBytes: 1, Dir: b.TempDir(), DiskBytes: 1 << 30}
	l := openLocal(b, options)
	l.put(testName(0), testChunk(0, chunk.Size))
	l.Close()
	l = openLocal(b, options)
	b.SetBytes(chunk.BlockSize)
	for n := 0; b.Loop(); n++ {
		if _, found := l.get(testName(0), n%blocksPerChunk, 1); !found {
			b.Fatal("missed")
		}
	}
}

func BenchmarkRestartWithTenMillionChunks(b *testing.B) {
	const count = 10_000_000
	options := LocalOptions{MemoryBytes: 1 << 20, Dir: b.TempDir(), DiskBytes: 11 << 30}
	l := openLocal(b, options)
	for n := range count {
		for !l.disk.backlog.add(named{name: testName(n), whole: chunk.AddSums(testName(n), []byte{1})}) {
			time.Sleep(time.Millisecond)
		}
	}
	for l.Stats().DiskEntries < count && l.Stats().DiskErrors == 0 {
		time.Sleep(time.Second)
	}
	l.Close()
	for b.Loop() {
		l := must(OpenLocal(options))
		found := l.has(testName(0)) && l.has(testName(count-1))
		if l.Close(); !found || l.Stats().DiskEntries != count {
			b.Fatalf("%+v", l.Stats())
		}
	}
}

func BenchmarkChooseAmong60(b *testing.B) {
	table := &route.Table{Epoch: 1}
	for n := range 60 {
		table.Nodes = append(table.Nodes, route.Node{Name: ident.NodeName(nodeName(n)), Zone: zoneOf(n), Addr: nodeName(n), Caching: true})
	}
	router := route.NewRouter(route.Options{})
	defer router.Close()
	router.Update(table)
	r := NewReader(ReaderOptions{Router: router})
	b.ReportAllocs()
	for n := 0; b.Loop(); n++ {
		r.choose(placeHash(testName(n)), nil, shunned{})
	}
}
