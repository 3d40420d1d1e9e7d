package mount_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// enter stands for chdir, which does not open its folder.
func (f folder) enter(name string) *os.File {
	dir := f.open(name, unix.O_PATH)
	must(f.t, unix.Faccessat(int(dir.Fd()), ".", unix.X_OK, 0))
	return dir
}

func TestGetcwdFollowsAnotherMountsMoveAtOnce(t *testing.T) {
	a, b := twoMounts(t)
	wantMovesFollowed(t, a, b, a.rename)
}

func TestGetcwdFollowsTheGoClientsMoveAtOnce(t *testing.T) {
	a, b := twoMounts(t)
	tree, top := dialGoClient(t), "/"+filepath.Base(a.root)+"/"
	wantMovesFollowed(t, a, b, func(from, to string) error { return tree.Rename(top+from, top+to) })
}

// The folder keeps changing, so the mount gets no lease whose revocation would tell it of the move.
func TestGetcwdFollowsAFolderThatWasEnteredJustAfterItsLastMove(t *testing.T) {
	a, b := twoMounts(t)
	for round, prompt := 0, 0; prompt < 5; round++ {
		name := fmt.Sprint(round)
		a.mkdirs(name)
		must(t, errors.Join(a.rename(name, name+".a"), a.rename(name+".a", name+".b")))
		began, inside := time.Now(), b.enter(name+".b")
		if must(t, a.rename(name+".b", name+".c")); time.Since(began) < time.Second {
			wantEqual(t, "the path", pathOf(t, inside), b.path(name+".c"))
			prompt++
		} else if round > 50 {
			t.Fatal("the renames are slow")
		}
	}
}

func dialGoClient(t *testing.T) *client.FS {
	tree, err := client.Dial(t.Context(), client.Options{Addrs: cluster.Addrs(), CredentialFile: cluster.CredentialFile(creds.Client)})
	must(t, err)
	t.Cleanup(func() { must(t, tree.Close()) })
	return tree
}

// A mount that is starved for a second lets the rename go on, so only prompt renames count.
func wantMovesFollowed(t *testing.T, a, b folder, rename func(from, to string) error) {
	a.mkdirs("0", "1", "0/0")
	name := func(round int) string { return fmt.Sprint(round/2%2, "/", round) }
	inside := b.enter(name(0))
	for round, prompt := 0, 0; prompt < 20; round++ {
		began := time.Now()
		if must(t, rename(name(round), name(round+1))); time.Since(began) < time.Second {
			wantEqual(t, "the path", pathOf(t, inside), b.path(name(round+1)))
			prompt++
		} else if round > 200 {
			t.Fatal("the renames are slow")
		}
	}
}

func TestTwoMountsCanEachMoveAFolderThatTheOtherIsIn(t *testing.T) {
	a, b := twoMounts(t)
	a.mkdirs("0", "1", "0/a", "0/b")
	var movers errgroup.Group
	for name, f := range map[string]folder{"a": a, "b": b} {
		f.enter("0/a")
		f.enter("0/b")
		defer f.awaitPath(f.enter("0/"+name), "0/"+name)
	}
	for name, f := range map[string]folder{"a": a, "b": b} {
		movers.Go(func() (err error) {
			for round := range 20 {
				err = errors.Join(err, f.rename(fmt.Sprint(round%2, "/", name), fmt.Sprint(1-round%2, "/", name)))
			}
			return err
		})
	}
	must(t, movers.Wait())
}

// It stands for a user's mount that may not walk to the folder's new place, too.
func TestAMountThatCannotFollowAMoveGivesNoOldParent(t *testing.T) {
	a, b := twoMounts(t, fusedev.RuleMountAgain)
	a.mkdirs("old", "new", "old/shot")
	a.write("old/camera", "")
	b = b.detach()
	inside := b.enter("old/shot")
	must(t, a.rename("old/shot", "new/shot"))
	wantError(t, unix.Fstatat(int(inside.Fd()), "../camera", new(unix.Stat_t), 0), unix.ESTALE)
	b.stat("new/shot")
	wantError(t, unix.Fstatat(int(inside.Fd()), "../camera", new(unix.Stat_t), 0), unix.ENOENT)
}

