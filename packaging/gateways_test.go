package packaging_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

var (
	errStale   = errors.New("the answer is stale")
	errUnbound = errors.New("the lock has two holders")
	errLost    = errors.New("what was saved is lost")
)

// A studio has a worker, Samba and Ganesha, each on a mount of its own, and Linux's clients of both.
type studio struct {
	t                *testing.T
	cluster          *devcluster.Cluster
	worker, smb, nfs folder
	samba            smbclient
	folders          []folder
	clients          []client
}

// newStudio takes pairs of old and new text, with which it edits the shipped settings.
func newStudio(t *testing.T, edits ...string) *studio {
	devtest.Costly(t)
	need(t, "smbd", "smbclient", "mount.cifs", "ganesha.nfsd", "mount.nfs")
	if !isSambaNew(t) {
		t.Skip("this Samba is older than the manual requires")
	}
	cluster := devtest.Start(t, devcluster.Options{Mounts: 3})
	mounts, m := cluster.Mounts(), newMachine(t, strings.NewReplacer(edits...))
	must(t, os.Chmod(mounts[0], 0o777)) // NFS squashes root, who must replace the others' files.
	worker, smbProgram := folder(mounts[0]), m.startSamba(mounts[1])
	m.startGanesha(mounts[2])
	smb, nfs := m.mount("cifs", "//127.0.0.1/shoal", smbOptions+",user=root,password="+password), m.mount("nfs", "127.0.0.1:/shoal", nfsOptions)
	return &studio{t, cluster, worker, smb, nfs, smbProgram, []folder{worker, smb, nfs}, []client{worker, smb, nfs, smbProgram}}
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
			first, err := os.OpenFile(a.path("scene"), os.O_RDWR, 0)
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

// sharePage has two writers change different bytes of a page that the second has read.
func (s *studio) sharePage() error {
	return s.inPairs(os.O_RDWR, func(first, second *os.File) error {
		left, right := rand.Text(), rand.Text()
		_, warming := second.ReadAt(make([]byte, 1), 0)
		_, one := first.WriteAt([]byte(right), int64(len(left)))
		_, other := second.WriteAt([]byte(left), 0)
		got, reading := s.worker.read("scene")
		if err := errors.Join(warming, one, other, reading); err != nil || strings.HasPrefix(got, left+right) {
			return err
		}
		return errLost
	})
}

// publishOverViewer has a client of SMB replace a texture that it has open.
func (s *studio) publishOverViewer() error {
	must(s.t, errors.Join(s.worker.write("rock", "old"), s.smb.write("rock.tmp", "new")))
	viewer, err := os.Open(s.smb.path("rock"))
	must(s.t, err)
	return errors.Join(s.smb.rename("rock.tmp", "rock"), viewer.Close(), s.worker.holds("rock", "new"))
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
			must(t, errors.Join(s.lock(), s.overwrite(), s.republish(), s.sharePage(), s.publishOverViewer()))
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
		"Samba grants leases":        {[]string{"leases = no", "leases = yes", "oplocks = no", "oplocks = yes", ",cache=none", ""}, (*studio).overwrite, errStale},
		"Samba keeps its locks":      {[]string{"posix locking = yes", "posix locking = no"}, (*studio).lock, errUnbound},
		"Ganesha keeps attributes":   {[]string{"Attr_Expiration_Time = 0;", ""}, (*studio).overwrite, errStale},
		"Ganesha keeps names too":    {[]string{"Attr_Expiration_Time = 0;", "", "Dir_Chunk = 0;", ""}, (*studio).republish, errStale},
		"the NFS client pads writes": {[]string{",noalignwrite", ""}, (*studio).sharePage, errLost},
		"SMB has Windows' rules":     {[]string{",posix", ",noposix"}, (*studio).publishOverViewer, errLost},
		"the NFS client caches":      {[]string{nfsOptions, "vers=4.1"}, (*studio).overwrite, errStale},
	} {
		t.Run(name, func(t *testing.T) {
			if err := c.check(newStudio(t, c.edits...)); !errors.Is(err, c.want) {
				t.Errorf("got %v, want %q", err, c.want)
			}
		})
	}
}

// wantProtocolsFault is for what the manual says that a protocol cannot promise. If that changes, so must the manual.
func wantProtocolsFault(t *testing.T, got, want error) {
	if t.Helper(); !errors.Is(got, want) {
		t.Errorf("got %v, where the manual says %q", got, want)
	}
}

func TestAnAppendOverSMBOverwritesAWorkers(t *testing.T) {
	s := newStudio(t)
	must(t, s.worker.write("log", ""))
	artist, worker := s.smb.open(t, "log", os.O_WRONLY|os.O_APPEND), s.worker.open(t, "log", os.O_WRONLY|os.O_APPEND)
	for i, f := range []*os.File{artist, worker, artist} {
		_, err := fmt.Fprint(f, i)
		must(t, err)
	}
	wantProtocolsFault(t, s.worker.holds("log", "012"), errLost)
}

func TestADescriptorFollowsItsNameWhenSMBReconnects(t *testing.T) {
	s := newStudio(t)
	must(t, s.worker.write("rock", "old"))
	old := s.smb.open(t, "rock", os.O_RDWR)
	must(t, s.worker.publish("rock", "new"))
	s.samba.hangUp()
	_, err := old.WriteString("OLD")
	t.Log("the write gave", err)
	wantProtocolsFault(t, s.worker.holds("rock", "new"), errLost)
}

func TestANewOpenOverSMBGetsAReplacedFileThatIsStillOpen(t *testing.T) {
	s := newStudio(t)
	must(t, s.worker.write("rock", "old"))
	s.smb.open(t, "rock", os.O_RDONLY)
	must(t, s.worker.publish("rock", "new"))
	wantProtocolsFault(t, s.allRead("rock", "new"), errStale)
}

func TestAFileThatIsOpenForWritingOverNFSMissesAWorkersWrite(t *testing.T) {
	s := newStudio(t)
	must(t, errors.Join(s.worker.write("scene", newTexture()), os.Chmod(s.worker.path("scene"), 0o666)))
	wantProtocolsFault(t, passTile(s.worker.open(t, "scene", os.O_RDWR), s.nfs.open(t, "scene", os.O_RDWR), func() error { return nil }), errStale)
}

func TestALockOverSMBEndsUnreportedAtAReconnect(t *testing.T) {
	s := newStudio(t)
	must(t, s.worker.write("counter", "0"))
	holder, rival := s.smb.open(t, "counter", os.O_RDWR), s.worker.open(t, "counter", os.O_RDWR)
	must(t, lockByte(holder, unix.F_WRLCK, 0))
	s.samba.hangUp()
	must(t, unix.FcntlFlock(rival.Fd(), unix.F_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK, Len: 1}))
	_, err := rival.WriteString("W")
	must(t, errors.Join(err, lockByte(rival, unix.F_UNLCK, 0)))
	_, err = holder.WriteString("A")
	t.Log("the write gave", err)
	wantProtocolsFault(t, s.worker.holds("counter", "W"), errLost)
}

func TestAShellOverSMBAppendsThroughALink(t *testing.T) {
	knownbug.Open(t, "H34", unix.ENOENT.Error())
	s := newStudio(t)
	must(t, errors.Join(s.worker.write("v3", "old"), os.Symlink("v3", s.worker.path("latest"))))
	s.smb.open(t, "latest", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
}
