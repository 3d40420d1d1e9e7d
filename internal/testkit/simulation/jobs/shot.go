package jobs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// firstFolder is in the shot's top, and never moves.
const firstFolder = "folder0"

// shot is a tree in which tokens keep moving, and which they never leave. A token is a file with a size of its own.
type shot struct {
	folders []ident.Ino // These stay where they are.
	tokens  int
	steps   []func() error // Each is what one program does again and again.
}

type spot struct {
	dir  ident.Ino
	name string
}

func (r *run) freeSpot() spot {
	return spot{r.shot.folders[r.random.IntN(len(r.shot.folders))], fmt.Sprint(r.random.Uint64())}
}

func (r *run) mkdir(at spot) (ident.Ino, error) {
	made, err := r.client.Create(r.ctx, root, fsop.Create{Dir: at.dir, Name: at.name, Mode: syscall.S_IFDIR | 0o755})
	return made.Ino, err
}

func (r *run) write(at spot, size int) error {
	whole := &fsop.Whole{Attrs: fsop.SetAttr{Size: new(uint64(size))}}
	_, err := r.client.Bulk(0).Create(r.ctx, root, fsop.Create{Dir: at.dir, Name: at.name, Mode: syscall.S_IFREG | 0o644, Whole: whole}, make([]byte, size))
	return err
}

func (r *run) rename(from, to spot, exchange bool) error {
	return r.client.Rename(r.ctx, root, fsop.Rename{Dir: from.dir, Name: from.name, NewDir: to.dir, NewName: to.name, Exchange: exchange})
}

func (r *run) unlink(at spot, isDir bool) error {
	return r.client.Remove(r.ctx, root, fsop.Remove{Dir: at.dir, Name: at.name, IsDir: isDir})
}

// move takes whatever is at a spot to a new one.
func (r *run) move(at *spot, to spot) error {
	from := *at
	*at = to
	return r.rename(from, to, false)
}

func (r *run) makeShot() (err error) {
	mkdir := func(at spot) ident.Ino {
		made, failure := r.mkdir(at)
		err = cmp.Or(err, failure)
		return made
	}
	token := func(at spot) spot {
		r.shot.tokens++
		err = cmp.Or(err, r.write(at, r.shot.tokens))
		return at
	}
	r.shot.folders = []ident.Ino{mkdir(spot{ident.Root, "shot"})}
	for i := range 2 + r.random.IntN(7) {
		r.shot.folders = append(r.shot.folders, mkdir(spot{r.freeSpot().dir, fmt.Sprint("folder", i)}))
		token(spot{r.shot.folders[i+1], "frame"})
	}
	file, left, right, passer, task := token(r.freeSpot()), token(r.freeSpot()), token(r.freeSpot()), token(r.freeSpot()), r.freeSpot()
	token(spot{mkdir(spot{mkdir(task), "pass"}), "frame"})
	published := r.freeSpot()
	for _, step := range []func() error{
		func() error { return r.move(&file, r.freeSpot()) },
		func() error { return r.move(&task, r.freeSpot()) },
		func() error { return r.rename(left, right, true) },
		func() error { // A token passes through a temporary folder.
			scratch := r.freeSpot()
			made, err := r.mkdir(scratch)
			return errors.Join(err, r.move(&passer, spot{made, "input"}), r.move(&passer, r.freeSpot()), r.unlink(scratch, true))
		},
		func() error {
			next := r.freeSpot()
			return errors.Join(r.write(next, 0), r.rename(next, published, false))
		},
		func() error {
			scratch := r.freeSpot()
			return errors.Join(r.write(scratch, 1000), r.unlink(scratch, false))
		},
	} {
		if r.random.IntN(3) > 0 {
			r.shot.steps = append(r.shot.steps, step)
		}
	}
	return err
}

// repeat takes a step until ctx ends. Its pauses grow, so that a failover costs few steps.
func (r *run) repeat(ctx context.Context, step func() error) error {
	for began := time.Now(); clock.Sleep(ctx, r.upTo(2*time.Millisecond+time.Since(began)/16)) == nil; {
		if err := step(); err != nil {
			return fmt.Errorf("a program in the shot has failed: %w", err)
		}
	}
	return nil
}

// tokensAt returns the sizes of the tokens below a path.
func (r *run) tokensAt(path string) (map[uint64]bool, error) {
	top, _, err := r.job().Find(r.ctx, path)
	found := map[uint64]bool{}
	for next := []fsop.DirEntry{top}; err == nil && len(next) > 0; next = next[1:] {
		var inode *fsop.Inode
		var entries []fsop.DirEntry
		if inode, err = r.client.Bulk(0).Stat(r.ctx, next[0].Ino); err == nil && inode.IsDir() {
			_, entries, err = r.client.Bulk(0).List(r.ctx, inode.Ino)
			next = append(next, entries...)
		} else if err == nil && inode.Size > 0 && inode.Size <= uint64(r.shot.tokens) {
			found[inode.Size] = true
		}
	}
	return found, err
}
