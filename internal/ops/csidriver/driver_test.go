package csidriver_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

// appendUntilStopped adds numbered lines to descriptor 3, and then says how many, or which has failed.
const appendUntilStopped = `{ n=0; until [ -e stop ]; do echo %s $((++n)) >&3 || { echo failed $n; break; }; sleep 0.01; done; echo $n >count-%[1]s; } &`

// mountsRun lists whether each process of a mount runs the program that is now installed.
const mountsRun = `for p in /proc/[0-9]*; do grep -qsa 'tree.--detach' $p/cmdline && [ "${p#/proc/}" != $$ ] && [ $(tr '\0' '\n' <$p/cmdline | sed -n 2p) = mount ] &&
	{ [ $p/exe -ef state/shoal ] && echo new || echo old; }; done 2>/dev/null | sort | xargs`

func TestJobsKeepTheirFilesAndLocksWhileTheDriverIsKilledAndUpgraded(t *testing.T) {
	f := startFarm(t)
	hosts, jobs := map[string]*host{"a": f.startHost(), "b": f.startHost()}, map[string]*shell{}
	for name, h := range hosts {
		h.startDriver("first")
		h.publish(h.request("setup", "/", f.client))
		h.run("mkdir -p pods/setup/shot")
		h.unpublish("setup")
		h.publish(h.request("job", "/shot", f.client))
		jobs[name] = h.startJob("job")
		jobs[name].run(fmt.Sprintf("exec 3>>log 4>lock-%s 5>removed-%[1]s 6<removed-%[1]s; flock 4 && rm removed-%[1]s && echo kept >&5", name))
		jobs[name].run(fmt.Sprintf(appendUntilStopped, name))
	}
	step := 0
	checkJobs := func() {
		t.Helper()
		step++
		for name, other := range map[string]string{"a": "b", "b": "a"} {
			jobs[name].expectFailure("flock --verbose -n lock-"+other+" true", "failed to get lock")
			jobs[name].run(fmt.Sprintf("echo %s %d >texture", name, step))
			jobs[other].expect("cat texture", fmt.Sprint(name, " ", step))
		}
	}
	checkJobs()
	for _, h := range hosts {
		h.killDriver()
	}
	checkJobs()
	for _, h := range hosts {
		h.startDriver("first")
		h.publish(h.request("job", "/shot", f.client))
		h.expect(mountsRun, "new new")
		h.killDriver()
		h.startDriver("second")
	}
	for _, h := range hosts {
		f.await("the mount is upgraded", func() bool { return h.logged("upgraded a mount") == 1 })
		f.await("only the keeper is old", func() bool { return h.run(mountsRun) == "new old" })
	}
	checkJobs()

	jobs["a"].run("touch stop")
	for _, job := range jobs {
		job.expect("wait", "")
		job.expect("cat <&6", "kept")
	}
	for name, other := range map[string]string{"a": "b", "b": "a"} {
		jobs[other].run(fmt.Sprintf("[ $(cat count-%s) -gt 0 ] && diff <(grep %[1]s log) <(seq -f '%[1]s %%g' $(cat count-%[1]s))", name))
	}
	jobs["a"].run("exec 4>&-")
	jobs["b"].run("flock lock-a true")

	// A container that restarts binds the same target again, whatever has become of the folder's name.
	hosts["b"].publish(hosts["b"].request("top", "/", f.client))
	hosts["b"].run("mv pods/top/shot pods/top/final && mkdir pods/top/shot")
	hosts["a"].publish(hosts["a"].request("later", "/shot", f.client))
	hosts["a"].expect("ls pods/later", "")
	hosts["a"].startJob("job").expect("/bin/pwd >/dev/null && cat count-a | wc -l", "1")
	if count := hosts["a"].sharedMounts(); count != 1 {
		t.Errorf("one credential has %d mounts", count)
	}
}

