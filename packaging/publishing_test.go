package packaging_test

import (
	"crypto/rand"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

const piece = "x"

// withPublishing returns a gateway's machine and mount, and a worker's view of the folder "published".
func withPublishing(t *testing.T) (_ *machine, mount string, published folder) {
	cluster := devtest.Start(t, devcluster.Options{Mounts: 2})
	administer(t, cluster, "mkdir -m 777 published; shoal immutable published --when-read-only")
	return newMachine(t, strings.NewReplacer()), cluster.Mounts()[1], folder(cluster.Mounts()[0] + "/published")
}

// beginCopy makes a read-only file of one piece in the folder "published", and leaves it open.
func (c *nfsConn) beginCopy(t *testing.T, name string) (finish func() error) {
	const write, create, guarded, mode = 2, 1, 1, 1 << 1
	opened, err := c.at("published", opOpen, 0, write, 0, c.client, rand.Text(), create, guarded, 2, 0, mode, string(xdr(0o444)), 0, name)
	must(t, err)
	confirmed, err := c.at("published/"+name, opConfirmOpen, opened[:16], 1)
	must(t, err)
	must(t, c.writePiece(name, [16]byte(confirmed), 0))
	return func() error {
		_, err := c.at("published/"+name, opClose, 2, confirmed[:16])
		return err
	}
}

func (c *nfsConn) writePiece(name string, state [16]byte, offset int) error {
	const stable = 2
	_, err := c.at("published/"+name, opWrite, state, uint64(offset), stable, piece)
	return err
}

// becomesImmutable waits for that until some time has passed.
func (f folder) becomesImmutable(name string, within time.Duration) bool {
	for end := time.Now().Add(within); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if info, err := os.Stat(f.path(name)); err == nil && errors.Is(os.Truncate(f.path(name), info.Size()), unix.EPERM) {
			return true
		}
	}
	return false
}

// stop sends SIGTERM to the process group of a server, and waits until its processes have closed their files.
func (m *machine) stop(pidFile string) {
	m.mustRun("", "sh", "-ec", `read group <"$0"; kill -TERM "-$group"; while grep -qsE "\) [^Z] [0-9]+ $group " /proc/[0-9]*/stat; do sleep 0.1; done`, m.dir+pidFile)
}

// wantCopyToOutlast has the copy "half" go on for half a minute after a restart.
func wantCopyToOutlast(t *testing.T, published folder, restart func(), copyPiece func(offset int) error) {
	const pieces = 100
	if !published.becomesImmutable("whole", 2*time.Minute) {
		t.Error("the finished copy stays mutable")
	}
	restart()
	for i := range pieces {
		if published.becomesImmutable("half", 300*time.Millisecond) {
			t.Fatal("the unfinished copy is immutable")
		}
		must(t, copyPiece(1+i))
	}
	must(t, published.holds("half", strings.Repeat(piece, 1+pieces)))
}

func TestGaneshaPublishesNoUnfinishedCopyAsItStops(t *testing.T) {
	need(t, "ganesha.nfsd")
	m, mount, published := withPublishing(t)
	m.startGanesha(mount)
	artist := m.connectNFS()
	artist.beginCopy(t, "half")
	must(t, artist.beginCopy(t, "whole")())
	wantCopyToOutlast(t, published, func() {
		m.stop("/ganesha.pid")
		m.startGanesha(mount)
		artist = m.connectNFS()
	}, func(offset int) error {
		return artist.writePiece("half", [16]byte{}, offset) // Its owner may write to a read-only file, but not open it again.
	})
}

func TestSambaPublishesNoUnfinishedCopyAsItStops(t *testing.T) {
	need(t, "smbd", "smbpasswd")
	m, mount, published := withPublishing(t)
	m.startSamba(mount)
	artist := m.connectSMB()
	begin := func(name string) smbFile {
		f, err := artist.create("published/"+name, smbAll, smbNew, 0)
		must(t, err)
		must(t, errors.Join(os.Chmod(published.path(name), 0o444), f.writeAt(piece, 0)))
		return f
	}
	begin("half")
	must(t, begin("whole").close())
	wantCopyToOutlast(t, published, func() {
		m.stop("/samba/smbd.pid")
		m.startSamba(mount)
		artist = m.connectSMB()
	}, func(offset int) error {
		f := artist.open("published/half", smbAll)
		return errors.Join(f.writeAt(piece, offset), f.close())
	})
}

func TestGaneshaClosesTheUnfinishedCopyOfAWorkstationThatHasRebooted(t *testing.T) {
	need(t, "ganesha.nfsd")
	m, mount, published := withPublishing(t)
	m.startGanesha(mount)
	artist := m.connectNFS()
	artist.beginCopy(t, "half")
	again, err := artist.call(xdr(opSetClient, [8]byte{1}, "workstation", 0, "tcp", "127.0.0.1.0.0", 0))
	must(t, err)
	_, err = artist.call(xdr(opConfirmClient, again))
	if must(t, err); !published.becomesImmutable("half", 2*time.Minute) {
		t.Error("the unfinished copy stays mutable, where the manual says that it is published")
	}
}

func TestGaneshaLetsAnOwnerReopenAReadOnlyCopyAfterARestart(t *testing.T) {
	knownbug.Open(t, "H33", "the second open gave "+nfsAccess.Error())
	need(t, "ganesha.nfsd")
	m, mount, _ := withPublishing(t)
	kill := m.startGanesha(mount)
	m.connectNFS().beginCopy(t, "half")
	kill()
	m.startGanesha(mount)
	artist := m.connectNFS()
	const write = 2
	if _, err := artist.at("published", opOpen, 0, write, 0, artist.client, rand.Text(), 0, 0, "half"); err != nil {
		t.Error("the second open gave", err)
	}
}
