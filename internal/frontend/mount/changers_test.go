package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// Each close comes after the salvage and before the nodes are back, so only one that waits can tell of the loss.
func TestEachKindOfCloserHearsOfASalvage(t *testing.T) {
	needRoot(t)
	ctx, c, a, shoal := ownCluster(t)
	flush, salvage := salvageSteps(ctx, t, c, shoal)
	another := func(kind string, omitted ...*rule.Rule) folder {
		point, err := os.MkdirTemp(scratch, "mnt-")
		must(t, err)
		return folder{mounted: startChild(t, c, kind, point, c.CredentialFile(creds.Client), omitted), t: t, root: point}
	}
	blind, careless := another(boxed), another("plain", mount.RuleChangersWait)
	files := map[string]*os.File{}
	create := func(on folder, name string) *os.File {
		on.write(name, "flushed")
		files[name] = on.open(name, os.O_WRONLY)
		return files[name]
	}
	beforeRestart, first, truncater, allocator := create(a, "before a restart"), "first of two writers", "truncater", "allocator"
	for _, name := range []string{"truncater at open", "bystander", "exec"} {
		a.write(name, "flushed")
	}
	unseen, unruled := create(blind, "unseen"), create(careless, "without the rule")
	writeAt(t, beforeRestart, 0, "kept")
	a.crash()
	for _, name := range []string{first, truncater, allocator} {
		create(a, name)
	}
	flush()

	writeAt(t, files[first], 0, "lost")
	bystander := a.open("bystander", os.O_WRONLY)
	for _, file := range []*os.File{files[first], bystander} {
		child := exec.Command("echo", "lost")
		child.Stdout = file
		must(t, child.Run())
	}
	must(t, files[truncater].Truncate(1))
	must(t, unix.Fallocate(int(files[allocator].Fd()), 0, 0, 100))
	files["truncater at open"] = a.open("truncater at open", os.O_WRONLY|os.O_TRUNC)
	writeAt(t, unseen, 0, "lost")
	writeAt(t, unruled, 0, "lost")
	delete(files, "without the rule")
	job := a.startJobOn("write and exec", "exec")

	outcomes := make(chan error, len(files))
	salvage(func() {
		// Nobody hears the result of these closes, or their process has changed nothing, so they do not wait.
		if job.goOn(); !job.endsWithin(time.Minute) {
			t.Error("a writer cannot start another program")
		}
		must(t, errors.Join(bystander.Close(), unruled.Close()))
		for name, file := range files {
			go func() {
				if err := file.Close(); !errors.Is(err, unix.EIO) {
					outcomes <- fmt.Errorf("the close of %q gives %v", name, err) //nolint:errorlint // It may be nil.
					return
				}
				outcomes <- nil
			}()
		}
		time.Sleep(time.Second) // A close that comes later has the same result, so this only sharpens the test.
	})
	for range files {
		if err := <-outcomes; err != nil {
			t.Error(err)
		}
	}
}

// A mapping's write-back names no process, so the close of the one that has stored must wait all the same.
func TestACloseAfterAStoreHearsOfASalvageAndSoDoesARenameAfterAnExit(t *testing.T) {
	needStores(t)
	a, flush, salvage := salvageable(t)
	a.write("mapped", "flushed")
	a.write("draft", "")
	flush()
	mapped, view := a.mapFile("mapped", os.O_RDWR, len("flushed"))
	must(t, errors.Join(copyMemory(view, []byte("lost")), unix.Msync(view, unix.MS_SYNC)))
	must(t, exec.Command("sh", "-c", `echo lost >>"$1"`, "-", a.path("draft")).Run())
	closed := make(chan error, 1)
	salvage(func() {
		go func() { closed <- mapped.Close() }()
		time.Sleep(time.Second) // A close that comes later has the same result, so this only sharpens the test.
	})
	wantError(t, <-closed, unix.EIO)
	wantError(t, os.Rename(a.path("draft"), a.path("frame")), unix.EIO)
	a.write("draft", "again")
	must(t, os.Rename(a.path("draft"), a.path("frame")))
}

func TestAnUnseenWriterExitsDuringAnOutage(t *testing.T) {
	knownbug.Open(t, "O66", "whether the writer has exited is false")
	needRoot(t)
	ctx, c, _, _ := ownCluster(t)
	point, err := os.MkdirTemp(scratch, "mnt-")
	must(t, err)
	startChild(t, c, boxed, point, c.CredentialFile(creds.Client), nil)
	job := exec.Command("bash", "-c", `for i in {1..8}; do exec {fd}>"$1/$i"; echo x >&$fd; done; echo; read -r`, "-", point)
	stdin, err := job.StdinPipe()
	must(t, err)
	stdout, err := job.StdoutPipe()
	must(t, errors.Join(err, job.Start()))
	_, err = stdout.Read(make([]byte, 1))
	must(t, errors.Join(err, c.Fault(ctx, devcluster.Kill, "nodes")))
	time.Sleep(clock.LeaseTerm + time.Second) // The mount's leases run out.
	_, err = stdin.Write([]byte("\n"))
	must(t, err)
	exit := make(chan error, 1)
	go func() { exit <- job.Wait() }()
	time.Sleep(5 * time.Second)
	exited := len(exit) > 0
	must(t, c.Fault(ctx, devcluster.Start, "nodes"))
	must(t, <-exit)
	wantEqual(t, "whether the writer has exited", exited, true)
}
