package cli

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/locate"
	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// locateWith turns typed paths into ones from the root, for a command that has a client.
func locateWith(ctx context.Context, job *trees.Job, credential *creds.Credential, typed ...string) ([]string, error) {
	return locate.Tree{Cluster: credential.Cluster(), Find: job.Find}.Paths(ctx, typed...)
}

// locateAt is locateWith for any other command. It dials only if a path needs that.
func locateAt(ctx context.Context, addrs func() ([]string, error), credential *creds.Credential, typed ...string) ([]string, error) {
	user, err := commandUser()
	if err != nil {
		return nil, err
	}
	var dialed atomic.Pointer[fsclient.Client]
	defer func() {
		if client := dialed.Load(); client != nil {
			client.Close()
		}
	}()
	dial := sync.OnceValues(func() (*trees.Job, error) {
		seeds, err := addrs()
		if err != nil {
			return nil, err
		}
		client, err := dialClient(ctx, fsclient.Options{Addrs: seeds, Credential: credential})
		if err != nil {
			return nil, err
		}
		dialed.Store(client)
		return trees.NewJob(client, user), nil
	})
	return locate.Tree{Cluster: credential.Cluster(), Find: func(ctx context.Context, path string) (fsop.DirEntry, ident.Epoch, error) {
		job, err := dial()
		if err != nil {
			return fsop.DirEntry{}, 0, err
		}
		return job.Find(ctx, path)
	}}.Paths(ctx, typed...)
}

// locate is locateAt for an operator's command. It changes the paths in place.
func (r *reach) locate(ctx context.Context, cmd *cobra.Command, cluster *admin.Cluster, paths []string) error {
	credential, err := r.adminCredential(cmd)
	if err != nil {
		return err
	}
	found, err := locateAt(ctx, func() ([]string, error) { return cluster.RunningAddrs(ctx) }, credential, paths...)
	copy(paths, found)
	return err
}
