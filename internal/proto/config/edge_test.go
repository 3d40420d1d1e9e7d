package config

import (
	"errors"
	"slices"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

func TestTheLargestConfigurationIsStoredAndALargerOneRefused(t *testing.T) {
	manifests := func(bytes int) func(*Config) {
		return func(c *Config) {
			for i := range c.Shards {
				c.Shards[i].Base.Manifest = make([]byte, bytes/len(c.Shards))
			}
		}
	}
	for name, c := range map[string]struct{ largest, tooLarge func(*Config) }{
		"bytes": {manifests(maxStoredBytes - 1<<10), manifests(maxStoredBytes)},
		"one manifest": {
			func(c *Config) { c.Shards[0].Base.Manifest = make([]byte, 16<<20) },
			func(c *Config) { c.Shards[0].Base.Manifest = make([]byte, 16<<20+1) },
		},
		"a list": {
			func(c *Config) { c.Lost = make([]ident.Volume, 1<<16) },
			func(c *Config) { c.Lost = make([]ident.Volume, 1<<16+1) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := NewStore(bucket.NewMemory(bucket.MemoryOptions{}), ident.SeededRandom(1))
			if _, err := store.Format(t.Context(), 7, 8); err != nil {
				t.Fatal(err)
			}
			commit := func(change func(*Config)) error {
				_, err := store.Update(t.Context(), func(draft *Config) (bool, error) {
					change(draft)
					return true, nil
				})
				return err
			}
			if err := commit(c.tooLarge); !errors.Is(err, ErrTooLarge) {
				t.Errorf("one too large gave %v", err)
			}
			if err := commit(c.largest); err != nil {
				t.Fatal(err)
			}
			loaded, err := store.Load(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			sent, _ := loaded.Since(0).MarshalMsg(nil)
			if _, err := new(Delta).UnmarshalMsg(sent); err != nil || len(sent) > wire.MaxFrame {
				t.Errorf("it cannot be sent, in %d bytes: %v", len(sent), err)
			}
		})
	}
}

func TestAnOversizedConfigurationOfTheFirstReleaseOpens(t *testing.T) {
	const shards = 40
	old := &Config{Epoch: 1, Run: Stopped, Writes: []WriteID{1}, Changed: make([]ident.Epoch, shards)}
	old.Shards = slices.Repeat([]Shard{{Base: Checkpoint{Manifest: make([]byte, 2<<20)}}}, shards)
	object, err := encode(old)
	b := bucket.NewMemory(bucket.MemoryOptions{})
	if err == nil {
		object[len(magic)] = 1
		_, err = b.Put(t.Context(), Key, object, bucket.Always)
	}
	if err == nil {
		_, err = NewStore(b, ident.SeededRandom(1)).Update(t.Context(), func(draft *Config) (bool, error) {
			draft.Run = Running
			return true, nil
		})
	}
	if err != nil {
		t.Fatal(err)
	}
}
