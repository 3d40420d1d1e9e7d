package program

import (
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
)

// File is a name, and what it must hold.
type File struct {
	Name   string
	Stream pattern.Stream
	Size   int64
}

// NewFile returns the file that a seed gives a name. Every size from least to most is as likely.
func NewFile(seed uint64, name string, least, most int64) File {
	stream := pattern.For(seed, name, 0)
	return File{Name: name, Stream: stream, Size: stream.Size(least, most)}
}

// Put writes the file in as few calls as it can.
func (f File) Put(tree referee.Tree) bool { return tree.Put(f.Name, f.Stream, f.Size) }

// Check reads the file in as few calls as it can.
func (f File) Check(tree referee.Tree) bool { return tree.Check(f.Name, f.Stream, f.Size) }

func (f File) opened(tree referee.Tree, use func(referee.File) bool) bool {
	file, ok := tree.Open(f.Name)
	if !ok {
		return false
	}
	ok = use(file)
	return file.Close() && ok
}
