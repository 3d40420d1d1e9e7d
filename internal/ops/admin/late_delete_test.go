package admin_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// A proxy holds the deletes back, and passes them on after the restore.
func TestADeleteThatArrivesAfterARestoreHarmsNoObject(t *testing.T) {
	knownbug.Open(t, "O31")
	const lateBy = 4 * time.Minute
	atSite(t, simcluster.Options{Seed: 6, Shards: 1, Bucket: &bucket.MemoryOptions{}}, func(s *site) {
		s.ok(s.saveFrame("sunday"))
		backup := s.backUp()
		s.Bucket.SetOptions(bucket.MemoryOptions{DeletesLateBy: lateBy})
		s.ok(s.worker.Remove(s.ctx, fsop.User{}, fsop.Remove{Dir: ident.Root, Name: "sunday"}))
		time.Sleep(4 * time.Minute)
		s.ok(s.Admin().Stop(s.ctx, nil))
		s.Wipe(simcluster.AllNodes)
		s.Bucket.SetOptions(bucket.MemoryOptions{})
		s.copyBucket(backup, s.Bucket)
		time.Sleep(lateBy)
		objects, _, err := backup.List(s.ctx, "", "")
		s.ok(err)
		for _, object := range objects {
			if _, _, err := s.Bucket.Get(s.ctx, object.Key, bucket.Range{}); err != nil {
				s.Errorf("the restored object %s gives %v", object.Key, err)
			}
		}
	})
}
