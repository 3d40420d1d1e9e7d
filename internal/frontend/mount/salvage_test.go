package mount_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// ownCluster returns a mount of a cluster that no other test uses. shoal runs a command on that.
func ownCluster(t *testing.T) (_ context.Context, c *devcluster.Cluster, a folder, shoal func(args ...string)) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	c, dir := startOwnCluster(ctx, t, devcluster.Options{Shards: 1})
	shoal = func(args ...string) {
		t.Helper()
		if said, err := exec.CommandContext(ctx, program, append(args, "--dir", dir)...).CombinedOutput(); err != nil {
			t.Fatalf("shoal %v: %v: %s", args, err, said)
		}
	}
	return ctx, c, mountOf(t, c), shoal
}

// salvageable returns a mount of a cluster of its own. salvage loses all that has changed since flush, with every journal.
func salvageable(t *testing.T) (a folder, flush func(), salvage func(beforeNodes func())) {
	ctx, c, a, shoal := ownCluster(t)
	flush, salvage = salvageSteps(ctx, t, c, shoal)
	return a, flush, salvage
}

func salvageSteps(ctx context.Context, t *testing.T, c *devcluster.Cluster, shoal func(args ...string)) (flush func(), salvage func(beforeNodes func())) {
	flush = func() {
		shoal("flush")
		must(t, c.Fault(ctx, devcluster.Kill, "bucket")) // so that nothing more is flushed
	}
	salvage = func(beforeNodes func()) {
		must(t, c.Fault(ctx, devcluster.Kill, "nodes"))
		must(t, c.Fault(ctx, devcluster.Start, "bucket"))
		for _, zone := range []string{"zone-a", "zone-b", "zone-c"} {
			must(t, c.Fault(ctx, devcluster.Destroy, zone))
		}
		shoal("salvage", "--accept-loss")
		beforeNodes()
		must(t, c.Scale(ctx, 3))
	}
	return flush, salvage
}

func TestAnIdleDescriptorFromBeforeASalvageBindsNoLaterJob(t *testing.T) {
	knownbug.OnRequest(t, "O51")
	needStores(t)
	a, flush, salvage := salvageable(t)
	a.write("texture", "flushed")
	a.open("texture", os.O_RDWR)
	flush()
	salvage(func() {})
	copied := a.open("copy", os.O_WRONLY|os.O_CREATE)
	if n, err := unix.Sendfile(int(copied.Fd()), int(a.open("texture", os.O_RDONLY).Fd()), nil, 100); err != nil || n != len("flushed") {
		t.Errorf("sendfile gives %d bytes and %v", n, err)
	}
}

// checkpointWithoutBytes has the one shard of a cluster store a checkpoint and flush nothing, as it does when another asks for its names.
func checkpointWithoutBytes(ctx context.Context, t *testing.T, c *devcluster.Cluster) {
	credential, err := creds.Load(c.CredentialFile(creds.Node))
	must(t, err)
	peer := wire.NewClient(wire.ClientOptions{Network: wire.TCP{}, Credential: credential})
	defer peer.Close()
	storeNames := wire.Method[namespace.Question, wire.Empty]{ID: 640, Name: "store-names", Role: creds.Node}
	for _, addr := range c.Addrs() {
		if _, _, err = storeNames.Call(ctx, peer, addr, &namespace.Question{Ino: ident.Root}); err == nil {
			return
		}
	}
	t.Fatal("no node has stored a checkpoint:", err)
}

func TestAnOldReaderGetsNoPagesThatANewOneHasFilledAfterASalvage(t *testing.T) {
	fillBesideAnOldReader(t)
}

func TestWithoutItsRuleAnOldReaderGetsANewOnesPages(t *testing.T) {
	fillBesideAnOldReader(t, mount.RuleNoFillAcrossUndo)
}

