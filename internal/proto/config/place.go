package config

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

// WatermarksPrefix begins the key of the object that package watermark keeps.
const WatermarksPrefix = "watermarks/"

// ErrMissing means that the bucket holds a file system's objects, but not its configuration.
var ErrMissing = errors.New("the bucket holds a Shoal file system whose configuration is missing: put the newest version of object " +
	Key + " back, or run `shoal salvage`")

// ShardPrefix begins the keys of a shard's packs and runs. It leads with a hash, because an object store limits and
// splits its keys by their first characters.
func ShardPrefix(shard ident.Shard) string {
	return fmt.Sprintf("%04x-%04d/", xxh3.Hash(binary.BigEndian.AppendUint16(nil, uint16(shard)))>>48, shard)
}

// treePrefixes has, in order, each prefix under which only a file system that has run keeps objects.
var treePrefixes = sync.OnceValue(func() []string {
	prefixes := []string{WatermarksPrefix}
	for shard := range ident.Shard(ident.MaxShards) {
		prefixes = append(prefixes, ShardPrefix(shard))
	}
	slices.Sort(prefixes)
	return prefixes
})

// UsedPrefixes yields, in order, the ShardPrefix of each shard that has an object, and WatermarksPrefix if that has one.
// It skips all other keys, so an empty place costs one request, and none costs more than one for each prefix.
func (s *Store) UsedPrefixes(ctx context.Context, yield func(prefix string) bool) error {
	for rest := treePrefixes(); len(rest) > 0; {
		page, more, err := s.List(ctx, "", rest[0])
		if err != nil {
			return err
		}
		for _, object := range page {
			for len(rest) > 0 && rest[0] < object.Key {
				if strings.HasPrefix(object.Key, rest[0]) && !yield(rest[0]) {
					return nil
				}
				rest = rest[1:]
			}
		}
		if !more {
			break
		}
	}
	return nil
}

// MostForeignKeys is how many objects PlaceBelow looks at.
const MostForeignKeys = 100_000

// ErrCrowded means that a place has more objects than that.
var ErrCrowded = fmt.Errorf("it has over %d other objects, which is too many to search for another file system", MostForeignKeys)

var keyBelow = regexp.MustCompile(`^(.+?)/((` + strings.Join([]string{Key, RestoringKey, BackupsKey, BackupTurnKey}, "|") + `)$|([0-9a-f]{4}-[0-9]{4}/))`)

// PlaceBelow returns a longer prefix that holds a file system or backups, or an empty one.
func (s *Store) PlaceBelow(ctx context.Context) (string, error) {
	for after, seen := "", 0; seen < MostForeignKeys; {
		page, more, err := s.List(ctx, "", after)
		for _, object := range page {
			if parts := keyBelow.FindStringSubmatch(object.Key); parts != nil && (parts[3] != "" || slices.Contains(treePrefixes(), parts[4])) {
				return parts[1], nil
			}
			after, seen = object.Key, seen+1
		}
		if err != nil || !more {
			return "", err
		}
	}
	return "", ErrCrowded
}

// Keys yields the keys under a prefix that sort after a given one. An error is the last thing that it yields.
func (s *Store) Keys(ctx context.Context, prefix, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for last := after; ; {
			page, more, err := s.List(ctx, prefix, last)
			if err != nil {
				yield("", err)
				return
			}
			for _, object := range page {
				if last = object.Key; !yield(last, nil) {
					return
				}
			}
			if !more {
				return
			}
		}
	}
}

// List returns one page of a listing. It fails with ErrUnreachable or the end of ctx.
func (s *Store) List(ctx context.Context, prefix, after string) (page []bucket.Object, more bool, err error) {
	for try := 1; ; try++ {
		once, cancel := context.WithTimeout(ctx, requestTimeout)
		page, more, err = s.bucket.List(once, prefix, after)
		if cancel(); err == nil {
			return page, more, nil
		}
		if err := s.pause(ctx, try, err); err != nil {
			return nil, false, err
		}
	}
}

// whyAbsent tells an empty place from one whose configuration has been deleted, or has yet to be written by a restore, and from
// one that holds backups.
func (s *Store) whyAbsent(ctx context.Context) error {
	if err := s.checkNoBackups(ctx); err != nil {
		return err
	}
	if err := s.checkNotRestoring(ctx); err != nil {
		return err
	}
	why := ErrUnformatted
	err := s.UsedPrefixes(ctx, func(string) bool {
		why = ErrMissing
		return false
	})
	if err != nil {
		return err
	}
	return why
}

// Replace stores c in the place of a configuration that is missing. It fails with ErrSuperseded if one is there.
func (s *Store) Replace(ctx context.Context, c *Config) (Stored, error) {
	if err := s.ProbeForWrites(ctx); err != nil {
		return Stored{}, err
	}
	return s.write(ctx, 0, c, bucket.IfAbsent)
}
