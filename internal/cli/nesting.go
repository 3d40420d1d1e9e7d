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

// checkNotNested refuses a new tree inside or above the prefix of another, or of backups, since whoever deletes the outer one
// would delete both.
func checkNotNested(ctx context.Context, place s3bucket.Options) error {
	if err := checkNotInside(ctx, place, "--bucket"); err != nil {
		return err
	}
	b, err := s3bucket.New(ctx, place)
	if err != nil {
		return err
	}
	store := config.NewPatientStore(b, ident.NewRandom())
	if _, err := store.Load(ctx); meansTaken(err) {
		return nil
	} else if !errors.Is(err, config.ErrUnformatted) {
		return err
	}
	below, err := store.PlaceBelow(ctx)
	if below != "" {
		err = fmt.Errorf("its prefix %q holds a file system or backups", below)
	} else if !errors.Is(err, config.ErrCrowded) {
		return err
	}
	return fmt.Errorf("nothing was changed in %s, since %w: give --bucket an empty prefix", place.URL, err)
}

// checkNotInside lets pass a place that is in use already. flag is the one that names it.
func checkNotInside(ctx context.Context, place s3bucket.Options, flag string) error {
	for _, above := range placesAbove(place) {
		if isTaken(ctx, above) && !isTaken(ctx, place) {
			return fmt.Errorf("%s is inside %s, which holds a file system or backups, so nothing was changed: give %s a prefix outside that", place.URL, above.URL, flag)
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
	return meansTaken(err)
}

func meansTaken(load error) bool {
	return load == nil || errors.Is(load, config.ErrMissing) || errors.Is(load, config.ErrRestoring) || errors.Is(load, config.ErrBackups)
}