// besideAnOldReader returns a descriptor from before a salvage that undid a write, and a later job's sendfile of the same file.
// The write must not be flushed before the nodes die, which only the clock sees to.
func besideAnOldReader(t *testing.T, omitted ...*rule.Rule) (a folder, old *os.File, fill func() error) {
	ctx, c, a, shoal := ownCluster(t)
	_, salvage := salvageSteps(ctx, t, c, shoal)
	cached := mountOf(t, c, append(omitted, mount.RuleDirectReads, mount.RuleBacking)...)
	a.write("texture", "flushed")
	shoal("flush")
	writeAt(t, a.open("texture", os.O_WRONLY), 0, "undone!")
	old, buf := cached.open("texture", os.O_RDONLY), make([]byte, len("flushed"))
	checkpointWithoutBytes(ctx, t, c)
	must(t, c.Fault(ctx, devcluster.Kill, "bucket"))
	salvage(func() {})

	_, err := old.ReadAt(buf, 0)
	wantError(t, err, unix.EIO)
	later := cached.open("texture", os.O_RDONLY)
	_, err = later.ReadAt(buf, 0)
	must(t, err)
	copied := cached.open("copy", os.O_WRONLY|os.O_CREATE)
	return a, old, func() error {
		_, err := unix.Sendfile(int(copied.Fd()), int(later.Fd()), nil, len(buf))
		return err
	}
}

func TestAReaderFromBeforeASalvageBindsNoLaterJob(t *testing.T) {
	knownbug.OnRequest(t, "X68")
	_, _, fill := besideAnOldReader(t)
	must(t, fill())
}

func fillBesideAnOldReader(t *testing.T, omitted ...*rule.Rule) {
	devtest.Costly(t)
	a, old, fill := besideAnOldReader(t, omitted...)
	buf := make([]byte, len("flushed"))
	if omitted != nil {
		must(t, fill())
		wantEqual(t, "what the old reader gets", readAt(t, old, 0, len(buf)), "flushed")
		return
	}
	wantError(t, fill(), unix.EIO)
	if n, err := old.ReadAt(buf, 0); !errors.Is(err, unix.EIO) {
		t.Errorf("after a new reader, the old one gets %q and %v", buf[:n], err)
	}
	must(t, old.Close())
	eventually(t, "the mount has heard of the close", func() bool { return fill() == nil })
	a.wantContent("copy", "flushed")
}

// The salvage itself is a child that closes these descriptors, and must not wait.
func TestASyncOrACloseBeforeTheNodesAreBackTellsOfASalvage(t *testing.T) {
	a, flush, salvage := salvageable(t)
	create := func(name string) *os.File { return a.open(name, os.O_WRONLY|os.O_CREATE) }
	synced, closed := create("synced"), create("closed")
	flush()
	unborn := create("unborn")
	for _, frame := range []*os.File{synced, closed, unborn} {
		writeAt(t, frame, 0, "lost")
	}
	calls := []func() error{synced.Sync, closed.Close, unborn.Close}
	outcomes := make(chan error, len(calls))
	salvage(func() {
		for _, call := range calls {
			go func() { outcomes <- call() }()
		}
		time.Sleep(time.Second) // they wait for the nodes
	})
	for range calls {
		wantError(t, <-outcomes, unix.EIO)
	}
	wantError(t, synced.Close(), unix.EIO)
	a.write("closed", "again")
}

// The mount stays while a write, a new file, an rmdir and a rename over a folder are lost.
func TestAMountGoesBackWithASalvage(t *testing.T) {
	a, flush, salvage := salvageable(t)
	a.mkdirs("removed", "replaced", "other")
	a.write("removed/old", "")
	frame := a.open("frame", os.O_WRONLY|os.O_CREATE)
	a.open("removed", os.O_RDONLY)
	a.open("replaced", os.O_RDONLY)
	flush()
	unborn := a.open("unborn", os.O_WRONLY|os.O_CREATE)
	_, err := frame.WriteString("lost")
	must(t, errors.Join(err, frame.Sync(), os.RemoveAll(a.path("removed")), unix.Rename(a.path("other"), a.path("replaced"))))
	salvage(func() {})

	for deadline := time.Now().Add(time.Minute); !errors.Is(unborn.Sync(), unix.EIO); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("fsync of a file that is lost whole never gives EIO")
		}
	}
	for _, meanwhile := range []func(){func() {}, a.crash} {
		meanwhile()
		wantEqual(t, "the frame's size", a.stat("frame").Size, 0)
		if err := frame.Sync(); !errors.Is(err, unix.EIO) {
			t.Errorf("fsync of the lost write gives %v", err)
		}
		for _, name := range []string{"removed/old", "replaced/new"} {
			if err := os.WriteFile(a.path(name), nil, 0o644); err != nil {
				t.Errorf("in a folder that is back: %v", err)
			}
		}
	}
	rerun := a.open("frame", os.O_WRONLY)
	_, err = rerun.WriteString("again")
	must(t, errors.Join(err, rerun.Sync()))
}
