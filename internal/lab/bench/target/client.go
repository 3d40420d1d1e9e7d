package target

import (
	"io/fs"

	"github.com/shoal-fs/shoal/client"
)

// Client is the tree as a Go client sees it.
type Client struct{ FS *client.FS }

// Stat implements FS.
func (c Client) Stat(name string) (int64, error) {
	info, err := c.FS.Stat(name)
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// Lstat implements FS.
func (c Client) Lstat(name string) (fs.FileMode, error) {
	info, err := c.FS.Lstat(name)
	if err != nil {
		return 0, err
	}
	return info.Mode().Perm(), nil
}

// Chmod implements FS.
func (c Client) Chmod(name string, mode fs.FileMode) error { return c.FS.Chmod(name, mode) }

// Open implements FS.
func (c Client) Open(name string, flag int) (File, error) {
	file, err := c.FS.OpenFile(name, flag, 0o644)
	if err != nil {
		return nil, err
	}
	return clientFile{file}, nil
}

// Mkdir implements FS.
func (c Client) Mkdir(name string) error { return c.FS.Mkdir(name, 0o755) }

// Rename implements FS.
func (c Client) Rename(from, to string) error { return c.FS.Rename(from, to) }

// Truncate implements FS.
func (c Client) Truncate(name string, size int64) error { return c.FS.Truncate(name, size) }

// Remove implements FS.
func (c Client) Remove(name string) error { return c.FS.Remove(name) }

// List implements FS.
func (c Client) List(dir string) ([]Entry, error) { return entriesOf(c.FS.ReadDir(dir)) }

// Close gives up the client's leases, so that later writers do not wait for them to run out.
func (c Client) Close() error { return c.FS.Close() }

type clientFile struct{ *client.File }

func (clientFile) Lock(bool) error { return nil }

func (f clientFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f clientFile) ReadMapped(p []byte, offset int64) error {
	if n, err := f.ReadAt(p, offset); n < len(p) {
		return err
	}
	return nil
}
