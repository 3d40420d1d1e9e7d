package trees_test

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func TestAFileThatHasLostAWriteCanBeRemoved(t *testing.T) {
	withShot(t, func(s studio) {
		made, err := s.inner.Create(s.ctx, root, fsop.Create{Dir: ident.Root, Name: "frame", Mode: syscall.S_IFREG | 0o644})
		s.must(err)
		lease, err := s.inner.Open(made.Ino).LeaseUnsaved(s.ctx, root)
		s.must(err)
		for range 2 {
			_, err = lease.WriteNumbered(s.ctx, fsclient.Numbered{Number: 1, Fresh: true}, []byte("x"))
		}
		s.must(lease.Release(s.ctx))
		if refusal := s.tree.Rename("frame", "final"); !errors.Is(refusal, syscall.EIO) {
			s.Fatalf("the write gives %v, and the rename %v", err, refusal)
		}
		s.must(s.job(root).Remove(s.ctx, "/frame"))
		if _, err := s.tree.Lstat("frame"); !errors.Is(err, fs.ErrNotExist) {
			s.Errorf("the removed file gives %v", err)
		}
	})
}
