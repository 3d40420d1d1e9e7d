package mount_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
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

func mkdirsIn(f folder, count int) (err error) {
	for i := 0; i < count && err == nil; i++ {
		err = os.Mkdir(f.path(fmt.Sprint(i)), 0o755)
	}
	return err
}
