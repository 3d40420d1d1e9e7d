package simcluster_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// expectLevel checks the version byte in the bucket, and what an operator and a client are told.
func (w *world) expectLevel(want level.Level) {
	w.Helper()
	object, _, err := w.Bucket.Get(w.ctx, config.Key, bucket.Range{})
	w.check(err)
	_, rest, _ := bytes.Cut(object, []byte("\n"))
	told, err := w.Admin().Level(w.ctx)
	w.check(err)
	if n := want.Number(); rest[0] != n || told.Number() != n || w.reader.Level().Number() != n {
		w.Fatalf("the configuration has version %d, an operator sees level %v and a client %v, want %v", rest[0], told, w.reader.Level(), want)
	}
}

func TestANewTreeHasTheCurrentLevel(t *testing.T) {
	simulate(t, 3, func(w *world) { w.expectLevel(level.Current) })
}

func TestFinalizingUnderLoad(t *testing.T) {
	simulateAt(t, level.Previous, 3, func(w *world) {
		w.within(time.Second, "growing", func() { w.check(w.Scale(w.ctx, 4)) })
		w.expectLevel(level.Previous)
		w.within(time.Second, "finalizing", func() { w.check(w.Finalize(w.ctx)) })
		w.expectLevel(level.Current)
		w.check(w.Finalize(w.ctx))
		w.audit()
	})
}
