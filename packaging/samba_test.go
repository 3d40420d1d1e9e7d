package packaging_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// withSambas returns a worker, and one client for each of so many gateways.
func withSambas(t *testing.T, count int) (worker folder, clients []*smbConn) {
	need(t, "smbd", "smbpasswd")
	mounts := devtest.Start(t, devcluster.Options{Mounts: 1 + count}).Mounts()
	for _, mount := range mounts[1:] {
		m := newMachine(t, strings.NewReplacer())
		m.startSamba(mount)
		clients = append(clients, m.connectSMB())
	}
	return folder(mounts[0]), clients
}

func withSamba(t *testing.T) (folder, *smbConn) {
	worker, clients := withSambas(t, 1)
	return worker, clients[0]
}

// withGateway returns a worker, and a gateway to which any number of clients can connect.
func withGateway(t *testing.T) (folder, smbclient) { return withGatewayFor(t, "root") }

// withGatewayFor has connectSMB act as a user, who may write to the top of the tree.
func withGatewayFor(t *testing.T, user string) (folder, smbclient) {
	need(t, "smbd", "smbpasswd", "smbclient")
	mounts := devtest.Start(t, devcluster.Options{Mounts: 2}).Mounts()
	must(t, os.Chmod(mounts[0], 0o777))
	return folder(mounts[0]), newMachine(t, strings.NewReplacer("guest account = root", "guest account = "+user)).startSamba(mounts[1])
}

// beside repeats a check until a worker has taken so many steps.
func beside(t *testing.T, steps int, step func(int) error, check func() error) {
	t.Helper()
	done := make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < steps && err == nil; i++ {
			err = step(i)
		}
		done <- err
	}()
	err := check()
	for err == nil && len(done) == 0 {
		err = check()
	}
	must(t, errors.Join(err, <-done))
}

func TestSambaRemovesAndRenamesOnlyTheFileThatItsClientMeans(t *testing.T) {
	worker, artist := withSamba(t)
	for _, name := range []string{"replaced", "reloaded", "archived"} {
		must(t, worker.write(name, "old"))
		viewer := artist.open(name, smbRead)
		must(t, artist.remove(name))
		if name == "archived" {
			must(t, worker.rename(name, "archive"))
		}
		must(t, worker.publish(name, "new"))
		if name == "reloaded" {
			artist.open(name, smbRead)
		}
		err := viewer.close()
		must(t, worker.holds(name, "new"))
		if (err == nil) != (name == "replaced") {
			t.Errorf("the last close of the %s file gave %v", name, err)
		}
	}

	must(t, errors.Join(os.Mkdir(worker.path("take"), 0o755), worker.write("take/frame", "artist")))
	frame := artist.open("take/frame", smbAll)
	must(t, errors.Join(worker.rename("take", "take1"), os.Mkdir(worker.path("take"), 0o755), worker.write("take/frame", "farm")))
	if frame.rename("final", true) == nil {
		t.Error("a rename succeeded, though its file has another path")
	}
	must(t, errors.Join(worker.holds("take/frame", "farm"), worker.holds("take1/frame", "artist")))
}

func TestSambaTellsApartTwoOpenFilesThatHaveHadOnePath(t *testing.T) {
	worker, artist := withSamba(t)
	for take, disposition := range map[string]uint32{"found": smbExisting, "made": smbNew} {
		if must(t, os.Mkdir(worker.path(take), 0o755)); disposition == smbExisting {
			must(t, worker.write(take+"/frame", ""))
		}
		frame, err := artist.create(take+"/frame", smbAll, disposition, 0)
		must(t, errors.Join(err, worker.rename(take, take+"1"), os.Mkdir(worker.path(take), 0o755), worker.write(take+"/frame", "farm")))
		must(t, artist.open(take+"1", smbRead).close())
		next := artist.open(take+"/frame", smbAll)
		t.Log("the rename gave", frame.rename("final", true))
		must(t, worker.holds(take+"/frame", "farm"))
		t.Log("the removal gave", frame.remove())
		must(t, errors.Join(worker.holds(take+"/frame", "farm"), next.rename("final", true), next.close(), worker.holds("final", "farm")))
	}
}

const stream = "user.DosStream.tags:$DATA"

// writeForked writes a file as macOS does, with a stream and a resource fork.
func (f folder) writeForked(name string) error {
	dir, base := filepath.Split(name)
	return errors.Join(f.write(name, name), f.write(dir+"._"+base, name), unix.Setxattr(f.path(name), stream, []byte("red\x00"), 0))
}

