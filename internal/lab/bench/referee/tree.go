package referee

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"sync"

	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
)

// MaxPiece is the most that one call reads or writes.
const MaxPiece = 1 << 20

var buffers = sync.Pool{New: func() any { return new([MaxPiece]byte) }}

// Tree makes one caller's calls on one target. Its methods and File's tell the referee of whatever goes wrong, and
// report only whether all went well.
type Tree struct {
	*Caller
	fs target.FS
}

// On returns the caller's view of a target.
func (c *Caller) On(view target.FS) Tree { return Tree{Caller: c, fs: view} }

// Fail records a failure that the workload has found.
func (c *Caller) Fail(gate Gate, format string, args ...any) { c.referee.Fail(gate, format, args...) }

// endLookup is end for a call to which a missing name is an answer, not an error.
func (c *Caller) endLookup(err error) (found, ok bool) {
	if errors.Is(err, fs.ErrNotExist) {
		return false, c.end(nil)
	}
	return err == nil, c.end(err)
}

// Probe looks up a name that may be absent.
func (t Tree) Probe(name string) (size int64, found, ok bool) {
	t.begin("stat", name)
	size, err := t.fs.Stat(name)
	found, ok = t.endLookup(err)
	return size, found, ok
}

// Miss looks up a name that nobody has made.
func (t Tree) Miss(name string) bool {
	_, found, ok := t.Probe(name)
	if found {
		t.Fail(Corrupt, "%s exists, but nobody made it", name)
	}
	return ok && !found
}

// Stat returns the size of a file that must exist.
func (t Tree) Stat(name string) (size int64, ok bool) {
	size, found, ok := t.Probe(name)
	if ok && !found {
		t.Fail(Lost, "%s is missing", name)
	}
	return size, found
}

// Lstat returns the permissions of a name that must exist, without following it.
func (t Tree) Lstat(name string) (fs.FileMode, bool) {
	t.begin("lstat", name)
	mode, err := t.fs.Lstat(name)
	found, ok := t.endLookup(err)
	if ok && !found {
		t.Fail(Lost, "%s is missing", name)
	}
	return mode, found
}

// CheckStat looks up a file that must have the given size.
func (t Tree) CheckStat(name string, want int64) bool {
	size, ok := t.Stat(name)
	return ok && t.checkSize(name, size, want)
}

func (c *Caller) checkSize(name string, size, want int64) bool {
	if size < want {
		c.Fail(Lost, "%s has only %d of its %d bytes", name, size, want)
	} else if size > want {
		c.Fail(Corrupt, "%s has %d bytes, but %d were written", name, size, want)
	}
	return size == want
}

// Mkdir makes a new directory.
func (t Tree) Mkdir(name string) bool {
	t.begin("mkdir", name)
	return t.end(t.fs.Mkdir(name))
}

// Rename moves a name over another.
func (t Tree) Rename(from, to string) bool {
	t.begin("rename", to)
	return t.end(t.fs.Rename(from, to))
}

// Chmod sets the mode of a file.
func (t Tree) Chmod(name string, mode fs.FileMode) bool {
	t.begin("chmod", name)
	return t.end(t.fs.Chmod(name, mode))
}

// Truncate sets the size of a file.
func (t Tree) Truncate(name string, size int64) bool {
	t.begin("truncate", name)
	return t.end(t.fs.Truncate(name, size))
}

// Remove removes a file or an empty directory.
func (t Tree) Remove(name string) bool {
	t.begin("remove", name)
	return t.end(t.fs.Remove(name))
}

// List reads a directory.
func (t Tree) List(dir string) ([]target.Entry, bool) {
	t.begin("list", dir)
	entries, err := t.fs.List(dir)
	return entries, t.end(err)
}

// CheckList reads a directory, which must hold exactly the given paths.
func (t Tree) CheckList(dir string, want []string) bool {
	entries, ok := t.List(dir)
	if !ok {
		return false
	}
	unlisted := make(map[string]bool, len(want))
	for _, name := range want {
		unlisted[name] = true
	}
	for _, entry := range entries {
		name := dir + "/" + entry.Name
		if !unlisted[name] {
			t.Fail(Stale, "%s lists %s twice, or though it does not exist", dir, entry.Name)
			return false
		}
		delete(unlisted, name)
	}
	for name := range unlisted {
		t.Fail(Stale, "%s exists, but its folder does not list it", name)
		return false
	}
	return true
}

// Open opens a file that must exist, for reading.
func (t Tree) Open(name string) (File, bool) {
	t.begin("open", name)
	file, err := t.fs.Open(name, os.O_RDONLY)
	found, ok := t.endLookup(err)
	if ok && !found {
		t.Fail(Lost, "%s is missing", name)
	}
	return File{caller: t.Caller, file: file, name: name}, found
}

