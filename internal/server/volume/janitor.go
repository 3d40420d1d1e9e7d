package volume

import (
	"errors"
	"sync"
	"time"
)

func (v *Volume) wakeJanitor() {
	select {
	case v.chores <- struct{}{}:
	default:
	}
}

// runJanitor does all the disk work that no commit waits for.
func (v *Volume) runJanitor() {
	for {
		var remeasure <-chan time.Time
		if v.limit < v.allowed {
			remeasure = time.After(remeasureEvery)
		}
		select {
		case <-v.failed:
			return
		case <-v.chores:
		case <-remeasure:
		}
		if v.Sync() != nil {
			return
		}
		free, err := v.reserveAhead()
		v.mu.Lock()
		if err != nil {
			v.stop(err)
		} else {
			v.fit(free)
		}
		for chore := v.nextChore(); chore != nil && v.err == nil; chore = v.nextChore() {
			if err := chore(); noSpace(err) {
				break // an index or a spare can be done without
			} else if err != nil {
				v.stop(err)
			}
			if len(v.chores) > 0 {
				break
			}
		}
		v.mu.Unlock()
	}
}

// nextChore picks the most useful work, or nil. It and the chores run with mu held, which they release around I/O.
func (v *Volume) nextChore() func() error {
	var unindexed, sparsest *logFile
	var spent []*logFile
	for _, file := range v.files {
		switch {
		case file == v.active:
		case file.live == 0:
			spent = append(spent, file)
		case file.index != nil:
			unindexed = file
		case !file.stuck && (sparsest == nil || file.density() < sparsest.density()):
			sparsest = file
		}
	}
	footprint := v.fullBytes + v.fileSize + v.spareBytes()
	switch {
	case len(spent) > 0:
		return func() error { return v.recycleAll(spent[:min(len(spent), recycledAtOnce)]) }
	case unindexed != nil:
		return func() error { return v.storeIndex(unindexed) }
	case len(v.free) > 0 && footprint > v.allowed: // room given up on a crowded disk might never come back
		return v.removeSpare
	case sparsest != nil && sparsest.density() <= v.worthCopying():
		return func() error { return v.copyForward(sparsest) }
	case len(v.free) > 0 && v.needsStamps(v.free[len(v.free)-1], footprint):
		return v.stampSpare
	case len(v.free) == 0 && footprint+v.fileSize <= v.limit && v.wantsSpare():
		return func() error { return v.addSpare(v.worthZeroing()) }
	}
	return nil
}

func (v *Volume) wantsSpare() bool {
	return v.active == nil || v.active.end+int64(len(v.active.index)) >= v.fileSize/2 || v.lacksStamps(v.active)
}

// From streamingWrite on, a write is better off growing its file than sharing the disk with as many zeros. On a disk that
// has no time to spare that holds from crowdedWrite. From hugeWrite on, the second sync that stamps would save costs less than
// their filling.
const (
	hugeWrite      = 768 << 10
	streamingWrite = 256 << 10
	crowdedWrite   = 64 << 10
)

// worthZeroing returns how much of the next file to write in advance. Stamps also save each write a second sync, so with
// them only a write that is huge, or both streaming and crowded, is better off.
func (v *Volume) worthZeroing() int64 {
	streaming, crowded := v.usualWrite >= streamingWrite, v.usualWrite >= crowdedWrite && v.backlogged > 0.75
	if v.usualWrite >= hugeWrite || streaming && crowded || !v.stamping && (streaming || crowded) {
		return 0
	}
	return v.fileSize
}

func (f *logFile) density() float64 { return float64(f.live) / float64(f.size) }

// worthCopying is the density up to which a file's records are copied forward. It rises as room runs out, and stays
// below that of a file just written, or copying would never end.
func (v *Volume) worthCopying() float64 {
	switch fill := float64(v.used()) / float64(v.limit-v.reserve); {
	case fill < 0.5:
		return 1.0 / 16
	case fill < 0.9:
		return 1.0 / 2
	default:
		return 3.0 / 4
	}
}

func (v *Volume) storeIndex(file *logFile) error {
	end, index := file.end, file.index
	file.index = nil
	v.mu.Unlock()
	defer v.mu.Lock()
	return file.writeIndex(end, index)
}

const recycledAtOnce = 32

// recycleAll works side by side. A disk that is slow to sync fills a file with each, and would outrun one at a time.
func (v *Volume) recycleAll(files []*logFile) (failure error) {
	if err := v.giveUp(files); err != nil {
		return err
	}
	var recycling sync.WaitGroup
	for _, file := range files {
		recycling.Go(func() {
			v.mu.Lock()
			defer v.mu.Unlock()
			if err := v.recycle(file); err != nil && (failure == nil || noSpace(failure)) {
				failure = err
			}
		})
	}
	v.mu.Unlock()
	defer v.mu.Lock()
	recycling.Wait()
	return failure
}

// recycle frees a file that holds nothing needed. Its new label keeps a restart from reading it, and from finding a file
// that the proof does not count. If the disk has no room for the label, the file is removed.
func (v *Volume) recycle(file *logFile) error {
	spare := file.slot
	oversized := spare.size > v.fileSize+v.fileSize/8
	if oversized {
		spare.stamped = min(spare.stamped, v.fileSize/sector*sector)
	}
	spare.stamped = min(spare.stamped, spare.size/sector*sector) // Damage may have cut the file short.
	v.mu.Unlock()
	err := labelFree(spare)
	removed := noSpace(err)
	if removed {
		err = v.remove(spare)
	} else if err == nil && oversized {
		spare.size = v.fileSize
		if kept := v.reservation.keptOf(spare.size); file.size > kept {
			err = spare.Resize(kept)
		}
	}
	v.mu.Lock()
	delete(v.files, file.number)
	v.fullBytes, v.recycled = v.fullBytes-file.size, v.recycled+file.size
	if !removed {
		v.free = append(v.free, spare)
	} else if err != nil {
		v.stop(err)
	}
	return err
}

func (v *Volume) removeSpare() error {
	spare := v.takeSpare()
	v.mu.Unlock()
	defer v.mu.Lock()
	return v.remove(spare)
}

func (v *Volume) remove(spare slot) error {
	return errors.Join(spare.Close(), v.disk.Remove(slotName(spare.number)))
}

// copyForward writes the records that pin a file again at the end of the log.
func (v *Volume) copyForward(file *logFile) error {
	v.mu.Unlock()
	defer v.mu.Lock()
	found, err := file.list(file.size)
	if err != nil {
		_ = v.reportDamage(err)
	}
	for e := range found.entries {
		v.move(file, e)
	}
	err = v.Sync()
	v.mu.Lock()
	file.stuck = file.live > 0
	v.mu.Unlock()
	return err
}

// move queues a copy of a record of the file, if it is still needed and intact.
func (v *Volume) move(file *logFile, e entry) {
	here := place{file.number, e.extent}
	v.mu.Lock()
	s := v.streams[e.stream]
	if s != nil && s.stateKnown && s.state == here {
		v.enqueueState(s)
	}
	where := s.placeOf(e.pos)
	needed := where != nil && *where == here
	v.mu.Unlock()
	if !needed {
		return
	}
	record, err := file.read(e, Whole)
	if err != nil {
		_ = v.markDamaged(file, e, err)
		return
	}
	v.mu.Lock()
	v.enqueue(queued{kind: kindData, stream: s, pos: e.pos, Record: record, moved: true})
	v.mu.Unlock()
}
