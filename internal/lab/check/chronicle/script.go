package chronicle

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	mostFolders, mostFiles = 6, 8
	// A file's bytes begin at fileStart, so that a small one spans two chunks, and each is large enough for layers.
	fileStart, fileBytes = chunk.Size - 160<<10, 320 << 10
	xattrName            = "user.note"
)

// state describes each path of a tree.
type state map[string]string

func describe(mode uint32, note string, data []byte) string {
	return fmt.Sprintf("mode %o, note %q, %d bytes with hash %x", mode, note, len(data), xxh3.Hash(data))
}

// inode is one in the script's own copy of its folder.
type inode struct {
	ino     ident.Ino
	mode    uint32
	note    string
	data    []byte // They are those from fileStart on.
	entries map[string]*inode
}

// place is a name in that copy.
type place struct {
	path string
	dir  *inode
	name string
	*inode
}

// script makes one random change after another below a folder, which no one else changes. So a snapshot must show that
// folder exactly as it was between two of them, though they are on many shards.
type script struct {
	client *fsclient.Client
	random *rand.Rand
	root   *inode
	names  int
}

func (s *script) places() (folders, files []place) {
	folders = []place{{inode: s.root}}
	for i := 0; i < len(folders); i++ {
		dir := folders[i]
		for _, name := range slices.Sorted(maps.Keys(dir.entries)) {
			if p := (place{dir.path + "/" + name, dir.inode, name, dir.entries[name]}); p.entries != nil {
				folders = append(folders, p)
			} else {
				files = append(files, p)
			}
		}
	}
	return folders, files
}

func (s *script) state() state {
	now := state{}
	for _, p := range slices.Concat(s.places()) {
		now[p.path] = describe(p.mode, p.note, p.data)
	}
	return now
}

func pick[T any](random *rand.Rand, among ...T) T { return among[random.IntN(len(among))] }

// step makes one change, by one call.
func (s *script) step(ctx context.Context) error {
	folders, files := s.places()
	s.names++
	dir, name := pick(s.random, folders...), fmt.Sprint("n", s.names)
	switch op := s.random.IntN(20); {
	case op < 4 && len(folders) < mostFolders:
		return s.create(ctx, dir.inode, name, &inode{mode: syscall.S_IFDIR | 0o755, entries: map[string]*inode{}})
	case op < 6 && len(files) < mostFiles || len(files) == 0:
		return s.create(ctx, dir.inode, name, &inode{mode: syscall.S_IFREG | 0o644})
	case op < 9:
		return s.move(ctx, pick(s.random, files...), dir.inode, name)
	case op == 9:
		if from, to := pick(s.random, files...), pick(s.random, files...); from.inode != to.inode {
			return s.move(ctx, from, to.dir, to.name)
		}
	case op == 10:
		if from := pick(s.random, folders...); !strings.HasPrefix(dir.path+"/", from.path+"/") {
			return s.move(ctx, from, dir.inode, name)
		}
	case op == 11:
		if p := pick(s.random, slices.Concat(folders[1:], files)...); len(p.entries) == 0 {
			delete(p.dir.entries, p.name)
			return s.client.Remove(ctx, fsop.User{}, fsop.Remove{Dir: p.dir.ino, Name: p.name, IsDir: p.entries != nil})
		}
	case op == 13 && len(files) <= mostFiles:
		clone := *pick(s.random, files...).inode
		made, err := s.client.Clone(ctx, fsop.User{}, fsop.Clone{From: clone.ino, Dir: dir.ino, Name: name})
		clone.ino, clone.data, dir.entries[name] = made.Ino, slices.Clone(clone.data), &clone
		return err
	case op == 12 && len(files) <= mostFiles:
		dir.entries[name] = pick(s.random, files...).inode
		_, err := s.client.Link(ctx, fsop.User{}, fsop.Link{Ino: dir.entries[name].ino, Dir: dir.ino, Name: name})
		return err
	}
	return s.edit(ctx, pick(s.random, files...).inode)
}

func (s *script) create(ctx context.Context, dir *inode, name string, made *inode) error {
	attr, err := s.client.Create(ctx, fsop.User{}, fsop.Create{Dir: dir.ino, Name: name, Mode: made.mode})
	made.ino, dir.entries[name] = attr.Ino, made
	return err
}

func (s *script) move(ctx context.Context, from place, dir *inode, name string) error {
	delete(from.dir.entries, from.name)
	dir.entries[name] = from.inode
	return s.client.Rename(ctx, fsop.User{}, fsop.Rename{Dir: from.dir.ino, Name: from.name, NewDir: dir.ino, NewName: name})
}

func (s *script) edit(ctx context.Context, file *inode) (err error) {
	f := s.client.Open(file.ino)
	defer f.Close()
	resize := func(size int) { file.data = append(file.data, make([]byte, max(0, size-len(file.data)))...)[:size] }
	at := s.random.IntN(fileBytes)
	length := min(pick(s.random, 1, 100, 5000, 5000, fileBytes), fileBytes-at)
	switch s.random.IntN(10) {
	case 0:
		file.mode ^= 0o011
		_, err = f.SetAttr(ctx, fsop.User{}, fsop.SetAttr{Mode: new(file.mode &^ syscall.S_IFMT)})
	case 1:
		file.note = fmt.Sprint(s.names)
		err = s.client.SetXattr(ctx, fsop.User{}, fsop.SetXattr{Ino: file.ino, Xattr: fsop.Xattr{Name: xattrName, Value: []byte(file.note)}})
	case 2:
		size := pick(s.random, 0, fileStart+at)
		resize(max(0, size-fileStart))
		_, err = f.SetAttr(ctx, fsop.User{}, fsop.SetAttr{Size: new(uint64(size))})
	case 3:
		clear(file.data[min(at, len(file.data)):min(at+length, len(file.data))])
		_, err = f.Allocate(ctx, fsop.User{}, fsop.Allocate{Offset: uint64(fileStart + at), Length: uint64(length), Zero: true, KeepSize: true})
	default:
		resize(max(len(file.data), at+length))
		data := make([]byte, length)
		_, _ = rand.NewChaCha8([32]byte{byte(s.names), byte(s.names >> 8), byte(s.names >> 16)}).Read(data) // It cannot fail.
		copy(file.data[at:], data)
		_, err = f.Write(ctx, fsop.User{}, data, uint64(fileStart+at))
	}
	return err
}