// Create opens a file for writing, with any further flags of os.OpenFile.
func (t Tree) Create(name string, flag int) (File, bool) {
	t.begin("create", name)
	file, err := t.fs.Open(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|flag)
	return File{caller: t.Caller, file: file, name: name}, t.end(err)
}

// Put writes a whole file.
func (t Tree) Put(name string, stream pattern.Stream, size int64) bool {
	file, ok := t.Create(name, 0)
	if !ok {
		return false
	}
	ok = file.Write(stream, 0, size)
	return file.Close() && ok
}

// Check reads a whole file, which must be as Put would leave it.
func (t Tree) Check(name string, stream pattern.Stream, size int64) bool {
	file, ok := t.Open(name)
	if !ok {
		return false
	}
	ok = file.CheckSize(size) && file.Check(stream, 0, size)
	return file.Close() && ok
}

// File is an open file of a Tree.
type File struct {
	caller *Caller
	file   target.File
	name   string
}

// WriteBytes writes p in one call.
func (f File) WriteBytes(p []byte, offset int64) bool {
	f.caller.begin("write", f.name)
	n, err := f.file.WriteAt(p, offset)
	f.caller.usage.Written += int64(n)
	return f.caller.end(err)
}

// Write writes length bytes of a stream, in as few calls as MaxPiece allows.
func (f File) Write(stream pattern.Stream, offset, length int64) bool {
	return inPieces(offset, length, func(p []byte, offset int64) bool {
		stream.Fill(p, offset)
		return f.WriteBytes(p, offset)
	})
}

// ReadBytes fills p in one call. The file must be long enough.
func (f File) ReadBytes(p []byte, offset int64) bool {
	clear(p) // or a read that skipped some bytes could pass on what an earlier call left there
	f.caller.begin("read", f.name)
	n, err := f.file.ReadAt(p, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	if !f.caller.end(err) {
		return false
	}
	f.caller.usage.Read += int64(n)
	if n < len(p) {
		f.caller.Fail(Lost, "%s: a read of %d bytes at %d gave only %d", f.name, len(p), offset, n)
	}
	return n == len(p)
}

// Check reads length bytes, which must be the stream's.
func (f File) Check(stream pattern.Stream, offset, length int64) bool {
	return f.Read(offset, length, func(p []byte, offset int64) bool { return f.matches(stream, p, offset) })
}

// CheckMapped is Check through a private mapping.
func (f File) CheckMapped(stream pattern.Stream, offset, length int64) bool {
	return inPieces(offset, length, func(p []byte, offset int64) bool {
		clear(p)
		f.caller.begin("mmap", f.name)
		if !f.caller.end(f.file.ReadMapped(p, offset)) {
			return false
		}
		f.caller.usage.Read += int64(len(p))
		return f.matches(stream, p, offset)
	})
}

func (f File) matches(stream pattern.Stream, p []byte, offset int64) bool {
	at, differs := stream.Mismatch(p, offset)
	if differs {
		f.caller.Fail(Corrupt, "%s has a wrong byte at offset %d", f.name, at)
	}
	return !differs
}

// Read reads length bytes, in as few calls as MaxPiece allows, and has judge check each piece.
func (f File) Read(offset, length int64, judge func(p []byte, offset int64) bool) bool {
	return inPieces(offset, length, func(p []byte, offset int64) bool { return f.ReadBytes(p, offset) && judge(p, offset) })
}

func inPieces(offset, length int64, do func(p []byte, offset int64) bool) bool {
	buffer := buffers.Get().(*[MaxPiece]byte)
	defer buffers.Put(buffer)
	for end := offset + length; offset < end; offset += MaxPiece {
		if !do(buffer[:min(MaxPiece, end-offset)], offset) {
			return false
		}
	}
	return true
}

// CheckSize asks for the size, which must be want.
func (f File) CheckSize(want int64) bool {
	f.caller.begin("fstat", f.name)
	size, err := f.file.Size()
	return f.caller.end(err) && f.caller.checkSize(f.name, size, want)
}

// Sync is fsync.
func (f File) Sync() bool {
	f.caller.begin("fsync", f.name)
	return f.caller.end(f.file.Sync())
}

// Lock takes or gives up an exclusive lock on the file.
func (f File) Lock(held bool) bool {
	f.caller.begin("flock", f.name)
	return f.caller.end(f.file.Lock(held))
}

// Close closes the file.
func (f File) Close() bool {
	f.caller.begin("close", f.name)
	return f.caller.end(f.file.Close())
}
