package volume

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/fdreserve"
)

// A volume reserves the blocks of each log file before it needs the file, so that no other program can take the room that
// it has counted on. On a disk that fills, it goes on in the files that it has. See journal/full-disks.md.
const (
	// filesAhead hold more than can be queued before the janitor sees that the disk is full. They are also enough for a
	// volume to live in, since a lower limit has smaller files, and under about a hundred would go on lowering it.
	filesAhead = 128
	// overhang has room for the record that ends a file.
	overhang = MaxPayload + 64<<10
)

// reserver is a Disk that other programs may share.
type reserver interface {
	// Reserve sets blocks aside for a file to grow into, and creates it empty if need be. That need not be durable.
	Reserve(name string, bytes int64) error
}

func (d *guardedDir) Reserve(name string, bytes int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.settle(); err != nil {
		return err
	}
	file, err := fdreserve.OpenFile(filepath.Join(d.String(), name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil || stat.Blocks*512 >= bytes { // A full XFS would refuse even those.
		return err
	}
	return os.NewSyscallError("fallocate", unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, bytes))
}

// reservation belongs to Open, and then to the janitor.
type reservation struct {
	disk reserver // It is nil if nothing can be reserved.
	// fileSize is that of the volume's full limit. Each file has the blocks for that, and for an overhang.
	fileSize int64
	// The files from Volume.nextNumber up to end are empty, and have their blocks. Volume.mu guards end.
	end uint32
	// found is past the files that an earlier process has left, whose blocks take no more of the disk.
	found uint32
}

func (r *reservation) bytes() int64 { return r.fileSize + overhang }

// covers reports whether a file of this size lies within its reserved blocks. To cut it short would give those away.
func (r *reservation) covers(size int64) bool { return r.disk != nil && size <= r.bytes() }

// adoptReserved takes the empty files at the end of a sorted list as reserved, and returns the others. It also reserves for
// those, which an earlier release may have made.
func (v *Volume) adoptReserved(numbers []uint32) ([]uint32, error) {
	r := &v.reservation
	if r.disk, _ = v.disk.(reserver); r.disk == nil {
		return numbers, nil
	}
	r.fileSize, r.found = sizesFor(v.allowed).fileSize, v.nextNumber
	slices.Sort(numbers)
	for len(numbers) > 0 {
		file, err := v.disk.Open(slotName(numbers[len(numbers)-1]))
		if err != nil {
			return nil, err
		}
		size, err := file.Size()
		if err = errors.Join(err, file.Close()); err != nil {
			return nil, err
		} else if size > 0 {
			break
		}
		numbers, v.nextNumber = numbers[:len(numbers)-1], numbers[len(numbers)-1]
	}
	for _, number := range numbers {
		_ = r.disk.Reserve(slotName(number), r.bytes()) // A crowded disk is no reason not to start.
	}
	return numbers, nil
}

// reservedBytes is the room in the files that are reserved and not yet used. The caller holds mu.
func (v *Volume) reservedBytes() int64 {
	return int64(v.filesReserved()) * min(v.reservation.fileSize, v.fileSize)
}

func (v *Volume) filesReserved() int { return int(max(v.reservation.end, v.nextNumber) - v.nextNumber) }

// reserveAhead tops the reservation up, and returns how many bytes of the disk are then free. It leaves at least as much
// to others as it holds unused. The caller does not hold mu.
func (v *Volume) reserveAhead() (free int64, err error) {
	r := &v.reservation
	for {
		if free, err = v.disk.Free(); err != nil || r.disk == nil {
			return free, err
		}
		v.mu.Lock()
		number, ahead, inUse := max(r.end, v.nextNumber), v.filesReserved(), len(v.files)+len(v.free)
		v.mu.Unlock()
		if ahead >= filesAhead || ahead+inUse >= max(filesAhead, int(v.allowed/r.fileSize)) {
			return free, nil
		}
		if number >= r.found && free < int64(ahead+2)*r.bytes() {
			return free, nil
		}
		if err := r.disk.Reserve(slotName(number), r.bytes()); errors.Is(err, errors.ErrUnsupported) {
			v.log.Warn("the journal's file system cannot reserve room, so let nothing else fill it", "folder", v.disk.String(), "error", err)
			r.disk = nil
		} else if err != nil { // If it is more than a lack of room, a write will meet it too.
			return v.disk.Free()
		} else {
			v.mu.Lock()
			r.end = number + 1
			v.mu.Unlock()
		}
	}
}
