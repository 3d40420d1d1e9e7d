package workload

import (
	"bytes"
	"fmt"
	"os"
	"slices"

	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/check/view"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	crowdedFiles = 30
	sparseChunks = 16
	// sparseFirst puts a sparse file's chunks on two pages of its list of chunks.
	sparseFirst = fsop.ChunksPerPage - sparseChunks/2
	sparsePiece = 64
)

// workInBulk makes and removes things of many parts, which no other thread touches.
func (t *thread) workInBulk() {
	for {
		if _, carryOn := t.pause(20*t.run.o.Pace, nil); !carryOn {
			return
		}
		work := pick(t, []func(path string) error{t.crowdDirectory, t.cutSparseFile})
		_ = work(fmt.Sprintf("%s/bulk-%d", t.run.o.Root, t.run.newID())) // recorded
	}
}

// crowdDirectory fills a directory, lists it and removes it. It stops early with the load.
func (t *thread) crowdDirectory(dir string) error {
	if err := t.mkdir(dir); err != nil {
		return err
	}
	var made, listed []string
	for len(made) < crowdedFiles && t.ctx.Err() == nil {
		name := fmt.Sprintf("%02d", len(made))
		file, err := t.open(dir+"/"+name, createNew)
		if err != nil {
			return err
		}
		t.close(dir+"/"+name, file)
		made = append(made, name)
	}
	if err := t.must(history.List, dir, func() (err error) { listed, err = t.fs.List(dir); return err }); err != nil {
		return err
	}
	if slices.Sort(listed); !slices.Equal(listed, made) {
		t.run.Fail("%s made %v in %s, and listed %v", t.name, made, dir, listed)
	}
	for _, name := range made {
		if err := t.must(history.Remove, dir+"/"+name, func() error { return t.fs.Unlink(dir + "/" + name) }); err != nil || t.ctx.Err() != nil {
			return err
		}
	}
	return t.must(history.Remove, dir, func() error { return t.fs.Rmdir(dir) })
}

// cutSparseFile writes to many chunks, cuts some off, and lengthens the file again, which must leave zeros in them.
func (t *thread) cutSparseFile(path string) error {
	file, err := t.open(path, os.O_RDWR|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	defer t.close(path, file)
	offset := func(piece int) int64 { return int64(sparseFirst+piece) * chunk.Size }
	pieces := make([][]byte, sparseChunks)
	for i := range pieces {
		pieces[i] = make([]byte, sparsePiece)
		pattern.For(t.run.o.Seed, path, 0).Fill(pieces[i], offset(i))
		if err := t.must(history.Write, path, func() error { return file.WriteAt(pieces[i], offset(i)) }); err != nil || t.ctx.Err() != nil {
			return err
		}
	}
	kept := t.random.IntN(sparseChunks)
	for _, size := range []int64{offset(kept), offset(sparseChunks)} {
		if err := t.must(history.Truncate, path, func() error { return file.Truncate(size) }); err != nil {
			return err
		}
	}
	for i, want := range pieces {
		if i >= kept {
			clear(want)
		}
		if err := t.expect(path, file, offset(i), want); err != nil {
			return err
		}
	}
	return t.must(history.Remove, path, func() error { return t.fs.Unlink(path) })
}

func (t *thread) expect(path string, file view.File, offset int64, want []byte) error {
	return t.must(history.Read, path, func() error {
		got := t.scratch(len(want))
		n, err := file.ReadAt(got, offset)
		if err == nil && !bytes.Equal(got[:n], want) {
			t.run.Fail("%s read %x at offset %d of %s, not %x", t.name, got[:n], offset, path, want)
		}
		return err
	})
}
