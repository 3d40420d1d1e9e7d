package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/shoal-fs/shoal/internal/base/bucket/s3bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// placesAbove returns each prefix that a place is inside, up to its whole bucket.
func placesAbove(place s3bucket.Options) (above []s3bucket.Options) {
	for place.URL = strings.TrimRight(place.URL, "/"); strings.Count(place.URL, "/") > len("//"); {
		place.URL = place.URL[:strings.LastIndex(place.URL, "/")]
		above = append(above, place)
	}
	return above
}

// checkNotNested refuses a new tree inside the prefix of another, or of backups, since whoever deletes that would delete both.
func checkNotNested(ctx context.Context, place s3bucket.Options) error {
	for _, above := range placesAbove(place) {
		if isTaken(ctx, above) && !isTaken(ctx, place) {
			return fmt.Errorf("%s is inside %s, which holds a file system or backups, so nothing was changed: give --bucket a prefix outside that", place.URL, above.URL)
		}
	}
	return nil
}

// isTaken is false of a place that cannot be read, since keys are often good for one prefix only.
func isTaken(ctx context.Context, place s3bucket.Options) bool {
	b, err := s3bucket.New(ctx, place)
	if err == nil {
		_, err = config.NewPatientStore(b, ident.NewRandom()).Load(ctx)
	}
	return err == nil || errors.Is(err, config.ErrMissing) || errors.Is(err, config.ErrRestoring) || errors.Is(err, config.ErrBackups)
}
