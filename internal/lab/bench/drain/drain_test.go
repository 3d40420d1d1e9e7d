package drain

import (
	"context"
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var gigabytes = flag.Int("gigabytes", 0, "drain this much, with full frames and 1,024 shards")

type simulated struct{ *simcluster.Cluster }

func (s simulated) Kill(_ context.Context, name ident.NodeName) error {
	s.Cluster.Kill(simcluster.Target(name))
	return nil
}

func (s simulated) Start(_ context.Context, name ident.NodeName) error {
	s.Cluster.Start(simcluster.Target(name))
	return nil
}

func (s simulated) Destroy(ctx context.Context, name ident.NodeName) error {
	return s.Cluster.Destroy(ctx, simcluster.Target(name))
}

func (s simulated) Throttle(_ context.Context, puts int) error {
	s.Bucket.SetOptions(bucket.MemoryOptions{MinLatency: 50 * time.Millisecond, MaxLatency: 200 * time.Millisecond, RequestsPerSecond: float64(puts)})
	return nil
}

// Memory cannot tell the nodes of one process apart.
func (simulated) Memory() (int64, error) { return 0, nil }

// simulate lets a test change the options of a small run.
func simulate(t *testing.T, change func(*Options)) (result *Result) {
	frames, frameSize, shards := 24, int64(1e6), 32
	if *gigabytes > 0 {
		frames, frameSize, shards = *gigabytes*1e9/night.MaxFrame, night.MaxFrame, 1024
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		cluster, err := simcluster.Up(ctx, simcluster.Options{
			Seed: 1, Nodes: Nodes, Shards: shards, JournalBytes: JournalSize(int64(frames) * frameSize), CacheBytes: 256 << 20,
			DiskLatency: time.Millisecond, Generated: true,
		})
		if err != nil {
			t.Fatal(err)
		}
		defer cluster.Close()
		cluster.Net.SetDelay(time.Millisecond, time.Millisecond) // so that much happens at each instant, on all cores
		clients := 0
		options := Options{
			Cluster: simulated{cluster}, Admin: *cluster.Admin(), Seed: 1, Frames: frames, FrameSize: frameSize,
			Fill:     func(stream pattern.Stream, p []byte, offset int64) { simcluster.Generate(p, uint64(stream), offset) },
			PutLimit: 10, Crashes: 3, CrashAfter: 500 * time.Millisecond, Step: t.Logf, Written: new(atomic.Int64), Checked: new(atomic.Int64),
			Dial: func(ctx context.Context) (views []target.FS, _ error) {
				for _, zone := range simcluster.Zones {
					clients++
					inner, err := cluster.Client(ctx, fmt.Sprint("client", clients), zone)
					if err != nil {
						return nil, err
					}
					outer, err := client.Dial(fsclient.Provide(ctx, inner), client.Options{})
					if err != nil {
						return nil, err
					}
					views = append(views, target.Client{FS: outer.WithUser(client.User{})})
				}
				return views, nil
			},
		}
		change(&options)
		go func() {
			for clock.Sleep(ctx, 5*time.Second) == nil && *gigabytes > 0 {
				t.Logf("%d GB written, %d GB read back", options.Written.Load()/1e9, options.Checked.Load()/1e9)
			}
		}()
		if result, err = Run(ctx, options); err != nil {
			t.Fatal(err)
		}
	})
	t.Logf("\n%v", result)
	return result
}

func TestDrainLosesNothing(t *testing.T) {
	result := simulate(t, func(*Options) {})
	if err := result.Verdict.Err(); err != nil {
		t.Error(err)
	}
	if result.Held < result.Written*95/100 || result.Checked != result.Written || result.Notes == 0 {
		t.Error("the node held too little, or not all was read back")
	}
	if result.Moved > 5*time.Second {
		t.Errorf("the shards took %v to move", result.Moved)
	}
}

func TestWrongBytesAreNoticed(t *testing.T) {
	result := simulate(t, func(o *Options) {
		fill := o.Fill
		o.Crashes, o.Fill = 0, func(stream pattern.Stream, p []byte, offset int64) {
			if fill(stream, p, offset); o.Written.Load() == int64(o.Frames)*o.FrameSize {
				p[len(p)-1] ^= 1
			}
		}
	})
	if result.Verdict.Err() == nil || result.Checked != 0 {
		t.Error("frames that differ in one bit passed")
	}
}
