package watermark

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Roster has the clients that have not said goodbye, and for how long each has been silent, or zero. It lets nodes that have all
// restarted know of a client that is cut off. The object is one byte of version, then each client's id and the hours
// of silence that it has begun in nine bytes, and then a checksum.
type Roster map[ident.Client]time.Duration

const rosterVersion, rosterEntry = 1, 9

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// RosterKey returns the object of a cluster's roster.
func RosterKey(cluster ident.Cluster) string { return Key(cluster) + ".clients" }

// Encode gives the same bytes for as long as no client comes, goes, falls silent, or has been so for another hour.
func (r Roster) Encode() []byte {
	object := []byte{rosterVersion}
	for _, client := range slices.Sorted(maps.Keys(r)) {
		object = append(binary.LittleEndian.AppendUint64(object, uint64(client)), byte((r[client]+time.Hour-1)/time.Hour))
	}
	return binary.LittleEndian.AppendUint32(object, crc32.Checksum(object, castagnoli))
}

// ReadRoster returns an empty roster if none is stored, and ErrDamaged if the stored one is not sound.
func ReadRoster(ctx context.Context, b bucket.Bucket, cluster ident.Cluster) (Roster, error) {
	roster, _, err := bucket.Read(ctx, b, RosterKey(cluster), decodeRoster)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, nil
	}
	return roster, err
}

func decodeRoster(object []byte) (Roster, error) {
	end := len(object) - crc32.Size
	if end%rosterEntry != 1 || object[0] != rosterVersion || binary.LittleEndian.Uint32(object[end:]) != crc32.Checksum(object[:end], castagnoli) {
		return nil, ErrDamaged
	}
	roster := Roster{}
	for entry := range slices.Chunk(object[1:end], rosterEntry) {
		roster[ident.Client(binary.LittleEndian.Uint64(entry))] = max(0, time.Duration(entry[8])*time.Hour-time.Hour+time.Second)
	}
	return roster, nil
}
