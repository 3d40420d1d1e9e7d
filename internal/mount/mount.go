// Package mount shows the file system to the kernel through FUSE, with the kernel's caches on and under the client's
// leases. names.go, attrs.go, sizes.go and pages.go each keep one of those caches, and stores.go the pages that are dirty.
// The rest translates requests.
package mount

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/shoal-fs/shoal/internal/fsclient"
	"github.com/shoal-fs/shoal/internal/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/mount/shm"
)

// Options configures a mount.
type Options struct {
	Dir        string
	Client     fsclient.Options // Observer and Clock are set by the mount
	AllowOther bool             // open the mount to all users
	PageCache  bool             // read-only opens use the page cache
	Ready      func()           // called once the tree is usable
	Log        *slog.Logger
	// Observe, if set, is asked for the observer of each kind of request, which is told how long each took.
	Observe func(op string) func(time.Duration)
	// Dialed, if set, is given the mount's client, to watch it.
	Dialed func(*fsclient.Client)
}

// Serve mounts the file system, and serves it until ctx ends or it is unmounted.
func Serve(ctx context.Context, opts Options) error {
	if opts.Log == nil {
		opts.Log = slog.New(slog.DiscardHandler)
	}
	dir, err := fusedev.Prepare(opts.Dir)
	if err != nil {
		return err
	}
	requests, err := shm.New("shoal-requests")
	if err != nil {
		return err
	}
	defer requests.Close()
	inbox, err := fusedev.OpenInbox(requests)
	if err != nil {
		return err
	}
	fs := newFileSystem(opts.Log)
	fs.pageCache = opts.PageCache
	opts.Client.Observer, opts.Client.WriteObserver, opts.Client.Clock = fs, fs, leaseClock
	if fs.client, err = fsclient.Dial(ctx, opts.Client); err != nil {
		return fmt.Errorf("reach the cluster: %w", err)
	}
	fs.conn, err = fusedev.Mount(fusedev.Options{
		Dir: dir, Name: "shoal", AllowOther: opts.AllowOther, ReadOnly: fs.client.Facts().ReadOnly, Inbox: inbox, Log: opts.Log,
	})
	if err != nil {
		fs.client.Close()
		return err
	}
	if opts.Dialed != nil {
		opts.Dialed(fs.client)
	}
	return fs.serve(ctx, opts)
}

func (fs *fileSystem) serve(ctx context.Context, opts Options) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	fs.ctx = ctx
	fs.background.Go(fs.sweep)
	fs.background.Go(fs.watch)
	fs.describeKernel()
	served := make(chan error, 1)
	go func() { served <- fs.conn.Serve(ctx, observe(fs, opts.Observe)) }()
	if opts.Ready != nil {
		opts.Ready()
	}

	var err error
	select {
	case err = <-served:
		stop()
	case <-ctx.Done():
		fs.conn.CancelAll()
		var wasBusy bool
		if wasBusy, err = fs.conn.Unmount(); wasBusy {
			// Programs that are still inside go on using the kernel's caches, so the leases must outlast those.
			time.Sleep(fusedev.Lateness + max(attrTimeout, searchTimeout) + timeoutSlack)
		}
		select {
		case serveErr := <-served:
			err = errors.Join(err, serveErr)
		case <-time.After(time.Second):
			// Only root can cut off programs that still use the mount. The connection ends with them, or with this process.
			fs.client.Close()
			return err
		}
	}
	fs.client.Close()
	fs.background.Wait()
	fs.conn.Close()
	return err
}

// Context implements fusedev.Handler.
func (*fileSystem) Context(*[fusedev.NotesSize]byte) context.Context { return context.Background() }
