package tier

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

// PackMinimumAge is how long the bucket charges for a pack, even if it is deleted sooner.
func (t *Tier) PackMinimumAge() time.Duration { return bucket.ClassOf(t.gateway.bucket).MinimumAge() }
