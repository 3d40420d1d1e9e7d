package volume

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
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

// BenchmarkTwoOfThree is what one disk allows a local cluster: each record goes to three of six volumes, and its writer
// waits for two. Give it a count, such as -benchtime 6400x, since nothing is trimmed.
func BenchmarkTwoOfThree(b *testing.B) {
	for _, c := range []struct{ size, writers int }{{4096, 1}, {4096, 32}, {1500, 64}, {64 << 10, 16}} {
		for _, use := range []string{"new", "recycled"} {
			b.Run(fmt.Sprintf("%dB/%dwriters/%s", c.size, c.writers, use), func(b *testing.B) {
				var volumes [6]*Volume
				for i := range volumes {
					volumes[i] = benchVolume(b)
					volumes[i].KeepStamps()
				}
				record := Record{Payload: make([]byte, c.size)}
				write := func(id StreamID) {
					s := id.Shard
					replicas := []*Volume{volumes[s%2], volumes[2+s/2%2], volumes[4+s/4%2]}
					for pos := range ident.Pos(max(1, b.N/c.writers)) {
						synced := make(chan error, len(replicas))
						for _, v := range replicas {
							v.Trim(id, 0)
							if err := v.Append(id, pos+1, record); err != nil {
								b.Error(err)
							}
							v.SyncThen(func(err error) { synced <- err })
						}
						if err := errors.Join(<-synced, <-synced); err != nil {
							b.Error(err)
						}
					}
				}
				run := func(epoch ident.Epoch) {
					var writers sync.WaitGroup
					for shard := range ident.Shard(c.writers) {
						writers.Go(func() { write(StreamID{shard, epoch}) })
					}
					writers.Wait()
				}
				if use == "recycled" {
					run(1)
					for _, v := range volumes {
						check(b, v.Sync())
						for _, id := range v.Streams() {
							v.Drop(id)
						}
					}
				}
				time.Sleep(time.Second / 2) // for the janitors
				b.SetBytes(int64(c.size))
				b.ResetTimer()
				run(2)
			})
		}
	}
}
