package config_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

func TestFormatFindsOneObjectOfATreeAmongOtherKeys(t *testing.T) {
	const others = 20000
	for _, c := range []struct {
		key  string
		want error
	}{
		{"nested/" + config.ShardPrefix(0) + "object", nil},
		{config.ShardPrefix(0) + "object", config.ErrMissing},
		{config.ShardPrefix(ident.MaxShards-1) + "object", config.ErrMissing},
		{config.WatermarksPrefix + "cluster", config.ErrMissing},
	} {
		b := bucket.NewMemory(bucket.MemoryOptions{PageSize: 10})
		put := func(key string) {
			if _, err := b.Put(t.Context(), key, []byte("bytes"), bucket.Always); err != nil {
				t.Fatal(err)
			}
		}
		put(c.key)
		for i := range others {
			put(fmt.Sprintf("%d-backups/%d", i%10, i))
		}
		_, err := config.NewStore(b, ident.SeededRandom(1)).Format(t.Context(), 1, 1)
		if stats := b.Stats(); !errors.Is(err, c.want) || stats.Lists > 20 || err != nil && stats.Puts > others+1 {
			t.Errorf("beside %s, format gives %v after %+v", c.key, err, stats)
		}
	}
}

func TestAPlaceBelowIsFoundByAnyOfItsMarks(t *testing.T) {
	for key, want := range map[string]string{
		"z/tree/" + config.Key:                  "z/tree",
		"z/" + config.RestoringKey:              "z",
		"z/" + config.BackupsKey:                "z",
		"z/" + config.ShardPrefix(7) + "object": "z",
		"z/2026-2027/plates":                    "",
		"z/" + config.Key + ".yaml":             "",
	} {
		b := bucket.NewMemory(bucket.MemoryOptions{PageSize: 2})
		for _, key := range []string{"a", "b", "c", key} {
			if _, err := b.Put(t.Context(), key, []byte("bytes"), bucket.Always); err != nil {
				t.Fatal(err)
			}
		}
		if got, err := config.NewStore(b, ident.SeededRandom(1)).PlaceBelow(t.Context()); got != want || err != nil {
			t.Errorf("beside %s, the place below is %q, want %q: %v", key, got, want, err)
		}
	}
}
