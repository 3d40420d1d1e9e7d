package fsck_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// A salvage stores a lost chunk with a wrong checksum on purpose. Once its file is gone, that is no damage to the pack.
// This is what seed 804299 of the disasters meets.
func TestFsckPassesOnceTheFilesThatASalvageListedAreRemoved(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 76, Shards: 1}, func(w *world) {
		w.put(ident.Root, "texture", 8<<20) // so that the shard has too few dead bytes to compact
		log := w.put(ident.Root, "log", 1000)
		flushed := make(chan error, 1)
		go func() { flushed <- w.Admin().Flush(w.ctx, nil) }()
		var frames []string
		for end := 1000; len(flushed) == 0; end++ { // the checkpoint describes some of these, but has not their bytes
			frames = append(frames, fmt.Sprint("frame", end))
			w.put(ident.Root, frames[len(frames)-1], 1000)
			w.write(log, end, []byte("\n"))
			time.Sleep(20 * time.Millisecond)
		}
		w.must(<-flushed)
		w.Wipe(simcluster.AllNodes)
		w.must(w.plan(salvage.Options{}).Apply(w.ctx))
		w.startAll()

		// The operator does as the salvage and fsck say.
		_, err := w.repair()
		w.must(err)
		for _, frame := range frames {
			_ = w.c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: frame}) // the last ones are not there
		}
		_, err = w.c.SetAttr(w.ctx, root, fsop.SetAttr{Ino: log, MtimeNow: true})
		w.must(err)
		time.Sleep(10 * time.Minute)
		w.must(w.Admin().Flush(w.ctx, nil))
		time.Sleep(5 * time.Minute)
		if problems := w.check().Problems; len(problems) > 0 {
			w.Errorf("no object has been damaged and no damaged file is left, but fsck fails with %+v", problems)
		}
	})
}
