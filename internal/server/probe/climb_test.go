package probe_test

import (
	"context"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
)

// route gives the time that a body of a size takes, behind a proxy that shows nothing of its progress.
type route func(bytes int) time.Duration

func quick(int) time.Duration { return 100 * time.Millisecond }

func losing(over int) route {
	return func(bytes int) time.Duration {
		if bytes > over {
			return time.Hour
		}
		return quick(bytes)
	}
}

// thin carries a first burst at once, and the rest at a rate.
func thin(burst, perSecond int) route {
	return func(bytes int) time.Duration {
		return quick(bytes) + time.Duration(max(0, bytes-burst))*time.Second/time.Duration(perSecond)
	}
}

type routed struct {
	bucket.Bucket
	up, down route
}

func (b routed) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (bucket.ETag, error) {
	if err := clock.Sleep(ctx, b.up(len(data))); err != nil {
		return "", err
	}
	return b.Bucket.Put(ctx, key, data, only)
}

func (b routed) Get(ctx context.Context, key string, part bucket.Range) ([]byte, bucket.ETag, error) {
	data, etag, err := b.Bucket.Get(ctx, key, part)
	if late := clock.Sleep(ctx, b.down(len(data))); late != nil {
		return nil, "", late
	}
	return data, etag, err
}

func TestAnOverdueRequestBarsANodeOnlyIfItsSizeStallsThereAlone(t *testing.T) {
	const size = 2 << 20
	for name, test := range map[string]struct {
		up, down, witnesses route
		barred              bool
	}{
		"large packets are lost on the way there": {losing(1400), quick, quick, true},
		"large packets are lost on the way back":  {quick, losing(1400), quick, true},
		"only the largest bodies are lost":        {losing(size - 1), quick, quick, true},
		"the witness loses them too":              {losing(100 << 10), quick, losing(100 << 10), false},
		"it has lost the bucket altogether":       {losing(0), losing(0), quick, false},
		"only the one key hangs":                  {quick, quick, quick, false},
		"its link is thin":                        {thin(0, 100<<10), thin(0, 100<<10), quick, false},
		"its link is very thin":                   {thin(0, 1<<10), quick, quick, false},
		"all links are thin after a burst":        {thin(size/2, 200<<10), quick, thin(size/2, 400<<10), false},
	} {
		t.Run(name, func(t *testing.T) {
			withProbers(t, trouble{overdue: size}, func(p *pair) (bucket.Bucket, bucket.Bucket) {
				return routed{p.store, test.up, test.down}, routed{p.store, test.witnesses, quick}
			}, func(t *testing.T, p *pair) {
				if barred := p.barredWithin(25 * time.Second); barred != test.barred {
					t.Errorf("within 25 s, barred is %v", barred)
				}
				if time.Sleep(time.Minute); p.barredWithin(time.Second) != test.barred {
					t.Error("that has not lasted")
				}
			})
		})
	}
}
