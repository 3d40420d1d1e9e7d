package volume

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/fdreserve"
)

const guardEvery = 250 * time.Millisecond

// GuardedDir returns a Dir that puts back whatever is deleted or moved away while it is locked, from the files that it has open.
// Nothing is durable in a file that the next start would not find. To fail instead would close what may be the only copies.
func GuardedDir(path string, log *slog.Logger) Disk { return &guardedDir{Dir: Dir(path), log: log} }

type guardedDir struct {
	Dir
	log *slog.Logger
	// writes is held against writers while anything is known to be missing, since no write is durable then.
	writes sync.RWMutex

	mu     sync.Mutex // guards the rest
	locked context.Context
	folder *os.File
	mount  uint64              // on which the folder was last seen
	files  map[string]*os.File // stay open until they are removed, or the folder is unlocked
}

type closerFunc func() error

func (f closerFunc) Close() error { return f() }

func (d *guardedDir) Lock() (io.Closer, error) {
	folder, err := d.lock()
	if err != nil {
		return nil, err
	}
	locked, unlock := context.WithCancel(context.Background())
	d.locked, d.folder, d.mount, d.files = locked, folder, mountOf(d.String()), map[string]*os.File{}
	var guard sync.WaitGroup
	guard.Go(func() {
		for grid := (clock.System{}).Grid(); grid.Sleep(locked, guardEvery) == nil; {
			d.mu.Lock()
			d.repair()
			d.mu.Unlock()
		}
	})
	return closerFunc(func() (err error) {
		unlock()
		guard.Wait()
		for _, file := range d.files {
			err = errors.Join(err, file.Close())
		}
		return errors.Join(err, d.folder.Close())
	}), nil
}

func (d *guardedDir) Open(name string) (File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.settle(); err != nil {
		return nil, err
	}
	if d.files[name] == nil {
		file, err := inFolder(d, func() (*os.File, error) { return d.open(name) })
		if err != nil {
			return nil, err
		}
		d.files[name] = file
	}
	return guardedFile{realFile{d.files[name]}, d}, nil
}

func (d *guardedDir) Remove(name string) (err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.settle(); err != nil {
		return err
	}
	if file := d.files[name]; file != nil {
		err = file.Close()
		delete(d.files, name)
	}
	if failure := d.Dir.Remove(name); !errors.Is(failure, fs.ErrNotExist) {
		err = errors.Join(err, failure)
	}
	return err
}

func (d *guardedDir) Free() (int64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return inFolder(d, d.Dir.Free)
}

// inFolder repeats a call that has failed because the folder was deleted.
func inFolder[T any](d *guardedDir, call func() (T, error)) (T, error) {
	for {
		result, err := call()
		if !errors.Is(err, fs.ErrNotExist) || !d.repair() {
			return result, err
		}
	}
}

// settle succeeds once the path leads to this journal's files, so that no other folder is changed. mu is held.
func (d *guardedDir) settle() error {
	if d.repair(); d.locked.Err() != nil {
		return errClosed
	}
	return nil
}

// repair returns once all that was displaced is back, and reports whether there was any. It outwaits every obstacle, since
// to stop the node would close the only copy. mu is held.
func (d *guardedDir) repair() bool {
	if d.isInPlace() && len(d.missing()) == 0 {
		return false
	}
	d.log.Error("the journal has been deleted or moved while the node runs and needs it, so it is being put back", "folder", d.String())
	d.writes.Lock()
	defer d.writes.Unlock()
	for told := false; ; told = true {
		err := d.putBack()
		if err == nil {
			return true
		} else if !told {
			d.log.Error("the journal cannot be put back yet, so writes wait: do not end the node, and clear the obstacle", "error", err)
		}
		if clock.Sleep(d.locked, guardEvery) != nil {
			return false
		}
	}
}

// displaced reports whether the path by which a file was opened is known to lead to it no longer.
//
// It must not ask for the file's times. From Linux 6.13 on, the next write would then change them, and its sync would cost more.
func displaced(file *os.File) bool {
	var here, there unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, file.Name(), 0, unix.STATX_INO, &there); err != nil {
		return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR)
	}
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO, &here)
	return err == nil && (here.Ino != there.Ino || here.Dev_major != there.Dev_major || here.Dev_minor != there.Dev_minor)
}

// isInPlace reports whether the path leads to the folder, and if so notes by which mount. mu is held.
func (d *guardedDir) isInPlace() bool {
	mount := mountOf(d.String())
	if displaced(d.folder) {
		return false
	}
	d.mount = mount
	return true
}

func (d *guardedDir) missing() (names []string) {
	for name, file := range d.files {
		if displaced(file) {
			names = append(names, name)
		}
	}
	// The identity goes first, so that the files are never put among those of another volume.
	if at := slices.Index(names, identityFile); at > 0 {
		names[0], names[at] = names[at], names[0]
	}
	return names
}

func (d *guardedDir) putBack() error {
	if !d.isInPlace() {
		if mountOf(d.String()) != d.mount { // a copy would be hidden when the disk returns
			return errors.New("its disk has been detached or covered: mount it there again")
		}
		folder, err := d.lock()
		if err != nil {
			return err
		}
		_ = d.folder.Close() // it was only read
		d.folder = folder
	}
	for _, name := range d.missing() {
		if err := relink(d.files[name], filepath.Join(d.String(), name)); err != nil {
			return err
		}
	}
	return syncDir(d.String())
}

// mountOf returns the mount of a path, or of as much of it as exists.
func mountOf(path string) uint64 {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID, &stat); err != nil && filepath.Dir(path) != path {
		return mountOf(filepath.Dir(path))
	}
	return stat.Mnt_id
}

// relink copies a displaced file to a free path, and turns its descriptor to the copy, so that readers go on undisturbed.
func relink(file *os.File, path string) error {
	fresh, err := fdreserve.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer fresh.Close()
	if _, err = io.Copy(fresh, io.NewSectionReader(file, 0, unbounded)); err == nil {
		err = fresh.Sync()
	}
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return unix.Dup3(int(fresh.Fd()), int(file.Fd()), unix.O_CLOEXEC)
}

type guardedFile struct {
	realFile
	dir *guardedDir
}

func (f guardedFile) Write(offset int64, parts ...[]byte) error {
	return f.change(func() error { return f.realFile.Write(offset, parts...) })
}

func (f guardedFile) Resize(size int64) error {
	return f.change(func() error { return f.realFile.Resize(size) })
}

func (f guardedFile) Fill(from, to int64, sector []byte) error {
	return f.change(func() error { return f.realFile.Fill(from, to, sector) })
}

// change returns only once the change is in a file that has its name.
func (f guardedFile) change(apply func() error) error {
	f.dir.writes.RLock()
	err := apply()
	f.dir.writes.RUnlock()
	if err != nil || !displaced(f.File) {
		return err
	}
	f.dir.mu.Lock()
	defer f.dir.mu.Unlock()
	return f.dir.settle()
}

func (guardedFile) Close() error { return nil }
