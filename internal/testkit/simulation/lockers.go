package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	entrySize = 8
	// lockSilence is the least time, by any drifting clock, after which a lock can have been broken.
	lockSilence = fsop.KeepLocksFor * 9 / 10
)

// lockedLog is a file that clients add to only while they have its lock. Each holder finds the end by reading, and
// also cuts and punches past it. All that is harmless only if the lock keeps others out, and fences one who has lost it.
type lockedLog struct {
	ino ident.Ino

	mu      sync.Mutex
	entries map[int]uint64 // those acknowledged, by place
	turns   []*turn
}

// turn is the time for which a client is known to have held the lock: from when it got it until it began the last call
// that succeeded under it.
type turn struct {
	client      string
	from, until time.Time
}

// took starts a turn.
func (l *lockedLog) took(client string) *turn {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.turns = append(l.turns, &turn{client, time.Now(), time.Now()})
	return l.turns[len(l.turns)-1]
}

// during makes a call under a lock, and checks that nobody else's turn has begun if it succeeds.
func (l *lockedLog) during(mine *turn, call func() error) error {
	began := time.Now()
	if err := call(); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	mine.until = began
	for _, other := range l.turns {
		if other != mine && other.from.Before(mine.until) && mine.from.Before(other.until) {
			return fmt.Errorf("%s and %s held the lock at once", mine.client, other.client)
		}
	}
	return nil
}

// read returns the number of entries, and checks that none is missing that was acknowledged before it began.
func (l *lockedLog) read(ctx context.Context, f *fsclient.File) (int, error) {
	l.mu.Lock()
	want := make(map[int]uint64, len(l.entries))
	for place, entry := range l.entries {
		want[place] = entry
	}
	l.mu.Unlock()
	data := make([]byte, 64<<10)
	n, err := f.Read(ctx, data, 0)
	if err != nil {
		return 0, err
	}
	for place, entry := range want {
		if got := binary.BigEndian.Uint64(data[place*entrySize:]); got != entry || n < (place+1)*entrySize {
			return 0, fmt.Errorf("entry %d of the locked log is %x in place of %x, in %d bytes", place, got, entry, n)
		}
	}
	return n / entrySize, nil
}

func (l *lockedLog) added(place int, entry uint64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.entries[place] != 0 {
		return fmt.Errorf("entry %d of the locked log was acknowledged twice", place)
	}
	l.entries[place] = entry
	return nil
}

// useLock takes one turn at the locked log.
func (h *holder) useLock() error {
	log, ctx := &h.run.holdings.log, h.run.ctx
	f := h.c.Open(log.ino)
	defer f.Close()
	lock := fsop.Lock{Owner: h.random.Uint64(), Flock: h.run.holdings.flock, Type: fsop.Exclusive, Last: 99}
	asked := h.clock.Now()
	err := f.TryLock(ctx, lock)
	if errors.Is(err, syscall.EAGAIN) {
		if oneIn(h.random, 2) {
			return nil
		}
		err = f.WaitLock(h.ctx, lock)
	}
	if err != nil {
		return err
	}
	err = h.addEntries(ctx, log, f)
	if errors.Is(err, syscall.EIO) && h.clock.Now().Sub(asked) >= lockSilence {
		h.run.note("%s has lost its lock", h.name)
		return nil
	}
	if errors.Is(err, syscall.EIO) && f.Fenced() && !h.doomed.Load() { // no fault of the bucket excuses that
		return fmt.Errorf("a lock was lost %v after it was asked for", h.clock.Now().Sub(asked))
	}
	if lock.Type = fsop.Unlocked; err == nil && oneIn(h.random, 2) { // or else Close does it
		err = f.TryLock(ctx, lock)
	}
	return err
}

func (h *holder) addEntries(ctx context.Context, log *lockedLog, f *fsclient.File) error {
	mine, count := log.took(h.name), 0
	err := log.during(mine, func() (err error) {
		count, err = log.read(ctx, f)
		return err
	})
	for steps := 1 + h.random.IntN(4); steps > 0 && err == nil; steps-- {
		h.pause()
		end := uint64(count * entrySize)
		err = log.during(mine, func() (err error) {
			switch h.random.IntN(4) {
			case 0:
				_, err = f.SetAttr(ctx, fsop.User{}, fsop.SetAttr{Size: &end})
			case 1:
				_, err = f.Allocate(ctx, fsop.User{}, fsop.Allocate{Offset: end, Length: 1 << 20, Zero: true, KeepSize: true})
			default:
				entry := h.random.Uint64() | 1
				if _, err = f.Write(ctx, fsop.User{}, binary.BigEndian.AppendUint64(nil, entry), end); err == nil {
					err = log.added(count, entry)
					count++
				}
			}
			return err
		})
	}
	return err
}
