package watermark

import (
	"slices"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

func TestASegmentsLastCommitIsKeptUntilItIsClosed(t *testing.T) {
	b := bucket.NewMemory(bucket.MemoryOptions{})
	c := &config.Config{Cluster: 1, Shards: []config.Shard{{Segments: []config.Segment{{Epoch: 1}, {Epoch: 2}, {Epoch: 3}}}}}
	write := func(w *Writer, reported Commit, want ...Commit) {
		t.Helper()
		if err := w.Write(t.Context(), c, map[ident.Shard]Report{0: {Committed: reported}}, time.Now()); err != nil {
			t.Fatal(err)
		}
		stored, _, err := fetch(t.Context(), b, Key(c.Cluster))
		if err != nil || !slices.Equal(stored.Shards[0].Commits(), want) {
			t.Fatalf("the ledger is %+v, or %v", stored, err)
		}
	}
	first, second, third := Commit{1, 1, 5}, Commit{2, 2, 7}, Commit{3, 3, 9}
	write(NewWriter(b), Commit{1, 1, 4}, Commit{1, 1, 4})
	write(NewWriter(b), first, first)
	write(NewWriter(b), second, first, second)
	last := NewWriter(b)
	write(last, third, first, second, third)
	c.Shards[0].Segments[0].Closed = true
	write(last, Commit{}, second, third)
}
