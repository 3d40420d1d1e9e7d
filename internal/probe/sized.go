package probe

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shoal-fs/shoal/internal/bucket"
	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/config"
)

// If a node's pulses reach the store while one of its PUTs keeps failing, the trouble may be with that key, with that size
// on every node, or with that size on this node's way to the store. Only the last is worth moving shards for.

const (
	sizedRetry = 20 * time.Second
	// mostSizedBytes is more than any pack.
	mostSizedBytes = 128 << 20
	// witnessTimeout allows for another node's trial ahead of this one's.
	witnessTimeout = 2 * bucketTimeout
)

// pickWitness returns the address of a node in service in another zone, since a zone may share a proxy, or "". mu is held.
func (p *Prober) pickWitness(c *config.Config, self *config.Node) string {
	var addrs []string
	for i := range c.Nodes {
		if n := &c.Nodes[i]; n.InService() && n.Zone != self.Zone {
			addrs = append(addrs, n.Addr)
		}
	}
	if len(addrs) == 0 {
		return ""
	}
	return addrs[p.o.Random.IntN(len(addrs))]
}

// failsAlone returns an error only if this node's PUTs of a size fail before and after each of several that the witness
// stores. A fault that all share cannot do that, however it begins and ends.
func (p *Prober) failsAlone(ctx context.Context, size int64, witness string) error {
	if witness == "" {
		return nil
	}
	for proofs := 0; ; proofs++ {
		failure := p.send(ctx, size)
		if failure == nil || proofs == barredAfter {
			return failure
		}
		asking, cancel := context.WithTimeout(ctx, witnessTimeout)
		proven := p.o.Ask(asking, witness, &Trial{Bytes: size, Throttled: errors.Is(failure, bucket.ErrThrottled)}) == nil
		if cancel(); !proven || clock.Sleep(ctx, bucketRetry) != nil {
			return nil
		}
	}
}

// noteSized takes the outcome of a probe of a size.
func (p *Prober) noteSized(ctx context.Context, size int64, err error) {
	if err != nil && ctx.Err() == nil {
		p.complain.Do(func() {
			p.o.Log.Warn("this node cannot store an object of a size that another could", "bytes", size, "error", err)
		})
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.storing, p.refusedBytes, p.storeAfter = false, 0, time.Now().Add(sizedRetry); err != nil {
		p.refusedBytes = size
	}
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
	}
	return p.send(ctx, trial.Bytes)
}

// send stores an object of a size, and deletes it. A PUT whose condition fails would not do, since a store may answer that
// before the body has passed. A link that is too thin for a large one passes if it carries a small one.
func (p *Prober) send(ctx context.Context, size int64) error {
	select {
	case p.sending <- struct{}{}:
		defer func() { <-p.sending }()
	case <-ctx.Done():
		return ctx.Err()
	}
	key := BucketKey + "-" + string(p.o.Name)
	put := func(size int64) (late bool, _ error) {
		ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
		defer cancel()
		_, err := p.o.Bucket.Put(ctx, key, make([]byte, size), bucket.Condition{})
		return err != nil && ctx.Err() != nil, err
	}
	late, err := put(min(size, mostSizedBytes))
	if late && size > bucketBytes {
		_, err = put(bucketBytes)
	}
	if err != nil {
		return err
	}
	deleting, cancel := context.WithTimeout(ctx, PulseTimeout)
	defer cancel()
	_ = p.o.Bucket.Delete(deleting, []string{key}) // the next one replaces what is left
	return nil
}
