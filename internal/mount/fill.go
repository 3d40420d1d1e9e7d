package mount

import (
	"context"
	"errors"

	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/mount/thread"
	"github.com/shoal-fs/shoal/internal/wire"
)

// fillPages reads for the page cache. The kernel holds the pages locked meanwhile, so this never waits for the gate.
func (fs *fileSystem) fillPages(r *request, n *node, h *handle, buf []byte, offset uint64) ([]byte, error) {
	if err := fs.lockAfterLateDrain(r.Context(), n, offset+uint64(len(buf))); err != nil {
		return nil, err
	}
	if !n.hasPages() {
		fs.markBusy(n)
	}
	n.fills++
	s, loose, inode, lease := n.snapshot, n.loose(), n.inode, n.lease
	if n.bytesLeased(leaseClock.Now()) {
		lease = n.bytesLease
	}
	n.mu.Unlock()
	if s != nil {
		return s.fill(r.Context(), h, buf, offset)
	}
	leased := func() bool { return lease.Until() > leaseClock.Now() }
	if leased() {
		if data, err := h.View(r.Context(), buf, offset); err != nil || leased() {
			return data, err
		}
	}
	if loose {
		// The owner is not asked, since it may hold back the answer until these reads have drained.
		if count, err := h.ReadVersion(r.Context(), &inode, buf, offset); !wire.Is(err, wire.Stale) {
			return buf[:count], err
		}
	}
	data, err := h.View(r.Context(), buf, offset)
	if err != nil || !loose {
		return data, err
	}
	current, _, err := fs.client.Stat(r.Context(), n.ino)
	if err == nil && current.DataVersion != inode.DataVersion &&
		fs.readSpans(n, offset, offset+uint64(len(buf)), min(inode.Size, current.Size), inode.Size != current.Size) {
		err = errors.New("the file was overwritten under a read while this mount had no lease")
	}
	return data, err
}

// snapshot is some pages of one version of a file.
type snapshot struct {
	offset uint64
	data   []byte
	size   uint64 // of the file if data reaches its end; otherwise any size beyond data
}

func takeSnapshot(ctx context.Context, h *handle, read thread.Read, lastSize uint64) (*snapshot, error) {
	s := &snapshot{offset: read.Offset &^ (pageSize - 1)}
	length := read.Offset - s.offset + min(read.Length, fsop.MaxIO)
	s.data = make([]byte, min((length+pageSize-1)&^(pageSize-1), fsop.MaxIO))
	count, err := h.Read(ctx, s.data, s.offset)
	switch s.size = s.offset + uint64(count); count {
	case len(s.data):
		s.size = max(s.size, lastSize)
	case 0:
		s.size = min(s.size, lastSize)
	}
	s.data = s.data[:count]
	return s, err
}

func (n *node) setSnapshot(s *snapshot) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.snapshot = s
}

// fill gives the snapshot's bytes where it has them. The rest is read-ahead, which the next read purges unseen. It must
// not be short before the snapshot's size, or the kernel would shrink the file.
func (s *snapshot) fill(ctx context.Context, h *handle, buf []byte, offset uint64) ([]byte, error) {
	if offset >= s.size {
		return nil, nil
	}
	buf = buf[:min(uint64(len(buf)), s.size-offset)]
	end := s.offset + uint64(len(s.data))
	if offset < s.offset || offset+uint64(len(buf)) > end {
		count, err := h.Read(ctx, buf, offset)
		if err != nil {
			return nil, err
		}
		clear(buf[count:])
	}
	if from := max(offset, s.offset); from < min(end, offset+uint64(len(buf))) {
		copy(buf[from-offset:], s.data[from-s.offset:])
	}
	return buf, nil
}
