package trees_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestDeletedSnapshotsLeaveNoOverwrittenBytes(t *testing.T) {
	withShot(t, func(s studio) {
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
		s.must(err, s.Admin().DeleteSnapshots(s.ctx, numbers[:11], nil))
		time.Sleep(10 * time.Second)
		if stored := s.liveBytes() - before; stored != size {
			s.Errorf("the bucket keeps %d bytes of a file of %d", stored, size)
		}
		s.must(file.Truncate(0), file.Close())
		s.liveBytes()
		s.Kill(simcluster.AllNodes)
		s.Start(simcluster.AllNodes)
		s.must(s.job(root).Clone(s.ctx, "/.snapshots/s11/cache", "/kept"))
		if got, err := s.tree.ReadFile("kept"); !bytes.Equal(got, want) {
			s.Errorf("the snapshot that is left has other bytes: %v", err)
		}
	})
}
