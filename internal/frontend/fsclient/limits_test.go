package fsclient_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func TestLimitsOfSizeAreReachedAndThenRefused(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f := p.create(ctx, "file", nil)
		must(f.Write(ctx, root, []byte("x"), fsop.MaxFileSize-1))
		_, err := f.Write(ctx, root, []byte("x"), fsop.MaxFileSize)
		p.want(err, syscall.EFBIG)

		set := func(i, size int) error {
			return p.a.SetXattr(ctx, root, fsop.SetXattr{Ino: f.Ino(), Xattr: fsop.Xattr{Name: fmt.Sprint("user.", i), Value: make([]byte, size)}})
		}
		const nameBytes, values = len("user.0"), fsop.MaxXattrBytes / fsop.MaxXattrValue
		p.want(set(0, fsop.MaxXattrValue+1), syscall.E2BIG)
		p.want(set(0, fsop.MaxXattrValue), nil)
		for i := range values {
			p.want(set(i, fsop.MaxXattrValue-nameBytes), nil)
		}
		p.want(set(values, 0), syscall.ENOSPC)
	})
}
