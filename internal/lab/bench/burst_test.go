package bench

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/burst"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
)

const tinyBurst = "burst --bytes 600KB --frame-size 10KB-20KB --writers 8 --mount %s"

func TestBurstTidiesUp(t *testing.T) {
	dir := t.TempDir()
	if out := succeed(t, tinyBurst+" --folders 3", dir); !strings.Contains(out, "in 40 frames") {
		t.Errorf("the report is:\n%s", out)
	}
	checkEmpty(t, dir)
}

func TestSharesOfABurstFillOneFolder(t *testing.T) {
	dir, start := t.TempDir(), time.Now().Add(4*time.Second).Format(time.RFC3339)
	var shares sync.WaitGroup
	for share := range 2 {
		shares.Go(func() { succeed(t, tinyBurst+" --tree one --share %d/2 --start-at %s", dir, share, start) })
	}
	shares.Wait()
	if frames, err := filepath.Glob(dir + "/one/*.exr"); err != nil || len(frames) != 40 {
		t.Errorf("the folder has %d frames (%v)", len(frames), err)
	}
}

func TestBurstNoticesAWrongAndAMissingFrame(t *testing.T) {
	dir := t.TempDir()
	b := &burst.Burst{
		Targets: target.Mounts([]string{dir}), Judge: &referee.Referee{}, Tree: ".", Folders: 1, Frames: 3, Writers: 2, MinFrame: 9000, MaxFrame: 9000,
	}
	b.Write(t.Context())
	if err := os.Rename(dir+"/frame.0.000001.exr", dir+"/frame.0.000002.exr"); err != nil {
		t.Fatal(err)
	}
	b.Check(t.Context(), b.Targets)
	if failed := b.Judge.Verdict().Failed; failed[referee.Lost].Count != 1 || failed[referee.Corrupt].Count != 1 || b.Checked.Load() != 9000 {
		t.Errorf("the verdict is %+v", failed)
	}
}