func TestGetcwdLagsIfARenameWaitsForNoFollower(t *testing.T) {
	a, b := twoMounts(t, mount.RuleAwaitFollowers)
	a.mkdirs("0")
	inside, round := a.enter("0"), 0
	eventually(t, "the path is old", func() bool {
		round++
		must(t, b.rename(fmt.Sprint(round-1), fmt.Sprint(round)))
		return pathOf(t, inside) != a.path(fmt.Sprint(round))
	})
}

// A chown revokes the same lease as a rename, and only prompt ones count here too.
func TestTheNewOwnerOfAFolderThatIsOnlyHeldCanChmodItAtOnce(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t)
	for round, prompt := 0, 0; prompt < 200; round++ {
		name := fmt.Sprint(round)
		a.mkdirs(name)
		held, began := fmt.Sprint("/proc/self/fd/", b.open(name, unix.O_PATH).Fd()), time.Now()
		if must(t, os.Chown(a.path(name), present, present)); time.Since(began) < time.Second {
			must(t, as(present, present, nil, func() error { return unix.Chmod(held, 0o700) }))
			prompt++
		}
	}
}

// Two changes in a row that recall it keep the folder's AccessKey from being leased for four times as long as lay between them.
func TestAFolderThatIsHeldJustAfterAChangeHasItsNewOwnerAndPathAtOnce(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t)
	third := folder{mounted: startMount(t), t: t}
	third.root = filepath.Join(third.dir, filepath.Base(a.root))
	for round, prompt := 0, 0; prompt < 2; round++ {
		given, moved := fmt.Sprint("given", round), fmt.Sprint("moved", round)
		a.mkdirs(given, moved)
		for _, mode := range []os.FileMode{0o775, 0o755} {
			time.Sleep(400 * time.Millisecond)
			third.stat(given)
			third.stat(moved)
			must(t, errors.Join(os.Chmod(a.path(given), mode), os.Chmod(a.path(moved), mode)))
		}
		held, inside, began := fmt.Sprint("/proc/self/fd/", b.open(given, unix.O_PATH).Fd()), b.open(moved, unix.O_PATH), time.Now()
		must(t, os.Chown(a.path(given), present, present))
		refusal := as(present, present, nil, func() error { return unix.Chmod(held, 0o700) })
		if must(t, a.rename(moved, moved+".b")); time.Since(began) < time.Second {
			wantEqual(t, "the path", pathOf(t, inside), b.path(moved+".b"))
			must(t, refusal)
			prompt++
		} else if round > 50 {
			t.Fatal("the changes are slow")
		}
	}
}

func TestTheMountThatMovesAFolderGivesNoOldParentOnceAnotherHasSeenTheMove(t *testing.T) {
	a, b := twoMounts(t)
	for round := range 30 {
		from, to := fmt.Sprint("old", round), fmt.Sprint("new", round)
		a.mkdirs(from, to, from+"/shot")
		want := a.stat(to).Ino
		inside := a.enter(from + "/shot")
		b.enter(from + "/shot")
		var renamer errgroup.Group
		renamer.Go(func() error { return a.rename(from+"/shot", to+"/shot") })
		for began := time.Now(); b.stat(to).Nlink == 2; {
			if time.Since(began) > time.Minute {
				t.Fatal("the move does not show:", renamer.Wait())
			}
		}
		var parent unix.Stat_t
		must(t, errors.Join(unix.Fstatat(int(inside.Fd()), "..", &parent, 0), renamer.Wait()))
		wantEqual(t, "the parent", parent.Ino, want)
	}
}
