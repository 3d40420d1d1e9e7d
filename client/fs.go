package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/diskcache"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	defaultUmask = 0o022
)

// Options says how to reach a cluster.
type Options struct {
	// Addrs lists host:port of one or more nodes. The client learns of the others from them.
	Addrs []string
	// CredentialFile is the path of a credential that the cluster issued.
	CredentialFile string
	// Zone is where this machine is, if known. Popular data is then read from nodes in that zone.
	Zone string
	// CacheBytes bounds the file data kept in memory, 512 MiB if zero. Metadata may take a quarter as much again.
	CacheBytes int64
	// CacheFolder, if set, keeps up to CacheDiskBytes of file data on this machine's disk, where later processes find it.
	CacheFolder    string
	CacheDiskBytes int64
}

// User is who permissions are checked for, and who owns new files.
type User struct {
	UID, GID uint32
	Groups   []uint32
}

// FS is a connection to a file system. It is safe for concurrent use, and one is enough for a process.
type FS struct {
	client *fsclient.Client
	ctx    context.Context //nolint:containedctx // set by WithContext, so that methods match package os
	user   fsop.User
	umask  fs.FileMode
	// snapshot, unless zero, is the one that is read. Such an FS is only ever given out as an fs.FS, which changes nothing.
	snapshot ident.Epoch
	// leaseless is set in a copy that only resolves a path.
	leaseless bool
}

// Dial connects to a cluster. ctx limits only the connecting.
func Dial(ctx context.Context, opts Options) (*FS, error) {
	own, err := fsclient.ProcessUser()
	if err != nil {
		return nil, fmt.Errorf("shoal: %w", err)
	}
	user := User{UID: own.UID, GID: own.GID, Groups: own.Groups}
	c, err := connect(ctx, opts)
	if err != nil && ctx.Err() != nil {
		err = endedError{ctx.Err(), err.Error()}
	}
	if err != nil {
		return nil, fmt.Errorf("shoal: %w", err)
	}
	return (&FS{client: c, ctx: context.Background(), umask: defaultUmask}).WithUser(user), nil
}

func connect(ctx context.Context, opts Options) (*fsclient.Client, error) {
	if c := fsclient.Provided(ctx); c != nil {
		return c, nil
	}
	if opts.CredentialFile == "" {
		return nil, fmt.Errorf("no CredentialFile was given: %w", fs.ErrInvalid)
	}
	credential, err := creds.Load(opts.CredentialFile)
	if err != nil {
		return nil, err
	}
	disk := diskcache.Options{Folder: opts.CacheFolder, Bytes: opts.CacheDiskBytes}
	if err := disk.Try(); err != nil {
		return nil, err
	}
	return fsclient.Dial(ctx, fsclient.Options{
		Addrs: opts.Addrs, Credential: credential, Zone: ident.Zone(opts.Zone), CacheBytes: opts.CacheBytes, DiskCache: disk,
	})
}

// Close ends the connection, for every FS and File that shares it. A process that exits without it can hold up other
// clients' changes for three seconds. If that is during a failover, its last files may count as half-written.
func (f *FS) Close() error {
	f.client.Close()
	return nil
}

// WithContext returns an FS on the same connection whose calls, and those of the files it opens, end when ctx does.
func (f *FS) WithContext(ctx context.Context) *FS {
	derived := *f
	derived.ctx = ctx
	return &derived
}

// WithUser returns an FS on the same connection that acts as user.
func (f *FS) WithUser(user User) *FS {
	derived := *f
	derived.user = fsop.User{UID: user.UID, GID: user.GID, Groups: slices.Clone(user.Groups)}
	if f.client.Facts().SquashRoot {
		derived.user = derived.user.Squashed()
	}
	return &derived
}

// WithUmask returns an FS on the same connection that clears these permissions in what it creates. The default is 022.
func (f *FS) WithUmask(umask fs.FileMode) *FS {
	derived := *f
	derived.umask = umask.Perm()
	return &derived
}

// endedError is a context's error. It has the cause only in its text, since that may be any error of the program's, and
// must not pass for the end of a file or for a missing one.
type endedError struct {
	ended error
	text  string
}

func (e endedError) Error() string { return e.text }
func (e endedError) Unwrap() error { return e.ended }

// walks is how often a call resolves its path. Each further one takes a file that is removed and purged within the call.
const walks = 4

// afresh runs a call that resolves a path, and runs it again if an inode on the way has gone, since the name may stand
// for another by now. A call that fails in that way has changed nothing.
func afresh[T any](call func() (T, error)) (result T, err error) {
	for range walks {
		if result, err = call(); !errors.Is(err, syscall.ESTALE) {
			break
		}
	}
	return result, err
}

// changeAfresh is afresh for a call that has no result.
func changeAfresh(call func() error) error {
	_, err := afresh(func() (struct{}, error) { return struct{}{}, call() })
	return err
}

// cause puts an error of the inner client in this package's terms.
func (f *FS) cause(err error) error {
	switch err { //nolint:errorlint // errnos are bare
	case syscall.EINTR:
		if ended, cause := f.ctx.Err(), context.Cause(f.ctx); ended != nil && cause == ended { //nolint:errorlint // it is the very same unless one was given
			return ended
		} else if ended != nil {
			return endedError{ended, fmt.Sprintf("%v: %v", ended, cause)}
		}
		return fs.ErrClosed // Nothing else interrupts a call.
	case syscall.ENOTCONN:
		return fs.ErrClosed
	}
	return err
}

func (f *FS) pathError(op, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: op, Path: path, Err: f.cause(err)}
}

func (f *FS) linkError(op, oldPath, newPath string, err error) error {
	if err == nil {
		return nil
	}
	return &os.LinkError{Op: op, Old: oldPath, New: newPath, Err: f.cause(err)}
}
