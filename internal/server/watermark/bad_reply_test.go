package watermark

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// badReplies spoils the replies to its next GETs and listings, and leaves the stored objects sound.
type badReplies struct {
	bucket.Bucket
	gets          []func(body []byte) error
	emptyListings int
}

func (b *badReplies) Get(ctx context.Context, key string, part bucket.Range) ([]byte, bucket.ETag, error) {
	body, etag, err := b.Bucket.Get(ctx, key, part)
	if err == nil && len(b.gets) > 0 {
		err, b.gets = b.gets[0](body), b.gets[1:]
	}
	return body, etag, err
}

func (b *badReplies) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	if b.emptyListings > 0 {
		b.emptyListings--
		return nil, false, nil
	}
	return b.Bucket.List(ctx, prefix, after)
}

func flipUnnoticed(body []byte) error {
	body[len(body)/2] ^= 1
	return nil
}

func flip(body []byte) error {
	_ = flipUnnoticed(body)
	return bucket.ErrChecksum
}

func falseNotFound([]byte) error { return bucket.ErrNotFound }

func TestBadRepliesCostNoMarkNoClientAndNoCommit(t *testing.T) {
	for name, gets := range map[string][]func([]byte) error{
		"one flipped bit":     {flip},
		"the same bit thrice": {flip, flipUnnoticed, flip},
		"a false 404":         {falseNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, b := t.Context(), &badReplies{Bucket: bucket.NewMemory(bucket.MemoryOptions{})}
			c := &config.Config{Cluster: 1, CacheID: 1, Epoch: 1, Shards: make([]config.Shard, 1)}
			first := Report{Latest: At(5, time.Unix(5, 0)), Committed: Commit{Epoch: 1, Owner: 2, Pos: 5}}
			if err := NewWriter(b).Write(ctx, c, map[ident.Shard]Report{0: first}, time.Unix(5, 0)); err != nil {
				t.Fatal(err)
			}
			if _, err := b.Put(ctx, RosterKey(1), Roster{7: 0}.Encode(), bucket.Always); err != nil {
				t.Fatal(err)
			}

			b.gets = gets
			if err := NewWriter(b).Write(ctx, c, nil, time.Time{}); err != nil {
				t.Errorf("the next writer fails: %v", err)
			}
			b.gets = gets
			if ledger, _, err := fetch(ctx, b, Key(1)); err != nil || len(ledger.Series(0).Marks) != 1 {
				t.Errorf("the ledger reads as %+v (%v)", ledger, err)
			}
			b.gets = gets
			if pos, err := NewWitness(b, 1).Committed(ctx, 0, &config.Segment{Epoch: 1, Owner: 2}); pos != 5 {
				t.Errorf("the witness says that the log ends at %d (%v)", pos, err)
			}
			b.gets = gets
			if roster, err := ReadRoster(ctx, b, 1); len(roster) != 1 {
				t.Errorf("the roster reads as %v (%v)", roster, err)
			}
		})
	}
}

func TestOneBadReplyDoesNotSilenceAPulse(t *testing.T) {
	for name, b := range map[string]badReplies{"a false 404": {gets: []func([]byte) error{falseNotFound}}, "an empty listing": {emptyListings: 1}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, random := t.Context(), ident.SeededRandom(1)
				store := &badReplies{Bucket: bucket.NewMemory(bucket.MemoryOptions{})}
				beat := func() {
					if err := Beat(ctx, store, 1, "n0", 3, random, false); err != nil {
						t.Fatal(err)
					}
				}
				beat()
				pulses, err := ReadPulses(ctx, config.NewStore(store, random), 1)
				if err != nil {
					t.Fatal(err)
				}
				beat()
				store.gets, store.emptyListings = b.gets, b.emptyListings
				if beating, err := pulses.Beating(ctx); len(beating) != 1 {
					t.Errorf("the nodes that run are %v (%v)", beating, err)
				}
			})
		})
	}
}
