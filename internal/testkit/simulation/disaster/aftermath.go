package disaster

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/restore"
	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

const aftermathTimeout = 4 * time.Minute

// aftermath demands that the salvaged tree is fit for all that operators do, and that a backup of it restores as it is.
func (r *run) aftermath() error {
	ctx, cancel := context.WithTimeout(r.ctx, aftermathTimeout)
	defer cancel()
	c, err := r.Client(ctx, "operator", "a")
	if err != nil {
		return err
	}
	r.note("cloning, removing and making a project")
	if err := r.makeShow(ctx, c); err != nil {
		return err
	}
	r.note("backing up")
	vault := r.NewBucket()
	if _, err := restore.Backup(ctx, restore.BackupOptions{Cluster: r.Admin(), Target: vault, Random: ident.SeededRandom(r.random.Uint64())}); err != nil {
		return fmt.Errorf("backing up: %w", err)
	}
	want, _, err := portray(ctx, c, ident.Root)
	if err != nil {
		return err
	}
	r.note("restoring")
	r.Kill(simcluster.AllNodes)
	r.Wipe(simcluster.AllNodes)
	if err := r.Restore(ctx, vault, r.NewBucket()); err != nil {
		return fmt.Errorf("restoring: %w", err)
	}
	r.Start(simcluster.AllNodes)
	if err = r.AwaitSettled(ctx); err == nil {
		c, err = r.Client(ctx, "operator", "a")
	}
	if err != nil {
		return fmt.Errorf("starting the restored tree: %w", err)
	}
	got, _, err := portray(ctx, c, ident.Root)
	if err == nil && got != want {
		err = fmt.Errorf("the tree was\n%s\nand is restored as\n%s", want, got)
	}
	return err
}

// makeShow clones the tree's first folder twice, removes one clone, and makes a project of what is left.
func (r *run) makeShow(ctx context.Context, c *fsclient.Client) error {
	show, err := c.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: "show", Mode: syscall.S_IFDIR | 0o755})
	if err != nil {
		return err
	}
	for _, path := range []string{"/show/kept", "/show/removed"} {
		if err := trees.NewJob(c, root).Clone(ctx, "/1", path); err != nil {
			return fmt.Errorf("cloning: %w", err)
		}
	}
	if err := trees.NewJob(c, root).Remove(ctx, "/show/removed"); err != nil {
		return fmt.Errorf("removing: %w", err)
	}
	projects, err := r.Admin().Projects(ctx)
	if err != nil {
		return err
	}
	defer projects.Close()
	made, err := projects.Create(ctx, "show", func(project.Usage) {})
	if err != nil {
		return fmt.Errorf("making a project: %w", err)
	}
	original, err := c.Lookup(ctx, ident.Root, "1")
	if err != nil {
		return err
	}
	want, _, failure := portray(ctx, c, original.Ino)
	got, inodes, err := portray(ctx, c, show.Ino)
	if err = errors.Join(err, failure); err == nil && (got != "kept{"+want+"}" || made.Files != inodes) {
		err = fmt.Errorf("the clone of\n%s\nis\n%s\nand its project counts %d of %d inodes", want, got, made.Files, inodes)
	}
	return err
}

// portray describes the names and the bytes of a tree, and counts its inodes.
func portray(ctx context.Context, c *fsclient.Client, ino ident.Ino) (text string, inodes int64, _ error) {
	inode, err := c.Bulk(0).Stat(ctx, ino)
	if err != nil {
		return "", 0, err
	}
	if !inode.IsDir() {
		file, data := c.Open(ino), make([]byte, inode.Size)
		defer file.Close()
		n, err := file.Read(ctx, data, 0)
		if errors.Is(err, syscall.EIO) {
			return "damaged", 1, nil
		}
		return fmt.Sprint(n, chunk.Sum(data[:n])), 1, err
	}
	_, entries, err := c.Bulk(0).List(ctx, ino)
	for _, entry := range entries {
		below, count, err := portray(ctx, c, entry.Ino)
		if err != nil {
			return "", 0, err
		}
		text, inodes = text+entry.Name+"{"+below+"}", inodes+count
	}
	return text, inodes + 1, err
}
