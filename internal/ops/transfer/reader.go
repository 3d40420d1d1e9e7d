package transfer

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// piecesAtOnce of one file are on their way, each of at most fsop.MaxIO bytes.
const piecesAtOnce = 32

var buffers = sync.Pool{New: func() any { return new([fsop.MaxIO]byte) }}

// readError is the failure of a read. It hides its errno, which must not be taken for a refusal by the target.
type readError struct{ cause error }

func (e readError) Error() string {
	switch {
	case isGone(e.cause):
		return "it has vanished"
	case errors.Is(e.cause, errChanged):
		return e.cause.Error()
	}
	return "it cannot be read: " + e.cause.Error()
}

func reading(err error) error {
	if err == nil {
		return nil
	}
	return readError{err}
}

func hasVanished(err error) bool {
	failed, _ := errors.AsType[readError](err)
	return isGone(failed.cause)
}

func isGone(err error) bool { return errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE) }

// reader passes on a file's bytes. Its methods succeed only if they were all of one version.
type reader struct {
	contents
	file  *node
	count *atomic.Int64 // It counts the bytes that have been passed on.
}

func newReader(ctx context.Context, from side, file *node, count *atomic.Int64) (*reader, error) {
	opened, err := from.open(ctx, file)
	return &reader{opened, file, count}, reading(err)
}

// takePiece uses some bytes of a file, and does not keep them.
type takePiece func(ctx context.Context, data []byte, offset uint64) error

func (r *reader) mayHaveHoles() bool { return r.file.Allocated < r.file.Size }

func (r *reader) piece(ctx context.Context, offset, end uint64, take takePiece) error {
	buf := buffers.Get().(*[fsop.MaxIO]byte)
	defer buffers.Put(buf)
	data := buf[:end-offset]
	if err := r.read(ctx, data, offset); err != nil {
		return reading(err)
	}
	err := take(ctx, data, offset)
	if err == nil {
		r.count.Add(int64(len(data)))
	}
	return err
}

// each passes on all but the holes, many pieces at once. A file of up to fsop.MaxIO bytes is one piece, which is checked first.
func (r *reader) each(ctx context.Context, take takePiece) error {
	if r.file.Size <= fsop.MaxIO {
		return r.piece(ctx, 0, r.file.Size, func(ctx context.Context, data []byte, _ uint64) error {
			if err := r.check(ctx); err != nil {
				return reading(err)
			}
			return take(ctx, data, 0)
		})
	}
	pieces, working := errgroup.WithContext(ctx)
	pieces.SetLimit(piecesAtOnce + 1)
	pieces.Go(func() error {
		for offset := uint64(0); offset < r.file.Size && working.Err() == nil; {
			start, end, err := r.nextData(working, offset)
			if err != nil {
				return reading(err)
			}
			for offset = start; offset < end && working.Err() == nil; {
				from, to := offset, min((offset/fsop.MaxIO+1)*fsop.MaxIO, end)
				pieces.Go(func() error { return r.piece(working, from, to, take) })
				offset = to
			}
		}
		return working.Err()
	})
	if err := pieces.Wait(); err != nil {
		return err
	}
	return reading(r.check(ctx))
}

// nextData returns the first stretch without holes from an offset on. After the last, it is empty and at the file's end.
func (r *reader) nextData(ctx context.Context, offset uint64) (start, end uint64, err error) {
	size := r.file.Size
	if !r.mayHaveHoles() {
		return offset, size, nil
	}
	if start, err = r.seek(ctx, offset, false); err == nil {
		end, err = r.seek(ctx, start, true)
	}
	if errors.Is(err, syscall.ENXIO) {
		return size, size, nil
	}
	return min(start, size), min(end, size), err
}

var errDiffers = errors.New("its copy has other bytes")

// compare fails with errDiffers unless another file of the same size has the same bytes.
func (r *reader) compare(ctx context.Context, other *reader) error {
	within := func(a, b *reader) error {
		return a.each(ctx, func(ctx context.Context, want []byte, offset uint64) error {
			return b.piece(ctx, offset, offset+uint64(len(want)), func(_ context.Context, got []byte, _ uint64) error {
				if !bytes.Equal(got, want) {
					return errDiffers
				}
				return nil
			})
		})
	}
	err := within(r, other)
	if err == nil && r.mayHaveHoles() && r.file.Size > fsop.MaxIO {
		err = within(other, r)
	}
	return err
}
