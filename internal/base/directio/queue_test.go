package directio

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
)

// A file that has just been written has dirty pages, for which the kernel refuses a batched read. So both ways are taken.
func TestMoreReadsThanFitAllGetTheirOwnBytes(t *testing.T) {
	const size = 300*PageSize + 100
	content, path := make([]byte, size), filepath.Join(t.TempDir(), "file")
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, direct := range []bool{true, false} {
		file, err := Open(path, direct)
		if err != nil {
			t.Fatal(err)
		}
		var q Queue
		var reading sync.WaitGroup
		for n := range 8 * depth {
			if n == 7*depth {
				q.Close()
			}
			into, offset := make([]byte, PageSize<<(n%3)), n*7%(size/PageSize+2)*PageSize
			reading.Add(1)
			file.Hold()
			q.Start(file, into, int64(offset), func(got int, err error) {
				defer reading.Done()
				if want := content[min(offset, size):min(offset+len(into), size)]; err != nil || !bytes.Equal(into[:got], want) {
					t.Errorf("at %d there were %d bytes, not the %d written, and the error %v", offset, got, len(want), err)
				}
			})
		}
		file.Release()
		if reading.Wait(); file.file.Close() == nil {
			t.Error("the file outlasted its last read")
		}
	}
}

func TestPagesCoverARange(t *testing.T) {
	if offset, length := Pages(PageSize-1, 2*PageSize+1); offset != 0 || length != 3*PageSize {
		t.Errorf("got %d bytes at %d", length, offset)
	}
}
