package fsclient

import (
	"context"
	"fmt"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// WriteAtEnd is a Write of at most fsop.MaxIO bytes that is made only if offset is the file's size. Otherwise it fails with
// fsop.EndMoved, and has changed nothing. While level.ConditionalWrites is closed, the caller must hold the write lease.
func (f *File) WriteAtEnd(ctx context.Context, user fsop.User, data []byte, offset uint64) (Written, error) {
	if !level.ConditionalWrites.Open(f.client.Level()) {
		return f.appendIfAtEnd(ctx, user, data, offset)
	}
	op := &fsop.Write{Ino: f.ino, Offset: offset, OnlyAtEnd: true, Sum: chunk.Sum(data)}
	result, err := f.change(ctx, &fsop.Change{User: user, Write: op}, data)
	if err != nil {
		return Written{End: offset}, err
	}
	return f.checkPlace(Written{Bytes: len(data), End: result.Offset + uint64(len(data)), Attr: result.Attr}, offset)
}

// appendIfAtEnd is WriteAtEnd for an owner that checks no size. The write lease keeps the size still between the look and the
// write. It appends, so that it overwrites nothing even if that lease is lost meanwhile.
func (f *File) appendIfAtEnd(ctx context.Context, user fsop.User, data []byte, offset uint64) (Written, error) {
	if !f.client.tickets.isRepeated(ctx) { // or else the size may have moved because of this very write
		inode, _, err := f.client.Stat(ctx, f.ino)
		if err == nil && inode.Size != offset {
			err = fsop.EndMoved
		}
		if err != nil {
			return Written{End: offset}, err
		}
	}
	written, err := f.Append(ctx, user, data)
	if err != nil {
		return written, err
	}
	return f.checkPlace(written, offset)
}

// checkPlace fails with EIO if appendIfAtEnd, here or in a predecessor, has lost its lease, and has put its bytes elsewhere.
func (f *File) checkPlace(written Written, offset uint64) (Written, error) {
	if at := written.End - uint64(written.Bytes); at != offset {
		return written, fmt.Errorf("a write for offset %d of inode %d has landed at %d: %w", offset, f.ino, at, syscall.EIO)
	}
	f.client.forecast.wrote(f.ino, written.End)
	return written, nil
}
