package volume

import "slices"

// In a stamped log file, each sector after the first two ends with a checksum of its place and its bytes, or is blank. A crash
// leaves every sector old or new, and so sound. One that is not sound is therefore damage, even in the very last write, and no
// answer need wait for the proof. That holds only as far as the file had been stamped before this use, which its label says.
//
// Records and indexes are laid out as if there were no stamps. An offset counts without them, and an address with them.
const (
	stampSize  = 4
	sectorRoom = sector - stampSize
)

// layout turns the offsets of one use of a file into addresses. In the zero layout they are the same.
type layout struct {
	hasStamps bool
	seed      uint32 // is of the volume and the file
}

func (v *Volume) stampedLayout(number uint32) layout {
	return layout{true, checksum(number, order.AppendUint64(nil, uint64(v.id)))}
}

func (l layout) address(offset int64) int64 {
	if !l.hasStamps || offset <= firstRecord {
		return offset
	}
	return offset + (offset-firstRecord)/sectorRoom*stampSize
}

// offset is the inverse of address, and rounds an address in a stamp up.
func (l layout) offset(address int64) int64 {
	if !l.hasStamps || address <= firstRecord {
		return address
	}
	return firstRecord + (address-firstRecord)/sector*sectorRoom + min(address%sector, sectorRoom)
}

// after returns where the next write begins. Two writes share no stamp, so damage to one casts no doubt on the other.
func (l layout) after(end int64) int64 {
	if !l.hasStamps {
		return end
	}
	return l.offset(roundUp(l.address(end), sector))
}

func roundUp(n, unit int64) int64 { return (n + unit - 1) / unit * unit }

// stampOf returns the stamp for the sector at an address.
func (l layout) stampOf(address int64, p []byte) uint32 {
	return checksum(0, p[:sectorRoom]) + l.seed + uint32(address/sector)
}

// blank returns the sector with which a new file is filled. Zeros would not do, since bad sectors often read as those.
func (l layout) blank() []byte {
	p := slices.Repeat([]byte{0x5A}, sectorRoom)
	return order.AppendUint32(p, l.stampOf(0, p))
}

// sound reports whether the sectors that hold a stretch are as some write has left them. Only those before the address limit count.
func (l layout) sound(stored []byte, offset, length, limit int64) bool {
	for at := l.address(offset) / sector * sector; at < min(limit, l.address(offset+length)); at += sector {
		if at+sector > int64(len(stored)) {
			return false
		}
		p := stored[at : at+sector]
		if order.Uint32(p[sectorRoom:]) != l.stampOf(at, p) && !slices.Equal(p, l.blank()) {
			return false
		}
	}
	return true
}

// strip removes the stamps, in place, from what was read at an address.
func (l layout) strip(p []byte, address int64) []byte {
	if !l.hasStamps {
		return p
	}
	kept := min(len(p), int(max(address, firstRecord)/sector*sector+sectorRoom-address))
	for next := kept + stampSize; next < len(p); next += sector {
		kept += copy(p[kept:], p[next:min(len(p), next+sectorRoom)])
	}
	return p[:kept]
}

var padding [pageSize]byte

// stamp appends parts to out as they are stored from the start of a sector, and then zeros up to an address that unit divides.
func (l layout) stamp(out []byte, address, unit int64, parts ...[]byte) []byte {
	add := func(p []byte) {
		out = slices.Grow(out, len(p)+(len(p)/sectorRoom+1)*stampSize)
		for len(p) > 0 {
			n := min(len(p), int(sectorRoom-address%sector))
			out, p, address = append(out, p[:n]...), p[n:], address+int64(n)
			if address%sector == sectorRoom {
				out = order.AppendUint32(out, l.stampOf(address, out[len(out)-sectorRoom:]))
				address += stampSize
			}
		}
	}
	for _, part := range parts {
		add(part)
	}
	add(padding[:l.offset(roundUp(address, unit))-l.offset(address)])
	return out
}

// KeepStamps gives the folder a proof file, and has its later files stamped. It does not wait.
func (v *Volume) KeepStamps() { v.raise(stampVersion) }

// lacksStamps reports whether the active file is worth leaving for a stamped one before it is full. The caller holds mu.
func (v *Volume) lacksStamps(active *logFile) bool {
	return v.stamping && active.stamped == 0 && v.worthZeroing() > 0
}

// needsStamps reports whether a free file is worth filling before its use. The caller holds mu.
func (v *Volume) needsStamps(spare slot, footprint int64) bool {
	return v.stamping && spare.stamped < v.worthZeroing()/2 && footprint+v.fileSize-spare.size <= v.limit
}

// stampSpare fills the next free file, which is short or from an earlier release. The caller holds mu, which is released around the I/O.
func (v *Volume) stampSpare() error {
	spare, size := v.takeSpare(), v.fileSize
	v.mu.Unlock()
	err := v.fillBlank(&spare, size)
	v.mu.Lock()
	v.free = append(v.free, spare)
	return err
}

// fillBlank makes a free file sound as far as size. It is labelled first, so that a crash leaves nothing under a label of zeros.
func (v *Volume) fillBlank(spare *slot, size int64) error {
	size = size / sector * sector
	if err := labelFree(*spare); err != nil {
		return err
	}
	if err := spare.Fill(firstRecord, size, v.stampedLayout(spare.number).blank()); err != nil {
		return err
	}
	spare.size, spare.stamped = max(spare.size, size), size
	return labelFree(*spare)
}
