package csidriver_test

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// startBareJob is startJob with a runtime that clears every flag of its bind mount, as runc does from 1.2 on.
func (h *host) startBareJob(pod string) *shell {
	h.Helper()
	job := h.startJob(pod)
	job.run("mount -i -o remount,bind,rw,suid,dev,exec $PWD && grep -q \"$PWD rw,relatime\" /proc/self/mountinfo")
	return job
}

const asUser = "setpriv --reuid 1000 --regid 1000 --clear-groups "

func TestAVolumesLimitsHoldWhateverTheFlagsOfItsBindMount(t *testing.T) {
	f := startFarm(t)
	h := f.startHost()
	h.startDriver("first")
	h.publish(h.request("plain", "/", f.client))
	plain := h.startBareJob("plain")
	plain.run("echo secret >root-only && chmod 600 root-only && cp /usr/bin/id /bin/cat . && chmod 6755 id && mknod -m 644 zero c 1 5 && mkdir -m 2775 shared")
	readsAnything := []byte{1, 0, 0, 2, 1 << unix.CAP_DAC_OVERRIDE, 19: 0} // vfs_cap_data of revision 2
	if err := unix.Setxattr(fmt.Sprint("/proc/", h.pid, "/root", h.path("pods", "plain", "cat")), "security.capability", readsAnything, 0); err != nil {
		t.Fatal(err)
	}
	f.shoal("snapshot", "create", "before")

	jobs := map[string]*shell{"plain": plain}
	for pod, limit := range map[string]func(*csi.NodePublishVolumeRequest){
		"ro":     func(r *csi.NodePublishVolumeRequest) { r.VolumeCapability.GetMount().MountFlags = []string{"ro"} },
		"noexec": func(r *csi.NodePublishVolumeRequest) { r.VolumeCapability.GetMount().MountFlags = []string{"noexec"} },
		"readers": func(r *csi.NodePublishVolumeRequest) {
			r.VolumeCapability.AccessMode.Mode = csi.VolumeCapability_AccessMode_MULTI_NODE_READER_ONLY
		},
	} {
		request := h.request(pod, "/", f.client)
		limit(request)
		h.publish(request)
		jobs[pod] = h.startBareJob(pod)
	}
	check := func() {
		for _, dir := range []string{"./", ".snapshots/before/"} {
			for _, pod := range []string{"plain", "ro"} {
				jobs[pod].expect(asUser+dir+"id -u && "+asUser+dir+"id -g", "1000\n1000")
				jobs[pod].expectFailure(asUser+"env "+dir+"cat root-only", "Permission denied")
				jobs[pod].expectFailure("head -c 1 "+dir+"zero", "No such device")
				jobs[pod].expect("stat -c %a "+dir+"shared", "2775")
			}
			jobs["noexec"].expectFailure(dir+"id", "Permission denied")
		}
		for _, change := range []string{"echo x >>id", "rm id", "mkdir new", "chmod 777 id"} {
			jobs["ro"].expectFailure(change, "Read-only file system")
			jobs["readers"].expectFailure(change, "Read-only file system")
		}
	}
	check()
	h.killDriver()
	h.startDriver("second")
	f.await("the mounts are upgraded", func() bool { return h.logged("upgraded a mount") == 3 })
	check()

	// The kernel does not see the bits, and they must go all the same.
	plain.run("touch written cut given && chmod 4777 written cut given && chown 5 given && " + asUser + "sh -c 'echo x >>written && truncate -s 5 cut'")
	h.run(fmt.Sprintf("mkdir whole && state/shoal mount whole --detach --log-file $PWD/mount.log --dir %q", f.cluster.Dir()))
	h.expect("stat -c %a whole/{written,cut,given,id} | xargs", "777 777 777 6755")
}

func TestNewPodsStartAfterAnEvictionAndARefusedMountIsDropped(t *testing.T) {
	f := startFarm(t)
	h := f.startHost()
	h.startDriver("", "--keep-idle", "1s")
	secret, file := f.issue("farm")
	h.publish(h.request("old", "/", secret))
	h.run("echo saved >pods/old/frame")
	h.startJob("old").run("{ while echo x >>log; do sleep 0.01; done & } 2>/dev/null")
	var client string
	f.await("top names the mount", func() bool {
		client = regexp.MustCompile(regexp.QuoteMeta(must(os.Hostname())) + `:\d+:[0-9a-f]{6}`).FindString(f.shoal("top", "--json"))
		return client != ""
	})
	f.shoal("evict", client)
	f.await("the mount is refused", func() bool { _, ok := h.try("touch pods/old/frame"); return !ok })
	h.publish(h.request("new", "/", secret))
	h.expect("cat pods/new/frame", "saved")

	h.unpublish("old")
	f.shoal("credential", "revoke", file)
	f.await("the credential is refused", func() bool { _, ok := h.try("touch pods/new/frame"); return !ok })
	if err := h.tryPublish(h.request("late", "/", secret)); status.Code(err) != codes.PermissionDenied {
		t.Errorf("a revoked secret gave %v", err)
	}
	h.unpublish("new")
	f.await("the mounts are dropped, though the kubelet keeps asking", func() bool {
		return h.tryPublish(h.request("late", "/", secret)) != nil && h.sharedMounts() == 0
	})
	if err := h.tryPublish(h.request("late", "/", secret)); status.Code(err) != codes.PermissionDenied {
		t.Errorf("a revoked secret that has no mount gave %v", err)
	}
}
