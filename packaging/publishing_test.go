package packaging_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// withPublishing returns a gateway's machine and mount, and a worker's view of the folder "published".
func withPublishing(t *testing.T) (_ *machine, mount string, published folder) {
	cluster := devtest.Start(t, devcluster.Options{Mounts: 2})
	administer(t, cluster, "mkdir -m 777 published; shoal immutable published --when-read-only")
	return newMachine(t, strings.NewReplacer()), cluster.Mounts()[1], folder(cluster.Mounts()[0] + "/published")
}

// beginCopy makes a read-only file in the folder "published", and leaves it open.
func (c *nfsConn) beginCopy(t *testing.T, name string) (finish func() error) {
	const opClose, write, create, guarded, mode = 4, 2, 1, 1, 1 << 1
	opened, err := c.at("published", opOpen, 0, write, 0, c.client, rand.Text(), create, guarded, 2, 0, mode, string(xdr(0o444)), 0, name)
	must(t, err)
	confirmed, err := c.at("published/"+name, opConfirmOpen, opened[:16], 1)
	must(t, err)
	return func() error {
		_, err := c.at("published/"+name, opClose, 2, confirmed[:16])
		return err
	}
}

// becomesImmutable waits for that until some time has passed.
func (f folder) becomesImmutable(name string, within time.Duration) bool {
	for end := time.Now().Add(within); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if errors.Is(os.Truncate(f.path(name), 0), unix.EPERM) {
			return true
		}
	}
	return false
}

// stop sends SIGTERM to the process group of a server, and waits until its processes have closed their files.
func (m *machine) stop(pidFile string) {
	m.mustRun("", "sh", "-ec", `read group <"$0"; kill -TERM "-$group"; while grep -qsE "\) [^Z] [0-9]+ $group " /proc/[0-9]*/stat; do sleep 0.1; done`, m.dir+pidFile)
}

func wantOnlyWholePublished(t *testing.T, published folder, interrupt func()) {
	if !published.becomesImmutable("whole", 2*time.Minute) {
		t.Error("the finished copy stays mutable")
	}
	if interrupt(); published.becomesImmutable("half", 2*time.Second) {
		t.Error("the unfinished copy is immutable")
	}
}

func TestGaneshaPublishesNoUnfinishedCopyAsItStops(t *testing.T) {
	need(t, "ganesha.nfsd")
	m, mount, published := withPublishing(t)
	m.startGanesha(mount)
	artist := m.connectNFS()
	artist.beginCopy(t, "half")
	must(t, artist.beginCopy(t, "whole")())
	wantOnlyWholePublished(t, published, func() { m.stop("/ganesha.pid") })
}

func TestSambaPublishesNoUnfinishedCopyAsItStops(t *testing.T) {
	const create, shareAll, onlyNew = 5, 7, 2
	need(t, "smbd", "smbpasswd")
	m, mount, published := withPublishing(t)
	m.startSamba(mount)
	last := smbFile{smbConn: m.connectSMB()}
	for _, file := range []string{"half", "whole"} {
		name := wide(fmt.Sprint("published/", file))
		answer, err := last.call(create, []uint32{57, 2, 0, 0, 0, 0, smbAll, 0, shareAll, onlyNew, 0}, []uint16{smbHeader + 56, uint16(len(name))}, [8]byte{}, name)
		must(t, errors.Join(err, os.Chmod(published.path(file), 0o444)))
		last.id = [16]byte(answer[64:])
	}
	must(t, last.close())
	wantOnlyWholePublished(t, published, func() { m.stop("/samba/smbd.pid") })
}

func TestGaneshaPublishesNoUnfinishedCopyOfAWorkstationThatHasRebooted(t *testing.T) {
	knownbug.Open(t, "F22", "the unfinished copy is immutable")
	need(t, "ganesha.nfsd")
	m, mount, published := withPublishing(t)
	m.startGanesha(mount)
	artist := m.connectNFS()
	artist.beginCopy(t, "half")
	again, err := artist.call(xdr(opSetClient, [8]byte{1}, "workstation", 0, "tcp", "127.0.0.1.0.0", 0))
	must(t, err)
	_, err = artist.call(xdr(opConfirmClient, again))
	if must(t, err); published.becomesImmutable("half", 2*time.Minute) {
		t.Error("the unfinished copy is immutable")
	}
}
