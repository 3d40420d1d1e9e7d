package mount_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// forgetful is the kind of mount that has room for mostInodes.
const (
	forgetful  = "forgetful"
	mostInodes = 40
)

func needPruning(t *testing.T) {
	var system unix.Utsname
	var major, minor int
	must(t, unix.Uname(&system))
	if _, err := fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &major, &minor); err != nil || major*100+minor < 618 {
		t.Skip("it needs Linux 6.18")
	}
}

func TestAMountWithLittleMemoryHasTheKernelForgetIdleFiles(t *testing.T) {
	t.Parallel()
	needPruning(t)
	needCluster(t)
	dir, err := os.MkdirTemp(scratch, "mnt-")
	must(t, err)
	startChild(t, cluster, forgetful, dir, cluster.CredentialFile(creds.Client), nil)
	top, err := os.MkdirTemp(dir, "prune-")
	must(t, err)
	open, err := os.Create(filepath.Join(top, "open"))
	must(t, err)
	defer open.Close()
	for i := range 5 * mostInodes {
		must(t, os.WriteFile(filepath.Join(top, strconv.Itoa(i)), []byte{byte(i)}, 0o644))
	}
	f, snapshot := folder{t: t, root: top}, snapshotName()
	f.shoal("snapshot", "create", snapshot)
	defer f.shoal("snapshot", "delete", snapshot)
	for i := range 5 * mostInodes {
		must(t, unix.Stat(f.past(snapshot, strconv.Itoa(i)), new(unix.Stat_t)))
	}
	for began, text := time.Now(), make([]byte, 16); ; time.Sleep(50 * time.Millisecond) {
		n, err := unix.Getxattr(top, mount.KnownInodes, text)
		must(t, err)
		if known, _ := strconv.Atoi(string(text[:n])); known <= mostInodes {
			break
		} else if time.Since(began) > time.Minute {
			t.Fatalf("the kernel still knows %d inodes", known)
		}
	}
	if path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", open.Fd())); !strings.HasSuffix(path, "/open") {
		t.Errorf("the open file is now %q: %v", path, err)
	}
	for i := range 5 * mostInodes {
		if data, err := os.ReadFile(filepath.Join(top, strconv.Itoa(i))); len(data) != 1 || data[0] != byte(i) {
			t.Fatalf("file %d has %v: %v", i, data, err)
		}
	}
}
