package drain

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/bench/program"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
	"github.com/shoal-fs/shoal/internal/ops/admin"
)

const (
	writers   = 192
	noteEvery = 20 * time.Millisecond
	noteSize  = 4 << 10
	// mostTries is ample for a new folder to land on one node in four.
	mostTries = 200
)

// Each frame has a folder of its own, and so is born on that folder's shard.
func folder(frame int) string { return fmt.Sprint("shot.", frame) }

func (r *run) frame(i int) (string, pattern.Stream) {
	name := folder(i) + "/frame.exr"
	return name, pattern.For(r.Seed, name, 0)
}

// note is a small file that is written during the drain.
func (r *run) note(i int) (string, pattern.Stream, int64) {
	name := fmt.Sprint(folder(i%r.Frames), "/note.", i)
	return name, pattern.For(r.Seed, name, 0), noteSize
}

// makeFolders makes each folder again until it is on one of the leaver's shards.
func (r *run) makeFolders(ctx context.Context, view target.Client) error {
	current, err := admin.Config(ctx, r.Admin.Bucket)
	if err != nil {
		return err
	}
	boot := current.NodeByName(Leaver).Boot
	r.judge.Each(ctx, []target.FS{view}, writers, r.Frames, func(i int, tree referee.Tree) {
		for try := 0; try < mostTries && tree.Mkdir(folder(i)); try++ {
			info, err := view.FS.Stat(folder(i))
			if err != nil {
				break
			}
			if current.Shards[ident.Ino(info.Sys().(*client.Attr).Ino).Shard()].Newest().Owner == boot {
				return
			}
			tree.Remove(folder(i))
		}
		tree.Fail(referee.Error, "cannot put %s on a shard of %s", folder(i), Leaver)
	})
	return r.judge.Err(ctx)
}

func (r *run) writeFrames(ctx context.Context, views []target.FS) error {
	r.judge.Each(ctx, views, writers, r.Frames, func(i int, tree referee.Tree) {
		name, stream := r.frame(i)
		file, ok := tree.Create(name, 0)
		if !ok {
			return
		}
		defer file.Close()
		random, buffer := rand.New(rand.NewPCG(r.Seed, uint64(i))), make([]byte, program.MaxPiece)
		for offset := int64(0); ok && offset < r.FrameSize; {
			piece := buffer[:min(program.Tiled.Piece(random), r.FrameSize-offset)]
			r.Fill(stream, piece, offset)
			ok, offset = file.WriteBytes(piece, offset), offset+int64(len(piece))
		}
		r.Written.Add(r.FrameSize)
	})
	return r.judge.Err(ctx)
}

// writeNotes keeps changing the leaver's shards until ctx ends or stop is closed.
func (r *run) writeNotes(ctx context.Context, view target.FS, stop <-chan struct{}) {
	r.judge.Run(ctx, 1, func(_ int, caller *referee.Caller) {
		for clock.Sleep(ctx, noteEvery) == nil && caller.On(view).Put(r.note(int(r.notes.Load()))) {
			r.notes.Add(1)
			select {
			case <-stop:
				return
			default:
			}
		}
	})
}

func (r *run) readBack(ctx context.Context) error {
	views, err := r.Dial(ctx)
	if err != nil {
		return err
	}
	r.judge.Each(ctx, views, referee.Threads, int(r.notes.Load()), func(i int, tree referee.Tree) { tree.Check(r.note(i)) })
	r.judge.Each(ctx, views, referee.Threads, r.Frames, func(i int, tree referee.Tree) {
		name, stream := r.frame(i)
		file, ok := tree.Open(name)
		if !ok {
			return
		}
		defer file.Close()
		want := make([]byte, referee.MaxPiece)
		if file.CheckSize(r.FrameSize) && file.Read(0, r.FrameSize, func(p []byte, offset int64) bool {
			r.Fill(stream, want[:len(p)], offset)
			same := bytes.Equal(p, want[:len(p)])
			if !same {
				tree.Fail(referee.Corrupt, "%s has a wrong byte among the %d at offset %d", name, len(p), offset)
			}
			return same
		}) {
			r.Checked.Add(r.FrameSize)
		}
	})
	return context.Cause(ctx)
}
