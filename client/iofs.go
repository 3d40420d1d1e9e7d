package client

import "io/fs"

// FS returns the tree as an [fs.FS] that also implements [fs.StatFS], [fs.ReadFileFS], [fs.ReadDirFS] and
// [fs.ReadLinkFS]. It takes only names that pass [fs.ValidPath].
func (f *FS) FS() fs.FS { return ioFS{f} }

type ioFS struct{ fsys *FS }

func ifValid[T any](op, name string, call func(string) (T, error)) (T, error) {
	if !fs.ValidPath(name) {
		return *new(T), &fs.PathError{Op: op, Path: name, Err: fs.ErrInvalid}
	}
	return call(name)
}

func (a ioFS) Open(name string) (fs.File, error) {
	file, err := ifValid("open", name, a.fsys.Open)
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (a ioFS) Stat(name string) (fs.FileInfo, error)  { return ifValid("stat", name, a.fsys.Stat) }
func (a ioFS) Lstat(name string) (fs.FileInfo, error) { return ifValid("lstat", name, a.fsys.Lstat) }
func (a ioFS) ReadFile(name string) ([]byte, error)   { return ifValid("open", name, a.fsys.ReadFile) }
func (a ioFS) ReadLink(name string) (string, error) {
	return ifValid("readlink", name, a.fsys.Readlink)
}

func (a ioFS) ReadDir(name string) ([]fs.DirEntry, error) {
	return ifValid("open", name, a.fsys.ReadDir)
}
