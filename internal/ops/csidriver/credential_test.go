package csidriver_test

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestANewPodIsJudgedByItsOwnSecretAfterItsMountHasGotAnother(t *testing.T) {
	f := startFarm(t)
	h := f.startHost()
	h.startDriver("")
	old, oldFile := f.issue("old")
	_, nextFile := f.issue("next")
	h.publish(h.request("running", "/", old))
	h.run("echo plate >pods/running/frame")
	h.run(fmt.Sprintf("state/shoal remount state/mounts/*/tree --credential %q", nextFile))
	h.killDriver()
	h.startDriver("", "--keep-idle", "1s")
	h.publish(h.request("later", "/", old))
	if count := h.sharedMounts(); count != 2 {
		t.Fatalf("two credentials have %d mounts", count)
	}
	f.shoal("credential", "revoke", oldFile)
	f.await("the credential is refused", func() bool { _, ok := h.try("ls pods/later"); return !ok })
	h.run("mkdir pods/running/shot") // No lease from before the revocation covers this name.
	if err := h.tryPublish(h.request("bad", "/shot", old)); status.Code(err) != codes.PermissionDenied {
		t.Fatalf("a revoked secret gave %v", err)
	}
	h.expect("echo more >>pods/running/frame && xargs <pods/running/frame", "plate more")
	h.unpublish("running")
	h.unpublish("later")
	f.await("nothing is left", func() bool { return len(must(os.ReadDir(h.path("state", "mounts")))) == 0 })
}

func TestOnlyTheHostChangesASharedMountAndOnlyByName(t *testing.T) {
	f := startFarm(t)
	h := f.startHost()
	h.startDriver("")
	_, file := f.issue("other")
	h.publish(h.request("job", "/", f.client))
	h.expectFailure(fmt.Sprintf("state/shoal remount --credential %q", file), "name the folder")
	job := h.startJob("job")
	for _, confined := range []string{"setpriv --bounding-set -sys_admin --inh-caps -all", "unshare --map-root-user"} {
		for _, flags := range []string{"", "--credential " + file} {
			job.expectFailure(fmt.Sprintf("%s %q remount . %s", confined, h.path("state", "shoal"), flags), "not from a container")
		}
	}
	h.run("[ ! -e state/mounts/*/replaced ] && state/shoal remount")
}

func TestASecretIsRefusedWhileItsMountStillHasLeases(t *testing.T) {
	f := startFarm(t)
	h := f.startHost()
	h.startDriver("")
	secret, file := f.issue("leaked")
	h.publish(h.request("running", "/", secret))
	h.run("mkdir pods/running/shot && stat pods/running/ pods/running/shot/.")
	f.shoal("credential", "revoke", file)
	f.await("the root's owner refuses it", func() bool { _, ok := h.try("ls pods/running/absent$RANDOM 2>&1 | grep -q denied"); return ok })
	for _, folder := range []string{"/", "/shot"} {
		if err := h.tryPublish(h.request("bad", folder, secret)); status.Code(err) != codes.PermissionDenied {
			t.Errorf("%s gave %v", folder, err)
		}
		h.unpublish("bad")
	}
}

func TestTheSecretOfARemovedProjectIsRefused(t *testing.T) {
	f := startFarm(t)
	h := f.startHost()
	h.startDriver("")
	h.publish(h.request("top", "/", f.client))
	h.run("mkdir pods/top/reef")
	f.shoal("project", "create", "/reef")
	mounted, _ := f.issue("mounted", "--project", "/reef")
	unused, _ := f.issue("unused", "--project", "/reef")
	h.publish(h.request("running", "/", mounted))
	h.run("rmdir pods/top/reef")
	for _, secret := range []string{mounted, unused} {
		if err := h.tryPublish(h.request("bad", "/", secret)); err == nil || !strings.Contains(err.Error(), "has been removed") {
			t.Errorf("it gave %v", err)
		}
		h.unpublish("bad")
	}
}

func TestTwoCredentialsMountThoughTheyAskForOnePort(t *testing.T) {
	f := startFarm(t)
	h := f.startHost()
	taken := must(net.Listen("tcp", "127.0.0.1:0"))
	defer taken.Close()
	h.mountFlags = []string{"--metrics-listen", taken.Addr().String()}
	h.startDriver("")
	other, _ := f.issue("other")
	h.publish(h.request("first", "/", f.client))
	h.publish(h.request("second", "/", other))
	h.expect("echo saved >pods/first/frame && cat pods/second/frame", "saved")
}
