package config_test

import (
	"testing"

	"github.com/shoal-fs/shoal/internal/proto/config"
)

// A clean stop and a salvage each put every shard's manifest in the configuration.
func TestWhatIsStoredCanBeRead(t *testing.T) {
	for name, size := range map[string]struct{ shards, manifestBytes int }{
		"one large manifest": {1, 1<<20 + 1},
		"many manifests":     {1024, 64 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			_, store, stored := formatted(t, size.shards)
			draft := stored.Draft()
			draft.Run = config.Stopped
			for i := range draft.Shards {
				draft.Shards[i].Base.Manifest = make([]byte, size.manifestBytes)
			}
			if _, err := store.Commit(t.Context(), stored, draft); err != nil {
				return // a refusal loses nothing
			}
			if _, err := store.Load(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
}
