package volume

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

func TestAJournalThatIsDeletedWhileInUseIsPutBack(t *testing.T) {
	for name, harm := range map[string]func(active string) error{
		"the folder": func(active string) error { return os.RemoveAll(filepath.Dir(filepath.Dir(active))) },
		"one file":   os.Remove,
		"the folder is set aside": func(active string) error {
			folder := filepath.Dir(active)
			return errors.Join(os.Rename(folder, folder+".old"), os.Mkdir(folder, 0o700))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				path := filepath.Join(t.TempDir(), "n0", "journal")
				v := open(t, GuardedDir(path, slog.New(slog.DiscardHandler)))
				write(t, v, stream1, 50)
				synctest.Wait()
				// The first write races the janitor for the first file, so its number varies.
				active := filepath.Join(path, slotName(v.active.number))
				check(t, harm(active))
				write(t, v, stream1, 1)
				if _, err := os.Stat(active); err != nil {
					t.Errorf("a write was synced, and its file has no name: %v", err)
				}
				write(t, v, stream1, 99) // enough for new files
				time.Sleep(2 * guardEvery)
				write(t, v, stream1, 1)
				if _, err := Open(options(Dir(path))); !errors.Is(err, ErrInUse) {
					t.Errorf("a second opener got %v", err)
				}
				id := v.ID()
				check(t, v.Close())
				if v = open(t, Dir(path)); v.ID() != id {
					t.Errorf("volume %v came back as %v", id, v.ID())
				}
				expect(t, v, stream1, 0, 151)
			})
		})
	}
}

func TestWritesWaitWhileAJournalCannotBePutBack(t *testing.T) {
	path := filepath.Join(t.TempDir(), "journal")
	v := open(t, GuardedDir(path, slog.New(slog.DiscardHandler)))
	write(t, v, stream1, 1)
	guard := v.disk.(*guardedDir)
	guard.mu.Lock()
	check(t, os.RemoveAll(path))
	other := open(t, Dir(path))
	guard.mu.Unlock()
	for guard.writes.TryRLock() {
		guard.writes.RUnlock()
		time.Sleep(time.Millisecond)
	}
	synced := make(chan error, 1)
	check(t, appendNext(v, stream1))
	go func() { synced <- v.Sync() }()
	check(t, other.Close())
	time.Sleep(2 * guardEvery)
	if expect(t, v, stream1, 0, 1); len(synced) > 0 {
		t.Fatal("a sync has ended while the folder has another volume")
	}
	check(t, os.Rename(path, path+".other"))
	check(t, os.RemoveAll(path+".other"))
	check(t, <-synced)
}

func TestWritesWaitWhileAJournalsDiskIsDetached(t *testing.T) {
	disk, point := t.TempDir(), t.TempDir()
	attach := func() error { return unix.Mount(disk, point, "", unix.MS_BIND, "") }
	if err := attach(); err != nil {
		t.Skip("it needs to mount:", err)
	}
	defer func() { _ = unix.Unmount(point, unix.MNT_DETACH) }()
	v := open(t, GuardedDir(filepath.Join(point, "journal"), slog.New(slog.DiscardHandler)))
	write(t, v, stream1, 1)
	check(t, unix.Unmount(point, unix.MNT_DETACH))
	synced := make(chan error, 1)
	check(t, appendNext(v, stream1))
	go func() { synced <- v.Sync() }()
	time.Sleep(3 * guardEvery)
	if beneath, _ := os.ReadDir(point); len(synced) > 0 || len(beneath) > 0 {
		t.Fatalf("%d syncs have ended, and the bare folder has %v", len(synced), beneath)
	}
	check(t, attach())
	check(t, <-synced)
	check(t, os.Rename(filepath.Join(disk, "journal"), filepath.Join(disk, "old"))) // it is still guarded
	write(t, v, stream1, 1)
	check(t, v.Close())
	expect(t, open(t, Dir(filepath.Join(disk, "journal"))), stream1, 0, 3)
}

func TestNoProofIsPutBackAmongAnotherVolumesFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "journal")
	guard := GuardedDir(path, slog.New(slog.DiscardHandler)).(*guardedDir)
	lock, err := guard.Lock()
	check(t, err)
	defer lock.Close()
	for _, name := range []string{slotName(0), identityFile, proofFile} {
		_, err := guard.Open(name)
		check(t, err)
	}
	guard.mu.Lock()
	defer guard.mu.Unlock()
	check(t, os.RemoveAll(path))
	check(t, os.Mkdir(path, 0o700))
	check(t, os.WriteFile(filepath.Join(path, identityFile), nil, 0o600))
	if err := guard.putBack(); err == nil {
		t.Error("the files were put back")
	}
	if files, _ := os.ReadDir(path); len(files) != 1 {
		t.Errorf("the other volume's folder has %v", files)
	}
}
