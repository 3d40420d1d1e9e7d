package mount_test

import (
	"fmt"
	"os"
	"testing"
)

func TestOnlyStreamsPassByThePageCache(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root's mounts read ahead far enough to tell large reads from small")
	}
	const files, size = 6, 3 << 20
	a, b := twoMounts(t)
	a.mkdirs("frames", "textures")
	// read reports whether the file was read through the page cache.
	read := func(name string, version uint64, piece int) bool {
		file, want := b.open(name, os.O_RDONLY), string(versionBytes(version, piece))
		defer file.Close()
		for offset := 0; offset < size; offset += piece {
			wantEqual(t, "whether the bytes are right", readAt(t, file, int64(offset), piece) == want, true)
		}
		return isCached(t, file)
	}
	var streamed string
	for i := range uint64(files) {
		frame, texture := fmt.Sprint("frames/", i), fmt.Sprint("textures/", i)
		a.write(frame, string(versionBytes(0, size)))
		a.write(texture, string(versionBytes(i, size)))
		if !read(frame, 0, 1<<20) {
			streamed = frame
		}
		wantEqual(t, "whether a file that is read in small pieces is cached", read(texture, i, 16<<10), true)
	}
	wantEqual(t, "whether any frame was streamed", streamed != "", true)
	wantEqual(t, "whether a frame that is read again is cached", read(streamed, 0, 1<<20), true)
}
