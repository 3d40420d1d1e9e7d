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
	// filesAhead hold more than can be queued before the janitor sees that the disk is full.
	filesAhead = 128
	// A volume can live in fewestFiles of leastFileSize or more, which is the most that MinLimit allows a file.
	fewestFiles, leastFileSize = 24, 768 << 10
	// overhang has room for the record that ends a file.
	overhang = MaxPayload + 64<<10
)

// reserver is a Disk that other programs may share.
type reserver interface {
	// Reserve sets blocks aside for a file to grow into, and creates it empty if need be. That need not be durable.
	Reserve(name string, bytes int64) error
	// Held returns how much of the disk a file has, its reserved blocks included.
	Held(name string) (int64, error)
}

func (d *guardedDir) Held(name string) (int64, error) {
	var stat unix.Stat_t
	err := unix.Stat(filepath.Join(d.String(), name), &stat)
	return stat.Blocks * 512, os.NewSyscallError("stat", err)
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
	// Each file has the blocks for fileSize, and for an overhang. Only Open changes it.
	fileSize int64
	// The files from Volume.nextNumber up to end are empty, and have their blocks. Volume.mu guards end.
	end uint32
	// found is past the files that an earlier process has left, whose blocks take no more of the disk.
	found uint32
}

func (r *reservation) bytes() int64 { return r.fileSize + overhang }

// needed is how many files the volume must have to go on at MinLimit or above. It takes those even from a disk that has little more.
func (r *reservation) needed() int { return max(fewestFiles, int(2*MinLimit/r.fileSize)) }

// chooseFileSize takes that of the volume's full limit, unless the disk is too small for the files that it has or needs.
func (r *reservation) chooseFileSize(allowed int64, files int, held, free int64) {
	affordable := (held+free/2)/int64(max(files, fewestFiles)) - overhang
	r.fileSize = min(sizesFor(allowed).fileSize, max(affordable/pageSize*pageSize, leastFileSize))
	// The overhangs of many tiny files may not fit. But files that are enough as they are keep their size, since they could not all grow.
	room := min(int64(files), held/r.bytes()) * r.fileSize
	if held+free < int64(r.needed())*r.bytes() && room-sizesFor(room).reserve < MinLimit {
		r.fileSize = leastFileSize
	}
}

// sizesFor keeps files as large as their blocks, as far as the limit's reserve allows. If they shrank with the limit, the room
// in them would give a lower limit again, and so on until they could not hold MinLimit.
func (r *reservation) sizesFor(limit int64) sizes {
	s := sizesFor(limit)
	if r.disk != nil {
		s.fileSize = max(min(r.fileSize, s.reserve/4), limit/mostFiles)
	}
	return s
}

// keptOf returns the size to which a free file may be cut, if its volume has files of fileSize. Less would give blocks away.
func (r *reservation) keptOf(fileSize int64) int64 {
	if r.disk == nil {
		return fileSize
	}
	return max(r.bytes(), fileSize)
}

// adoptReserved takes the empty files at the end of a sorted list as reserved, and returns the others. It also reserves for
// those, which an earlier release may have made.
func (v *Volume) adoptReserved(numbers []uint32) ([]uint32, error) {
	r := &v.reservation
	if r.disk, _ = v.disk.(reserver); r.disk == nil {
		return numbers, nil
	}
	free, err := v.disk.Free()
	if err != nil {
		return nil, err
	}
	var held int64
	for _, number := range numbers {
		bytes, err := r.disk.Held(slotName(number))
		if err != nil {
			return nil, err
		}
		held += bytes
	}
	r.chooseFileSize(v.allowed, len(numbers), held, free)
	r.found, v.sizes = v.nextNumber, r.sizesFor(v.allowed)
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

// reserveAhead tops the reservation up, and returns how many bytes of the disk are then free. Once it has the files that
// it needs, it leaves at least as much to others as it holds unused. The caller does not hold mu.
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
		if number >= r.found && ahead+inUse >= r.needed() && free < int64(ahead+2)*r.bytes() {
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
