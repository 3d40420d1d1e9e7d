package disaster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The load is made so that each change can be seen to be kept or lost by itself: no change hides the whole of another,
// unless it removes the file.

var root fsop.User

// change is one call. It is never acknowledged if the disaster came first.
type change struct {
	what         string
	began, acked time.Time
}

type write struct {
	change
	offset uint64
	data   []byte
	over   *write // the one overwrite of a part of an append
}

type file struct {
	ino, dir ident.Ino
	name     string
	created  change
	appends  []*write
	// At most one of these is set. A renamed file keeps its name, with a mark after it.
	renamed, removed *change
	newDir           ident.Ino
	// marked is set once the file has been seen to be marked as short.
	marked *change
	// held is a reader's descriptor that stays open through the disaster, or nil.
	held *fsclient.File
}

func (f *file) newName() string { return f.name + "'" }

// writer makes one change at a time, to the files of one folder.
type writer struct {
	*run
	client       *fsclient.Client
	random       *rand.Rand
	dir          ident.Ino
	destinations []ident.Ino // of renames
	files        []*file
	// slowest is the longest that a call has taken, or has gone unanswered.
	slowest time.Duration
}

// work makes bursts of changes until ctx ends. The spells between them are often longer than a bound may be early.
func (w *writer) work(ctx context.Context, longestSpell time.Duration) error {
	for clock.Sleep(ctx, between(w.random, 0, longestSpell)) == nil {
		for range 1 + w.random.IntN(6) {
			if err := w.changeSomething(ctx); err != nil && ctx.Err() == nil {
				return err
			}
			if clock.Sleep(ctx, between(w.random, 0, 150*time.Millisecond)) != nil {
				break
			}
		}
	}
	return nil
}

func (w *writer) changeSomething(ctx context.Context) error {
	live := slices.DeleteFunc(slices.Clone(w.files), func(f *file) bool { return f.removed != nil || f.renamed != nil })
	kind := w.random.IntN(20)
	if len(live) == 0 || kind < 3 {
		return w.create(ctx)
	}
	f := pick(w.random, live...)
	switch {
	case kind > 16: // so that caches have bytes that the salvage takes back
		_, err := read(ctx, w.mounted, f)
		return err
	case kind < 5 && len(f.appends) > 0:
		f.renamed, f.newDir = &change{}, pick(w.random, w.destinations...)
		return w.call(f.renamed, "rename", func() error {
			return w.client.Rename(ctx, root, fsop.Rename{Dir: f.dir, Name: f.name, NewDir: f.newDir, NewName: f.newName()})
		})
	case kind < 6:
		f.removed = &change{}
		return w.call(f.removed, "unlink", func() error { return w.client.Remove(ctx, root, fsop.Remove{Dir: f.dir, Name: f.name}) })
	case kind < 10 && len(f.appends) > 0:
		if under := pick(w.random, f.appends...); under.over == nil {
			skipped := shortestWrite + w.random.IntN(len(under.data)-2*shortestWrite+1)
			length := shortestWrite + w.random.IntN(len(under.data)-skipped-shortestWrite+1)
			under.over = w.newWrite(under.offset+uint64(skipped), length)
			return w.write(ctx, f, under.over, "overwrite")
		}
	}
	var end uint64
	if n := len(f.appends); n > 0 {
		end = f.appends[n-1].offset + uint64(len(f.appends[n-1].data))
	} else if oneIn(w.random, 100) {
		end = chunk.Size - chunk.BlockSize
	}
	f.appends = append(f.appends, w.newWrite(end, 2*shortestWrite+w.random.IntN(pick(w.random, 200, 3*chunk.BlockSize))))
	return w.write(ctx, f, f.appends[len(f.appends)-1], "append")
}

// shortestWrite is never matched by chance.
const shortestWrite = 16

func (w *writer) newWrite(offset uint64, length int) *write {
	return &write{offset: offset, data: randomBytes(w.random, length)}
}

// randomBytes has no zeros, which is what lost bytes read as.
func randomBytes(random *rand.Rand, length int) []byte {
	data := make([]byte, length)
	for i := range data {
		data[i] = byte(1 + random.UintN(255))
	}
	return data
}

func (w *writer) write(ctx context.Context, f *file, wr *write, what string) error {
	open := w.client.Open(f.ino)
	defer open.Close()
	return w.call(&wr.change, fmt.Sprintf("%s of %d bytes at %d", what, len(wr.data), wr.offset), func() error {
		_, err := open.Write(ctx, root, wr.data, wr.offset)
		return err
	})
}

func (w *writer) create(ctx context.Context) error {
	f := &file{dir: w.dir, name: fmt.Sprint(w.names.Add(1))}
	return w.call(&f.created, "create", func() error {
		attr, err := w.client.Create(ctx, root, fsop.Create{Dir: f.dir, Name: f.name, Mode: syscall.S_IFREG | 0o644, Small: true})
		if err != nil {
			return err
		}
		if f.ino = attr.Ino; f.ino.Shard() != f.dir.Shard() {
			return fmt.Errorf("inode %d is not on the shard of its folder", f.ino)
		}
		if _, used := w.inodes.LoadOrStore(f.ino, true); used {
			return fmt.Errorf("inode number %d was given out twice", f.ino)
		}
		if w.files = append(w.files, f); len(w.publishers) > 0 {
			f.held = w.mounted.Open(f.ino)
			f.held.OpenedAt(attr.Version)
		}
		return nil
	})
}

func (w *writer) call(c *change, what string, do func() error) error {
	c.what, c.began = what, time.Now()
	err := do()
	if w.slowest = max(w.slowest, time.Since(c.began)); err != nil {
		return fmt.Errorf("%s on shard %d: %w", what, w.dir.Shard(), err)
	}
	c.acked = time.Now()
	return nil
}

func pick[T any](random *rand.Rand, among ...T) T { return among[random.IntN(len(among))] }

func oneIn(random *rand.Rand, n int) bool { return random.IntN(n) == 0 }

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}
