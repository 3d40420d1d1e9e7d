package restore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/ops/keyring"
	"github.com/shoal-fs/shoal/internal/ops/restore"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// site is a simulated cluster with one worker, an empty bucket, and an empty folder for credentials.
type site struct {
	*testing.T
	*simcluster.Cluster
	ctx    context.Context
	worker *fsclient.Client
	target *bucket.Memory
	ring   keyring.Dir
}

func atSite(t *testing.T, options simcluster.Options, test func(s *site)) {
	t.Parallel()
	aloneAtSite(t, options, test)
}

// aloneAtSite is for a test that leaves out a rule.
func aloneAtSite(t *testing.T, options simcluster.Options, test func(s *site)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
		defer cancel()
		options.Bucket = &bucket.MemoryOptions{PageSize: 3}
		cluster, err := simcluster.Up(ctx, options)
		if err != nil {
			t.Fatal(err)
		}
		defer cluster.Close()
		s := &site{T: t, Cluster: cluster, ctx: ctx}
		s.newTarget()
		s.worker = must(s.Client(ctx, "worker", "a"))
		test(s)
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (s *site) ok(errs ...error) {
	s.Helper()
	if err := errors.Join(errs...); err != nil {
		s.Fatal(err)
	}
}

func (s *site) newTarget() {
	s.target, s.ring = s.NewBucket(), keyring.Dir(filepath.Join(s.TempDir(), "creds"))
}

func frameBytes(name string) []byte { return bytes.Repeat([]byte("<"+name+">"), 4000) }

// saveFrame makes a folder, which goes to any shard, with one flushed file in it.
func (s *site) saveFrame(name string) *fsclient.File {
	dir := must(s.worker.Create(s.ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: name, Mode: syscall.S_IFDIR | 0o755}))
	f := s.worker.Open(must(s.worker.Create(s.ctx, fsop.User{}, fsop.Create{Dir: dir.Ino, Name: "frame", Mode: syscall.S_IFREG | 0o644})).Ino)
	must(f.Write(s.ctx, fsop.User{}, frameBytes(name), 0))
	s.ok(s.Admin().Flush(s.ctx, nil))
	return f
}

func (s *site) checkFrame(name string) error {
	dir := must(s.worker.Lookup(s.ctx, ident.Root, name))
	if dir.Ino == 0 {
		return fmt.Errorf("%s: %w", name, syscall.ENOENT)
	}
	f, got := s.worker.Open(must(s.worker.Lookup(s.ctx, dir.Ino, "frame")).Ino), make([]byte, 1<<20)
	defer f.Close()
	n, err := f.Read(s.ctx, got, 0)
	if err == nil && !bytes.Equal(got[:n], frameBytes(name)) {
		s.Errorf("%s has %d wrong bytes", name, n)
	}
	return err
}

// backUp stops the cluster, and returns a copy of its bucket.
func (s *site) backUp() *bucket.Memory {
	s.ok(s.Stop(s.ctx))
	return s.copyOf(s.Bucket)
}

func (s *site) copyOf(b bucket.Bucket) *bucket.Memory {
	copied := s.NewBucket()
	s.ok(simcluster.CopyBucket(s.ctx, b, copied))
	return copied
}

func (s *site) start() {
	s.Start(simcluster.AllNodes)
	s.ok(s.AwaitSettled(s.ctx))
}

// run restores to the site's target, unless the options name another way to it.
func (s *site) run(ctx context.Context, backup bucket.Bucket, o restore.Options) (_ *restore.Plan, err error) {
	if o.Source, err = restore.Open(ctx, backup, ""); err != nil {
		return nil, err
	}
	if o.Random = ident.NewRandom(); o.Target == nil {
		o.Target = s.target
	}
	return s.ring.Restore(ctx, o)
}

// serve moves the nodes to the restored tree, and gives the site a worker there.
func (s *site) serve(plan *restore.Plan, err error) {
	s.Helper()
	s.ok(err)
	s.Wipe(simcluster.AllNodes)
	s.ok(s.Adopt(s.target, plan.Cluster))
	s.start()
	s.worker = must(s.Client(s.ctx, fmt.Sprint("worker-", plan.Cluster), "a"))
}

func (s *site) fsck() *fsck.Report {
	operator := s.Admin()
	router := must(operator.Router(s.ctx))
	defer router.Close()
	return must(fsck.Check(s.ctx, fsck.Options{Client: operator.Client, Router: router}))
}

// objects returns all that a bucket holds.
func (s *site) objects(b bucket.Bucket) map[string]string {
	all, flat := map[string]string{}, bucket.NewMemory(bucket.MemoryOptions{})
	s.ok(simcluster.CopyBucket(s.ctx, b, flat))
	page, _, err := flat.List(s.ctx, "", "")
	for _, object := range page {
		data, _, failure := flat.Get(s.ctx, object.Key, bucket.Range{})
		all[object.Key], err = string(data), errors.Join(err, failure)
	}
	s.ok(err)
	return all
}

func isPack(object string) bool { return strings.HasSuffix(object, "SHPK") }

// packOf returns the key of the pack that holds a frame, and newestRun that of a shard's last run.
func (s *site) packOf(b bucket.Bucket, frame string) string {
	return s.lastWith(b, func(object string) bool { return isPack(object) && strings.Contains(object, "<"+frame+">") })
}

func (s *site) newestRun(b bucket.Bucket) string {
	return s.lastWith(b, func(object string) bool { return strings.HasSuffix(object, "SHCK") })
}

func (s *site) lastWith(b bucket.Bucket, wanted func(object string) bool) string {
	all := s.objects(b)
	maps.DeleteFunc(all, func(_, object string) bool { return !wanted(object) })
	return slices.Max(slices.Collect(maps.Keys(all)))
}

func (s *site) alter(b bucket.Bucket, key string, change func(object []byte) []byte) {
	must(b.Put(s.ctx, key, change([]byte(s.objects(b)[key])), bucket.Always))
}

func flipAt(offset int) func([]byte) []byte {
	return func(object []byte) []byte {
		object[offset] ^= 1
		return object
	}
}
