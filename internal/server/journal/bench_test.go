package journal

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// realLog starts three journals on real disks and loopback TLS, and returns a log that the first owns.
func realLog(b *testing.B) *Log {
	credential, random := nodeCredential(), ident.NewRandom()
	c := &config.Config{Epoch: 1, Shards: make([]config.Shard, 1)}
	var services []*Service
	var volumes []ident.Volume
	for _, zone := range []ident.Zone{"a", "b", "c"} {
		v := must(volume.Open(volume.Options{Disk: volume.Dir(b.TempDir()), Random: random, Log: quiet}))
		server := wire.NewServer(wire.ServerOptions{Credential: credential, Log: quiet})
		client := wire.NewClient(wire.ClientOptions{Network: wire.TCP{}, Credential: credential})
		s := must(New(Options{
			Self: ident.Mint[ident.Boot](random), Zone: zone, Volume: v, Server: server, Peers: client,
			Clock: clock.System{}, Random: random, Log: quiet,
		}))
		listener := must(wire.TCP{}.Listen("127.0.0.1:0"))
		go func() { _ = server.Serve(listener) }()
		b.Cleanup(func() {
			s.Close()
			client.Close()
			server.Close()
			_ = v.Close()
		})
		c.Nodes = append(c.Nodes, config.Node{Zone: zone, Addr: listener.Addr().String(), Volume: v.ID(), Boot: s.options.Self})
		services, volumes = append(services, s), append(volumes, v.ID())
	}
	if err := c.DeclareTakeover(0, c.Nodes[0].Boot, volumes); err != nil {
		b.Fatal(err)
	}
	for _, s := range services {
		s.Configure(c)
	}
	return must(services[0].Takeover(b.Context(), 0, 1, nil))
}

// BenchmarkCommit admits, appends and waits, with a checkpoint every 32 MiB.
func BenchmarkCommit(b *testing.B) {
	for _, c := range []struct{ size, writers int }{{200, 1}, {7500, 1}, {7500, 64}, {64 << 10, 16}, {volume.MaxPayload, 1}, {volume.MaxPayload, 8}} {
		b.Run(fmt.Sprintf("%dB/%dwriters", c.size, c.writers), func(b *testing.B) {
			l, header, payload := realLog(b), make([]byte, 80), make([]byte, c.size)
			every := ident.Pos(32 << 20 / c.size)
			run := func(count int) (times []time.Duration) {
				times = make([]time.Duration, count)
				var writers sync.WaitGroup
				for first := range c.writers {
					writers.Go(func() {
						for i := first; i < count; i += c.writers {
							began := time.Now()
							release := must(l.Admit(b.Context(), 1, c.size))
							pos := l.Append(header, payload)
							release()
							err := l.Wait(b.Context(), pos)
							if times[i] = time.Since(began); err == nil && pos%every == 0 {
								err = l.Checkpoint(b.Context(), config.Checkpoint{Through: pos, TrimThrough: pos})
							}
							if err != nil {
								b.Error(err)
								return
							}
						}
					})
				}
				writers.Wait()
				return times
			}
			run(min(2*int(every), 500*c.writers))
			b.SetBytes(int64(c.size))
			b.ReportAllocs()
			b.ResetTimer()
			times := run(b.N)
			slices.Sort(times)
			b.ReportMetric(float64(times[b.N/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(times[b.N*99/100].Microseconds()), "p99-µs")
		})
	}
}
