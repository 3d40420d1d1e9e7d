package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/keyring"
	"github.com/shoal-fs/shoal/internal/ops/restore"
)

// restoreFrom gives the site a new bucket, a new credential and empty journals.
func (s *site) restoreFrom(backup bucket.Bucket) error {
	source, err := restore.Open(s.Context(), backup, "")
	if err != nil {
		return err
	}
	s.bucket = bucket.NewMemory(bucket.MemoryOptions{})
	ring := keyring.Dir(s.TempDir())
	if _, err := ring.Restore(s.Context(), restore.Options{Source: source, Target: s.bucket, Random: ident.SeededRandom(1)}); err != nil {
		return err
	}
	for _, name := range []string{"a", "b", "c"} {
		check(s.T, os.RemoveAll(filepath.Join(s.dir, name)))
	}
	return os.Rename(ring.Credential(creds.Node), filepath.Join(s.dir, "node.pem"))
}

func TestTheStoppedTreeOfEachReleaseIsRestored(t *testing.T) {
	for _, path := range slices.DeleteFunc(must(filepath.Glob("testdata/*.zip")), isBackup) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := unpackTree(t, path)
				stored := must(admin.Config(t.Context(), s.bucket))
				err := s.restoreFrom(s.bucket)
				if !strings.HasSuffix(path, "-stopped.zip") {
					if !errors.Is(err, restore.ErrNotStopped) {
						t.Errorf("a tree that needs its journals gives %v", err)
					}
					return
				}
				check(t, err)
				want := stored.Level
				if want < level.Previous {
					want = level.Current
				}
				if restored := must(admin.Config(t.Context(), s.bucket)); restored.Level != want || restored.Outdated() {
					t.Errorf("the level has gone from %v to %v", stored.Level, restored.Level)
				}
				s.start(3)
				defer s.crash()
				s.checkListing()
				s.plant("new")
				check(t, s.admin.Flush(t.Context(), nil))
			})
		})
	}
}
