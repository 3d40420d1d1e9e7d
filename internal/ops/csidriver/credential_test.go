package csidriver_test

import (
	"fmt"
	"os"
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
