package mount_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/creds"
	"github.com/shoal-fs/shoal/internal/fsclient"
	"github.com/shoal-fs/shoal/internal/ident"
)

// The test waits for a purge, so it takes over two minutes.
func TestFilesThatTheKernelHoldsWithoutARequestOutliveTheirNames(t *testing.T) {
	needPruning(t)
	a, b := twoMounts(t)
	must(t, unix.Mkfifo(b.path("queue"), 0o600))
	queue := b.open("queue", os.O_RDWR)
	a.write("config", "old")
	a.write("cached", "old")
	config, cached := b.open("config", unix.O_PATH), ident.Ino(b.stat("cached").Ino)
	must(t, errors.Join(os.Remove(b.path("queue")), os.Remove(a.path("config"))))
	time.Sleep(15 * time.Second) // so that the others are due first
	must(t, os.Remove(a.path("cached")))

	credential, err := creds.Load(cluster.CredentialFile(creds.Client))
	must(t, err)
	watcher, err := fsclient.Dial(t.Context(), fsclient.Options{Addrs: cluster.Addrs(), Credential: credential})
	must(t, err)
	defer watcher.Close()
	for began := time.Now(); !errors.Is(err, unix.ESTALE); _, _, err = watcher.Stat(t.Context(), cached) {
		if time.Sleep(time.Second); time.Since(began) > 10*time.Minute {
			t.Fatal("a file that the kernel has only cached is never purged")
		}
	}

	_, err = queue.Stat()
	must(t, err)
	got, err := os.ReadFile(fmt.Sprint("/proc/self/fd/", config.Fd()))
	must(t, err)
	wantEqual(t, "the held file", string(got), "old")
}
