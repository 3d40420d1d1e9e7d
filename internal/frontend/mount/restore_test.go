package mount_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// The umount of util-linux 2.38 begins with a stat of the folder.
func TestTheFolderOfAMountThatOutlivesARestoreCanBeLookedAt(t *testing.T) {
	knownbug.OnRequest(t, "O61")
	ctx, c, a, shoal := ownCluster(t)
	store, err := c.Bucket(ctx)
	must(t, err)
	start := func() {
		_, err := devcluster.Up(ctx, devcluster.Options{Dir: c.Dir(), Binary: program, Nodes: 3, DieWithCaller: true})
		must(t, err)
	}
	shoal("stop")
	objects, _, err := store.List(ctx, "", "")
	must(t, err)
	backup := map[string][]byte{}
	for _, object := range objects {
		backup[object.Key], _, err = store.Get(ctx, object.Key, bucket.Range{})
		must(t, err)
	}
	start()
	a.write("undone", "")
	shoal("stop")
	for key, object := range backup {
		_, err = store.Put(ctx, key, object, bucket.Always)
		must(t, err)
	}
	journals, _ := filepath.Glob(filepath.Join(c.Dir(), "nodes", "*"))
	for _, journal := range journals {
		must(t, os.RemoveAll(journal))
	}
	start()
	time.Sleep(5 * time.Second) // for the leases

	timeout, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	if _ = exec.CommandContext(timeout, "stat", a.root).Run(); timeout.Err() != nil {
		t.Error("stat of the folder neither succeeds nor fails")
	}
}
