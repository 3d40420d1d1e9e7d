package admin_test

import (
	"bytes"
	"context"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// site is a simulated cluster with one worker, as its operator sees it.
type site struct {
	*testing.T
	*simcluster.Cluster
	ctx    context.Context
	worker *fsclient.Client
}

func atSite(t *testing.T, options simcluster.Options, test func(s *site)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
		defer cancel()
		cluster, err := simcluster.Up(ctx, options)
		if err != nil {
			t.Fatal(err)
		}
		defer cluster.Close()
		s := &site{T: t, Cluster: cluster, ctx: ctx}
		s.remount()
		test(s)
	})
}

func (s *site) ok(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) remount() {
	s.Helper()
	var err error
	s.worker, err = s.Client(s.ctx, "worker", "a")
	s.ok(err)
}

func (s *site) stored() *config.Config {
	s.Helper()
	c, err := admin.Config(s.ctx, s.Bucket)
	s.ok(err)
	return c
}

// settles reports whether every shard is served within two minutes.
func (s *site) settles() error {
	ctx, cancel := context.WithTimeout(s.ctx, 2*time.Minute)
	defer cancel()
	if s.AwaitSettled(ctx) == nil {
		return nil
	}
	status, err := s.Admin().Status(s.ctx)
	if err != nil {
		return err
	}
	return fmt.Errorf("%d of %d shards are unserved: %q", status.UnservedShards, status.Shards, append(status.Waiting, status.Problems...)[0])
}

func frameBytes(name string) []byte { return bytes.Repeat([]byte(name+";"), 100) }

// saveFrame makes a file in the root. It returns nil once the bytes are acknowledged, and gives up after 30 s.
func (s *site) saveFrame(name string) error {
	ctx, cancel := context.WithTimeout(s.ctx, 30*time.Second)
	defer cancel()
	attr, err := s.worker.Create(ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: name, Mode: syscall.S_IFREG | 0o644})
	if err != nil {
		return err
	}
	f := s.worker.Open(attr.Ino)
	defer f.Close()
	_, err = f.Write(ctx, fsop.User{}, frameBytes(name), 0)
	return err
}

// checkFrame says what is wrong with a file that saveFrame has made.
func (s *site) checkFrame(name string) error {
	ctx, cancel := context.WithTimeout(s.ctx, 30*time.Second)
	defer cancel()
	found, err := s.worker.Lookup(ctx, ident.Root, name)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	} else if found.Ino == 0 {
		return fmt.Errorf("%s is gone", name)
	}
	f, got := s.worker.Open(found.Ino), make([]byte, 1<<16)
	defer f.Close()
	if n, err := f.Read(ctx, got, 0); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	} else if !bytes.Equal(got[:n], frameBytes(name)) {
		return fmt.Errorf("%s has %d wrong bytes, which begin %q", name, n, got[:min(n, 24)])
	}
	return nil
}

// mirrorBucket makes one bucket hold just what another does.
func (s *site) mirrorBucket(from, to bucket.Bucket) {
	s.Helper()
	stale, _, err := to.List(s.ctx, "", "")
	s.ok(err)
	for _, object := range stale {
		s.ok(to.Delete(s.ctx, []string{object.Key}))
	}
	s.copyBucket(from, to)
}

// copyBucket deletes nothing.
func (s *site) copyBucket(from, to bucket.Bucket) {
	s.Helper()
	s.ok(simcluster.CopyBucket(s.ctx, from, to))
}
