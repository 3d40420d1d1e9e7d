// Package diskcache keeps the parts of chunks that a client has read on its own machine's disk.
//
// A chunk's name never changes its bytes, so nothing here is ever outdated. Nothing is synced or trusted either: every
// block is checked against its name as it is read, and whatever fails is a miss.
package diskcache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/base/stall"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const (
	// LeastBytes is the size of the smallest cache.
	LeastBytes = 16 << 20
	// closeTimeout bounds the wait for queued writes, so that a hung disk does not hold up a restart.
	closeTimeout = stall.Timeout
)

// Options says where a cache is, and how large it may grow. The zero value stands for no cache.
type Options struct {
	Folder string
	Bytes  int64
}

// Validate refuses options that could never work. It does not touch the disk.
func (o Options) Validate() error {
	switch {
	case o == Options{}:
		return nil
	case o.Folder == "":
		return errors.New("the disk cache has a size, but no folder")
	case o.Bytes < LeastBytes:
		return fmt.Errorf("the disk cache needs a size of at least %s", humanize.IBytes(LeastBytes))
	}
	return nil
}

// Try is Validate that also makes the cache's folder, and says why it cannot be used now. A disk that only hangs passes.
func (o Options) Try() error {
	if err := o.Validate(); err != nil || o.Folder == "" {
		return err
	}
	_, err := stall.Read(new(stall.Guard), func() (struct{}, error) {
		f, err := openFolder(o.Folder)
		if err == nil {
			f.close()
		}
		return struct{}{}, err
	})
	if err != nil && !errors.Is(err, stall.ErrStalled) {
		return fmt.Errorf("the disk cache cannot be kept in %q: %w", o.Folder, err)
	}
	return nil
}

// Cache is safe for concurrent use. A nil Cache has nothing, and keeps nothing.
type Cache struct {
	Options
	log      *slog.Logger
	complain rate.Sometimes

	folder atomic.Pointer[folder] // nil while it cannot be opened
	reads  stall.Guard
	index  index
	queue  *queue
	stop   context.CancelFunc
	ended  chan struct{}

	hitBytes, droppedBytes, errors atomic.Uint64
	trouble                        atomic.Pointer[error]
}

// Open returns nil if the options name no folder. A folder that cannot be used is logged, and tried again later.
func Open(o Options, log *slog.Logger) *Cache {
	if o.Folder == "" {
		return nil
	}
	life, stop := context.WithCancel(context.Background())
	c := &Cache{
		Options: o, log: cmp.Or(log, slog.New(slog.DiscardHandler)), complain: rate.Sometimes{Interval: time.Minute},
		queue: newQueue(), stop: stop, ended: make(chan struct{}),
	}
	opened := make(chan struct{})
	go func() {
		defer close(c.ended)
		w := &writer{Cache: c}
		w.open()
		close(opened) // Reads need no index, so they do not wait for the folder to be listed.
		w.run(life)
	}()
	select {
	case <-opened:
	case <-time.After(stall.Timeout):
		c.note(stall.ErrStalled)
	}
	return c
}

// Close finishes the queued writes, if the disk takes them soon.
func (c *Cache) Close() {
	if c == nil {
		return
	}
	c.stop()
	select {
	case <-c.ended:
	case <-time.After(closeTimeout):
	}
}

// Range is a part of a chunk. It starts at a multiple of BlockSize, and ends at one or with the chunk.
type Range struct{ From, To int }

// Len returns the number of bytes.
func (r Range) Len() int { return r.To - r.From }

// Read returns the bytes of a range, of which the caller must fill in those of lacking. If all are lacking, it returns nil.
func (c *Cache) Read(name chunk.Name, want Range) (data []byte, lacking Range) {
	if c == nil {
		return nil, want
	}
	f := c.folder.Load()
	if f == nil {
		return nil, want
	}
	found, err := stall.Read(&c.reads, func() (blocks, error) { return f.read(name, want) })
	if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrClosed) {
		c.note(err)
	}
	if found.data == nil || found.lacking == want {
		return nil, want
	}
	c.index.touch(name)
	c.hitBytes.Add(uint64(want.Len() - found.lacking.Len()))
	return found.data, found.lacking
}

// HasSomeOf reports whether any of a chunk has been kept. It does not touch the disk.
func (c *Cache) HasSomeOf(name chunk.Name) bool { return c != nil && c.index.touch(name) }

// Keep queues the bytes of a Range that starts at from, and nobody may change them afterwards. It waits only while the
// queue is full and the disk is working it off.
func (c *Cache) Keep(name chunk.Name, from int, data []byte) {
	mustBeRange(from, data)
	if c != nil && !c.queue.add(piece{name: name, from: from, data: data}) {
		c.droppedBytes.Add(uint64(len(data)))
	}
}

// Write is Keep that returns once the disk has taken the bytes, or says why it has not.
func (c *Cache) Write(ctx context.Context, name chunk.Name, from int, data []byte) error {
	mustBeRange(from, data)
	kept := make(chan error, 1)
	p := piece{name, from, data, kept}
	if c.queue.room.Acquire(ctx, p.weight()) != nil {
		return context.Cause(ctx)
	}
	c.queue.pieces <- p
	select {
	case err := <-kept:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Trouble returns why the latest write failed, or nil.
func (c *Cache) Trouble() error {
	if c.queue.behind.Load() {
		return stall.ErrStalled
	} else if err := c.trouble.Load(); err != nil {
		return *err
	}
	return nil
}

func mustBeRange(from int, data []byte) {
	if from%BlockSize != 0 || from+len(data) > chunk.Size {
		panic(fmt.Sprintf("diskcache: %d bytes at %d are no range of blocks", len(data), from))
	}
}

func (c *Cache) note(err error) {
	if err != nil {
		c.errors.Add(1)
		c.complain.Do(func() {
			c.log.Warn("trouble with the disk cache, so reads may be slower", "folder", c.Folder, "error", err)
		})
	}
}

// Stats describes a Cache since it was opened.
type Stats struct {
	StoredBytes  int64  // the space that it takes now
	HitBytes     uint64 // read from it
	DroppedBytes uint64 // offered to it, and not written
	Errors       uint64
}

// Stats returns the counts so far.
func (c *Cache) Stats() Stats {
	if c == nil {
		return Stats{}
	}
	stored, _ := c.index.size()
	return Stats{stored, c.hitBytes.Load(), c.droppedBytes.Load(), c.errors.Load()}
}
