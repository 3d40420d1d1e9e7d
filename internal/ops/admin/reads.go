package admin

import "github.com/shoal-fs/shoal/internal/proto/config"

// ReadCounts is all the nodes' wire.ReadTraffic.
type ReadCounts struct {
	Bytes          int64 `json:"bytes"`
	UnzonedBytes   int64 `json:"unzoned_bytes"`
	CrossZoneBytes int64 `json:"cross_zone_bytes"`
	// CrossZoneShare is the bytes that crossed a zone for each that a client with a zone has read, up to 1.
	// More can cross than is read, since a cache fetches a whole chunk for a part of it.
	CrossZoneShare float64 `json:"cross_zone_share"`
}

func describeReads(total config.Counters) ReadCounts {
	reads := ReadCounts{Bytes: int64(total.ReadBytes), UnzonedBytes: int64(total.UnzonedBytes), CrossZoneBytes: int64(total.CrossZoneBytes)}
	if zoned := reads.Bytes - reads.UnzonedBytes; zoned > 0 {
		reads.CrossZoneShare = min(1, float64(reads.CrossZoneBytes)/float64(zoned))
	}
	return reads
}
