// Package burst writes many frames at once, and reads them back.
package burst

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/program"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
)

// Timeout suits a burst's Judge. All writers may wait for full journals, and frames that they left unwritten would seem lost.
const Timeout = 10 * time.Minute

// Burst is one machine's share of the frames. Its methods tell Judge of whatever goes wrong.
type Burst struct {
	Targets []target.FS
	Judge   *referee.Referee
	Tree    string
	Seed    uint64
	Share   int
	// Folders is how many folders the frames are dealt to. With one, that is Tree itself, which all shares use.
	Folders            int
	Frames, Writers    int
	MinFrame, MaxFrame int64

	// Written and Checked count the bytes of finished frames.
	Written, Checked atomic.Int64
}

func (b *Burst) folder(frame int) string {
	if b.Folders == 1 {
		return b.Tree
	}
	return fmt.Sprintf("%s/shot.%d.%d", b.Tree, b.Share, frame%b.Folders)
}

func (b *Burst) frame(i int) (name string, stream pattern.Stream, size int64) {
	name = fmt.Sprintf("%s/frame.%d.%06d.exr", b.folder(i), b.Share, i)
	stream = pattern.For(b.Seed, name, 0)
	return name, stream, stream.Size(b.MinFrame, b.MaxFrame)
}

// Prepare makes the folders below Tree.
func (b *Burst) Prepare(ctx context.Context) {
	if b.Folders > 1 {
		b.Judge.Each(ctx, b.Targets, referee.Threads, b.Folders, func(i int, tree referee.Tree) { tree.Mkdir(b.folder(i)) })
	}
}

// Write writes the frames, two in three under a temporary name. Every writer has created its first file before any
// writes a byte, so the file system has seen no data when it places those. It returns how long the creating took.
func (b *Burst) Write(ctx context.Context) (creating time.Duration) {
	writers := min(b.Writers, b.Frames)
	var created sync.WaitGroup
	created.Add(writers)
	began, allCreated := time.Now(), make(chan time.Duration, 1)
	go func() {
		created.Wait()
		allCreated <- time.Since(began)
	}()
	var taken atomic.Int64
	taken.Store(int64(writers))
	b.Judge.Run(ctx, writers, func(writer int, caller *referee.Caller) {
		tree, random := caller.On(b.Targets[writer%len(b.Targets)]), rand.New(rand.NewPCG(b.Seed, uint64(writer)))
		for i := writer; i == writer || i < b.Frames && ctx.Err() == nil; i = int(taken.Add(1)) - 1 {
			name, stream, size := b.frame(i)
			path := name
			if i%3 != 0 {
				path += ".tmp"
			}
			file, ok := tree.Create(path, 0)
			if i == writer {
				created.Done()
				created.Wait()
			}
			if !ok {
				continue
			}
			ok = program.Tiled.WritePixels(file, random, stream, size)
			if file.Close() && ok && (path == name || tree.Rename(path, name)) {
				b.Written.Add(size)
			}
		}
	})
	select {
	case creating = <-allCreated:
	default:
	}
	return creating
}

// Check reads every byte of every frame.
func (b *Burst) Check(ctx context.Context, readers []target.FS) {
	b.Judge.Each(ctx, readers, referee.Threads, b.Frames, func(i int, tree referee.Tree) {
		if name, stream, size := b.frame(i); tree.Check(name, stream, size) {
			b.Checked.Add(size)
		}
	})
}
