package fsclient_test

import (
	"bytes"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// freshFile is a file that has been written and not flushed.
type freshFile struct {
	t       *testing.T
	cluster *simcluster.Cluster
	writer  *fsclient.File
	data    []byte
	readers int
	zone    ident.Zone // of the next reader
}

func withFreshFile(t *testing.T, test func(*testing.T, *freshFile)) {
	synctest.Test(t, func(t *testing.T) {
		f := &freshFile{t: t, zone: "a", data: make([]byte, 5<<20+1)}
		var err error
		f.cluster, err = simcluster.Up(t.Context(), simcluster.Options{Seed: 1, Shards: 1, CacheBytes: 32 << 20})
		f.check(err)
		defer f.cluster.Close()
		c, err := f.cluster.Client(t.Context(), "writer", "a")
		f.check(err)
		attr, err := c.Create(t.Context(), fsop.User{}, fsop.Create{Dir: ident.Root, Name: "frame", Mode: syscall.S_IFREG | 0o644})
		f.check(err)
		f.writer = c.Open(attr.Ino)
		pattern.Stream(1).Fill(f.data, 0)
		_, err = f.writer.Write(t.Context(), fsop.User{}, f.data, 0)
		f.check(err)
		test(t, f)
	})
}

func (f *freshFile) check(err error) {
	if f.t.Helper(); err != nil {
		f.t.Fatal(err)
	}
}

// reader returns a new client that has looked at the file.
func (f *freshFile) reader() (*fsclient.Client, *fsop.Inode) { return f.look(f.newClient()) }

func (f *freshFile) newClient() *fsclient.Client {
	f.readers++
	c, err := f.cluster.Client(f.t.Context(), fmt.Sprint("reader", f.readers), f.zone)
	f.check(err)
	return c
}

func (f *freshFile) look(c *fsclient.Client) (*fsclient.Client, *fsop.Inode) {
	inode, _, err := c.Stat(f.t.Context(), f.writer.Ino())
	f.check(err)
	return c, &inode
}

// readAll returns how many bytes came straight from the owner.
func (f *freshFile) readAll(c *fsclient.Client, inode *fsop.Inode) int {
	got := make([]byte, len(f.data))
	_, err := c.Open(inode.Ino).ReadVersion(f.t.Context(), inode, got, 0)
	if f.check(err); !bytes.Equal(got, f.data) {
		f.t.Error("the bytes are wrong")
	}
	return int(c.Stats().FreshBytes)
}

// firstReaders is as in package shard.
const firstReaders = 8

func TestOnlyTheFirstReadersOfANewFileGoToItsOwner(t *testing.T) {
	withFreshFile(t, func(t *testing.T, f *freshFile) {
		for i, want := range append(slices.Repeat([]int{len(f.data)}, firstReaders), 0, 0) {
			if got := f.readAll(f.reader()); got != want {
				t.Errorf("reader %d got %d bytes from the owner, not %d", i, got, want)
			}
		}
	})
}

func TestAListingNeitherCostsNorTakesAFirstReadersPlace(t *testing.T) {
	withFreshFile(t, func(t *testing.T, f *freshFile) {
		time.Sleep(10 * time.Second) // until the file is leased again
		lister := func() *fsclient.Client {
			c := f.newClient()
			_, err := c.List(t.Context(), ident.Root, 0, true)
			f.check(err)
			return c
		}
		for range firstReaders + 1 {
			lister()
		}
		for i := range firstReaders {
			if got := f.readAll(f.look(lister())); got != len(f.data) {
				t.Errorf("reader %d got %d bytes from the owner after a listing", i, got)
			}
		}
		late := lister()
		before := late.Stats().Requests
		if got := f.readAll(f.look(late)); got != 0 || late.Stats().Requests != before {
			t.Errorf("a later reader got %d bytes from the owner, and asked %d times for the inode", got, late.Stats().Requests-before)
		}
	})
}

func (f *freshFile) readPiece(file *fsclient.File, inode *fsop.Inode, offset, length int) {
	got := make([]byte, min(length, len(f.data)-offset))
	_, err := file.ReadVersion(f.t.Context(), inode, got, uint64(offset))
	if f.check(err); !bytes.Equal(got, f.data[offset:][:len(got)]) {
		f.t.Errorf("the bytes at %d are wrong", offset)
	}
}

func TestAFirstReadersSmallReadsInOrderGoPastTheCaches(t *testing.T) {
	for _, piece := range []int{4 << 10, 10_001, 32 << 10} {
		withFreshFile(t, func(t *testing.T, f *freshFile) {
			c, inode := f.reader()
			file := c.Open(inode.Ino)
			for offset := 0; offset < len(f.data); offset += piece {
				f.readPiece(file, inode, offset, piece)
			}
			if got := c.Stats(); got.FreshBytes != inode.Size || got.FetchedBytes != inode.Size {
				t.Errorf("reads of %d bytes fetched %d of %d, and %d from the log", piece, got.FetchedBytes, inode.Size, got.FreshBytes)
			} else if windows := inode.Size/fsop.MaxIO + 1; got.Fetches > windows+6 {
				t.Errorf("reads of %d bytes took %d fetches for %d windows", piece, got.Fetches, windows)
			}
		})
	}
}

func TestAFirstReadersTilesFetchOnlyThemselvesFromTheCaches(t *testing.T) {
	withFreshFile(t, func(t *testing.T, f *freshFile) {
		const header, tile = 4 << 10, 8 << 10
		c, inode := f.reader()
		file, offsets := c.Open(inode.Ino), []int{1 << 20, 1<<20 + tile, 1<<20 + 2*tile, 4 << 20, 64 << 10}
		f.readPiece(file, inode, 0, header)
		for _, offset := range offsets {
			f.readPiece(file, inode, offset, tile)
		}
		if got := c.Stats(); got.FreshBytes != header || int(got.FetchedBytes) != header+len(offsets)*tile {
			t.Errorf("%d bytes were fetched, and %d from the log", got.FetchedBytes, got.FreshBytes)
		}
	})
}

func TestAFirstReaderTurnsToTheCachesAfterAFlush(t *testing.T) {
	withFreshFile(t, func(t *testing.T, f *freshFile) {
		c, inode := f.reader()
		f.check(f.cluster.Admin().Flush(t.Context(), nil))
		if got := f.readAll(c, inode); got != 0 {
			t.Errorf("the owner served %d bytes of a flushed file", got)
		}
	})
}

func TestAFirstReaderGetsNoNewBytesUnderAnOldName(t *testing.T) {
	withFreshFile(t, func(t *testing.T, f *freshFile) {
		c, inode := f.reader()
		_, err := f.writer.Write(t.Context(), fsop.User{}, []byte("new"), 0)
		f.check(err)
		if _, err := c.Open(inode.Ino).ReadVersion(t.Context(), inode, make([]byte, 1<<20), 0); !wire.Is(err, wire.Stale) {
			t.Errorf("reading a version that is gone gave %v", err)
		}
	})
}

func TestAnExpectedStreamIsFetchedOnceAndNotKept(t *testing.T) {
	withFreshFile(t, func(t *testing.T, f *freshFile) {
		c, inode := f.reader()
		file, got := c.Open(inode.Ino), make([]byte, len(f.data))
		file.ExpectStream(t.Context())
		_, err := file.Read(t.Context(), got, 0)
		f.check(err)
		first := c.Stats().FetchedBytes
		f.readAll(c, inode)
		if size, all := inode.Size, c.Stats().FetchedBytes; !bytes.Equal(got, f.data) || first != size || all != 2*size {
			t.Errorf("%d and then %d bytes were fetched for %d, or wrong ones", first, all-first, size)
		}
	})
}

func (f *freshFile) overwriteAndPunch() {
	for i, size := range []int{900 << 10, 100 << 10, 7, 1} {
		offset := 1000 + i*i<<10
		pattern.Stream(2).Fill(f.data[offset:offset+size], int64(i))
		_, err := f.writer.Write(f.t.Context(), fsop.User{}, f.data[offset:offset+size], uint64(offset))
		f.check(err)
	}
	for _, offset := range []int{0, 1<<20 - 50, 2<<20 - 100, 3<<20 + 9} {
		clear(f.data[offset:][:100])
		_, err := f.writer.Allocate(f.t.Context(), fsop.User{}, fsop.Allocate{Offset: uint64(offset), Length: 100, Zero: true})
		f.check(err)
	}
}

func TestAFirstReaderGetsOverwritesAndHolesInPlace(t *testing.T) {
	withFreshFile(t, func(t *testing.T, f *freshFile) {
		f.overwriteAndPunch()
		if got := f.readAll(f.reader()); got != len(f.data) {
			t.Errorf("%d bytes came from the owner", got)
		}
	})
}
