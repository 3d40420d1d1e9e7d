package namespace

import (
	"fmt"
	"syscall"

	"github.com/tinylib/msgp/msgp"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Map is a shard's keys at one moment. Its errors pass through this package unchanged.
type Map interface {
	// Get returns nil if the key is absent.
	Get(key string) ([]byte, error)
	// Scan visits from <= key < to in order, until fn returns false.
	Scan(from, to string, fn func(key string, value []byte) bool) error
}

// Holds counts, for each key, the intents that hold it back.
type Holds map[fsop.Key]int

// HeldError means that an intent holds back something that the request needs. Try again once it is resolved.
type HeldError struct{ Key fsop.Key }

func (e *HeldError) Error() string {
	return fmt.Sprintf("inode %d is part of an unfinished transaction", e.Key.Ino)
}

// View answers reads. Refusals are bare errnos.
type View struct {
	Map   Map
	Holds Holds
	// Settled, if set, fails for a key whose value in Map may be outdated already.
	Settled func(fsop.Key) error
	// SalvagedAt is as in Summary. No inode shows a lower version, since a client may know one from a lost record.
	SalvagedAt ident.Pos
	// LastMark is as in Summary. A view in which it is zero finds no past chunk to flush or to locate.
	LastMark ident.Pos

	past bool // It is set in a Snapshot.
	// Together, if set, makes some reads so that all the metadata which they lack is loaded at once.
	Together func(count int, read func(i int) error) error
}

// preload makes reads whose results are not needed yet. One by one, each could cost a request to the bucket and a fresh start.
func (v View) preload(count int, read func(i int) error) error {
	if v.Together == nil {
		return nil
	}
	return v.Together(count, read)
}

func (v View) unheld(keys ...fsop.Key) error {
	for _, k := range keys {
		if v.Holds[k] > 0 {
			return &HeldError{Key: k}
		}
		if v.Settled != nil {
			if err := v.Settled(k); err != nil {
				return err
			}
		}
	}
	return nil
}

// stored is the pointer to a type that has a stored form.
type stored[T any] interface {
	*T
	msgp.Unmarshaler
}

func decode[T any, P stored[T]](key string, raw []byte) (T, error) {
	var value T
	if _, err := P(&value).UnmarshalMsg(raw); err != nil {
		return value, unreadable(key, err)
	}
	return value, nil
}

func unreadable(key string, cause error) error {
	return wire.Errorf(wire.Corrupt, "the value of key %x cannot be read: %v", key, cause)
}

// get returns the zero value if the key is absent.
func get[T any, P stored[T], K ~string](m Map, key K) (value T, found bool, err error) {
	raw, err := m.Get(string(key))
	if raw == nil || err != nil {
		return value, false, err
	}
	value, err = decode[T, P](string(key), raw)
	return value, true, err
}

// each visits the values with from <= key < to, until fn returns false.
func each[T any, P stored[T], K ~string](m Map, from, to K, fn func(key string, value T) bool) error {
	var damage error
	err := m.Scan(string(from), string(to), func(key string, raw []byte) bool {
		var value T
		value, damage = decode[T, P](key, raw)
		return damage == nil && fn(key, value)
	})
	if err != nil {
		return err
	}
	return damage
}

// inode reads an inode once no intent holds back the given aspect of it.
func (v View) inode(aspect fsop.Key) (inode, error) {
	if err := v.unheld(aspect); err != nil {
		return inode{}, err
	}
	node, found, err := getInode(v.Map, aspect.Ino)
	if err == nil && (!found || v.past && node.Nlink == 0) {
		err = syscall.ESTALE
	}
	if v.past {
		node.Writer, node.Unsaved = 0, false
	}
	node.unraised = node.DataVersion
	node.Version, node.DataVersion = max(node.Version, v.SalvagedAt), max(node.DataVersion, v.SalvagedAt)
	if node.IsImmutable() {
		node.ImmutableAt = max(node.ImmutableAt, v.SalvagedAt)
	}
	return node, err
}

// Attr returns an inode's attributes.
func (v View) Attr(ino ident.Ino) (fsop.Attr, error) {
	node, err := v.inode(fsop.AttrKey(ino))
	return node.Attr, err
}

// Inode returns an inode with the first page of its chunks.
func (v View) Inode(ino ident.Ino) (*fsop.Inode, error) {
	node, err := v.inode(fsop.AttrKey(ino))
	if err != nil {
		return nil, err
	}
	chunks, err := v.Chunks(&node.Attr, 0)
	return &fsop.Inode{Attr: node.Attr, Target: node.Target, Chunks: chunks, Original: node.Original}, err
}

// Chunks returns one page of a file's chunks.
func (v View) Chunks(file *fsop.Attr, page uint64) ([]fsop.ChunkRef, error) {
	return v.chunksFrom(file, page, (page+1)*fsop.ChunksPerPage)
}

// ChunksOnward returns as many chunks as a page can have, from the start of one.
func (v View) ChunksOnward(file *fsop.Attr, page uint64) ([]fsop.ChunkRef, error) {
	return v.chunksFrom(file, page, chunksIn(file.Size))
}

func (v View) chunksFrom(file *fsop.Attr, page, end uint64) (refs []fsop.ChunkRef, err error) {
	if file.Allocated == 0 || page > fsop.MaxFileSize/chunk.Size/fsop.ChunksPerPage {
		return nil, nil
	}
	left, err := v.leftovers(file.Ino)
	if err != nil {
		return nil, err
	}
	first, end := page*fsop.ChunksPerPage, min(end, chunksIn(file.Size))
	add := func(index uint64, c chunkState) bool {
		refs = append(refs, fsop.ChunkRef{Index: index, Version: c.Version, Length: c.Length, Fresh: c.Base == chunk.Location{} && c.Layers == 0 && !v.past})
		return len(refs) < fsop.ChunksPerPage
	}
	if err = v.eachChunk(file.Ino, first, min(end, left.First), add); err == nil && len(refs) < fsop.ChunksPerPage {
		err = v.eachChunk(file.Ino, max(first, left.End), end, add)
	}
	return refs, err
}

func chunksIn(size uint64) uint64 { return (size + chunk.Size - 1) / chunk.Size }

// eachChunk visits the chunks with first <= index < end.
func (v View) eachChunk(ino ident.Ino, first, end uint64, fn func(index uint64, c chunkState) bool) error {
	switch {
	case end <= first:
		return nil
	case end == first+1: // most files; a Get skips the runs that a Scan would read
		c, found, err := get[chunkState](v.Map, chunkKey(ino, first))
		if found && err == nil {
			fn(first, c)
		}
		return err
	}
	return each(v.Map, chunkKey(ino, first), chunkKey(ino, end), func(key string, c chunkState) bool {
		return fn(number(key, 1), c)
	})
}

// Lookup returns what a name stands for. Of the directory's attributes, only those of fsop.KindAccess are settled.
func (v View) Lookup(dir ident.Ino, name string) (fsop.Attr, fsop.Entry, error) {
	parent, err := v.inode(fsop.AccessKey(dir))
	switch {
	case err != nil:
	case !parent.IsDir():
		err = syscall.ENOTDIR
	case len(name) > fsop.MaxName:
		err = syscall.ENAMETOOLONG
	default:
		err = v.unheld(fsop.NameKey(dir, name))
	}
	if err != nil {
		return fsop.Attr{}, fsop.Entry{}, err
	}
	entry, _, err := get[fsop.Entry](v.Map, entryKey(dir, name))
	return parent.Attr, entry, err
}

// List returns about limit entries with a cookie above after. Names that share a cookie are never split across pages.
func (v View) List(dir ident.Ino, after fsop.Cookie, limit int) (*fsop.ListReply, error) {
	attr, err := v.Attr(dir) // an intent on any entry holds the attributes too
	if err != nil {
		return nil, err
	}
	if !attr.IsDir() {
		return nil, syscall.ENOTDIR
	}
	page := &fsop.ListReply{Dir: attr}
	var last uint64
	from, to := key(classEntry, uint64(dir), min(uint64(after), 1<<63)+1), key(classEntry, uint64(dir)+1)
	return page, each(v.Map, from, to, func(key string, entry fsop.Entry) bool {
		if page.More = len(page.Entries) >= limit && number(key, 1) != last; page.More {
			return false
		}
		last = number(key, 1)
		page.Entries = append(page.Entries, fsop.DirEntry{Name: entryName(key), Entry: entry})
		return true
	})
}

// Summary returns the shard's counts.
func (v View) Summary() (Summary, error) {
	summary, _, err := get[Summary](v.Map, key(classSummary))
	return summary, err
}

// Entry returns the summary as the state has it.
func (s *Summary) Entry() (string, []byte) { return key(classSummary), encode(s) }
