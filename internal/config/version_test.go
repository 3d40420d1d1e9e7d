package config

import (
	"errors"
	"testing"

	"github.com/shoal-fs/shoal/internal/ident"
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
