package volume

import (
	"errors"
	"fmt"
	"slices"
)

// Zeros are what a bad sector often reads as, so they cannot stand for a free file. Earlier releases did use them so. The
// identity's second sector says that a volume has none of those left.
const (
	freeMagic     = 0x656572666c6f6873 // "sholfree"
	labelledMagic = 0x6c62616c6c6f6873 // "shollabl"
)

// stampedAt is where a free file's label says how far the file is stamped. Earlier releases leave zeros there, and do not look.
const stampedAt = sector / 2

// labelFree also wipes the place of the index.
func labelFree(spare slot) error {
	p := append(encodeWords(0, freeMagic), make([]byte, sector)...)
	if spare.stamped > 0 {
		copy(p[stampedAt:sector], encodeWords(0, uint64(spare.stamped)))
	}
	return spare.Write(0, p)
}

// label returns the first two sectors of a file that comes into use. Above the salt of a stamped one is one more than the
// number of its stamped sectors.
func (f *logFile) label() []byte {
	word := uint64(f.salt)
	if f.hasStamps {
		word |= uint64(f.stamped/sector+1) << 32
	}
	return append(encodeWords(0, f.sequence, word), make([]byte, sector)...)
}

func hasMagic(p []byte, want uint64) bool {
	var magic uint64
	return decodeWords(0, p, &magic) && magic == want
}

// loadLabels sorts the log files into the free ones and those in use. It returns the free ones that do not say so.
func (v *Volume) loadLabels(numbers []uint32, labelled bool) (unlabelled []uint32, _ error) {
	for _, number := range numbers {
		file, err := v.disk.Open(slotName(number))
		if err != nil {
			return nil, err
		}
		size, sizeErr := file.Size()
		label, err := readSector(file, 0)
		if err := errors.Join(sizeErr, err); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		var sequence, salt, stamped uint64
		if decodeWords(0, label, &sequence, &salt) {
			used := &logFile{slot: slot{file, number, size, 0}, sequence: sequence, salt: uint32(salt)}
			if sectors := int64(salt >> 32); sectors > 0 {
				used.layout, used.stamped = v.stampedLayout(number), (sectors-1)*sector
			}
			v.files[number] = used
			v.nextSequence = max(v.nextSequence, sequence+1)
			continue
		}
		free := hasMagic(label, freeMagic)
		if !free || !decodeWords(0, label[stampedAt:], &stamped) || stamped > uint64(size) {
			stamped = 0
		}
		if v.free = append(v.free, slot{file, number, size, int64(stamped)}); free {
			continue
		}
		if labelled && allZero(label) { // which is right only in a file that was being made
			if label, err = readAt(file, 0, size); err != nil {
				return nil, err
			}
		}
		if unlabelled = append(unlabelled, number); !allZero(label) {
			v.lose(fmt.Errorf("%w: the label of %s is wiped or fails its checksum", ErrDamaged, slotName(number)))
		}
	}
	return unlabelled, nil
}

// relabel follows recordLoss, which may have taken one of the files into use. A full disk puts it off until the next time.
func (v *Volume) relabel(identity File, labelled bool, unlabelled []uint32) (err error) {
	for _, spare := range v.free {
		if err == nil && slices.Contains(unlabelled, spare.number) {
			err = labelFree(spare)
		}
	}
	if err == nil && !labelled {
		err = identity.Write(sector, encodeWords(0, labelledMagic))
	}
	if noSpace(err) {
		return nil
	}
	return err
}
