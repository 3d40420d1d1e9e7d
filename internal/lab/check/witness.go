package check

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/check/view"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// What a witness holds before and after a scenario changes it.
const (
	oldText = "old"
	newText = "newer"
)

// witness is a file outside the workload, whose owner and contents a scenario knows. It has a directory of its own.
type witness struct {
	view.File
	dir, path   string
	dirIno, ino ident.Ino
}

// newWitness returns an open file that holds oldText, or nil if the scenario has been given up.
func (r *rig) newWitness() *witness {
	w := &witness{dir: fmt.Sprintf("%s/witness-%x", r.root, r.random.Uint64())}
	w.path = w.dir + "/file"
	r.step("make "+w.path, func(context.Context) (err error) {
		if err := r.own.Mkdir(w.dir); err != nil {
			return err
		}
		if w.File, err = r.own.Open(w.path, os.O_RDWR|os.O_CREATE|os.O_EXCL); err != nil {
			return err
		}
		dir, dirErr := r.own.Stat(w.dir)
		file, fileErr := w.Stat()
		w.dirIno, w.ino = ident.Ino(dir.Ino), ident.Ino(file.Ino)
		return errors.Join(dirErr, fileErr, w.WriteAt([]byte(oldText), 0))
	})
	if r.ctx.Err() != nil {
		return nil
	}
	return w
}

// placement returns the owner of the witness's shard, and the nodes that hold its replicas.
func (r *rig) placement(w *witness) (owner config.Node, replicas []string) {
	r.step("read the configuration", func(ctx context.Context) error {
		current, err := r.configuration(ctx)
		if err != nil {
			return err
		}
		segment := current.Shards[w.ino.Shard()].Newest()
		node := current.NodeByBoot(segment.Owner)
		if node == nil {
			return fmt.Errorf("shard %d of a settled cluster has no owner", w.ino.Shard())
		}
		owner = *node
		for _, replica := range segment.Replicas {
			if node := current.NodeByVolume(replica.Volume); node != nil {
				replicas = append(replicas, string(node.Name))
			}
		}
		return nil
	})
	return owner, replicas
}

func (r *rig) configuration(ctx context.Context) (*config.Config, error) {
	store, err := r.cluster.Bucket(ctx)
	if err != nil {
		return nil, err
	}
	return admin.Config(ctx, store)
}

// expectText fails unless the file holds exactly want.
func expectText(file view.File, want string) error {
	text := make([]byte, 64)
	n, err := file.ReadAt(text, 0)
	if err == nil && string(text[:n]) != want {
		return fmt.Errorf("it holds %q, not %q", text[:n], want)
	}
	return err
}
