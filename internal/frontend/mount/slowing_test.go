package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// slow returns once the mount holds a user to 2 calls and 1 MiB a second. No other test may have that user.
func (f folder) slow(user int) {
	f.t.Helper()
	args := []string{"slow", "--user", fmt.Sprint(user), "--ops", "2", "--bytes", "1MiB", "--dir", filepath.Join(scratch, "cluster")}
	must(f.t, exec.Command(program, args...).Run())
	f.t.Cleanup(func() { must(f.t, exec.Command(program, append(args, "--undo")...).Run()) })
	f.write("probe", "")
	for inARow := 0; inARow < 3; {
		if inARow++; f.timeToRead(user, "probe") < 300*time.Millisecond {
			inARow = 0
		}
	}
}

func (f folder) timeToRead(user int, names ...string) time.Duration {
	f.t.Helper()
	began := time.Now()
	for _, name := range names {
		must(f.t, as(user, user, nil, func() error { _, err := os.ReadFile(f.path(name)); return err }))
	}
	return time.Since(began)
}

func TestASlowedUserWaitsForTheImmutableBytesThatItHasRead(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t)
	for _, name := range []string{"first", "second"} {
		a.write(name, strings.Repeat("x", 8<<20))
		a.makeImmutable(name)
	}
	b.slow(20071)
	if took := b.timeToRead(20071, "first", "second"); took < 1400*time.Millisecond {
		t.Errorf("two files were read in %v, which is what their opens alone would take", took)
	}
}

func TestASlowedUserIsSlowedWithinAnImmutableFile(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t)
	a.write("large", strings.Repeat("x", 32<<20))
	a.makeImmutable("large")
	b.slow(20072)
	if took := b.timeToRead(20072, "large"); took < 25*time.Second {
		t.Errorf("at 1 MiB a second, a file of 32 MiB was read in %v", took)
	}
}

func TestASlowedUserHoldsUpNobodyInItsFolder(t *testing.T) {
	needRoot(t)
	_, a := twoMounts(t, mount.RuleShortSlowing)
	must(t, os.Chmod(a.path("."), 0o777))
	a.slow(20073)
	made := make(chan error, 1)
	go func() { made <- as(20073, 20073, nil, func() error { return mkdirsIn(a, 6) }) }()
	for i := 0; len(made) == 0; i++ {
		began := time.Now()
		a.wantAbsent(fmt.Sprint("absent", i))
		wantEqual(t, "whether another user's look-up waited out a delay", time.Since(began) > mount.LongSlowing/2, false)
	}
	must(t, <-made)
}

func TestASlowedUserIsSlowedInEachFolderThatItHasListed(t *testing.T) { slowInEachFolder(t, 2) }

func TestASlowedUsersFirstChangeInAFolderIsSlowed(t *testing.T) {
	knownbug.OnRequest(t, "Q24") // A starved machine is slow enough by itself.
	slowInEachFolder(t, 1)
}

func slowInEachFolder(t *testing.T, changes int) {
	needRoot(t)
	_, a := twoMounts(t)
	const folders = 8
	must(t, mkdirsIn(a, folders))
	for i := range folders {
		must(t, os.Chmod(a.path(fmt.Sprint(i)), 0o777))
	}
	a.slow(20077)
	time.Sleep(2 * time.Second) // Root's calls shield the folders for so long.
	var took time.Duration
	must(t, as(20077, 20077, nil, func() (err error) {
		for i := 0; i < folders && err == nil; i++ {
			_, err = os.ReadDir(a.path(fmt.Sprint(i)))
			time.Sleep(10 * time.Millisecond) // The kernel sends the release in the background.
			began := time.Now()
			for change := range changes {
				err = errors.Join(err, os.Mkdir(a.path(fmt.Sprint(i, "/", change)), 0o755))
			}
			took += time.Since(began)
		}
		return err
	}))
	if took < time.Second {
		t.Errorf("at 2 calls a second, %d folders were made in %v", folders*changes, took)
	}
}

func mkdirsIn(f folder, count int) (err error) {
	for i := 0; i < count && err == nil; i++ {
		err = os.Mkdir(f.path(fmt.Sprint(i)), 0o755)
	}
	return err
}

func TestASlowedAppendStaysWholeAndHoldsUpNoOtherWorker(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t)
	a.write("log", "")
	must(t, os.Chmod(a.path("log"), 0o666))
	a.slow(20074)
	long, appended := strings.Repeat("x", 12<<20), make(chan error, 1)
	go func() { appended <- as(20074, 20074, nil, func() error { return addTo(a.path("log"), long) }) }()
	for size := int64(0); size == 0 && len(appended) == 0; time.Sleep(time.Millisecond) {
		info, err := os.Stat(a.path("log"))
		must(t, err)
		size = info.Size()
	}
	must(t, addTo(b.path("log"), "rival"))
	must(t, <-appended)
	log, err := os.ReadFile(b.path("log"))
	must(t, err)
	wantEqual(t, "where the rival's bytes are", strings.Index(string(log), "rival"), len(long))
}

func TestASlowedWriterHoldsUpNobodyInItsFile(t *testing.T) {
	needRoot(t)
	_, a := twoMounts(t, mount.RuleShortSlowing)
	a.write("log", "")
	must(t, os.Chmod(a.path("log"), 0o666))
	a.slow(20075)
	written := make(chan error, 1)
	must(t, addTo(a.path("log"), "first"))
	go func() {
		written <- as(20075, 20075, nil, func() error { return addTo(a.path("log"), "slowed", "last") })
	}()
	for len(written) == 0 {
		began := time.Now()
		must(t, addTo(a.path("log"), "other"))
		wantEqual(t, "whether another user's write waited out a delay", time.Since(began) > mount.LongSlowing/2, false)
	}
	must(t, <-written)
}

func TestASlowedWriterIsNotDelayedInAFileThatAnotherUserHasOpen(t *testing.T) {
	needRoot(t)
	_, a := twoMounts(t, mount.RuleShortSlowing)
	a.write("log", "")
	must(t, os.Chmod(a.path("log"), 0o666))
	a.open("log", os.O_WRONLY)
	a.slow(20076)
	began := time.Now()
	must(t, as(20076, 20076, nil, func() error { return addTo(a.path("log"), "slowed", "last") }))
	wantEqual(t, "whether the write waited out a delay with the file's lock", time.Since(began) > mount.LongSlowing/2, false)
}

// addTo appends each text in one call.
func addTo(path string, texts ...string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	for i := 0; i < len(texts) && err == nil; i++ {
		_, err = file.WriteString(texts[i])
	}
	return errors.Join(err, file.Close())
}
