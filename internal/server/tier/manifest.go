package tier

import (
	"sort"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple manifest run
//msgp:limit arrays:1048576

const (
	manifestVersion = 2 // version 1 is the same, and never has a catalog
	levelCount      = 7
)

// manifest lists a store's runs. A key's entry in one level hides its entries in the later ones.
// Once a store reads from a manifest, neither it nor its levels change.
type manifest struct {
	Levels [levelCount]level
	Digest []byte // what the writer said of these runs' content
	// Catalog, if set, is a run that lists the levels.
	Catalog *run
}

// level is a list of runs in order of their keys, which do not overlap.
type level []run

// run describes one object: its data blocks and its index, which take up Size. Its parity follows, and perhaps a seal.
type run struct {
	Object      chunk.Object
	ID          uint64 // random; part of each block's id
	First, Last string // keys
	IndexOffset uint32
	Size        uint32
	Entries     uint32 // tombstones included
	Tombstones  uint32
}

// encode leaves out the levels if the catalog has them.
func (m manifest) encode() []byte {
	if m.Catalog != nil {
		m.Levels = [levelCount]level{}
	}
	return m.encodeWhole()
}

func (m *manifest) encodeWhole() []byte {
	encoded, _ := m.MarshalMsg([]byte{manifestVersion}) // appending plain fields cannot fail
	return encoded
}

// decodeManifest also returns the bytes that follow the manifest.
func decodeManifest(encoded []byte) (m manifest, rest []byte, err error) {
	if len(encoded) == 0 {
		return m, nil, nil
	}
	if encoded[0] < 1 || encoded[0] > manifestVersion {
		return m, nil, unknownVersion("the manifest", encoded[0], manifestVersion)
	}
	if rest, err = m.UnmarshalMsg(encoded[1:]); err != nil {
		return m, nil, damaged("the manifest cannot be decoded: %v", err)
	}
	return m, rest, m.check()
}

func (m *manifest) check() error {
	for r := range m.runs {
		if r.First > r.Last || r.IndexOffset >= r.Size {
			return damaged("the manifest's entry for run %v is out of bounds", r.Object)
		}
	}
	for _, runs := range m.Levels {
		for i := 1; i < len(runs); i++ {
			if runs[i-1].Last >= runs[i].First {
				return damaged("the manifest's entry for run %v is out of order", runs[i].Object)
			}
		}
	}
	return nil
}

// runs yields every run: the catalog, and then the levels, the newest first.
func (m *manifest) runs(yield func(*run) bool) {
	if m.Catalog != nil && !yield(m.Catalog) {
		return
	}
	for _, runs := range m.Levels {
		for i := range runs {
			if !yield(&runs[i]) {
				return
			}
		}
	}
}

func (m *manifest) find(object chunk.Object) *run {
	for r := range m.runs {
		if r.Object == object {
			return r
		}
	}
	return nil
}

// within returns the runs that may hold a key with from <= key < to.
func (l level) within(from, to string) level {
	l = l[l.seek(from):]
	return l[:sort.Search(len(l), func(i int) bool { return !before(l[i].First, to) })]
}

// covering returns the one run that may hold key, or nil.
func (l level) covering(key string) *run {
	if i := l.seek(key); i < len(l) && l[i].First <= key {
		return &l[i]
	}
	return nil
}

func (l level) seek(key string) int {
	return sort.Search(len(l), func(i int) bool { return l[i].Last >= key })
}

func (l level) total() (bytes, entries int) {
	for _, r := range l {
		bytes += int(r.Size)
		entries += int(r.Entries)
	}
	return bytes, entries
}

// before compares a key with the end of a range. An empty end is no end.
func before(key, end string) bool { return end == "" || key < end }