func (f folder) holdsForked(name string) error {
	dir, base := filepath.Split(name)
	_, err := unix.Getxattr(f.path(name), stream, nil)
	return errors.Join(f.holds(name, name), f.holds(dir+"._"+base, name), err)
}

func TestSambaSparesTheStreamsOfAFileThatItsClientDoesNotMean(t *testing.T) {
	worker, artist := withSamba(t)
	must(t, worker.write("skin", "old"))
	old := artist.open("skin", smbAll)
	must(t, errors.Join(os.Remove(worker.path("skin")), worker.writeForked("skin")))
	t.Log("the rename and the removal gave", old.rename("final", true), old.remove())
	must(t, errors.Join(worker.holdsForked("skin"), artist.remove("skin:tags")))
	if _, err := unix.Getxattr(worker.path("skin"), stream, nil); !errors.Is(err, unix.ENODATA) {
		t.Errorf("a stream that its client has removed gives %v", err)
	}
}

func TestSambaTellsFoldersApartInAShareAboveTheMount(t *testing.T) {
	need(t, "smbd", "smbpasswd")
	mounts, m := devtest.Start(t, devcluster.Options{Mounts: 2}).Mounts(), newMachine(t, strings.NewReplacer())
	m.startSamba(filepath.Dir(mounts[1]))
	worker, artist, in := folder(mounts[0]), m.connectSMB(), filepath.Base(mounts[1])+"/"
	must(t, errors.Join(os.Mkdir(worker.path("stage"), 0o755), worker.write("stage/x", "new"), worker.write("x", "old"), worker.write("y", "old")))
	artist.open(in+"stage/x", smbRead)
	x, y := artist.open(in+"x", smbAll), artist.open(in+"y", smbAll)
	must(t, errors.Join(worker.rename("stage/x", "x"), worker.rename("y", "y1"), os.Symlink("x", worker.path("y"))))
	t.Log("the removals gave", x.remove(), y.remove())
	must(t, errors.Join(worker.holds("x", "new"), worker.holds("y", "new")))

	must(t, errors.Join(worker.publish("x", "newer"), os.Mkdir(worker.path("two"), 0o755), os.Symlink("../y1", worker.path("two/x"))))
	must(t, errors.Join(artist.remove(in+"two/x"), os.Remove(worker.path("two"))))
}

func TestSambaServesNamesLikeThoseOfResourceForks(t *testing.T) {
	worker, artist := withSamba(t)
	f, err := artist.create(".__init__.py.Ab12Cd", smbAll, smbNew, 0)
	must(t, err)
	must(t, errors.Join(f.rename("__init__.py", true), f.close(), worker.holds("__init__.py", ""), worker.write("._notes", "old")))
	old := artist.open("._notes", smbAll)
	must(t, errors.Join(worker.publish("._notes", "new"), old.remove(), worker.holds("._notes", "new"), artist.remove("._notes")))
	if listed, err := worker.lists("._notes"); listed || err != nil {
		t.Errorf("the file is not gone: %v", err)
	}
}

func TestSambaSparesAFilePublishedFromAFolderThatItsClientViews(t *testing.T) {
	worker, artist := withSamba(t)
	must(t, errors.Join(os.Mkdir(worker.path("stage"), 0o755), os.Mkdir(worker.path("pub"), 0o755)))
	must(t, errors.Join(worker.write("stage/x", "new"), worker.write("pub/x", "old")))
	artist.open("stage/x", smbRead)
	old := artist.open("pub/x", smbAll)
	must(t, errors.Join(artist.remove("pub/x"), worker.rename("stage/x", "pub/x"), old.close(), worker.holds("pub/x", "new")))

	must(t, worker.write("stage/x", "newer"))
	artist.open("stage/x", smbRead)
	old = artist.open("pub/x", smbAll)
	must(t, worker.rename("stage/x", "pub/x"))
	t.Log("the rename gave", old.rename("final", true))
	must(t, worker.holds("pub/x", "newer"))
}

func TestSambaLinksOnlyTheFileThatItsClientMeans(t *testing.T) {
	worker, artist := withSamba(t)
	must(t, worker.write("frame", "artist"))
	frame := artist.open("frame", smbAll)
	link := func(to string) error {
		return frame.set(11, pack(little, [16]byte{}, uint32(len(wide(to))), wide(to), [4]byte{}))
	}
	must(t, errors.Join(link("first"), worker.holds("first", "artist"), os.Remove(worker.path("first")), worker.publish("frame", "farm")))
	if link("second") == nil {
		t.Error("a replaced file was linked")
	}
	artist.open("frame", smbRead)
	if link("third") == nil {
		t.Error("a replaced file was linked while its successor was open")
	}
}

