package volume

import (
	"fmt"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/ident"
)

func benchVolume(b *testing.B) *Volume {
	o := options(Dir(b.TempDir()))
	o.Limit = DefaultLimit
	v, err := Open(o)
	check(b, err)
	b.Cleanup(func() { check(b, v.Close()) })
	return v
}

// BenchmarkSync appends and syncs on the real disk. A growing volume is never trimmed; a recycling one always is.
func BenchmarkSync(b *testing.B) {
	for _, c := range []struct{ size, writers int }{{200, 1}, {7500, 1}, {7500, 64}, {MaxPayload, 1}, {MaxPayload, 8}} {
		for _, use := range []string{"growing", "recycling"} {
			b.Run(fmt.Sprintf("%dB/%dwriters/%s", c.size, c.writers, use), func(b *testing.B) {
				v, record := benchVolume(b), Record{Header: make([]byte, 80), Payload: make([]byte, c.size)}
				kept := ident.Pos(max(1, 8<<20/c.size/c.writers))
				run := func(first, count ident.Pos) {
					var writers sync.WaitGroup
					for shard := range ident.Shard(c.writers) {
						writers.Go(func() {
							id := StreamID{Shard: shard}
							v.Trim(id, 0)
							for pos := first; pos < first+count; pos++ {
								if use == "recycling" && pos%kept == 0 {
									v.Trim(id, pos-1)
								}
								if err := v.Append(id, pos, record); err != nil || v.Sync() != nil {
									b.Error(err, v.Err())
									return
								}
							}
						})
					}
					writers.Wait()
				}
				warm := ident.Pos(10)
				if use == "recycling" {
					warm = min(8*kept, 4000)
				}
				run(1, warm)
				b.SetBytes(int64(c.size))
				b.ResetTimer()
				run(1+warm, ident.Pos(b.N/c.writers+1))
			})
		}
	}
}

func BenchmarkRead(b *testing.B) {
	const count = 4000
	v, record := benchVolume(b), Record{Header: make([]byte, 80), Payload: make([]byte, 7500)}
	v.Trim(stream1, 0)
	for pos := range ident.Pos(count) {
		check(b, v.Append(stream1, pos+1, record))
	}
	check(b, v.Sync())
	b.SetBytes(7500)
	for pos := ident.Pos(0); b.Loop(); pos++ {
		if _, err := v.Read(stream1, pos%count+1, Whole); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkColdFile makes small writes to a file that has left the page cache, as a recycled one may have.
func BenchmarkColdFile(b *testing.B) {
	v, record := benchVolume(b), Record{Header: make([]byte, 80), Payload: make([]byte, 7500)}
	v.Trim(stream1, 0)
	var evicted *logFile
	for pos := ident.Pos(1); b.Loop(); pos++ {
		check(b, v.Append(stream1, pos, record))
		check(b, v.Sync())
		if file := v.active; file != nil && file != evicted {
			evicted = file
			check(b, unix.Fadvise(int(file.File.(realFile).Fd()), 0, 0, unix.FADV_DONTNEED))
		}
	}
	var usage unix.Rusage
	check(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Inblock)/2/float64(b.N), "KiB-read/op")
}
