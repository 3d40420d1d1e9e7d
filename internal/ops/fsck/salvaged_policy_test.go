package fsck_test

import (
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestACLsAndTheAuditLogOutliveTheConfiguration(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 35}, func(w *world) {
		kept := w.put(ident.Root, "kept", 100)
		w.must(w.Admin().Flush(w.ctx, nil))
		w.must(w.Admin().ChangePolicy(w.ctx, config.PolicyChange{AllowACLs: true, Audit: new(true), DemandCacheRole: true}))
		w.Wipe(simcluster.AllNodes)
		w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
		w.must(w.plan(salvage.Options{}).Apply(w.ctx))
		w.startAll()
		w.expect(kept, contents("kept", 100))
		if policy := w.config().Policy; !policy.ACLs || !policy.Audit || !policy.CacheRole {
			w.Errorf("the policy is %+v", policy)
		}
	})
}
