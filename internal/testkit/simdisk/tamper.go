package simdisk

import "slices"

// Bytes returns the size of all the files.
func (s Snapshot) Bytes() (sum int64) {
	for _, data := range s.files {
		sum += data.size
	}
	return sum
}

// File returns one file's bytes, or nil if there is no such file.
func (s Snapshot) File(name string) []byte {
	data := s.files[name]
	if data == nil {
		return nil
	}
	return data.whole()
}

// Put replaces a file behind the back of any volume. With nil it removes the file.
func (d *Disk) Put(name string, whole []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if delete(d.files, name); whole != nil {
		d.files[name] = newContents()
		d.files[name].write(0, whole)
	}
}

// Overwrite changes a file that exists, behind the back of any volume.
func (d *Disk) Overwrite(name string, offset int64, p []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files[name].write(offset, p)
}

// OnlyProbes reports whether a File.Write has the record of a volume's probe and nothing else, for tests that wait for
// a real one. That is a frame of data at position zero, and then padding.
func OnlyProbes(parts [][]byte) bool {
	const kindData, posFrom, posTo, frameSize = 0xD5, 12, 20, 48
	if len(parts) != 1 || len(parts[0]) < frameSize {
		return false
	}
	isSet := func(b byte) bool { return b != 0 }
	isProbe := func(p []byte) bool {
		return len(p) >= frameSize && p[0] == kindData && !slices.ContainsFunc(p[posFrom:posTo], isSet) && !slices.ContainsFunc(p[frameSize:], isSet)
	}
	return isProbe(parts[0]) || isProbe(withoutStamps(parts[0]))
}

// stampSize is how many bytes at the end of each sector a volume may use for a stamp.
const stampSize = 4

// withoutStamps returns the other bytes of p, which begins with a sector.
func withoutStamps(p []byte) (rest []byte) {
	for whole := range slices.Chunk(p, sector) {
		rest = append(rest, whole[:min(len(whole), sector-stampSize)]...)
	}
	return rest
}
