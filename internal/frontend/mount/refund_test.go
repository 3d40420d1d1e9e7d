package mount_test

import (
	"os"
	"testing"
)

func TestAScratchFileIsRefundedAfterARestart(t *testing.T) {
	_, _, a, shoal := ownCluster(t)
	a.mkdirs("show")
	shoal("project", "create", "/show")
	shoal("project", "quota", "/show", "--bytes", "1MiB")
	scratch, data := a.open("show/scratch", os.O_RDWR|os.O_CREATE), randomText(1, 900_000)
	must(t, os.Remove(a.path("show/scratch")))
	add(t, scratch, data)
	a.restart()
	must(t, scratch.Close())
	eventually(t, "the room is free", func() bool { return os.WriteFile(a.path("show/frame"), []byte(data), 0o644) == nil })
}
