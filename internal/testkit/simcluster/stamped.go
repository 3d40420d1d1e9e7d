package simcluster

import "hash/crc32"

// A volume ends each sector with a stamp, which would break a generated stretch into small pieces.
const (
	sector     = 512
	sectorRoom = sector - 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// stampedSectors holds sectors without their stamps. Each stamp is the sum of first, the sector's number and its checksum.
type stampedSectors struct {
	bodies extents
	first  uint32
}

// condenseWrite is condense, but first takes the stamps off as many of the last sectors as have them.
func condenseWrite(offset int64, parts [][]byte) extents {
	if len(parts) != 1 || len(parts[0]) == 0 || len(parts[0])%sector != 0 {
		return condense(offset, parts...)
	}
	p := parts[0]
	beyondSum := func(at int) uint32 {
		return le.Uint32(p[at+sectorRoom:]) - crc32.Checksum(p[at:][:sectorRoom], castagnoli)
	}
	from := len(p) - sector
	first := beyondSum(from)
	for from > 0 && beyondSum(from-sector) == first-1 {
		from, first = from-sector, first-1
	}
	bodies := make([]byte, 0, len(p)-from)
	for at := from; at < len(p); at += sector {
		bodies = append(bodies, p[at:][:sectorRoom]...)
	}
	stamped := &stampedSectors{condense(0, bodies), first}
	return append(condense(offset, p[:from]), extent{offset: offset + int64(from), end: offset + int64(len(p)), stamped: stamped})
}

func (s *stampedSectors) read(p []byte, skip int64) {
	whole := make([]byte, sector)
	for number, into := skip/sector, skip%sector; len(p) > 0; number, into = number+1, 0 {
		s.bodies.read(whole[:sectorRoom], number*sectorRoom)
		le.PutUint32(whole[sectorRoom:], s.first+uint32(number)+crc32.Checksum(whole[:sectorRoom], castagnoli))
		p = p[copy(p, whole[into:]):]
	}
}
