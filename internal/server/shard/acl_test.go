package shard_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAnOwnerRefusesAnACLUntilTheTreeAllowsThem(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 76, Shards: 1}, func(w world) {
		c := w.client("artist")
		set := fsop.SetXattr{Ino: ident.Root, Xattr: fsop.Xattr{Name: fsop.DefaultACLName, Value: fsop.ACLOfMode(0o750).Value()}}
		if err := c.SetXattr(w.ctx, root, set); !errors.Is(err, syscall.EOPNOTSUPP) {
			w.Errorf("setting one gave %v", err)
		}
		w.must(w.Admin().ChangePolicy(w.ctx, config.PolicyChange{AllowACLs: true}))
		w.must(c.SetXattr(w.ctx, root, set))
	})
}
