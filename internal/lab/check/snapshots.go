package check

import (
	"context"
	"errors"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/lab/check/chronicle"
)

// snapshots is chaos with a chronicle beside the load.
func snapshots(r *rig, number int) {
	if err := r.withChronicle(func() { chaos(r, number) }); err != nil {
		r.run.Fail("%v", err)
	}
}

func (r *rig) withChronicle(faults func()) error {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	operator, err := r.cluster.Admin(ctx)
	if err != nil {
		return err
	}
	defer operator.Client.Close()
	credential, err := creds.Load(r.access.credential)
	if err != nil {
		return err
	}
	var clients [2]*fsclient.Client // The second reads nothing before the audit.
	for i := range clients {
		if clients[i], err = fsclient.Dial(ctx, fsclient.Options{Addrs: r.cluster.Addrs(), Credential: credential, CacheBytes: 16 << 20}); err != nil {
			return err
		}
		defer clients[i].Close()
	}
	run, err := chronicle.Start(ctx, chronicle.Options{
		Client: clients[0], Admin: operator, Seed: r.seed, Name: "chronicle", ChangeEvery: 5 * time.Millisecond, SnapshotEvery: time.Second,
	})
	if err != nil {
		return err
	}
	faults()
	r.settle()
	defer time.AfterFunc(auditTimeout, cancel).Stop()
	taken, err := run.Stop()
	if r.result.Counts["snapshots"] = int64(taken); err != nil {
		return err
	} else if taken == 0 {
		return errors.New("no snapshot was taken")
	}
	return run.Audit(ctx, clients[1])
}
