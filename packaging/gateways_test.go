package packaging_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

var errStale, errUnbound = errors.New("the answer is stale"), errors.New("the lock has two holders")

// A studio has a worker, Samba and Ganesha, each on a mount of its own.
type studio struct {
	t           *testing.T
	cluster     *devcluster.Cluster
	worker, nfs folder
	folders     []folder
	clients     []client
}

// newStudio takes pairs of old and new text, with which it edits the shipped settings.
func newStudio(t *testing.T, edits ...string) *studio {
	devtest.Costly(t)
	for _, program := range []string{"smbd", "smbclient", "mount.cifs", "ganesha.nfsd", "mount.nfs"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	cluster := devtest.Start(t, devcluster.Options{Mounts: 3})
	mounts, m := cluster.Mounts(), newMachine(t, strings.NewReplacer(edits...))
	must(t, os.Chmod(mounts[0], 0o777)) // NFS squashes root, who must replace the others' files.
	smb, smbProgram := m.startSamba(mounts[1])
	worker, nfs := folder(mounts[0]), m.startGanesha(mounts[2])
	return &studio{t, cluster, worker, nfs, []folder{worker, smb, nfs}, []client{worker, smb, nfs, smbProgram}}
}

// newTexture always has the same size, so that a size gives no change away.
func newTexture() string { return strings.Repeat(rand.Text(), 4000) }

func (s *studio) allRead(name, want string) error {
	for _, c := range s.clients {
		if got, err := c.read(name); errors.Is(err, os.ErrNotExist) || err == nil && got != want {
			return fmt.Errorf("%v reads %s: %w", c, name, errStale)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (s *studio) allList(name string, want bool) error {
	for _, c := range s.clients {
		if got, err := c.lists(name); err != nil {
			return err
		} else if got != want {
			return fmt.Errorf("%v lists %s: %w", c, name, errStale)
		}
	}
	for _, f := range s.folders {
		if _, err := os.Stat(f.path(name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		} else if (err == nil) != want {
			return fmt.Errorf("%v looks %s up: %w", f, name, errStale)
		}
	}
	return nil
}

// republish has each client replace a texture by a rename, and then in place. All have just read the old one, and
// a client of NFS still has it open.
func (s *studio) republish() error {
	must(s.t, s.worker.write("texture", newTexture()))
	for _, c := range s.clients {
		old, err := os.Open(s.nfs.path("texture"))
		must(s.t, err)
		defer old.Close()
		renamed, rewritten := newTexture(), newTexture()
		must(s.t, c.write("draft", renamed))
		err = errors.Join(err, s.allList("draft", true))
		must(s.t, c.rename("draft", "texture"))
		err = errors.Join(err, s.allRead("texture", renamed), s.allList("draft", false))
		must(s.t, c.write("texture", rewritten))
		if err = errors.Join(err, s.allRead("texture", rewritten)); err != nil {
			return fmt.Errorf("after changes by %v: %w", c, err)
		}
	}
	return nil
}

// inPairs calls check for each ordered pair of folders, with one file open in both: for writing in the first, and with the
// given flag in the second.
func (s *studio) inPairs(flag int, check func(first, second *os.File) error) error {
	must(s.t, s.worker.write("scene", newTexture()))
	must(s.t, os.Chmod(s.worker.path("scene"), 0o666))
	for _, a := range s.folders {
		for _, b := range s.folders {
			if a == b {
				continue
			}
			first, err := os.OpenFile(a.path("scene"), os.O_RDWR|os.O_SYNC, 0)
			must(s.t, err)
			second, err := os.OpenFile(b.path("scene"), flag, 0)
			must(s.t, err)
			if err := errors.Join(check(first, second), first.Close(), second.Close()); err != nil {
				return fmt.Errorf("first %s, then %s: %w", a, b, err)
			}
		}
	}
	return nil
}

// passTile overwrites a tile that the reader has just read, and has it read again.
func passTile(writer, reader *os.File, beforeReading func() error) error {
	const at = 5000
	tile := rand.Text()
	got := make([]byte, len(tile))
	_, warming := reader.ReadAt(got, at)
	_, writing := writer.WriteAt([]byte(tile), at)
	preparing := beforeReading()
	_, reading := reader.ReadAt(got, at)
	if err := errors.Join(warming, writing, preparing, reading); err != nil || string(got) == tile {
		return err
	}
	return errStale
}

// overwrite changes a file under a reader that keeps it open.
func (s *studio) overwrite() error {
	return s.inPairs(os.O_RDONLY, func(writer, reader *os.File) error {
		return passTile(writer, reader, func() error { return nil })
	})
}

func lockByte(f *os.File, kind int16, at int64) error {
	return unix.FcntlFlock(f.Fd(), unix.F_SETLK, &unix.Flock_t{Type: kind, Start: at, Len: 1})
}

// lock checks that a lock excludes the others from its range, and from no more, and that its next holder sees what was written.
func (s *studio) lock() error {
	return s.inPairs(os.O_RDWR, func(holder, rival *os.File) error {
		must(s.t, lockByte(holder, unix.F_WRLCK, 10))
		if err := lockByte(rival, unix.F_RDLCK, 10); err == nil {
			return errUnbound
		} else if !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EACCES) {
			return err
		}
		must(s.t, lockByte(rival, unix.F_WRLCK, 11))
		return passTile(holder, rival, func() error {
			return errors.Join(lockByte(holder, unix.F_UNLCK, 10), lockByte(rival, unix.F_WRLCK, 10))
		})
	})
}

func TestGatewaysAreFreshAndShareLocksWhileTheClusterScales(t *testing.T) {
	s := newStudio(t)
	for _, nodes := range []int{6, 3} {
		scaled := make(chan error, 1)
		go func() { scaled <- s.cluster.Scale(t.Context(), nodes) }()
		rounds := 0
		for ; rounds == 0 || len(scaled) == 0; rounds++ {
			must(t, errors.Join(s.lock(), s.overwrite(), s.republish()))
		}
		must(t, <-scaled)
		t.Logf("%d rounds on the way to %d nodes", rounds, nodes)
	}
}

func TestGatewaysNeedTheirSettings(t *testing.T) {
	for name, c := range map[string]struct {
		edits []string
		check func(*studio) error
		want  error
	}{
		"Samba grants leases":      {[]string{"leases = no", "leases = yes", "oplocks = no", "oplocks = yes", ",cache=none", ""}, (*studio).overwrite, errStale},
		"Samba keeps its locks":    {[]string{"posix locking = yes", "posix locking = no"}, (*studio).lock, errUnbound},
		"Ganesha keeps attributes": {[]string{"Attr_Expiration_Time = 0;", ""}, (*studio).overwrite, errStale},
		"Ganesha keeps names too":  {[]string{"Attr_Expiration_Time = 0;", "", "Dir_Chunk = 0;", ""}, (*studio).republish, errStale},
		"the NFS client caches":    {[]string{nfsOptions, "vers=4.1"}, (*studio).overwrite, errStale},
	} {
		t.Run(name, func(t *testing.T) {
			if err := c.check(newStudio(t, c.edits...)); !errors.Is(err, c.want) {
				t.Errorf("got %v, want %q", err, c.want)
			}
		})
	}
}
