package readpaths

import "golang.org/x/sys/unix"

// ring is an io_uring of one entry. Its fields are addresses in the caller, as in linux/io_uring.h.
type ring struct {
	fd, entry, submitTail     word
	completeHead, completions word
	used                      uint32
}

func (t *tools) setUpRing() (err error) {
	// These are places in io_uring_params.
	const submitTail, completeHead, completions, size = 44, 80, 100, 120
	r := &t.ring
	if r.fd, err = t.call(sysIOUringSetup, 1, t.put(argsAt, [size]byte{})); err != nil {
		return err
	}
	const access = unix.PROT_READ | unix.PROT_WRITE
	rings, err := t.call(sysMmap, 0, pageSize, access, unix.MAP_SHARED, r.fd)
	if err != nil {
		return err
	}
	field := func(place int) word { return rings + word(t.uint32At(argsAt+place)) }
	r.submitTail, r.completeHead, r.completions = field(submitTail), field(completeHead), field(completions)
	entries := word(0x1000_0000)
	if t.who == Program32 {
		entries /= pageSize // for mmap2
	}
	r.entry, err = t.call(sysMmap, 0, pageSize, access, unix.MAP_SHARED, r.fd, entries)
	return err
}

func (f *file) uring(from, to int) (int, error) {
	const opRead, getEvents, entrySize, completionSize, completionSlots = 22, 1, 64, 16, 2
	r := &f.ring
	completion := r.completions + word(r.used%completionSlots*completionSize)
	r.used++
	entry, used := f.put(moreArgsAt, uint32(opRead), uint32(f.fd), word(from), f.base+word(from), word(to-from), [4]uint64{}), f.put(argsAt, r.used)
	enter := func(submit word) func() error {
		return func() error {
			_, err := f.call(sysIOUringEnter, r.fd, submit, 1, getEvents)
			return err
		}
	}
	for _, step := range []func() error{
		func() error { return f.move(r.entry, entry, entrySize) },
		func() error { return f.move(r.submitTail, used, 4) },
		enter(1),
		enter(0), // a signal ends the first call's wait with no error
		func() error { return f.move(entry, completion, completionSize) },
		func() error { return f.move(r.completeHead, used, 4) },
	} {
		if err := step(); err != nil {
			return from, err
		}
	}
	return ended(from, int32(f.uint32At(moreArgsAt+8)))
}
