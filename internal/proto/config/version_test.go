package config

import (
	"errors"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

func TestOlderVersionsAreReadAndNewerOnesRefused(t *testing.T) {
	object, err := encode(&Config{Epoch: 1, Shards: make([]Shard, 1), Changed: []ident.Epoch{1}, Writes: []WriteID{1}})
	if err != nil {
		t.Fatal(err)
	}
	if object[len(magic)] == 1 {
		t.Error("release 0.1.0 would open what this one stores")
	}
	for version, want := range map[byte]error{0: ErrVersion, 1: nil, formatVersion: nil, formatVersion + 1: ErrVersion} {
		object[len(magic)] = version
		if _, err := decode(object); !errors.Is(err, want) {
			t.Errorf("version %d gave %v, want %v", version, err, want)
		}
	}
}

func TestACommandLeavesTheConfigurationOfOlderNodesAlone(t *testing.T) {
	for _, nodes := range [][]Node{nil, {{Name: "n0", Volume: 1, Boot: 1}}} {
		object, err := encode(&Config{Epoch: 1, Nodes: nodes, Shards: make([]Shard, 1), Changed: []ident.Epoch{1}, Writes: []WriteID{1}})
		object[len(magic)] = 2
		b := bucket.NewMemory(bucket.MemoryOptions{})
		if _, putErr := b.Put(t.Context(), Key, object, bucket.Always); err != nil || putErr != nil {
			t.Fatal(err, putErr)
		}
		_, err = NewStore(b, ident.SeededRandom(1)).Update(t.Context(), func(*Config) (bool, error) { return true, nil })
		if refused := errors.Is(err, ErrOlderNodes); refused != (nodes != nil) || !refused && err != nil {
			t.Errorf("with %d nodes the change gives %v", len(nodes), err)
		}
	}
}
