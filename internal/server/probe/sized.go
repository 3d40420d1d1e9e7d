package probe

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// If a node's pulses reach the store while one of its requests keeps failing or goes unanswered, the trouble may be with that
// key, with that size on every node, or with that size on this node's way to the store. Only the last is worth moving shards for.

const (
	sizedRetry = 20 * time.Second
	// stalledRetry takes its place in a stall that all share, since only a probe that passes tells waiting requests of its end.
	stalledRetry = time.Second
	// mostSizedBytes is more than any pack.
	mostSizedBytes = 128 << 20
	// witnessTimeout allows for another node's trial ahead of this one's.
	witnessTimeout = 2 * bucketTimeout
)

// pickWitness returns the address of a node in service, or "". Each has its turn, and those of other zones go first, since a
// zone may share a proxy. mu is held.
func (p *Prober) pickWitness(c *config.Config, self *config.Node) string {
	var far, near []*config.Node
	for i := range c.Nodes {
		switch n := &c.Nodes[i]; {
		case n == self || n.Spot || !n.InService() || slices.Contains(p.asked, n.Boot):
		case n.Zone == self.Zone:
			near = append(near, n)
		default:
			far = append(far, n)
		}
	}
	candidates := far
	if len(far) == 0 {
		candidates = near
	}
	if len(candidates) == 0 {
		p.asked = nil
		return ""
	}
	witness := candidates[p.o.Random.IntN(len(candidates))]
	if p.asked = append(p.asked, witness.Boot); len(far)+len(near) == 1 {
		p.asked = nil
	}
	return witness.Addr
}

// investigate probes the size of a PUT that is refused, and that of a request that is overdue. Either may be zero.
func (p *Prober) investigate(ctx context.Context, refused, overdue int64, witness string) {
	trial := &Trial{Bytes: refused}
	err := p.failsAlone(ctx, trial, witness)
	if err == nil {
		trial = &Trial{Bytes: overdue, Within: ToMillis(leastTimeout)}
		err = p.failsAlone(ctx, trial, witness)
	}
	p.noteSized(ctx, trial, err)
}

var (
	errAllStall = errors.New("the witness stalls too")
	errBothFail = errors.New("the witness fails too")
)

// failsAlone returns errAllStall, errBothFail, or another error only if this node fails a trial before and after each of several that the witness passes. A
// fault that all share cannot do that, however it begins and ends.
func (p *Prober) failsAlone(ctx context.Context, trial *Trial, witness string) error {
	if trial.Bytes == 0 || witness == "" {
		return nil
	}
	for proofs := 0; ; proofs++ {
		failure := p.attempt(ctx, trial)
		if trial.Bytes == 1 { // so the size is not the trouble, and the pulses will tell what is
			return nil
		} else if failure == nil || proofs == barredAfter {
			return failure
		}
		trial.Throttled = errors.Is(failure, bucket.ErrThrottled)
		asking, cancel := context.WithTimeout(ctx, witnessTimeout)
		proven := p.o.Ask(asking, witness, trial) == nil
		// Stalls are far enough apart without a pause.
		if cancel(); !proven && errors.Is(failure, errStalled) {
			return errAllStall
		} else if !proven && !trial.Throttled {
			return errBothFail
		} else if !proven || !errors.Is(failure, errStalled) && clock.Sleep(ctx, bucketRetry) != nil {
			return nil
		}
	}
}

// noteSized takes the outcome of a probe of a size.
func (p *Prober) noteSized(ctx context.Context, trial *Trial, err error) {
	pause := sizedRetry
	if errors.Is(err, errAllStall) {
		pause, err = stalledRetry, nil
	} else if errors.Is(err, errBothFail) {
		if err = nil; p.o.Config().Run != config.Running { // The stop waits for the next witness.
			pause = bucketRetry
		}
	}
	if err != nil && ctx.Err() == nil {
		p.complain.Do(func() {
			p.o.Log.Warn("this node cannot store or read an object of a size that another could", "bytes", trial.Bytes, "error", err)
		})
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.storing, p.refused, p.storeAfter = false, (Trial{}), time.Now().Add(pause); err != nil {
		p.refused = *trial
	}
}

// attempt makes this node's own trial. A PUT that is not answered may only be slow, which a climb tells.
func (p *Prober) attempt(ctx context.Context, trial *Trial) error {
	return p.withOwnKey(ctx, func(key string) error {
		if trial.Within == 0 { // It may be the class of a pack that the store refuses.
			if err := p.put(bucket.AsFileData(ctx), key, trial.Bytes, bucketTimeout); !errors.Is(err, errStalled) {
				return err
			}
		}
		return p.climb(ctx, key, trial)
	})
}

// Try answers another node's Trial.
func (p *Prober) Try(ctx context.Context, trial *Trial) error {
	p.mu.Lock()
	calm := p.pulsesPass() && !p.throttled
	p.mu.Unlock()
	if trial.Bytes <= 0 {
		return fmt.Errorf("%d bytes are no trial", trial.Bytes)
	} else if trial.Throttled && !calm {
		return bucket.ErrThrottled
	} else if trial.Within == 0 {
		return p.attempt(ctx, &Trial{Bytes: trial.Bytes})
	}
	return p.withOwnKey(ctx, func(key string) error {
		_, err := p.putAndGet(ctx, key, trial.Bytes, trial.Within.Duration())
		return err
	})
}

// withOwnKey lends out the node's key, and then deletes what is stored there.
func (p *Prober) withOwnKey(ctx context.Context, use func(key string) error) error {
	select {
	case p.sending <- struct{}{}:
		defer func() { <-p.sending }()
	case <-ctx.Done():
		return ctx.Err()
	}
	key := BucketKey + "-" + string(p.o.Name)
	err := use(key)
	deleting, cancel := context.WithTimeout(ctx, PulseTimeout)
	defer cancel()
	_ = p.o.Bucket.Delete(deleting, []string{key}) // the next one replaces what is left
	return err
}

// put stores an object of a size. A PUT whose condition fails would not do, since a store may answer that before the body has passed.
func (p *Prober) put(ctx context.Context, key string, size int64, timeout time.Duration) error {
	return within(ctx, timeout, func(ctx context.Context) error {
		_, err := p.o.Bucket.Put(ctx, key, make([]byte, min(size, mostSizedBytes)), bucket.Always)
		return err
	})
}
