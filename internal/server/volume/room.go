package volume

import (
	"errors"
	"fmt"
	"syscall"
	"time"
)

// A volume's limit follows the room that its disk has for it, so a small or crowded disk slows writers as a full
// journal does. A write finds no space only if something else has just taken room that could not be reserved.
const (
	remeasureEvery = time.Second

	noSpaceCure = "free some space on that disk, or move the folder to one with room for --journal-size, and start the node again. " +
		"Nothing is lost: keep the folder's files"
)

func noSpace(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func explainNoSpace(err error) error {
	if noSpace(err) {
		return fmt.Errorf("%w: %s", err, noSpaceCure)
	}
	return err
}

func (v *Volume) spareBytes() (bytes int64) {
	for _, spare := range v.free {
		bytes += spare.size
	}
	return bytes
}

// affordable returns the limit that leaves room for an overdraft, on a disk with so many bytes free. The caller holds mu.
func (v *Volume) affordable(free int64) int64 {
	room := free + v.fullBytes + v.spareBytes() + v.reservedBytes()
	if v.active != nil {
		room += max(v.active.size, v.active.end)
	}
	return room - sizesFor(room).reserve
}

// fit sets the limit for a disk with so many bytes free. The caller holds mu.
func (v *Volume) fit(free int64) {
	v.diskRoom = v.affordable(free)
	limit := min(v.allowed, max(MinLimit, v.diskRoom))
	if limit < v.allowed && v.limit == v.allowed {
		v.log.Warn("the journal's disk has no room for all of --journal-size, so the journal keeps to less",
			"folder", v.disk.String(), "bytes", limit)
	}
	v.sizes = v.reservation.sizesFor(limit)
}

// requireRoom refuses a disk on which the volume could not even empty itself.
func (v *Volume) requireRoom() error {
	free, err := v.reserveAhead()
	if err != nil {
		return err
	}
	if v.fit(free); v.affordable(free) < MinLimit || free+v.spareBytes()+v.reservedBytes() < v.ownRoom() {
		return fmt.Errorf("its disk has only %d KiB free: %s", free>>10, noSpaceCure)
	}
	return nil
}

// retryWithoutSpace gives up spare files for a write that finds no space. The write must lay down all its bytes again.
// The caller holds mu.
func (v *Volume) retryWithoutSpace(write func() error) error {
	err := write()
	// A write that fails may itself have made a spare.
	for spares := len(v.free); noSpace(err) && len(v.free) > 0 && spares > 0; spares-- {
		if err = v.removeSpare(); err == nil {
			err = write()
		}
	}
	return explainNoSpace(err)
}