func TestAVolumeGetsOnlyWhatItsSecretAndItsFolderAllow(t *testing.T) {
	f := startFarm(t)
	h := f.startHost()
	h.startDriver("")
	h.publish(h.request("top", "/", f.client))
	h.run("mkdir -p pods/top/reef/sh020 pods/top/other && cd pods/top/reef && echo frame >sh020/0001 && cp /bin/true sh020 && " +
		"ln -s /etc out && ln -s ../../../.. up && ln -s sh020 latest && cd ../../..")
	f.shoal("project", "create", "/reef")
	vendor, vendorsFile := f.issue("vendor", "--project", "/reef")
	h.publish(h.request("vendor", "/", vendor))
	h.expect("ls pods/vendor | xargs", "latest out sh020 up")

	refuse := func(request *csi.NodePublishVolumeRequest, code codes.Code, message string) {
		t.Helper()
		if err := h.tryPublish(request); status.Code(err) != code || !strings.Contains(err.Error(), message) {
			t.Errorf("%v gave %v, want %v with %q", request.VolumeContext, err, code, message)
		}
		h.run("[ ! -e pods/bad ]")
	}
	for _, folder := range []string{"", "sh020", "/..", "/../other", "/sh020/../..", "/sh020\x00"} {
		refuse(h.request("bad", folder, vendor), codes.InvalidArgument, "give a path from the credential's root")
	}
	for _, folder := range []string{"/out", "/up", "/up/mounts", "/latest"} {
		refuse(h.request("bad", folder, vendor), codes.NotFound, "symbolic link")
	}
	for _, folder := range []string{"/other", "/reef", "/sh020/0001", "/" + strings.Repeat("x", 5000)} {
		refuse(h.request("bad", folder, vendor), codes.NotFound, "no such folder")
	}
	refuse(h.request("bad", "/", "hunter2"), codes.InvalidArgument, "is no credential")
	for message, spoil := range map[string]func(*csi.NodePublishVolumeRequest){
		"nodePublishSecretRef": func(r *csi.NodePublishVolumeRequest) { r.Secrets = nil },
		`the attribute "addr"`: func(r *csi.NodePublishVolumeRequest) { r.VolumeContext["addr"] = "store1:7460" },
		`mount option "suid"`:  func(r *csi.NodePublishVolumeRequest) { r.VolumeCapability.GetMount().MountFlags = []string{"suid"} },
		"no block devices":     func(r *csi.NodePublishVolumeRequest) { r.VolumeCapability.AccessType = &csi.VolumeCapability_Block{} },
	} {
		request := h.request("bad", "/", vendor)
		spoil(request)
		refuse(request, codes.InvalidArgument, message)
	}

	reader := h.request("reader", "/sh020", vendor)
	reader.Readonly, reader.VolumeCapability.GetMount().MountFlags = true, []string{"noexec"}
	h.publish(reader)
	job := h.startJob("reader")
	job.expect("cat 0001", "frame")
	job.expectFailure("touch 0002", "Read-only file system")
	job.expectFailure("./true", "Permission denied")
	h.run("touch pods/vendor/sh020/0002 && pods/vendor/sh020/true && grep -q 'pods/vendor rw,nosuid,nodev' /proc/self/mountinfo")
	refuse(h.request("reader", "/sh020", vendor), codes.AlreadyExists, "another mount")
	h.run("mount -t tmpfs scratch pods/vendor/sh020 && [ $(grep -c scratch /proc/self/mountinfo) = 1 ] && umount pods/vendor/sh020")

	f.shoal("credential", "revoke", vendorsFile)
	f.await("the credential is refused", func() bool { _, ok := h.try("ls pods/vendor"); return !ok })
	refuse(h.request("bad", "/sh020", vendor), codes.PermissionDenied, "revoked")
	refuse(h.request("bad", "/", vendor), codes.PermissionDenied, "revoked")
	h.unpublish("vendor")
	h.expect("ls pods | xargs", "reader top")
	if h.logged("PRIVATE KEY") > 0 {
		t.Error("the log has a secret")
	}
}

