package journal

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// withReceipts starts a schedule with o0 serving on r0, r1 and r2, on machines that keep their memory through a restart.
func withReceipts(t *testing.T, play func(w *world, first *Log) error) (violation error) {
	keeping := small
	keeping.keepMemory = true
	keeping.run(t, func(w *world) {
		first := w.takeover("o0", replicas)
		w.report(first)
		time.Sleep(time.Second)
		violation = play(w, first)
	})
	return violation
}

func TestAReplicaWhoseProcessHasRestartedVouches(t *testing.T) {
	err := withReceipts(t, func(w *world, first *Log) error {
		w.reach("o0", "r1", "r2")
		w.write(first, "x")
		w.reach("o0")
		w.kill("r2")
		w.restart("r1")
		w.restart("r0", "r1")
		next := w.takeover("o1", spares)
		if next.MustSkip() {
			return errors.New("nobody has vouched")
		}
		return errors.Join(leaseOver(first.LeaseUntil()), w.holds(next, "x"))
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAnOldDiskNeverVouchesBesideGoodReceipts(t *testing.T) {
	for name, spoil := range map[string]func(w *world, first *Log, old simdisk.Snapshot){
		"old":     func(w *world, _ *Log, old simdisk.Snapshot) { w.nodes["r1"].disk.Rollback(old) },
		"damaged": func(w *world, first *Log, _ simdisk.Snapshot) { damageFrame(w, first, 1, "r1") },
	} {
		t.Run(name, func(t *testing.T) {
			needsRule(t, RuleReachReceipts, func() error {
				return withReceipts(t, func(w *world, first *Log) error {
					old := w.nodes["r1"].disk.Snapshot()
					w.reach("o0", "r1", "r2")
					w.write(first, "x")
					w.kill("o0")
					w.reach("r2")
					w.kill("r1")
					spoil(w, first, old)
					w.restart("r1")
					w.restart("r1") // whose own receipts must not stand in for those of the first boot
					next := w.beginTakeover(0, "o1", spares)
					time.Sleep(10 * time.Second)
					w.reach("r2", w.names...)
					return w.holds(w.finish(next), "x")
				})
			})
		})
	}
}

func TestReceiptsShowThatTwoDisksHaveGoneBack(t *testing.T) {
	needsRule(t, RuleReceiptsWitness, func() error {
		return withReceipts(t, func(w *world, first *Log) error {
			old := map[string]simdisk.Snapshot{"r1": w.nodes["r1"].disk.Snapshot(), "r2": w.nodes["r2"].disk.Snapshot()}
			w.reach("o0", "r1", "r2")
			w.write(first, "x")
			w.kill("o0")
			for name, snapshot := range old {
				w.nodes[name].disk.Rollback(snapshot)
				w.restart(name)
			}
			return waitsForASalvage(w, "x")
		})
	})
}

func TestReceiptsOutliveTheirProcessAndServeOneAtATime(t *testing.T) {
	folder, err := os.MkdirTemp(SharedMemory, "shoal-test-")
	if err != nil {
		t.Skip("it needs shared memory:", err)
	}
	defer os.RemoveAll(folder)
	end := func(r *Receipts) { // as the end of its process would
		if err := unix.MunmapPtr(unsafe.Pointer(r), unsafe.Sizeof(*r)); err != nil {
			t.Fatal(err)
		}
	}
	first, _, err := MapReceipts(folder, 1)
	if err != nil {
		t.Fatal(err)
	}
	first[len(first)-1].note(progress{Pos: 7})
	if _, _, err := MapReceipts(folder, 1); err == nil {
		t.Error("two processes have one volume's receipts")
	}
	end(first)
	second, remove, err := MapReceipts(folder, 1)
	if err != nil || second[len(second)-1].pos.Load() != 7 {
		t.Fatalf("the receipt is gone, with the error %v", err)
	}
	defer end(second)

	files := func() []string { return must(filepath.Glob(filepath.Join(folder, "*"))) }
	abandoned, _, err := MapReceipts(folder, 2)
	if err != nil {
		t.Fatal(err)
	}
	end(abandoned)
	for _, path := range files() {
		if err := os.Chtimes(path, time.Time{}, time.Now().Add(-2*staleReceipts)); err != nil {
			t.Fatal(err)
		}
	}
	if removeStaleReceipts(folder); len(files()) != 1 {
		t.Errorf("one of two old files is in use, and there are %v", files())
	}
	if err := os.Chmod(files()[0], 0o666); err != nil {
		t.Fatal(err)
	}
	if _, err := lockOwn(files()[0], 0); err == nil || errors.Is(err, unix.EWOULDBLOCK) {
		t.Errorf("a file that anybody may write gave %v", err)
	}
	if remove(); len(files()) > 0 {
		t.Errorf("%v is left", files())
	}
}

func TestAbandonedReceiptsFromTheFutureAreRemoved(t *testing.T) {
	folder := t.TempDir()
	path := filepath.Join(folder, receiptsPrefix+"1")
	if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Chtimes(path, time.Time{}, time.Now().AddDate(1, 0, 0))); err != nil {
		t.Fatal(err)
	}
	if removeStaleReceipts(folder); len(must(os.ReadDir(folder))) > 0 {
		t.Error("the file is left")
	}
}
