package trees_test

import (
	"context"
	"fmt"
	"os"
	"path"
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

func TestTheFilesOfABusyTreeShareTheirFlushes(t *testing.T) {
	withShot(t, func(s studio) {
		const files, folders, request = 1000, 12, 500 * time.Millisecond
		name := func(i int) string { return fmt.Sprint("busy/", i%folders, "/", i) }
		for i := range files {
			s.must(s.tree.MkdirAll(path.Dir(name(i)), 0o755), s.tree.WriteFile(name(i), []byte("frame"), 0o644))
		}
		s.must(s.Admin().Flush(s.ctx, nil))
		s.Bucket.SetOptions(bucket.MemoryOptions{MinLatency: request, MaxLatency: request})

		writing, stop := context.WithCancel(s.ctx)
		var writer sync.WaitGroup
		defer writer.Wait()
		defer stop()
		writer.Go(func() {
			for random := ident.SeededRandom(1); writing.Err() == nil; {
				if file, err := s.tree.OpenFile(name(random.IntN(files)), os.O_WRONLY, 0); err == nil {
					_, _ = file.Write([]byte("F"))
					_ = file.Close()
				}
				time.Sleep(2 * time.Millisecond)
			}
		})
		time.Sleep(3 * time.Second)
		began := time.Now()
		if s.must(s.job(root).Clone(s.ctx, "/busy", "/copy")); time.Since(began) > 11*request {
			t.Errorf("the clone of %d files took %v", files, time.Since(began))
		}
	})
}
