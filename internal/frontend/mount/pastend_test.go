package mount_test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// copyPastTheEnd returns a sendfile of a page that lies past the end of its file, but within the size that the kernel has.
func copyPastTheEnd(t *testing.T) func() (int, error) {
	a, b := twoMounts(t, mount.RuleNoStagedLapse)
	a.write("log", "")
	log := b.open("log", os.O_RDWR)
	must(t, log.Sync())
	sink := folder{t: t, root: t.TempDir()}.open("sink", os.O_WRONLY|os.O_CREATE)
	return func() (int, error) { return unix.Sendfile(int(sink.Fd()), int(log.Fd()), nil, 1) }
}

func TestACopyThatIsRefusedAPagePastTheEndCanBeRepeated(t *testing.T) {
	count, err := repeated(copyPastTheEnd(t))
	must(t, err)
	wantEqual(t, "the count", count, 0)
}

func TestACopyPastTheEndNeedsNoRepeat(t *testing.T) {
	knownbug.OnRequest(t, "M32")
	_, err := copyPastTheEnd(t)()
	must(t, err)
}
