package trees_test

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
)

// loseAWrite makes a file that is marked as short of a write.
func (s studio) loseAWrite(name string) {
	s.must(s.tree.WriteFile(name, nil, 0o644))
	lease, err := s.inner.Open(s.ino(name)).LeaseUnsaved(s.ctx, root)
	s.must(err)
	for range 2 {
		_, err = lease.WriteNumbered(s.ctx, fsclient.Numbered{Number: 1, Fresh: true}, []byte("x"))
	}
	s.must(lease.Release(s.ctx))
	if refusal := s.tree.Rename(name, "final"); !errors.Is(refusal, syscall.EIO) {
		s.Fatalf("the write gives %v, and the rename %v", err, refusal)
	}
}

func TestAFileThatHasLostAWriteCanBeRemoved(t *testing.T) {
	withShot(t, func(s studio) {
		s.loseAWrite("frame")
		s.must(s.job(root).Remove(s.ctx, "/frame"))
		if _, err := s.tree.Lstat("frame"); !errors.Is(err, fs.ErrNotExist) {
			s.Errorf("the removed file gives %v", err)
		}
	})
}

func TestTheCloneOfAFileThatHasLostAWriteCannotBePublishedEither(t *testing.T) {
	withShot(t, func(s studio) {
		s.loseAWrite("shot/frame")
		s.must(s.job(root).Clone(s.ctx, "/shot", "/copy"))
		clones := []string{"copy/frame"}
		for onShard := map[bool]bool{}; len(onShard) < 2; { // On another shard, a clone gets its name by a link.
			folder := fmt.Sprint("take", len(clones))
			clones = append(clones, folder+"/frame")
			s.must(s.tree.Mkdir(folder, 0o755), s.job(root).Clone(s.ctx, "/shot/frame", folder+"/frame"))
			onShard[s.ino(folder).Shard() == s.ino("shot/frame").Shard()] = true
		}
		for _, clone := range clones {
			if err := s.tree.Rename(clone, "final"); !errors.Is(err, syscall.EIO) {
				s.Fatalf("the rename of %s gives %v", clone, err)
			}
			s.must(s.tree.WriteFile(clone, []byte("whole"), 0o644), s.tree.Rename(clone, "final"))
		}
	})
}

func TestAShotIsClonedThoughAHardLinkedFileHasLostAWrite(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.WriteFile("shot/frame", nil, 0o644), s.tree.Link("shot/frame", "shot/pass0/held"))
		s.loseAWrite("shot/frame")
		s.must(s.Admin().CreateSnapshot(s.ctx, "s", nil))
		for source, copied := range map[string]string{"/shot": "live", "/.snapshots/s/shot": "past"} {
			if s.must(s.job(root).Clone(s.ctx, source, copied)); s.ino(copied+"/frame") != s.ino(copied+"/pass0/held") {
				s.Errorf("the link is split in the %s clone", copied)
			}
			if err := s.tree.Link(copied+"/frame", "final"); !errors.Is(err, syscall.EIO) {
				s.Errorf("a link to the %s clone gives %v", copied, err)
			}
		}
	})
}
