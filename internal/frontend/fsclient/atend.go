package fsclient

import (
	"context"
	"fmt"
	"syscall"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// WriteAtEnd is a Write of at most fsop.MaxIO bytes that is made only if offset is the file's size. Otherwise it fails with
// fsop.EndMoved, and has changed nothing.
func (f *File) WriteAtEnd(ctx context.Context, user fsop.User, data []byte, offset uint64) (Written, error) {
	op := &fsop.Write{Ino: f.ino, Offset: offset, OnlyAtEnd: true, Sum: chunk.Sum(data)}
	result, err := f.change(ctx, &fsop.Change{User: user, Write: op}, data)
	if err != nil {
		return Written{End: offset}, err
	}
	return f.checkPlace(Written{Bytes: len(data), End: result.Offset + uint64(len(data)), Attr: result.Attr}, offset)
}

// checkPlace fails with EIO if a predecessor has put the bytes elsewhere. One of 0.5.0 sends a plain append until a node has answered it.
func (f *File) checkPlace(written Written, offset uint64) (Written, error) {
	if at := written.End - uint64(written.Bytes); at != offset {
		return written, fmt.Errorf("a write for offset %d of inode %d has landed at %d: %w", offset, f.ino, at, syscall.EIO)
	}
	f.client.forecast.wrote(f.ino, written.End)
	return written, nil
}
