package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/ops/salvage"
)

func TestASalvageDoesNotPromiseWhatItHasGivenUp(t *testing.T) {
	for _, skipped := range []error{nil, errors.New("its run is damaged")} {
		var out strings.Builder
		printSalvage(&out, &salvage.Plan{AllShards: 1, Shards: []salvage.Shard{{Skipped: skipped}}}, false)
		if strings.Contains(out.String(), "`shoal flush` that succeeded") != (skipped == nil) {
			t.Errorf("it says:\n%s", &out)
		}
	}
}
