package probe

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

// A large request that goes unanswered looks the same on a link that is thin or busy, which is no fault. But there the time
// grows with the size. So objects of rising sizes are sent, and each gets several times what the one before would explain.

const (
	// Each size is sizeStep times the one before, and gets timeoutStep times as long as that took.
	sizeStep    = 4
	timeoutStep = 4 * sizeStep
	// The first size is one byte, and the second at least leastSizedBytes.
	leastSizedBytes = 1 << 10
	leastTimeout    = 3 * time.Second
	// A link is too thin to be judged at a size that would need over mostTimeout.
	mostTimeout = 2 * bucketTimeout
)

var errStalled = errors.New("no answer came")

// climb stores and reads back sizes up to the trial's. It narrows the trial to the first that fails, which a witness must
// pass in half of the time. A thin link passes.
func (p *Prober) climb(ctx context.Context, key string, trial *Trial) error {
	timeout := bucketTimeout
	for _, size := range sizesUpTo(min(trial.Bytes, mostSizedBytes)) {
		setOut := time.Now()
		took, err := p.putAndGet(ctx, key, size, timeout)
		if errors.Is(err, bucket.ErrSlow) {
			return nil
		} else if err != nil {
			trial.Bytes, trial.Within = size, ToMillis(timeout/2)
			return err
		}
		if p.o.Passed != nil {
			p.o.Passed(size, setOut)
		}
		if timeout = max(leastTimeout, timeoutStep*took); timeout > mostTimeout {
			return nil
		}
	}
	return nil
}

func sizesUpTo(most int64) []int64 {
	if most/sizeStep < leastSizedBytes {
		return []int64{1, most}
	}
	return append(sizesUpTo(most/sizeStep), most)
}

// putAndGet returns how long the slower of the two took.
func (p *Prober) putAndGet(ctx context.Context, key string, size int64, timeout time.Duration) (time.Duration, error) {
	began := time.Now()
	if err := p.put(ctx, key, size, timeout); err != nil {
		return 0, err
	}
	stored := time.Now()
	err := within(ctx, timeout, func(ctx context.Context) error {
		_, _, err := p.o.Bucket.Get(ctx, key, bucket.Range{})
		return err
	})
	return max(stored.Sub(began), time.Since(stored)), err
}

// within adds errStalled to the failure of a request that has run out of time.
func within(ctx context.Context, timeout time.Duration, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := request(ctx)
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w in %v: %w", errStalled, timeout, err)
	}
	return err
}
