// Package targettest makes file systems that misbehave, to prove that the benchmarks notice.
package targettest

import (
	"strings"

	"github.com/shoal-fs/shoal/internal/lab/bench/target"
)

// Faulty passes calls on to FS, but for those on names that contain Only, which go to whichever hooks are set.
type Faulty struct {
	target.FS
	Only string

	OnStat   func(name string) (int64, error)
	OnOpen   func(name string, flag int) (target.File, error)
	OnRename func(from, to string) error
	OnRemove func(name string) error
	OnRead   func(file target.File, name string, p []byte, offset int64) (int, error)
	OnWrite  func(file target.File, p []byte, offset int64) (int, error)
}

func (f Faulty) affects(name string) bool { return strings.Contains(name, f.Only) }

// Stat implements target.FS.
func (f Faulty) Stat(name string) (int64, error) {
	if f.OnStat != nil && f.affects(name) {
		return f.OnStat(name)
	}
	return f.FS.Stat(name)
}

// Rename implements target.FS.
func (f Faulty) Rename(from, to string) error {
	if f.OnRename != nil && f.affects(to) {
		return f.OnRename(from, to)
	}
	return f.FS.Rename(from, to)
}

// Remove implements target.FS.
func (f Faulty) Remove(name string) error {
	if f.OnRemove != nil && f.affects(name) {
		return f.OnRemove(name)
	}
	return f.FS.Remove(name)
}

// Open implements target.FS.
func (f Faulty) Open(name string, flag int) (target.File, error) {
	if !f.affects(name) {
		return f.FS.Open(name, flag)
	}
	open := f.OnOpen
	if open == nil {
		open = f.FS.Open
	}
	file, err := open(name, flag)
	return faultyFile{file, f, name}, err
}

type faultyFile struct {
	target.File
	hooks Faulty
	name  string
}

func (f faultyFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.hooks.OnRead != nil {
		return f.hooks.OnRead(f.File, f.name, p, offset)
	}
	return f.File.ReadAt(p, offset)
}

func (f faultyFile) ReadMapped(p []byte, offset int64) error {
	if f.hooks.OnRead != nil {
		_, err := f.ReadAt(p, offset)
		return err
	}
	return f.File.ReadMapped(p, offset)
}

func (f faultyFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.hooks.OnWrite != nil {
		return f.hooks.OnWrite(f.File, p, offset)
	}
	return f.File.WriteAt(p, offset)
}

// FlipLastBit is an OnRead that damages every read.
func FlipLastBit(file target.File, _ string, p []byte, offset int64) (int, error) {
	n, err := file.ReadAt(p, offset)
	p[len(p)-1] ^= 0x80
	return n, err
}
