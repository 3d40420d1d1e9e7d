package view

import (
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
)

type goClient struct{ *client.FS }

// Client returns the view of a Go client.
func Client(fsys *client.FS) FS { return goClient{fsys} }

// Of returns the view of a client that is connected already, as on a simulated network. Its calls end when ctx does.
func Of(ctx context.Context, connected *fsclient.Client) (FS, error) {
	fsys, err := client.Dial(fsclient.Provide(ctx, connected), client.Options{})
	if err != nil {
		return nil, err
	}
	return Client(fsys.WithContext(ctx)), nil
}

func (c goClient) Derive() (FS, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(context.Background())
	return goClient{c.WithContext(ctx)}, cancel
}

func (c goClient) Open(name string, flag int) (File, error) {
	file, err := c.OpenFile(name, flag, filePerm)
	if err != nil {
		return nil, err
	}
	return goFile{file}, nil
}

func (c goClient) Stat(name string) (Attr, error)       { return attrOf(c.FS.Stat(name)) }
func (c goClient) Chmod(name string, perm uint32) error { return c.FS.Chmod(name, fs.FileMode(perm)) }
func (c goClient) Mkdir(name string) error              { return c.FS.Mkdir(name, dirPerm) }
func (c goClient) Rmdir(name string) error              { return c.Remove(name + "/") }
func (c goClient) Unlink(name string) error             { return c.Remove(name) }

func (c goClient) List(dir string) (names []string, err error) {
	entries, err := c.ReadDir(dir)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

func attrOf(info fs.FileInfo, err error) (Attr, error) {
	if err != nil {
		return Attr{}, err
	}
	sys := info.Sys().(*client.Attr)
	return Attr{Ino: sys.Ino, Size: info.Size(), Perm: uint32(info.Mode().Perm()), Links: int(sys.Nlink)}, nil
}

type goFile struct{ *client.File }

func (f goFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if errors.Is(err, io.EOF) {
		return n, nil
	}
	return n, err
}

func (f goFile) WriteAt(p []byte, offset int64) error {
	return writeWhole(p, func() (int, error) { return f.File.WriteAt(p, offset) })
}

func (f goFile) Append(p []byte) error {
	return writeWhole(p, func() (int, error) { return f.Write(p) })
}

func (f goFile) Stat() (Attr, error) { return attrOf(f.File.Stat()) }
