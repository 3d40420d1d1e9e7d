package journal

import (
	"context"
	"errors"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// Scrub reads each record that this node's volume holds, and tells fn its size, or that it is damaged.
func (s *Service) Scrub(ctx context.Context, fn func(shard ident.Shard, pos ident.Pos, size int64, damaged bool)) error {
	for _, stream := range s.volume.Streams() {
		_, durable := s.volume.State(stream)
		for pos := durable.Floor + 1; pos <= durable.Last && ctx.Err() == nil; pos++ {
			record, err := s.volume.Read(stream, pos, volume.Whole)
			if err == nil || errors.Is(err, volume.ErrDamaged) || errors.Is(err, volume.ErrUnreadable) {
				fn(stream.Shard, pos, record.Size(), err != nil)
			} else if !errors.Is(err, volume.ErrAbsent) { // which means trimmed meanwhile
				return err
			}
		}
	}
	return context.Cause(ctx)
}
