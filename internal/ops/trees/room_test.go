package trees_test

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// outliveSnapshots overwrites /cache in pieces between twelve snapshots, deletes all but the last, and returns its bytes.
func (s studio) outliveSnapshots(during func(deletion func())) []byte {
	const size, piece = 1 << 20, 64 << 10
	before, want := s.liveBytes(), bytes.Repeat([]byte{99}, size)
	file, err := s.tree.Create("cache")
	s.must(err, s.tree.WriteFile("cache", want, 0o644))
	s.liveBytes()
	var names []string
	for i := range 12 {
		copy(want[i*piece:], bytes.Repeat([]byte{byte(i + 1)}, piece))
		_, err := file.WriteAt(want[i*piece:][:piece], int64(i*piece))
		names = append(names, fmt.Sprint("s", i))
		s.must(err, s.Admin().CreateSnapshot(s.ctx, names[i], nil))
	}
	s.liveBytes()
	numbers, err := s.Admin().FindSnapshots(s.ctx, names...)
	s.must(err, file.Close())
	during(func() { s.must(s.Admin().DeleteSnapshots(s.ctx, numbers[:11], nil)) })
	time.Sleep(10 * time.Second)
	if stored := s.liveBytes() - before; stored != size {
		s.Errorf("the bucket keeps %d bytes of a file of %d", stored, size)
	}
	return want
}

func TestOverwrittenBytesAreFreedThroughAFailover(t *testing.T) {
	withShot(t, func(s studio) {
		s.outliveSnapshots(func(deletion func()) {
			var failedOver atomic.Bool
			for _, name := range s.Names(simcluster.AllNodes) {
				s.SetProxy(name, func(bodyBytes int) error { // The new pack is still on its way at the failover.
					if bodyBytes >= 1<<20 && !failedOver.Load() {
						return errors.New("not yet")
					}
					return nil
				})
			}
			deletion()
			time.Sleep(10 * time.Second)
			s.Kill(simcluster.AllNodes)
			failedOver.Store(true)
			s.Start(simcluster.AllNodes)
			s.must(s.AwaitSettled(s.ctx))
		})
	})
}

func TestDeletedSnapshotsLeaveNoOverwrittenBytes(t *testing.T) {
	withShot(t, func(s studio) {
		want := s.outliveSnapshots(func(deletion func()) { deletion() })
		s.must(s.tree.Truncate("cache", 0))
		s.liveBytes()
		s.Kill(simcluster.AllNodes)
		s.Start(simcluster.AllNodes)
		s.must(s.job(root).Clone(s.ctx, "/.snapshots/s11/cache", "/kept"))
		if got, err := s.tree.ReadFile("kept"); !bytes.Equal(got, want) {
			s.Errorf("the snapshot that is left has other bytes: %v", err)
		}
	})
}
