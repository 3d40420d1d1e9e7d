package fsclient_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// write changes the file, and the test's copy of it.
func (f *freshFile) write(offset, length int) {
	f.data = append(f.data, make([]byte, max(0, offset+length-len(f.data)))...)
	pattern.Stream(len(f.data)+int(f.data[offset])).Fill(f.data[offset:][:length], 1)
	_, err := f.writer.Write(f.t.Context(), fsop.User{}, f.data[offset:][:length], uint64(offset))
	f.check(err)
}

// changingReader returns a new client's opening of the file, which has changed too often to be leased.
func (f *freshFile) changingReader() (*fsclient.Client, *fsclient.File) {
	c := f.newClient()
	for range 10 {
		_, _, err := c.Contents(f.t.Context(), f.writer.Ino())
		f.check(err)
		f.write(len(f.data), 100)
	}
	if _, held, err := c.Contents(f.t.Context(), f.writer.Ino()); err != nil || held != (fsclient.Lease{}) {
		f.t.Fatalf("the file is still leased, or cannot be read: %v", err)
	}
	return c, c.Open(f.writer.Ino())
}

func (f *freshFile) readLatest(file *fsclient.File, offset, length int) {
	got := make([]byte, length)
	count, err := file.Read(f.t.Context(), got, uint64(offset))
	if f.check(err); !bytes.Equal(got[:count], f.data[offset:min(offset+length, len(f.data))]) {
		f.t.Fatalf("%d bytes at %d are wrong", length, offset)
	}
}

func TestAStreamBesideAppendsFetchesItsOldChunksAheadAndOnce(t *testing.T) {
	withFreshFile(t, func(t *testing.T, f *freshFile) {
		const piece = 64 << 10
		c, file := f.changingReader()
		for offset := 0; offset < len(f.data); offset += piece {
			f.write(len(f.data), 100)
			time.Sleep(20 * time.Millisecond)
			f.readLatest(file, offset, piece)
			if fetched := c.Stats().FetchedBytes; offset == chunk.Size/2 && fetched < chunk.Size*3/4 || fetched > chunk.Size {
				t.Fatalf("%d bytes have been fetched for a reader at %d", fetched, offset)
			}
		}
	})
}

func TestAStreamWithoutALeaseSeesEachOverwriteOfWhatItHasFetchedAhead(t *testing.T) {
	const piece = 100_000
	for _, at := range []int{20 * piece, chunk.Size - 1, chunk.Size} {
		withFreshFile(t, func(_ *testing.T, f *freshFile) {
			f.write(len(f.data), chunk.Size)
			_, file := f.changingReader()
			for offset := 0; offset < len(f.data); offset += piece {
				f.write(len(f.data), 100)
				if offset+piece > at {
					f.write(max(at, offset), 10)
				}
				time.Sleep(20 * time.Millisecond)
				f.readLatest(file, offset, piece)
			}
		})
	}
}
