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
