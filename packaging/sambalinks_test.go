package packaging_test

import (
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

// forgetsLinks reports whether this Samba puts a target's path in the place of its link's.
func forgetsLinks(t *testing.T) bool { return isAtLeast(t, 4, 22, "smbd", "--version") }

func (f folder) lacks(name string) error {
	if _, err := os.Lstat(f.path(name)); !errors.Is(err, os.ErrNotExist) {
		return errors.Join(errors.New(name+" is not gone"), err)
	}
	return nil
}

func TestSambaSparesTheTargetOfALinkThatItsClientChanges(t *testing.T) {
	worker, artist := withSamba(t)
	isRefused := forgetsLinks(t)
	must(t, errors.Join(os.Mkdir(worker.path("pub"), 0o755), os.Mkdir(worker.path("empty"), 0o755), worker.writeForked("pub/v3"), worker.writeForked("pub/latest")))
	must(t, errors.Join(os.Symlink("pub/v3", worker.path("step")), os.Symlink("pub", worker.path("way"))))
	for _, target := range []string{"pub/v3", "step", "way/v3", "empty", "pub/missing"} {
		for how, change := range map[string]func(smbFile) error{
			"removal": smbFile.remove,
			"rename":  func(f smbFile) error { return errors.Join(f.rename("final", false), f.close()) },
		} {
			for _, options := range []uint32{0, smbNoFollow} {
				must(t, errors.Join(os.RemoveAll(worker.path("latest")), os.RemoveAll(worker.path("final")), os.Symlink(target, worker.path("latest"))))
				f, err := artist.create("latest", smbDelete, smbExisting, options)
				if err == nil {
					err = change(f)
				}
				var want error
				if options != smbNoFollow && isRefused {
					want = smbDenied
				}
				// Samba removes no link without a target, on any file system.
				if !errors.Is(err, want) && target != "pub/missing" {
					t.Errorf("the %s of a link to %s with the options %#x gave %v, want %v", how, target, options, err, want)
				}
				if listed, _ := worker.lists("latest"); listed != (err != nil) {
					t.Errorf("the %s of a link to %s with the options %#x gave %v, and its being listed is %v", how, target, options, err, listed)
				}
				must(t, errors.Join(worker.holdsForked("pub/v3"), unix.Access(worker.path("empty"), 0)))
			}
		}
		must(t, errors.Join(os.RemoveAll(worker.path("latest")), os.Symlink(target, worker.path("latest")), worker.writeForked("draft")))
		draft := artist.open("draft", smbAll)
		if err := draft.rename("latest", true); err == nil {
			must(t, worker.holds("latest", "draft"))
		} else {
			must(t, worker.holdsForked("draft"))
		}
		must(t, errors.Join(draft.close(), worker.holdsForked("pub/v3"), worker.holdsForked("pub/latest"), os.RemoveAll(worker.path("._latest"))))
	}

	direct := artist.open("pub/v3", smbAll)
	must(t, errors.Join(artist.follow("step", smbRead).close(), direct.rename("pub/v4", false), direct.close(), artist.remove("way/v4"), artist.remove("empty")))
}

func TestSambasPathsAreRememberedThroughACrashOfItsMount(t *testing.T) {
	need(t, "smbd", "smbpasswd")
	cluster, m := devtest.Start(t, devcluster.Options{Mounts: 2}), newMachine(t, strings.NewReplacer())
	m.startSamba(cluster.Mounts()[1])
	worker, artist := folder(cluster.Mounts()[0]), m.connectSMB()
	must(t, errors.Join(os.Mkdir(worker.path("v1"), 0o755), worker.write("v1/x", "old"), worker.write("v2", "new"), os.Symlink("v1", worker.path("latest"))))
	latest := artist.follow("latest", smbWhateverIsAllowed)
	must(t, cluster.Fault(t.Context(), devcluster.Crash, "mount-1"))
	must(t, errors.Join(os.Symlink("v2", worker.path("next")), worker.rename("next", "latest")))
	t.Log("the rename gave", latest.rename("final", true))
	must(t, errors.Join(worker.holds("v1/x", "old"), worker.holds("latest", "new")))
}

func TestALinkThatSambaMakesIsOneForWorkers(t *testing.T) {
	const ioctl, setReparsePoint, symbolicLink = 11, 0x900a4, uint32(0xa000000c)
	worker, artist := withSamba(t)
	f, err := artist.create("latest", smbAll, smbNew, smbNoFollow)
	must(t, errors.Join(err, worker.write("v1", "texture")))
	link := pack(little, symbolicLink, []uint16{20, 0, 0, 4, 4, 4, 1, 0}, wide("v1v1"))
	if _, err := f.call(ioctl, []uint32{57, setReparsePoint}, f.id, []uint32{smbHeader + 56, uint32(len(link)), 0, 0, 0, 0, 1, 0}, link); err == nil {
		must(t, worker.holds("latest", "texture"))
	}
}

func TestSambaRemovesALinkAndNotItsTarget(t *testing.T) {
	worker, gateway := withGateway(t)
	must(t, worker.writeForked("v3"))
	for _, link := range []string{"alone", "viewed"} {
		must(t, os.Symlink("v3", worker.path(link)))
		finish := func() error { return nil }
		if link == "viewed" {
			finish = gateway.on.connectSMB().open("v3", smbRead).close
		}
		said, err := gateway.do("", "del "+link)
		must(t, errors.Join(err, finish(), worker.holdsForked("v3")))
		if !forgetsLinks(t) {
			must(t, worker.lacks(link))
		} else if must(t, worker.holds(link, "v3")); !strings.Contains(said, "ACCESS_DENIED") {
			t.Errorf("the link stays, and its removal said %q", said)
		}
	}
}

func TestSambaSparesALinksTargetThatIsAlsoOpenByItsName(t *testing.T) {
	worker, gateway := withGateway(t)
	artist, other := gateway.on.connectSMB(), gateway.on.connectSMB()
	must(t, errors.Join(worker.writeForked("v3"), os.Symlink("v3", worker.path("early")), os.Symlink("v3", worker.path("late"))))
	must(t, other.open("v3", smbAll).close())
	removeIfOpened := func(f smbFile, err error) error {
		if err != nil {
			return err
		}
		return f.remove()
	}
	early, err := artist.create("early", smbWhateverIsAllowed, smbExisting, 0)
	viewer := other.open("v3", smbRead)
	t.Log("the removal and the last close gave", removeIfOpened(early, err), viewer.close())
	must(t, worker.holdsForked("v3"))
	viewer = other.open("v3", smbRead)
	t.Log("the removal and the last close gave", removeIfOpened(artist.create("late", smbWhateverIsAllowed, smbExisting, 0)), viewer.close())
	must(t, worker.holdsForked("v3"))
	must(t, errors.Join(other.open("v3", smbWhateverIsAllowed).remove(), worker.lacks("v3")))
}

func TestSambaRenamesAndRemovesAFileThatIsViewedThroughALink(t *testing.T) {
	worker, gateway := withGateway(t)
	artist := gateway.on.connectSMB()
	must(t, errors.Join(os.Mkdir(worker.path("pub"), 0o755), os.Symlink("pub/v3", worker.path("latest"))))
	for _, viewer := range []*smbConn{gateway.on.connectSMB(), artist} {
		must(t, worker.writeForked("pub/v3"))
		view := viewer.follow("latest", smbRead)
		must(t, errors.Join(artist.remove("pub/v3"), view.close(), worker.lacks("pub/v3"), worker.lacks("pub/._v3")))

		must(t, worker.writeForked("pub/v3"))
		f, view := artist.open("pub/v3", smbDelete), viewer.follow("latest", smbRead)
		must(t, errors.Join(f.rename("pub/v4", false), f.remove(), view.close(), worker.lacks("pub/v3"), worker.lacks("pub/v4")))
	}
}

func TestSambaStillListsReadsAndWritesThroughALink(t *testing.T) {
	worker, gateway := withGatewayFor(t, "nobody")
	artist := gateway.on.connectSMB()
	must(t, errors.Join(os.Mkdir(worker.path("pub"), 0o755), worker.writeForked("pub/v3")))
	must(t, errors.Join(os.Symlink("pub/v3", worker.path("latest")), os.Symlink("pub", worker.path("way"))))
	for _, link := range []string{"latest", "way", "latest", "way", "latest", "way"} {
		f := artist.follow(link, smbRead)
		must(t, errors.Join(artist.follow("way/v3", smbRead).close(), f.listStreams()))
		for _, missing := range []string{":Zone.Identifier", ":AFP_AfpInfo", ":AFP_Resource"} {
			if _, err := artist.create("latest"+missing, smbRead, smbExisting, 0); errors.Is(err, smbDenied) {
				t.Error(err)
			}
		}
		if listed, err := gateway.lists(link); !listed {
			t.Errorf("%s is not listed: %v", link, err)
		}
	}
	must(t, os.Chmod(worker.path("pub/v3"), 0o666))
	must(t, errors.Join(artist.follow("latest", smbAll&^smbDelete).writeAt("new", 0), worker.holds("pub/v3", "new/v3")))
	f, err := artist.create("latest", smbAll&^smbDelete, smbOverwritten, 0)
	must(t, err)
	must(t, errors.Join(f.writeAt("newer", 0), worker.holds("pub/v3", "newer")))

	must(t, errors.Join(os.Mkdir(worker.path("empty"), 0), os.Chmod(worker.path("empty"), 0o777), os.Symlink("empty", worker.path("next"))))
	artist.follow("next", smbRead)
	_, err = artist.create("next/frame", smbAll, smbNew, 0)
	must(t, errors.Join(err, os.Chmod(worker.path("pub/v3"), 0o600)))
	if listing, err := gateway.on.run("", "smbclient", "//127.0.0.1/shoal", "-s", gateway.settings, "-U%", "-c", "ls"); !strings.Contains(listing, "latest") {
		t.Errorf("a link to an unreadable file is not in %q: %v", listing, err)
	}
}

func TestSambaSparesALinksTargetThatAnotherClientMayRemove(t *testing.T) {
	for user, modes := range map[string][]os.FileMode{"root": {0o644, 0o777 | os.ModeDir}, "nobody": {0o600, 0o644, 0o666, 0o777, 0o777 | os.ModeDir}} {
		worker, gateway := withGatewayFor(t, user)
		editor, artist := gateway.on.connectSMB(), gateway.on.connectSMB()
		for _, mode := range modes {
			for _, access := range []uint32{smbDelete, smbWhateverIsAllowed, smbEveryRight} {
				must(t, errors.Join(os.RemoveAll(worker.path("v3")), os.RemoveAll(worker.path("latest")), os.Symlink("v3", worker.path("latest"))))
				if mode.IsDir() {
					must(t, os.Mkdir(worker.path("v3"), 0))
				} else {
					must(t, worker.write("v3", "texture"))
				}
				must(t, os.Chmod(worker.path("v3"), mode))
				edited := editor.open("v3", smbDelete)
				f, err := artist.create("latest", access, smbExisting, 0)
				if err == nil {
					if f.rename("final", false) == nil {
						must(t, f.rename("latest", false))
					}
					err = errors.Join(f.set(smbDisposition, []byte{1}), f.close())
				}
				must(t, edited.close())
				if worker.lacks("v3") == nil || err == nil && worker.lacks("latest") != nil {
					t.Errorf("%s's removal of a link to %v with the rights %#x gave %v, and changed its target or nothing", user, mode, access, err)
				}
			}
		}
	}
}

func TestSambaRemovesAFileAfterALookThroughALink(t *testing.T) {
	worker, gateway := withGateway(t)
	must(t, errors.Join(os.Mkdir(worker.path("pub"), 0o755), worker.write("pub/v3", "texture"), os.Symlink("pub/v3", worker.path("latest"))))
	viewer := gateway.on.connectSMB().open("pub/v3", smbRead)
	must(t, gateway.on.connectSMB().follow("latest", smbRead).close())
	must(t, gateway.on.connectSMB().follow("pub/v3", smbWhateverIsAllowed).remove())
	must(t, errors.Join(viewer.close(), worker.lacks("pub/v3")))

	must(t, os.Mkdir(worker.path("pub/v3"), 0o755))
	viewer = gateway.on.connectSMB().follow("latest", smbRead)
	must(t, errors.Join(gateway.on.connectSMB().follow("pub/v3", smbWhateverIsAllowed).remove(), viewer.close(), worker.lacks("pub/v3")))
}

func TestSambaRemovesAStreamOfAFileThatIsViewedThroughALink(t *testing.T) {
	const stream, finderInfo = "user.DosStream.s:$DATA", "user.org.netatalk.Metadata"
	worker, artist := withSamba(t)
	must(t, errors.Join(os.Mkdir(worker.path("pub"), 0o755), worker.write("pub/v3", "texture"), os.Symlink("pub/v3", worker.path("latest"))))
	names := []string{"pub/v3:s"}
	if !forgetsLinks(t) {
		names = append(names, "latest:s")
	}
	for _, name := range names {
		must(t, unix.Setxattr(worker.path("pub/v3"), stream, []byte("x\x00"), 0))
		view := artist.follow("latest", smbRead)
		must(t, errors.Join(artist.follow(name, smbDelete).remove(), view.close()))
		if _, err := unix.Getxattr(worker.path("pub/v3"), stream, nil); !errors.Is(err, unix.ENODATA) {
			t.Error(name, "is not gone, and reading it gave", err)
		}
	}

	f, err := artist.create("pub/v3:AFP_AfpInfo", smbAll, smbAnyway, 0)
	must(t, err)
	must(t, errors.Join(f.writeAt(string(pack(little, []byte("AFP\x00\x00\x00\x01\x00"), [8]byte{}, []byte("TEXT"), [40]byte{})), 0), f.close()))
	_, err = unix.Getxattr(worker.path("pub/v3"), finderInfo, nil)
	must(t, errors.Join(err, artist.remove("pub/v3"), worker.lacks("pub/v3")))
}

// removeThrough follows a link and asks for a removal, whatever Samba answers.
func (c *smbConn) removeThrough(link string, access uint32) {
	if f, err := c.create(link, access, smbExisting, 0); err == nil {
		_, _ = f.set(smbDisposition, []byte{1}), f.close()
	}
}

func TestSambaSparesTheTargetOfALinkThatAHardLinkReplaces(t *testing.T) {
	const hardLink = 11
	worker, gateway := withGateway(t)
	artist, other := gateway.on.connectSMB(), gateway.on.connectSMB()
	must(t, errors.Join(os.Mkdir(worker.path("pub"), 0o755), worker.write("plain", "old"), worker.write("x", "other")))
	linkAt := func(name string) error {
		f := artist.open("x", smbAll)
		return errors.Join(f.set(hardLink, pack(little, byte(1), [15]byte{}, uint32(len(wide(name))), wide(name))), f.close())
	}
	for link, target := range map[string]string{"latest": "pub/v3", "final": "v3"} { // Samba takes fewer steps at the top.
		must(t, errors.Join(worker.write(target, "texture"), os.Symlink(target, worker.path(link))))
		viewer := other.open(target, smbAttributes)
		t.Log("beside a viewer, the link and the last close gave", linkAt(link), viewer.close())
		must(t, worker.holds(target, "texture"))
		t.Log("the link gave", linkAt(link))
		must(t, worker.holds(target, "texture"))
	}
	must(t, errors.Join(linkAt("plain"), worker.holds("plain", "other")))
}

// withLinksToRemove has a user's client, a link latest to the file v3, and a link next to the empty folder v4.
func withLinksToRemove(t *testing.T) (worker folder, artist *smbConn, crash func(int) error) {
	need(t, "smbd", "smbpasswd", "smbclient")
	if !forgetsLinks(t) {
		t.Skip("this Samba removes the link itself")
	}
	cluster, m := devtest.Start(t, devcluster.Options{Mounts: 2}), newMachine(t, strings.NewReplacer("guest account = root", "guest account = nobody"))
	worker = folder(cluster.Mounts()[0])
	must(t, errors.Join(os.Chmod(worker.path("."), 0o777), worker.write("v3", "texture"), os.Mkdir(worker.path("v4"), 0o755)))
	must(t, errors.Join(os.Symlink("v3", worker.path("latest")), os.Symlink("v4", worker.path("next"))))
	m.startSamba(cluster.Mounts()[1])
	return worker, m.connectSMB(), func(int) error { return cluster.Fault(t.Context(), devcluster.Crash, "mount-1") }
}

func TestSambaSparesTheTargetOfAHandleThatOutlastsItsMountsProcess(t *testing.T) {
	worker, artist, crash := withLinksToRemove(t)
	must(t, os.Chmod(worker.path("v3"), 0))
	for link, target := range map[string]string{"latest": "v3", "next": "v4"} {
		f := artist.follow(link, smbWhateverIsAllowed)
		must(t, crash(0))
		t.Log("the removal gave", f.set(smbDisposition, []byte{1}), f.close())
		if worker.lacks(target) == nil {
			t.Error(target, "has been removed")
		}
	}
}

func TestSambaSparesALinksTargetIfItsMountCrashesDuringTheOpen(t *testing.T) {
	worker, artist, crash := withLinksToRemove(t)
	beside(t, 12, func(i int) error {
		time.Sleep(100 * time.Millisecond)
		return crash(i)
	}, func() error {
		artist.removeThrough("latest", smbDelete)
		_, err := os.Stat(worker.path("v3"))
		return err
	})
}

func TestSambaSparesALinksTargetWhoseModeChangesDuringTheOpen(t *testing.T) {
	worker, artist, _ := withLinksToRemove(t)
	beside(t, 1000, func(i int) error {
		time.Sleep(time.Millisecond)
		return os.Chmod(worker.path("v3"), []os.FileMode{0o644, 0, 0o777, 0o666}[i%4])
	}, func() error {
		artist.removeThrough("latest", smbWhateverIsAllowed)
		artist.removeThrough("latest", smbEveryRight)
		_, err := os.Stat(worker.path("v3"))
		return err
	})
}

func TestSambaAllowsWhatRemovesNothingThroughALink(t *testing.T) {
	knownbug.Open(t, "H38", "refused beside a link")
	worker, artist, _ := withLinksToRemove(t)
	must(t, errors.Join(os.Mkdir(worker.path("other"), 0o755), worker.write("other/v3", "script"), os.Chmod(worker.path("other/v3"), 0o777)))
	artist.open("latest", smbAttributes)
	if _, err := artist.tryOpen("other/v3", smbAll&^smbDelete); err != nil {
		t.Error("a write is refused beside a link:", err)
	}
	artist.follow("next", smbRead)
	if err := artist.open("v4", smbWhateverIsAllowed).set(smbDisposition, []byte{1}); err != nil {
		t.Error("a folder's removal is refused beside a link:", err)
	}
}

func TestSambaClearsTheStreamsOfAFileThatItOverwritesThroughALink(t *testing.T) {
	const stream = "user.DosStream.s:$DATA"
	worker, gateway := withGatewayFor(t, "nobody")
	artist := gateway.on.connectSMB()
	addStream := func() error { return unix.Setxattr(worker.path("v3"), stream, []byte("x\x00"), 0) }
	must(t, errors.Join(worker.write("v3", "texture"), os.Chmod(worker.path("v3"), 0o666), addStream(), os.Symlink("v3", worker.path("latest"))))
	f, err := artist.create("latest", smbAll&^smbDelete, smbOverwritten, 0)
	must(t, err)
	must(t, f.close())
	if _, err := unix.Getxattr(worker.path("v3"), stream, nil); !errors.Is(err, unix.ENODATA) {
		t.Error("the old stream is not gone, and reading it gave", err)
	}
	must(t, addStream())
	artist.removeThrough("latest", smbAll)
	_, err = unix.Getxattr(worker.path("v3"), stream, nil)
	must(t, err)
}