func TestAMountIsSharedReplacedWhenDeadAndDroppedWhenIdle(t *testing.T) {
	f := startFarm(t)
	h := f.startHost()
	h.startDriver("", "--keep-idle", "1s")
	var pods sync.WaitGroup
	for pod := range 20 {
		pods.Go(func() {
			if err := h.tryPublish(h.request(fmt.Sprint(pod), "/", f.client)); err != nil {
				t.Error(err)
			}
		})
	}
	pods.Wait()
	if h.logged("msg=mounted") != 1 {
		t.Error("the pods did not share one mount")
	}
	h.run("echo saved >pods/0/frame")

	// With no systemd here, a kill of both its processes leaves the mount dead.
	h.run(`kill -9 $(grep -lsa 'tree.--[d]etach' /proc/[0-9]*/cmdline | cut -d/ -f3)`)
	f.await("the mount is dead", func() bool { out, _ := h.try("stat -f pods/0"); return strings.Contains(out, "not connected") })
	h.publish(h.request("0", "/", f.client))
	h.expect("cat pods/0/frame", "saved")
	for pod := 1; pod < 20; pod++ {
		h.unpublish(fmt.Sprint(pod))
	}

	other, _ := f.issue("other")
	h.publish(h.request("short", "/", other))
	h.unpublish("short")
	h.killDriver()
	h.startDriver("", "--keep-idle", "1s")
	f.await("the idle mount is dropped", func() bool { return h.logged("dropped an idle mount") == 1 })
	if h.sharedMounts() != 1 {
		t.Error("the mount that a pod still has was dropped too")
	}
	h.unpublish("0")
	h.unpublish("0")
	f.await("nothing is left", func() bool {
		return len(must(os.ReadDir(h.path("state", "mounts")))) == 0 && h.run(mountsRun) == ""
	})
	h.publish(h.request("0", "/", f.client))
	h.expect("cat pods/0/frame", "saved")
}

func TestPodsEndWhileTheClusterIsAwayAndLeaveNoMount(t *testing.T) {
	f := startFarm(t)
	h := f.startHost()
	h.startDriver("")
	h.publish(h.request("running", "/", f.client))
	other, _ := f.issue("other")
	h.publish(h.request("maker", "/", other))
	h.run("mkdir pods/maker/shot") // So the first mount has no lease on the name, and must ask.
	h.unpublish("maker")
	if err := f.cluster.Fault(t.Context(), devcluster.Pause, "nodes"); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := h.NodePublishVolume(ctx, h.request("late", "/shot", f.client)); status.Code(err) != codes.DeadlineExceeded {
		t.Fatal("a volume was published without a cluster:", err)
	}
	h.publish(h.request("running", "/", f.client))
	h.unpublish("late")
	h.unpublish("running")
	if err := f.cluster.Fault(t.Context(), devcluster.Resume, "nodes"); err != nil {
		t.Fatal(err)
	}
	h.publish(h.request("next", "/shot", f.client)) // It has waited for the turn of the late one.
	h.expect("ls pods", "next")
}

func TestATargetKeepsTheFolderThatItWasAskedFor(t *testing.T) {
	f := startFarm(t)
	h := f.startHost()
	h.startDriver("")
	h.publish(h.request("top", "/", f.client))
	h.run("mkdir pods/top/shot pods/top/other && touch pods/top/other/frame")
	h.publish(h.request("job", "/shot", f.client))
	h.run("mv pods/top/shot pods/top/final")
	h.killDriver()
	h.startDriver("")
	h.publish(h.request("job", "/shot", f.client))
	if err := h.tryPublish(h.request("job", "/other", f.client)); status.Code(err) != codes.AlreadyExists {
		t.Errorf("another folder gave %v", err)
	}
	h.unpublish("job")
	h.publish(h.request("job", "/other", f.client))
	h.expect("ls pods/job", "frame")
	h.unpublish("job")
	h.unpublish("top")
	h.expect("ls state/targets", "")
}
