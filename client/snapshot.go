package client

import (
	"errors"
	"io/fs"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
)

// SnapshotInfo describes a snapshot, which is the whole tree at one instant.
type SnapshotInfo struct {
	Name  string
	Taken time.Time
}

// Snapshots lists the snapshots, oldest first.
func (f *FS) Snapshots() ([]SnapshotInfo, error) {
	all, err := f.client.Snapshots(f.ctx, "")
	infos := make([]SnapshotInfo, len(all))
	for i, s := range all {
		infos[i] = SnapshotInfo{s.Name, time.Unix(0, int64(s.At))}
	}
	return infos, f.pathError("snapshots", "/", err)
}

// Snapshot is [FS.FS] for the tree as a snapshot has it, with the permissions of that time. Symbolic links lead nowhere
// outside the snapshot. Once it has been deleted, whatever is not cached gives ESTALE.
func (f *FS) Snapshot(name string) (fs.FS, error) {
	number, err := f.client.FindSnapshot(f.ctx, name)
	if err == nil {
		_, _, err = f.client.Snapshot(number).Stat(f.ctx, f.client.Facts().Root)
	}
	if errors.Is(err, syscall.ESTALE) { // It has just been deleted, or is older than the credential's project.
		err = syscall.ENOENT
	}
	if err != nil {
		return nil, f.pathError("snapshot", name, err)
	}
	past := *f
	past.snapshot = number
	return past.FS(), nil
}

// tree returns what is read.
func (f *FS) tree() fsclient.Tree {
	if f.snapshot != 0 {
		return f.client.Snapshot(f.snapshot)
	} else if f.leaseless {
		return fsclient.Leaseless{Tree: f.client, Bulk: f.client.Bulk(0)}
	}
	return f.client
}
