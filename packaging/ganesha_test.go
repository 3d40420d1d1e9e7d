package packaging_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

func withGanesha(t *testing.T, acls bool) (_ *devcluster.Cluster, worker folder, _ *nfsConn) {
	need(t, "ganesha.nfsd")
	cluster, m := devtest.Start(t, devcluster.Options{Mounts: 2, ACLs: acls}), newMachine(t, strings.NewReplacer())
	m.startGanesha(cluster.Mounts()[1])
	return cluster, folder(cluster.Mounts()[0]), m.connectNFS()
}

// administer runs a script in the worker's mount. Its command shoal reaches the cluster.
func administer(t *testing.T, cluster *devcluster.Cluster, script string) {
	t.Helper()
	shoal := fmt.Sprintf(`shoal() { %q "$@" --addr %q --credential %q; }`, devtest.Binary(t), strings.Join(cluster.Addrs(), ","), cluster.CredentialFile(creds.Admin))
	if output, err := exec.CommandContext(t.Context(), "sh", "-ec", shoal+`; umask 22; cd "$0"; `+script, cluster.Mounts()[0]).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

func TestGaneshaOpensNothingThatAnACLForbids(t *testing.T) {
	need(t, "setfacl")
	cluster, _, artist := withGanesha(t, true)
	administer(t, cluster, fmt.Sprintf("mkdir show; touch plain by-user by-group by-mask show/plate; chgrp %d by-group by-mask", nfsUser))
	secrets := []string{"by-user", "by-group", "by-mask", "show/plate"}
	for _, name := range secrets {
		_, err := artist.open(name)
		must(t, err)
	}
	administer(t, cluster, fmt.Sprintf(`setfacl -m u:%d:- by-user show; setfacl -m u:1:r,g::- by-group; setfacl -m u:1:r,m::- by-mask
		shoal snapshot create monday`, nfsUser))
	for _, top := range []string{"", ".snapshots/monday/"} {
		_, err := artist.open(top + "plain")
		must(t, err)
		for _, name := range secrets {
			if _, err := artist.open(top + name); !errors.Is(err, nfsAccess) {
				t.Errorf("opening %s gave %v", top+name, err)
			}
		}
	}
}

func TestGaneshaLocksFilesThatCannotBeWritten(t *testing.T) {
	cluster, worker, artist := withGanesha(t, false)
	administer(t, cluster, `mkdir published; touch published/cache work; cp /bin/sleep .; shoal immutable /published; shoal snapshot create monday`)
	(&machine{t: t}).start(exec.Command(worker.path("sleep"), "infinity"))
	for _, name := range []string{"published/cache", ".snapshots/monday/work", "sleep"} {
		f, err := artist.open(name)
		must(t, err)
		if err := f.lockShared(); err != nil {
			t.Errorf("locking %s: %v", name, err)
		}
	}
}

func TestGaneshaGivesNothingBackAfterARestart(t *testing.T) {
	need(t, "ganesha.nfsd")
	cluster, m := devtest.Start(t, devcluster.Options{Mounts: 1}), newMachine(t, strings.NewReplacer())
	administer(t, cluster, "touch counter")
	kill := m.startGanesha(cluster.Mounts()[0])
	f, err := m.connectNFS().open("counter")
	must(t, err)
	must(t, f.lockShared())
	kill()
	m.startGanesha(cluster.Mounts()[0])
	if err := m.connectNFS().reclaim("counter"); !errors.Is(err, nfsNoGrace) {
		t.Errorf("a reclaim gave %v", err)
	}
}

func TestGaneshaIsToldThatATreeWithoutACLsHasNone(t *testing.T) {
	need(t, "getfattr")
	administer(t, devtest.Start(t, devcluster.Options{Mounts: 1}), fmt.Sprintf(`export LC_ALL=C; ganesha=%q/ganesha.nfsd
		cp "$(command -v getfattr)" "$ganesha"
		getfattr -n system.posix_acl_access . 2>&1 | grep "not supported"
		"$ganesha" -n system.posix_acl_access . 2>&1 | grep "No such attribute"`, t.TempDir()))
}

func TestGaneshaListsAFolderWhileFramesArePublished(t *testing.T) {
	_, worker, artist := withGanesha(t, false)
	beside(t, 200, func(i int) error { return worker.publish(fmt.Sprint(i), "frame") }, func() error { return artist.list("") })
}

func TestGaneshaListsAFolderWhileAFileThereIsRemoved(t *testing.T) {
	_, worker, artist := withGanesha(t, false)
	lockAndUnlock := func(int) error {
		return errors.Join(worker.write("job.lock", "mine"), os.Remove(worker.path("job.lock")))
	}
	beside(t, 300, lockAndUnlock, func() error { return artist.listWithSizes("") })
}

func TestGaneshaOpensAFileWhileItIsRepublished(t *testing.T) {
	knownbug.OnRequest(t, "E217")
	_, worker, artist := withGanesha(t, false)
	must(t, worker.publish("wood", "first"))
	beside(t, 500, func(int) error { return worker.publish("wood", "next") }, func() error {
		const stale nfsStatus = 70
		if _, err := artist.open("wood"); errors.Is(err, stale) {
			return err
		}
		return nil
	})
}

func TestAnOpenFileOutlivesItsNameThroughGanesha(t *testing.T) {
	cluster, worker, artist := withGanesha(t, false)
	administer(t, cluster, "echo old > rock")
	old, err := artist.open("rock")
	must(t, errors.Join(err, worker.publish("rock", "new")))
	must(t, old.read())
}

func TestAWorkersFlockBindsAClientOfGanesha(t *testing.T) {
	cluster, worker, artist := withGanesha(t, false)
	administer(t, cluster, "touch shot")
	must(t, unix.Flock(int(worker.open(t, "shot", os.O_RDWR).Fd()), unix.LOCK_EX))
	f, err := artist.open("shot")
	must(t, err)
	if err := f.lockShared(); err == nil {
		t.Error(errUnbound)
	} else if !errors.Is(err, nfsDenied) {
		t.Error(err)
	}
}

// Each save is another chance for Ganesha to keep a descriptor, which would count as a writer.
func TestAScriptThatIsSavedThroughGaneshaRunsOnTheFarm(t *testing.T) {
	cluster, worker, artist := withGanesha(t, false)
	administer(t, cluster, "touch render.sh; chmod 777 render.sh")
	for range 3 {
		must(t, artist.save("render.sh", "#!/bin/sh\n"))
		for end := time.Now().Add(15 * time.Second); ; time.Sleep(100 * time.Millisecond) {
			if err := exec.CommandContext(t.Context(), worker.path("render.sh")).Run(); !errors.Is(err, unix.ETXTBSY) || time.Now().After(end) {
				must(t, err)
				break
			}
		}
	}
}

func TestGaneshaEmptiesNoFileThatHasGotAnACL(t *testing.T) {
	need(t, "setfacl")
	cluster, _, artist := withGanesha(t, true)
	administer(t, cluster, "touch plain plate; chmod 666 plain plate")
	must(t, errors.Join(artist.save("plain", "pixels"), artist.empty("plain"), artist.save("plate", "pixels")))
	administer(t, cluster, fmt.Sprintf("setfacl -m u:%d:r plate", nfsUser))
	if err := artist.empty("plate"); !errors.Is(err, nfsAccess) {
		t.Errorf("a user who may only read it got %v", err)
	}
}

func TestAScriptThatIsSavedBesideAnNFSReaderRunsOnTheFarm(t *testing.T) {
	knownbug.OnRequest(t, "E214")
	cluster, worker, artist := withGanesha(t, false)
	administer(t, cluster, "touch render.sh; chmod 777 render.sh")
	_, err := artist.open("render.sh")
	must(t, errors.Join(err, artist.save("render.sh", "#!/bin/sh\n")))
	time.Sleep(5 * time.Second)
	must(t, exec.CommandContext(t.Context(), worker.path("render.sh")).Run())
}

func TestGaneshaListsAFolderWhileALinkComesAndGoes(t *testing.T) {
	knownbug.OnRequest(t, "E212")
	_, worker, artist := withGanesha(t, false)
	link := worker.path("latest")
	beside(t, 200, func(int) error { return errors.Join(os.Symlink("frame", link), os.Remove(link)) }, func() error { return artist.list("") })
}
