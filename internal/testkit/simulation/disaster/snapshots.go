package disaster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// album has the snapshots that were taken under load, with what each held. After a salvage, a snapshot must read the same. Only
// one that no flush has followed may be gone, or be listed as incomplete and give EIO.
type album struct {
	*run
	dice     *rand.Rand
	taken    int
	pictures []picture
	givenUp  []string // as the salvages have reported
}

type picture struct {
	number ident.Epoch
	at     time.Time
	inodes map[ident.Ino]string
}

// fill takes and deletes snapshots until ctx ends. The disaster may cut either short.
func (a *album) fill(ctx context.Context) error {
	operator := a.Admin()
	for clock.Sleep(ctx, between(a.dice, 0, 5*time.Second)) == nil {
		if len(a.pictures) > 0 && oneIn(a.dice, 4) {
			i := a.dice.IntN(len(a.pictures))
			_ = operator.DeleteSnapshots(ctx, []ident.Epoch{a.pictures[i].number}, nil)
			a.pictures = slices.Delete(a.pictures, i, i+1)
		}
		a.taken++
		name := fmt.Sprint(a.taken)
		if operator.CreateSnapshot(ctx, name, nil) != nil {
			continue
		}
		numbers, err := operator.FindSnapshots(ctx, name)
		if err != nil {
			continue
		}
		a.note("took snapshot %d", numbers[0])
		p := picture{numbers[0], time.Now(), map[ident.Ino]string{}}
		a.pictures = append(a.pictures, p)
		for next := slices.Clone(a.folders); len(next) > 0 && ctx.Err() == nil; next = next[1:] {
			if text, below, err := describe(ctx, a.mounted, p.number, next[0]); err == nil { // An earlier salvage has left some files damaged.
				p.inodes[next[0]], next = text, append(next, below...)
			}
		}
	}
	return nil
}

func describe(ctx context.Context, c *fsclient.Client, snapshot ident.Epoch, ino ident.Ino) (text string, below []ident.Ino, _ error) {
	inode, err := c.Bulk(snapshot).Stat(ctx, ino)
	if err != nil {
		return "", nil, err
	}
	if text = fmt.Sprint(inode.Mode, inode.Nlink, inode.Size, inode.Mtime); inode.IsDir() {
		_, entries, err := c.Bulk(snapshot).List(ctx, ino)
		for _, entry := range entries {
			text, below = fmt.Sprint(text, " ", entry.Name, "=", entry.Ino), append(below, entry.Ino)
		}
		return text, below, err
	}
	file := c.Snapshot(snapshot).Open(ino)
	defer file.Close()
	data := make([]byte, inode.Size)
	n, err := file.Read(ctx, data, 0)
	return fmt.Sprint(text, " ", chunk.Sum(data[:n])), nil, err
}

func (a *album) judge(fresh *fsclient.Client) error {
	all, err := a.Admin().Snapshots(a.ctx)
	if err != nil {
		return err
	}
	var failures []error
	a.pictures = slices.DeleteFunc(a.pictures, func(p picture) (harmed bool) {
		kept := all.Numbered(p.number)
		if harmed = kept == nil || kept.Incomplete; !harmed {
			a.outcome.WholeSnapshots++
		} else if a.outcome.HarmedSnapshots++; p.at.Before(a.flushed) {
			failures = append(failures, fmt.Errorf("snapshot %d was flushed, and is now %+v", p.number, kept))
		}
		if kept == nil {
			return true
		} else if harmed && !slices.Contains(a.givenUp, kept.Name) {
			failures = append(failures, fmt.Errorf("no salvage has named snapshot %d, which is incomplete", p.number))
		}
		for _, ino := range slices.Sorted(maps.Keys(p.inodes)) {
			text, _, err := describe(a.ctx, fresh, p.number, ino)
			if excused := harmed && errors.Is(err, syscall.EIO); !excused && (err != nil || text != p.inodes[ino]) {
				failures = append(failures, fmt.Errorf("in snapshot %d, inode %d was %q and is %q", p.number, ino, p.inodes[ino], text), err)
			}
		}
		return harmed
	})
	for _, kept := range all.Kept {
		if kept.Incomplete { // fsck tells the operator to.
			// A new configuration refuses that for the moment in which the shards enter its level.
			_, err := a.Await(a.ctx, func(status *admin.Status) bool { return status.OfferedLevel == status.Level })
			failures = append(failures, err, a.Admin().DeleteSnapshots(a.ctx, []ident.Epoch{kept.Number}, nil))
		}
	}
	return errors.Join(failures...)
}
