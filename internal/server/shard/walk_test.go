package shard_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// A folder's move waits for a silent holder of its new name. Its intents hold the new parent's entries, and the folder itself.
func TestAWalkWaitsOnlyForChangesToAFoldersAccess(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 28, Shards: 8}, func(w world) {
		writer, silent := w.client("writer"), w.client("silent")
		drafts := w.create(writer, ident.Root, "drafts", syscall.S_IFDIR)
		apart := func(parent ident.Ino) ident.Ino {
			for i := 0; ; i++ {
				if dir := w.create(writer, parent, fmt.Sprint(i), syscall.S_IFDIR); dir.Shard() != drafts.Shard() {
					w.must(writer.Rename(w.ctx, root, fsop.Rename{Dir: parent, Name: fmt.Sprint(i), NewDir: parent, NewName: "shot"}))
					return dir
				}
			}
		}
		shown, shot := apart(ident.Root), apart(drafts)
		walker, other := w.client("walker"), w.client("other")
		_, err := silent.Lookup(w.ctx, shown, "shot")
		w.must(err)
		w.Cut("silent")
		renamed := make(chan error, 1)
		go func() {
			renamed <- writer.Rename(w.ctx, root, fsop.Rename{Dir: drafts, Name: "shot", NewDir: shown, NewName: "shot"})
		}()
		time.Sleep(100 * time.Millisecond)

		inode, held, err := walker.StatToWalk(w.ctx, shown)
		if err != nil || inode.Parent != ident.Root || held.Until() != 0 {
			w.Errorf("the walk gave %+v under %+v (%v)", inode.Attr, held, err)
		}
		_, _, err = other.Access(w.ctx, shown)
		w.must(err)
		if _, err := walker.LookupUnlessChanging(w.ctx, shown, "shot"); !errors.Is(err, syscall.EAGAIN) {
			w.Errorf("the walks have waited for the rename: its name gives %v", err)
		}

		began, waited := time.Now(), make(chan time.Duration)
		go func() { _, _, _ = other.StatToWalk(w.ctx, shot); waited <- time.Since(began) }()
		go func() { _, _, _ = walker.Stat(w.ctx, shown); waited <- time.Since(began) }()
		if shorter := min(<-waited, <-waited); shorter < clock.LeaseTerm/3 {
			w.Errorf("a read of what the rename changes has waited only %v", shorter)
		}
		w.must(<-renamed)
	})
}
