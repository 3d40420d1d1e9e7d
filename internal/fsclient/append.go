package fsclient

import (
	"context"
	"sync"
	"syscall"

	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
)

// appendTurns has a channel for each inode with an append under way, which is closed when that ends.
type appendTurns struct{ byInode sync.Map }

func (t *appendTurns) take(ctx context.Context, ino ident.Ino) (leave func(), _ error) {
	for mine := make(chan struct{}); ; {
		other, taken := t.byInode.LoadOrStore(ino, mine)
		if !taken {
			return func() { t.byInode.Delete(ino); close(mine) }, nil
		}
		if _, err := await(ctx, other.(chan struct{})); err != nil {
			return nil, err
		}
	}
}

// AppendWhole is Append for a client with no WriteObserver, and lets no other append between its pieces: the turn keeps
// this client's out, and the write lease everyone else's. If a cut costs it the lease and another gets in, it fails with EIO.
func (f *File) AppendWhole(ctx context.Context, user fsop.User, data []byte) (written Written, _ error) {
	leave, err := f.client.appendTurns.take(ctx, f.ino)
	if err != nil {
		return written, err
	}
	defer leave()
	if len(data) <= fsop.MaxIO {
		return f.Append(ctx, user, data)
	}
	defer f.client.endWriteLease(f.ino) // also one that is granted after EINTR
	lease, err := f.LeaseCall(ctx, user)
	for err == nil && written.Bytes < len(data) {
		done, before := lease.Working(), written
		written, err = f.Append(ctx, user, data[before.Bytes:min(before.Bytes+fsop.MaxIO, len(data))])
		if done(); err != nil {
			return before, err
		}
		if before.Bytes > 0 && written.End != before.End+uint64(written.Bytes) {
			err = syscall.EIO
		}
		written.Bytes += before.Bytes
	}
	return written, err
}

// endWriteLease is Release for whichever lease the inode has, and does not wait.
func (c *Client) endWriteLease(ino ident.Ino) {
	c.writeLeases.mu.Lock()
	defer c.writeLeases.mu.Unlock()
	if l := c.writeLeases.byInode[ino]; l != nil {
		l.end()
	}
}