func TestSambaRemovesALinkWhoseNameAReplacedFileHadElsewhere(t *testing.T) {
	worker, artist := withSamba(t)
	must(t, errors.Join(os.Mkdir(worker.path("one"), 0o755), worker.write("one/x", "old"), worker.write("v1", ""), os.Symlink("v1", worker.path("x"))))
	artist.open("one/x", smbRead)
	must(t, errors.Join(worker.write("next", "new"), worker.rename("next", "one/x"), artist.remove("x")))
	if _, err := os.Lstat(worker.path("x")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the link is not gone: %v", err)
	}
}

func TestSambaSparesALinkPublishedInPlaceOfAnOpenFile(t *testing.T) {
	worker, artist := withSamba(t)
	must(t, errors.Join(worker.write("removed", "old"), worker.write("renamed", "old"), worker.write("v2", "new")))
	removed, renamed := artist.open("removed", smbRead), artist.open("renamed", smbAll)
	must(t, artist.remove("removed"))
	for _, name := range []string{"removed", "renamed"} {
		must(t, errors.Join(worker.rename(name, name+".v1"), os.Symlink("v2", worker.path(name))))
	}
	t.Log("the close and the rename gave", removed.close(), renamed.rename("final", true))
	must(t, errors.Join(worker.holds("removed", "new"), worker.holds("renamed", "new")))
}

func TestSambaSparesALinkPublishedInPlaceOfAnOpenLink(t *testing.T) {
	worker, artist := withSamba(t)
	must(t, errors.Join(worker.write("v1", "old"), worker.write("v2", "new"), os.Symlink("v1", worker.path("latest"))))
	latest := artist.open("latest", smbDelete)
	must(t, errors.Join(os.Symlink("v2", worker.path("next")), worker.rename("next", "latest")))
	t.Log("the rename gave", latest.rename("final", true))
	must(t, worker.holds("latest", "new"))
}

func TestSambaStillRemovesAndRenamesEveryKindOfFile(t *testing.T) {
	worker, artist := withSamba(t)
	must(t, errors.Join(os.Mkdir(worker.path("folder"), 0o755), os.Mkdir(worker.path("other"), 0o755), os.Symlink("other/file", worker.path("link"))))
	for _, name := range []string{"file", "._file", "other/file", "odd (deleted)", "taken"} {
		must(t, worker.write(name, name))
	}
	artist.open("other/file", smbRead)
	for _, name := range []string{"file", "folder", "odd (deleted)"} {
		f := artist.open(name, smbAll)
		must(t, errors.Join(f.rename(strings.ToUpper(name), false), f.rename("other/moved", false), f.rename(name, true), f.close()))
	}
	must(t, worker.holds("._file", "._file"))

	if _, err := artist.tryOpen("late", smbRead); err == nil {
		t.Fatal("a missing file was opened")
	}
	must(t, worker.write("late", ""))
	f := artist.open("taken", smbAll)
	must(t, errors.Join(f.rename("late", true), f.close(), worker.holds("late", "taken")))

	for _, name := range []string{"file", "folder", "odd (deleted)", "link", "late"} {
		must(t, artist.remove(name))
	}
	if left, err := os.ReadDir(string(worker)); len(left) != 1 {
		t.Errorf("%v are left: %v", left, err)
	}
	must(t, worker.holds("other/file", "other/file"))
}

func TestARenameThatMayNotReplaceHasOneWinnerAmongSambas(t *testing.T) {
	worker, artists := withSambas(t, 2)
	for turn := range 20 {
		version := fmt.Sprint("v", turn)
		draft := func(artist int) string { return fmt.Sprint(version, "-by-", artist) }
		var files [2]smbFile
		for i, artist := range artists {
			must(t, worker.write(draft(i), draft(i)))
			files[i] = artist.open(draft(i), smbAll)
		}
		var results [2]error
		var renames sync.WaitGroup
		for i, f := range files {
			renames.Go(func() { results[i] = f.rename(version, false) })
		}
		renames.Wait()
		for i, f := range files {
			if must(t, f.close()); results[1-i] == nil && errors.Is(results[i], smbNameCollision) {
				must(t, worker.holds(draft(i), draft(i)))
			} else {
				must(t, errors.Join(results[i], worker.holds(version, draft(i))))
			}
		}
	}
}

func TestASharedLockThroughSambaLastsAsLongAsAnyHolder(t *testing.T) {
	worker, artist := withSamba(t)
	must(t, worker.write("cache", "data"))
	rival, first, second := worker.open(t, "cache", os.O_RDWR), artist.open("cache", smbAll), artist.open("cache", smbAll)
	must(t, errors.Join(first.lock(smbShared), second.lock(smbShared), first.close()))
	if err := lockByte(rival, unix.F_WRLCK, 0); !errors.Is(err, unix.EAGAIN) {
		t.Fatalf("a worker's lock gave %v beside the second holder's", err)
	}
	must(t, errors.Join(second.lock(smbUnlock), lockByte(rival, unix.F_WRLCK, 0)))
}

