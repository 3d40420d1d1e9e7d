package diskcache

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const (
	// retryEvery spaces the tries to open or lock the folder.
	retryEvery = time.Second
	// smallFiles is how many files there may be beyond those that whole chunks would need. Each takes about 130 bytes of memory.
	smallFiles = 1 << 18
)

var (
	errDiskFull = errors.New("its disk is full of other files")
	errNotOwned = errors.New("its folder cannot be opened, or another program is filling it")
)

// writer is the one goroutine that changes the folder.
type writer struct {
	*Cache
	owned *folder // nil unless it is locked, and the index has all its files
	tried time.Time
}

func (w *writer) run(life context.Context) {
	defer w.close()
	w.own(life)
	for {
		select {
		case p := <-w.queue.pieces:
			err := w.keep(life, p)
			if w.trouble.Store(&err); err != nil {
				w.droppedBytes.Add(uint64(len(p.data)))
			}
			if w.queue.done(p); p.kept != nil {
				p.kept <- err
			}
		case <-life.Done():
			if len(w.queue.pieces) == 0 {
				return
			}
		}
	}
}

func (w *writer) open() {
	w.close()
	f, err := openFolder(w.Folder)
	w.note(err)
	w.folder.Store(f)
}

func (w *writer) close() {
	if f := w.folder.Swap(nil); f != nil {
		f.close()
	}
	w.owned = nil
}

// own takes the open folder's lock, and accounts for its files.
func (w *writer) own(life context.Context) {
	w.tried = time.Now()
	w.index.clear()
	f := w.folder.Load()
	if f == nil {
		return
	}
	err, whole := f.lock(), true
	if err == nil {
		err = f.list(func(name chunk.Name, info fs.FileInfo) bool {
			w.index.set(name, spaceOf(info), max(statOf(info).Atim.Nano(), statOf(info).Mtim.Nano()))
			whole = life.Err() == nil || len(w.queue.pieces) > 0
			return whole
		})
	}
	if err == nil && whole {
		w.owned = f
		err = w.makeRoom(0)
	}
	w.note(err)
}

func (w *writer) keep(life context.Context, p piece) error {
	if w.owned == nil && time.Since(w.tried) >= retryEvery {
		w.open()
		w.own(life)
	}
	if w.owned == nil {
		return errNotOwned
	}
	err := w.write(p)
	if w.note(err); errors.Is(err, fs.ErrNotExist) { // The folder has been removed.
		w.close()
	}
	return err
}

func (w *writer) write(p piece) error {
	if err := w.makeRoom(p.weight() + sumsBytes + BlockSize); err != nil {
		return err
	}
	space, err := w.owned.write(p)
	if err != nil { // Nothing says how much of it was written, so the file must go.
		return errors.Join(err, w.owned.remove(p.name))
	}
	w.index.set(p.name, space, time.Now().UnixNano())
	return nil
}

// makeRoom evicts until so many more bytes, and one more file, fit both the cache and its disk.
func (w *writer) makeRoom(bytes int64) error {
	room, inodes, err := w.owned.room()
	for err == nil {
		space, files := w.index.size()
		if bytes <= min(room, w.Bytes-space) && inodes > 0 && int64(files) < w.Bytes/chunk.Size+smallFiles {
			return nil
		}
		victim, found := w.index.evict()
		if !found {
			return errDiskFull
		}
		if err = w.owned.remove(victim.name); err != nil {
			w.index.set(victim.name, victim.space, victim.used)
		}
		room, inodes = room+victim.space, inodes+1
	}
	return err
}
