package fakes3

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/btree"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

// An object is one file, named by its escaped key. The file holds the object's bytes and then a trailer:
// their 128-bit XXH3, which is the ETag; their CRC-32C; trailerMagic; and the mark of their storage class.
const (
	trailerMagic = "S3O"
	classMarks   = "\x01TIG" // in the order of bucket.Classes
	trailerBytes = 16 + 4 + 3 + 1
	uploadPrefix = "%upload-" // no key escapes to this
	maxNameBytes = 255
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	copyBuffers = sync.Pool{New: func() any { return new([512 << 10]byte) }}
)

// disk keeps objects in a folder. Nobody sees a new object before it is synced.
type disk struct {
	dir   *os.File
	index *btree.BTreeG[entry] // for listings; locks itself
	// A key's lock is held exclusively from the test of a condition until the change is synced.
	keyLocks [1024]sync.RWMutex
}

type entry struct {
	key    string
	size   int64
	stored int64 // in Unix seconds
}

// object is an open file with its trailer read.
type object struct {
	file  *os.File
	size  int64
	hash  [16]byte
	crc   [4]byte
	class bucket.Class
}

func (o *object) etag() string { return `"` + hex.EncodeToString(o.hash[:]) + `"` }

func openDisk(path string) (*disk, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	d := &disk{dir: dir, index: btree.NewBTreeG(func(a, b entry) bool { return a.key < b.key })}
	if err := d.load(); err != nil {
		dir.Close()
		return nil, err
	}
	return d, nil
}

func (d *disk) load() error {
	if err := unix.Flock(int(d.dir.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("another object store is using %s: %w", d.dir.Name(), err)
	}
	files, err := d.dir.ReadDir(-1)
	if err != nil {
		return err
	}
	for _, file := range files {
		path := filepath.Join(d.dir.Name(), file.Name())
		if strings.HasPrefix(file.Name(), uploadPrefix) {
			if err := os.Remove(path); err != nil {
				return err
			}
			continue
		}
		info, err := file.Info()
		if err != nil {
			return err
		}
		key, err := url.PathUnescape(file.Name())
		if err != nil || !info.Mode().IsRegular() {
			return fmt.Errorf("%s is not an object of this store: move it away", path)
		}
		d.index.Set(entry{key, max(info.Size()-trailerBytes, 0), info.ModTime().Unix()})
	}
	return d.dir.Sync() // a killed store may have renamed without syncing
}

func validKey(key string) bool {
	return key != "" && key != "." && key != ".." && len(url.PathEscape(key)) <= maxNameBytes
}

func (d *disk) path(key string) string { return filepath.Join(d.dir.Name(), url.PathEscape(key)) }

func (d *disk) keyLock(key string) *sync.RWMutex {
	return &d.keyLocks[xxh3.HashString(key)%uint64(len(d.keyLocks))]
}

// open returns the object, whose file the caller closes.
func (d *disk) open(key string) (*object, error) {
	lock := d.keyLock(key)
	lock.RLock()
	defer lock.RUnlock()
	return d.openLocked(key)
}

func (d *disk) openLocked(key string) (*object, error) {
	file, err := os.Open(d.path(key))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errNoSuchKey
	} else if err != nil {
		return nil, err
	}
	var trailer [trailerBytes]byte
	size, err := file.Seek(-trailerBytes, io.SeekEnd)
	if err == nil {
		_, err = io.ReadFull(file, trailer[:])
	}
	class := strings.IndexByte(classMarks, trailer[23])
	if err != nil || string(trailer[20:23]) != trailerMagic || class < 0 {
		file.Close()
		return nil, errors.Join(fmt.Errorf("%s is damaged, or of an unknown format version", file.Name()), err)
	}
	return &object{file: file, size: size, hash: [16]byte(trailer[:16]), crc: [4]byte(trailer[16:20]), class: bucket.Classes[class]}, nil
}

// receive syncs body to a file that no key names yet. The caller then commits or discards it.
func (d *disk) receive(body io.Reader, class bucket.Class) (*object, error) {
	file, err := os.CreateTemp(d.dir.Name(), uploadPrefix)
	if err != nil {
		return nil, err
	}
	upload := &object{file: file, class: class}
	if err := errors.Join(upload.fill(body), file.Close()); err != nil {
		return nil, errors.Join(err, upload.discard())
	}
	return upload, nil
}

func (o *object) fill(body io.Reader) (err error) {
	buffer := copyBuffers.Get().(*[512 << 10]byte)
	defer copyBuffers.Put(buffer)
	hash, crc := xxh3.New(), crc32.New(castagnoli)
	if o.size, err = io.CopyBuffer(io.MultiWriter(hash, crc, o.file), body, buffer[:]); err != nil {
		return err
	}
	o.hash = hash.Sum128().Bytes()
	binary.BigEndian.PutUint32(o.crc[:], crc.Sum32())
	if _, err := o.file.Write(slices.Concat(o.hash[:], o.crc[:], []byte(trailerMagic), []byte{classMarks[slices.Index(bucket.Classes, o.class)]})); err != nil {
		return err
	}
	return o.file.Sync()
}

func (o *object) discard() error { return os.Remove(o.file.Name()) }

// condition is a PUT's If-None-Match: * and If-Match.
type condition struct {
	absent bool
	match  string
}

// commit gives the upload its key if the condition holds, and otherwise discards it.
func (d *disk) commit(key string, upload *object, only condition) error {
	lock := d.keyLock(key)
	lock.Lock()
	defer lock.Unlock()
	err := d.test(key, only)
	if err == nil {
		err = os.Rename(upload.file.Name(), d.path(key))
	}
	if err != nil {
		return errors.Join(err, upload.discard())
	}
	d.index.Set(entry{key, upload.size, time.Now().Unix()})
	return d.dir.Sync()
}

// test needs the key's lock.
func (d *disk) test(key string, only condition) error {
	if _, exists := d.index.Get(entry{key: key}); exists && only.absent {
		return errPrecondition
	}
	if only.match == "" {
		return nil
	}
	current, err := d.openLocked(key)
	if err != nil {
		return err
	}
	defer current.file.Close()
	if strings.Trim(current.etag(), `"`) != strings.Trim(only.match, `"`) {
		return errPrecondition
	}
	return nil
}

func (d *disk) remove(keys []string) error {
	for _, key := range keys {
		if err := d.unlink(key); err != nil {
			return err
		}
	}
	return d.dir.Sync()
}

func (d *disk) unlink(key string) error {
	lock := d.keyLock(key)
	lock.Lock()
	defer lock.Unlock()
	if _, exists := d.index.Get(entry{key: key}); !exists {
		return nil
	}
	if err := os.Remove(d.path(key)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.index.Delete(entry{key: key})
	return nil
}

// list returns up to limit entries under prefix that sort after the given key.
func (d *disk) list(prefix, after string, limit int) (page []entry, more bool) {
	d.index.Ascend(entry{key: max(prefix, after+"\x00")}, func(e entry) bool {
		if !strings.HasPrefix(e.key, prefix) {
			return false
		}
		if more = len(page) == limit; !more {
			page = append(page, e)
		}
		return !more
	})
	return page, more
}