func TestAWorkersFlockAndALockThroughSambaBindEachOther(t *testing.T) {
	const read = 8
	worker, artist := withSamba(t)
	must(t, worker.write("cache", "data"))
	rival, f := int(worker.open(t, "cache", os.O_RDWR).Fd()), artist.open("cache", smbAll)
	must(t, unix.Flock(rival, unix.LOCK_EX))
	if f.lock(smbShared) == nil {
		t.Fatal(errUnbound)
	}
	_, err := f.call(read, []uint32{49, 4, 0, 0}, f.id, [17]byte{})
	must(t, errors.Join(err, unix.Flock(rival, unix.LOCK_SH), f.lock(smbShared)))
	if err := unix.Flock(rival, unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, unix.EAGAIN) {
		t.Fatalf("a worker's flock gave %v beside a client's lock", err)
	}
	must(t, errors.Join(f.lock(smbUnlock), unix.Flock(rival, unix.LOCK_EX)))
}

func TestSambaSoonProbesASilentWorkstation(t *testing.T) {
	need(t, "smbd", "smbpasswd")
	m := newMachine(t, strings.NewReplacer())
	m.startSamba(t.TempDir())
	m.connectSMB()
	timer, err := m.run("", "sh", "-c", "until ss -Htno state established sport = 445 | grep -o 'keepalive,.*'; do sleep 0.1; done")
	if must(t, err); strings.Contains(timer, "min") {
		t.Errorf("the first probe is minutes away: %s", timer)
	}
}

func TestARepublishedTextureAlwaysExistsThroughSamba(t *testing.T) {
	worker, artist := withSamba(t)
	must(t, worker.write("skin", "texture"))
	beside(t, 200, func(int) error { return worker.publish("skin", "texture") }, func() error {
		f, err := artist.tryOpen("skin", smbRead)
		if err != nil {
			return err
		}
		return f.close()
	})
}

// touchUnderViewer gives a texture a time in 2011, while a client has it open.
func touchUnderViewer(t *testing.T, worker folder, viewer *smbConn) time.Time {
	when := time.Date(2011, time.June, 1, 0, 0, 0, 0, time.UTC)
	must(t, worker.write("skin", "texture"))
	viewer.open("skin", smbRead)
	must(t, os.Chtimes(worker.path("skin"), when, when))
	return when
}

func TestSambaListsTheNewTimeOfAnOpenFile(t *testing.T) {
	worker, lister := withGateway(t)
	touchUnderViewer(t, worker, lister.on.connectSMB())
	if listing, err := lister.do("", "ls skin"); !strings.Contains(listing, " 2011\n") {
		t.Errorf("the listing is %q: %v", listing, err)
	}
}

func TestOnlyANewSambaGivesAHandleTheNewTimeOfAnOpenFile(t *testing.T) {
	worker, artist := withSamba(t)
	want := touchUnderViewer(t, worker, artist)
	if got := artist.open("skin", smbRead).modified(); got.Equal(want) != isSambaNew(t) {
		t.Errorf("the time is %v after a change to %v, which the manual says that only a new Samba shows", got, want)
	}
}

func TestAnExclusiveLockOnAReadOnlyHandleCountsAsShared(t *testing.T) {
	worker, artist := withSamba(t)
	must(t, worker.write("shot", "data"))
	must(t, artist.open("shot", smbRead).lock(smbExclusive))
	rival := worker.open(t, "shot", os.O_RDWR)
	if must(t, lockByte(rival, unix.F_RDLCK, 0)); lockByte(rival, unix.F_WRLCK, 0) == nil {
		t.Error(errUnbound)
	}
}

func TestAFolderWithResourceForksCanBeRemovedThroughSamba(t *testing.T) {
	knownbug.Open(t, "H27", "NT_STATUS_OBJECT_NAME_NOT_FOUND")
	worker, gateway := withGateway(t)
	must(t, os.Mkdir(worker.path("shot"), 0o755))
	for i := range 40 { // Some file is then listed on each side of its fork.
		must(t, worker.writeForked(fmt.Sprint("shot/", i)))
	}
	said, err := gateway.do("", "deltree shot")
	if listed, _ := worker.lists("shot"); listed || err != nil || said != "" {
		t.Errorf("the removal said %q and gave %v, and the folder's being listed is %v", said, err, listed)
	}
}
