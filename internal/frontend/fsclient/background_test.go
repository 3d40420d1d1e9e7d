package fsclient_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// endsAtLook is a context that is cancelled when it is looked at for the nth time.
type endsAtLook struct {
	context.Context
	left   *atomic.Int64
	cancel func()
}

func (c endsAtLook) Done() <-chan struct{} {
	if c.left.Add(-1) == 0 {
		c.cancel()
	}
	return c.Context.Done()
}

func TestACancelledChangeGivesItsTurnBack(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		mover := must(p.cluster.ClientWith(ctx, "mover", fsclient.Options{Background: true}))
		create := func(ctx context.Context, name string) error {
			_, err := mover.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: name, Mode: syscall.S_IFIFO | 0o600})
			return err
		}
		for i := range 200 {
			inner, cancel := context.WithCancel(ctx)
			ending := endsAtLook{inner, new(atomic.Int64), cancel}
			ending.left.Store(int64(1 + i%8))
			_ = create(ending, fmt.Sprint("cancelled", i))
			cancel()
		}
		p.create(ctx, "foreground", nil) // The mover's next reply says that it must give way.
		limited, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		p.want(create(limited, "first"), nil)
		p.want(create(limited, "second"), nil)
	})
}
