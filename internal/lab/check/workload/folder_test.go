package workload_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/check/view"
	"github.com/shoal-fs/shoal/internal/lab/check/workload"
)

// onFolder starts a workload on an ordinary folder.
func onFolder(t *testing.T) (run *workload.Run, fs view.FS, folder string) {
	folder = t.TempDir()
	fs, err := view.Mount(folder)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { fs.Close() })
	if run, err = workload.Start(t.Context(), workload.Options{Root: "check", Pace: time.Hour}, fs); err != nil {
		t.Fatal(err)
	}
	return run, fs, folder
}

func TestTheAuditNoticesDamage(t *testing.T) {
	const size = 600_000
	overwrite := func(path string, offset int64) error {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = file.WriteAt([]byte("damage"), offset)
		return err
	}
	for name, c := range map[string]struct {
		glob    string
		damage  func(path string) error
		failure string
	}{
		"none":         {"ledger-3/*", func(string) error { return nil }, ""},
		"missing file": {"ledger-3/*", os.Remove, "no such file"},
		"short file":   {"ledger-3/*", func(path string) error { return os.Truncate(path, size-1) }, "read 599999 bytes"},
		"wrong bytes":  {"ledger-3/*", func(path string) error { return overwrite(path, size-10) }, "wrong byte at offset 599990"},
		"stray record": {"log-*/data", func(path string) error { return overwrite(path, 94) }, "not linearizable"},
		"stray name":   {"names-*/b", func(path string) error { return os.Mkdir(path+"/stray", 0o755) }, "not linearizable"},
	} {
		t.Run(name, func(t *testing.T) {
			run, fs, folder := onFolder(t)
			run.Join("c", fs).Deposit(size)
			run.Stop()
			paths, _ := filepath.Glob(filepath.Join(folder, "check", c.glob))
			if err := c.damage(paths[0]); err != nil {
				t.Fatal(err)
			}
			run.Audit(t.Context(), fs)
			if err := run.History().Check().Err(); (err == nil) != (c.failure == "") || err != nil && !strings.Contains(err.Error(), c.failure) {
				t.Errorf("the verdict is %v, and should say %q", err, c.failure)
			}
		})
	}
}

type deadView struct{ view.FS }

func (deadView) Open(string, int) (view.File, error) { return nil, syscall.ENOTCONN }

func TestOnlyADoomedClientMayGetErrors(t *testing.T) {
	for _, doomed := range []bool{false, true} {
		run, fs, _ := onFolder(t)
		client := run.Join("c", deadView{fs})
		if doomed {
			client.Doom()
		}
		client.Deposit(1)
		run.Stop()
		if verdict := run.History().Check(); (verdict.Err() == nil) != doomed || verdict.Unanswered == 0 {
			t.Errorf("doomed is %v, %d calls had no answer, and the verdict is %v", doomed, verdict.Unanswered, verdict.Err())
		}
	}
}

// lawless grants every lock.
type lawless struct {
	view.FS
	view.Kernel
}

func (lawless) TryLock(view.File) (func() error, error) { return func() error { return nil }, nil }

func TestMarksNoticeLocksThatKeepNobodyOut(t *testing.T) {
	for _, locking := range []bool{true, false} {
		_, fs, _ := onFolder(t)
		run, err := workload.Start(t.Context(), workload.Options{Root: "marks", Marks: true, Sets: 1, Pace: 5 * time.Millisecond}, fs)
		if err != nil {
			t.Fatal(err)
		}
		if !locking {
			fs = lawless{fs, fs.(view.Kernel)}
		}
		for range 4 {
			run.Join("c", fs)
		}
		for raises := 0; raises < 100; time.Sleep(100 * time.Millisecond) {
			raises = len(slices.DeleteFunc(run.History().Ops, func(op history.Op) bool { return op.Request.Verb != history.Raise }))
		}
		run.Stop()
		// A local disk does not keep reads and writes of the other objects apart.
		failures := run.History().Check().Failures
		if slices.ContainsFunc(failures, func(f string) bool { return strings.Contains(f, "/marks-") }) == locking {
			t.Errorf("locking is %v, and the failures are %q", locking, failures)
		}
	}
}
