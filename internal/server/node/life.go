package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// lifeStream has no records, and no configuration reaches its epoch. Its note is the life in which the volume last served.
var lifeStream = volume.StreamID{Epoch: math.MaxUint64}

var errOtherLife = errors.New("this journal folder has served on another copy of the bucket, and may have the only copies of writes: " +
	"check --bucket. If you mean to give that copy up, empty the folder")

// checkLife refuses a volume whose records come from a run that has not led to this configuration. One from before
// format 3 names no life, and can be told only by its epochs.
func checkLife(v *volume.Volume, c *config.Config) error {
	life, latest := c.CacheID, ident.Epoch(0)
	if _, durable := v.State(lifeStream); len(durable.Note) == 8 {
		life = ident.CacheID(binary.LittleEndian.Uint64(durable.Note))
	}
	for _, stream := range v.Streams() {
		if stream != lifeStream {
			latest = max(latest, stream.Epoch)
		}
	}
	switch {
	case latest <= c.Epoch && c.Lineage().Includes(life, latest):
		return nil
	case latest <= c.Epoch && c.Lineage().Includes(life, 0) && v.MayHaveLost(lifeStream): // a later stamp, which may have been any
		return fmt.Errorf("%w, so this journal folder cannot show that it belongs to this run of the cluster: "+
			"run `shoal node lost` for the node, and give it an empty folder", volume.ErrDamaged)
	default:
		return errOtherLife
	}
}

// stampLife needs no sync: the volume is one log, so the stamp is durable before any record that follows it.
func stampLife(v *volume.Volume, c *config.Config) {
	note := binary.LittleEndian.AppendUint64(nil, uint64(c.CacheID))
	if queued, _ := v.State(lifeStream); !slices.Equal(queued.Note, note) {
		v.Trim(lifeStream, 0)
		_ = v.SetNote(lifeStream, note) // the stream exists, and the note is short
	}
}
