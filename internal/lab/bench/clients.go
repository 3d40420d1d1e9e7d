package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
)

const dialTimeout = 30 * time.Second

// dialer makes Go clients. It is sent to load processes.
type dialer struct {
	Addrs          []string
	CredentialFile string
	Zones          []string
	CacheBytes     int64
	Uncached       bool
}

func (d dialer) dial(ctx context.Context, n int) ([]target.FS, error) {
	targets := make([]target.FS, n)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(referee.Threads)
	for i := range targets {
		group.Go(func() (err error) {
			targets[i], err = d.dialOne(ctx, i)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		closeClients(targets)
		return nil, fmt.Errorf("starting a Go client: %w", err)
	}
	return targets, nil
}

func (d dialer) dialOne(ctx context.Context, i int) (target.FS, error) {
	options := client.Options{Addrs: d.Addrs, CredentialFile: d.CredentialFile, CacheBytes: d.CacheBytes}
	if len(d.Zones) > 0 {
		options.Zone = d.Zones[i%len(d.Zones)]
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	dialed, err := client.Dial(ctx, options)
	if err != nil {
		return nil, err
	}
	if !d.Uncached {
		return target.Client{FS: dialed}, nil
	}
	calls, err := newWireClient(d.CredentialFile)
	if err != nil {
		return nil, errors.Join(err, dialed.Close())
	}
	return target.NewUncached(target.Client{FS: dialed}, calls, d.Addrs), nil
}

func (d dialer) makeImmutable(ctx context.Context, plan *night.Plan) error {
	tree, err := client.Dial(ctx, client.Options{Addrs: d.Addrs, CredentialFile: d.CredentialFile})
	if err != nil {
		return err
	}
	return errors.Join(plan.MakeImmutable(tree.WithContext(ctx)), tree.Close())
}

func newWireClient(credentialFile string) (*wire.Client, error) {
	credential, err := creds.Load(credentialFile)
	if err != nil {
		return nil, err
	}
	return wire.NewClient(wire.ClientOptions{Network: wire.TCP{}, Credential: credential}), nil
}

// closeClients closes those of the targets that are clients.
func closeClients(targets []target.FS) {
	var closing sync.WaitGroup
	for _, view := range targets {
		if c, ok := view.(io.Closer); ok {
			closing.Go(func() { c.Close() })
		}
	}
	closing.Wait()
}

// clientsPerProcess is how many clients fit in one process's open files, at two connections to each node.
func clientsPerProcess(nodes int) (int, error) {
	const mostFiles, otherFiles = 20_000, 256
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, err
	}
	// The audit has a client of its own, and so has the parent's watcher.
	clients := (int(min(limit.Cur, mostFiles))-otherFiles)/(2*nodes) - 2
	if clients < 2 {
		return 0, fmt.Errorf("%d open files are too few for clients of %d nodes: raise `ulimit -n`", limit.Cur, nodes)
	}
	return clients, nil
}
