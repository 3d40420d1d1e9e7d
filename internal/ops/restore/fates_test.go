package restore_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/restore"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/watermark"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// Each field of the configuration is in one of these lists.
var (
	// keptAlways outlasts both kinds of restore, and a salvage without the configuration.
	keptAlways = strings.Fields("Level Offered Policy.Slowings Policy.ACLs Policy.Audit Policy.CacheRole Snapshots.Schedule")
	// keptWithMarks outlasts all but a restore from a backup, which has no snapshots.
	keptWithMarks = strings.Fields("Snapshots.Kept Snapshots.Freed Snapshots.Dropped Snapshots.Drops")
	// keptInPlace concerns this tree's credentials, machines or backups, and so outlasts only a salvage.
	keptInPlace = strings.Fields("Cluster Revoked Evicted Barred Parked Claims Snapshots.BackedUp")
	// madeAnew describes a run of the cluster.
	madeAnew = strings.Fields(`CacheID Epoch Nodes Shards Lost Run StopAttempt Tallies Departed Left Writes Changed Bereft Booting Lives Held LivesSince
		Unrepaired Salvaged LivesForgotten Begun Unused FinalizeAt FinalizeTo Shrink Snapshots.Attempt`)
)

// fieldsOf prints each field of a configuration, and each of its snapshots' and its policy's.
func fieldsOf(c *config.Config) map[string]string {
	all := map[string]string{}
	for prefix, part := range map[string]any{"": *c, "Snapshots.": c.Snapshots, "Policy.": c.Policy} {
		for field, value := range reflect.ValueOf(part).Fields() {
			all[prefix+field.Name] = fmt.Sprint(value)
		}
	}
	delete(all, "Snapshots")
	delete(all, "Policy")
	return all
}

func TestEachFieldOfTheConfigurationHasAFate(t *testing.T) {
	unset := fieldsOf(new(config.Config))
	for name := range unset {
		if !slices.Contains(slices.Concat(keptAlways, keptWithMarks, keptInPlace, madeAnew), name) {
			t.Errorf("say what a restore and a salvage do with %s", name)
		}
	}
	atSite(t, simcluster.Options{Seed: 1, Shards: 1}, func(s *site) {
		s.ok(s.Admin().ChangePolicy(s.ctx, config.PolicyChange{AllowACLs: true, Audit: new(true), DemandCacheRole: true, Slow: &config.Slowing{User: 7, Ops: 1, Until: 1 << 40}}))
		s.ok(s.Admin().ScheduleSnapshots(s.ctx, time.Hour, 2, nil))
		time.Sleep(20 * time.Second)
		vault := s.NewBucket()
		s.mustBackUp(restore.BackupOptions{Target: vault})
		s.ok(s.Stop(s.ctx))
		before := must(config.NewStore(s.Bucket, ident.NewRandom()).Update(s.ctx, func(c *config.Config) (bool, error) {
			c.Revoked, c.Evicted, c.Claims = []uint64{7}, []string{"worker"}, []config.Claim{{Name: "n9"}}
			c.Barred, c.Parked = []ident.NodeName{"n9"}, []ident.NodeName{"n9"}
			return true, nil
		})).Config
		s.ok(watermark.CopyAccess(s.ctx, s.Bucket, before))
		expect := func(way string, after *config.Config, kept ...[]string) {
			for _, name := range slices.Concat(kept...) {
				if was, is := fieldsOf(before)[name], fieldsOf(after)[name]; is != was || was == unset[name] {
					s.Errorf("%s was %s, and after %s it is %s", name, was, way, is)
				}
			}
		}
		must(s.tryRestore(vault, ""))
		expect("a restore from a backup", must(admin.Config(s.ctx, s.target)), keptAlways)
		must(s.tryRestore(s.Bucket, ""))
		expect("a restore from the bucket", must(admin.Config(s.ctx, s.target)), keptAlways, keptWithMarks)
		if must(admin.Config(s.ctx, s.target)).Snapshots.BackedUp != 0 {
			s.Error("the new tree claims to have a backup")
		}
		s.ok(s.Bucket.Delete(s.ctx, []string{config.Key}))
		s.ok(must(salvage.Options{Bucket: s.Bucket, Cluster: before.Cluster, Random: ident.NewRandom()}.Examine(s.ctx)).Apply(s.ctx))
		expect("a salvage", must(admin.Config(s.ctx, s.Bucket)), keptAlways, keptWithMarks, keptInPlace)
	})
}
