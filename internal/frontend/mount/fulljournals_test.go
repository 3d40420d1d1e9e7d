package mount_test

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// The kernel holds a folder's lock while a create or a rename in it waits for room, and a listing needs that lock.
func TestReadsGoOnBesideChangesThatWaitForRoom(t *testing.T) {
	knownbug.OnRequest(t, "V209")
	f := startFarm(t)
	var jobs sync.WaitGroup
	defer jobs.Wait()
	f.a.mkdirs("created", "from", "to", "apart")
	for _, dir := range []string{"created", "from", "to", "apart"} {
		f.a.write(dir+"/known", "x")
		f.b.write(dir+"/other", "x")
	}
	f.a.write("from/moved", "x")
	f.a.write("written", "x")
	var full atomic.Bool
	var lastWrite atomic.Int64
	piece := make([]byte, 15<<10)
	var logs []*os.File
	for i := range 200 {
		f.a.write(fmt.Sprint("log", i), "")
		logs = append(logs, f.a.open(fmt.Sprint("log", i), os.O_WRONLY))
	}
	written := f.a.open("written", os.O_WRONLY)
	f.fault(devcluster.Cut, "bucket")
	defer f.fault(devcluster.Heal, "bucket")
	defer full.Store(true)
	for _, log := range logs {
		jobs.Go(func() {
			for !full.Load() {
				_, _ = log.Write(piece)
				lastWrite.Store(time.Now().UnixNano())
			}
		})
	}
	for lastWrite.Store(time.Now().UnixNano()); time.Since(time.Unix(0, lastWrite.Load())) < 3*time.Second; {
		time.Sleep(100 * time.Millisecond)
	}
	jobs.Go(func() { _ = os.WriteFile(f.a.path("created/new"), nil, 0o644) })
	jobs.Go(func() { _ = f.a.rename("from/moved", "to/moved") })
	jobs.Go(func() { _, _ = written.Write(piece) })
	time.Sleep(2 * time.Second)

	var looks sync.WaitGroup
	defer looks.Wait()
	look := func(what string, call func() error) {
		ended := make(chan error, 1)
		jobs.Go(func() { ended <- call() })
		looks.Go(func() {
			select {
			case err := <-ended:
				if err != nil {
					t.Errorf("%s: %v", what, err)
				}
			case <-time.After(5 * time.Second):
				t.Errorf("%s waits", what)
			}
		})
	}
	for worker, tree := range map[string]folder{"the same": f.a, "another": f.b} {
		read := func(name string) {
			look(fmt.Sprintf("reading %s on %s mount", name, worker), func() error { _, err := os.ReadFile(tree.path(name)); return err })
		}
		read("written")
		for _, dir := range []string{"created", "from", "to", "apart"} {
			read(dir + "/known")
			read(dir + "/other")
			look(fmt.Sprintf("listing %s on %s mount", dir, worker), func() error { _, err := os.ReadDir(tree.path(dir)); return err })
		}
	}
}
