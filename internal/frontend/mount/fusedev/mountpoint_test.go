package fusedev

import (
	"log/slog"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestUnmountingSparesAMountThatHasJustTakenTheFolder(t *testing.T) {
	if err := Available(); err != nil || os.Geteuid() != 0 {
		t.Skipf("the test needs root and FUSE: %v", err)
	}
	dir := t.TempDir()
	mount := func() *Conn {
		conn, err := Mount(Options{Dir: dir, Subtype: "test", Source: "test", Inbox: newInbox(t), Log: slog.Default()})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(conn.Close)
		return conn
	}
	var next *Conn
	beforeUnmounting = func() {
		beforeUnmounting = func() {}
		if err := unix.Unmount(dir, unix.MNT_DETACH); err != nil {
			t.Fatal(err)
		}
		next = mount()
	}
	if _, err := mount().Unmount(); err != nil || !next.isAt(dir) {
		t.Errorf("the end of the old mount gives %v, and whether the new one is left is %v", err, next.isAt(dir))
	}
	if _, err := next.Unmount(); err != nil || TopMount(dir) != nil {
		t.Errorf("the end of the new mount gives %v, and leaves %v", err, TopMount(dir))
	}
}
