package bench

import (
	"context"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/bench/night"
	"github.com/shoal-fs/shoal/internal/lab/bench/populate"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

// plantLargeShards fills the plan's archive, whose folders exist. It stops the local cluster, writes the files straight into
// its bucket, and starts it again.
func (s *site) plantLargeShards(ctx context.Context, plan *night.Plan) error {
	views, err := s.dialer.dial(ctx, 1)
	if err != nil {
		return err
	}
	counts := map[ident.Ino]int{}
	for i := 0; i < plan.LargeShards && err == nil; i++ {
		info, statErr := views[0].(target.Client).FS.Stat(plan.ArchiveDir(i))
		if err = statErr; err == nil {
			counts[ident.Ino(info.Sys().(*client.Attr).Ino)] = plan.ShardFiles
		}
	}
	if closeClients(views); err != nil {
		return err
	}
	if err := plant(ctx, s.local, counts); err != nil {
		return err
	}
	options, err := devcluster.Remembered(s.local.Dir())
	if options.Dir = s.local.Dir(); err == nil {
		_, err = devcluster.Up(ctx, options)
	}
	return err
}

// plant stops a local cluster, and gives each directory so many empty files.
func plant(ctx context.Context, local *devcluster.Cluster, counts map[ident.Ino]int) error {
	operator, err := local.Admin(ctx)
	if err != nil {
		return err
	}
	defer operator.Client.Close()
	if err := operator.Stop(ctx, nil); err != nil {
		return err
	}
	return populate.Files(ctx, operator.Bucket, counts)
}
