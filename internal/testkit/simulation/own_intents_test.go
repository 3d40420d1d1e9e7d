package simulation_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The rename has a participant for each of its files, and loses its first try at one of them, to a link. A commit takes
// longer than any pause between two tries.
func TestARenameDoesNotLoseToItsOwnEarlierTries(t *testing.T) {
	t.Parallel()
	const delay = 50 * time.Millisecond
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 3}, func(w world) {
		artist, linker := w.client("artist"), w.client("linker")
		p := w.dirApart(artist, ident.Root, "p", ident.Root)
		q := w.dirApart(artist, ident.Root, "q", ident.Root, p)
		for round := range 16 {
			w.Net.SetDelay(time.Millisecond, time.Millisecond)
			publish := func(from ident.Ino, name string) ident.Ino {
				file := w.create(artist, from, name, syscall.S_IFREG)
				w.must(artist.Rename(w.ctx, root, fsop.Rename{Dir: from, Name: name, NewDir: ident.Root, NewName: name}))
				return file
			}
			draft, take := fmt.Sprint("draft", round), fmt.Sprint("take", round)
			file := publish(p, draft)
			publish(q, take)

			w.Net.SetDelay(delay, delay)
			linked := background(func() error {
				_, err := linker.Link(w.ctx, root, fsop.Link{Dir: ident.Root, Name: "kept-" + draft, Ino: file})
				return err
			})
			time.Sleep(4*delay + time.Duration(round)*delay/4)
			ctx, cancel := context.WithTimeout(w.ctx, 10*time.Second)
			err := artist.Rename(ctx, root, fsop.Rename{Dir: ident.Root, Name: draft, NewDir: ident.Root, NewName: take})
			cancel()
			w.must(linked())
			w.must(err)
		}
	})
}
