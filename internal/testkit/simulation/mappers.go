package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const mostCounters = 8

// sharedPage is a file with a counter for each client, who raises it as a program does through a mapping: in its own
// copy of the whole page, which is written back later. So an outdated page would set the others' counters back.
type sharedPage struct {
	ino ident.Ino

	mu    sync.Mutex
	saved [mostCounters]uint64 // what has been acknowledged
}

func (p *sharedPage) floor() [mostCounters]uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.saved
}

func (p *sharedPage) acknowledged(counter int, value uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.saved[counter] = max(p.saved[counter], value)
}

func checkPage(page []byte, floor [mostCounters]uint64) error {
	for i, least := range floor {
		if got := binary.BigEndian.Uint64(page[i*entrySize:]); got < least {
			return fmt.Errorf("counter %d of the shared page is %d after %d was acknowledged", i, got, least)
		}
	}
	return nil
}

func (p *sharedPage) read(ctx context.Context, f *fsclient.File) ([]byte, error) {
	floor, page := p.floor(), make([]byte, mostCounters*entrySize)
	if _, err := f.Read(ctx, page, 0); err != nil {
		return nil, err
	}
	return page, checkPage(page, floor)
}

// mapping is a client's copy of the shared page.
type mapping struct {
	turn  chan struct{} // holds a token while the fields below are in use; a mutex would stop virtual time
	lease *fsclient.WriteLease
	page  []byte // or nil
	dirty bool
	value uint64 // the client's own counter

	mu      sync.Mutex
	trusted map[*fsclient.WriteLease]clock.Instant // the latest Until that was seen
}

// Renewed implements fsclient.WriteObserver.
func (h *holder) Renewed(l *fsclient.WriteLease) {
	h.mapping.mu.Lock()
	defer h.mapping.mu.Unlock()
	h.mapping.trusted[l] = max(h.mapping.trusted[l], l.Until())
}

// Recall implements fsclient.WriteObserver.
func (h *holder) Recall(l *fsclient.WriteLease) {
	h.mapping.turn <- struct{}{}
	defer func() { <-h.mapping.turn }()
	if h.mapping.lease == l {
		h.complain(h.dropPage())
	}
}

// writeBack is msync. Its lease may be closed only once it has run out by the holder's own clock. Under a lease that is
// open, it may fail like any call that began before the bucket stopped denying its objects.
func (h *holder) writeBack() error {
	m := &h.mapping
	if !m.dirty {
		return nil
	}
	m.dirty = false
	began := h.run.load.Now()
	err := m.lease.WriteBack(h.run.ctx, m.page, 0)
	if err == nil {
		h.run.holdings.page.acknowledged(h.number, m.value)
	}
	if !errors.Is(err, syscall.EIO) {
		return err
	}
	if m.page = nil; h.run.load.Allowed(err, began) && !h.hearsOfClose(m.lease) {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if left := m.trusted[m.lease].Sub(h.clock.Now()); left > 0 {
		return fmt.Errorf("a write lease was closed with %v left", left)
	}
	h.run.note("%s has lost its write lease", h.name)
	return nil
}

// hearsOfClose reports whether the owner answers a renewal with a close, within the time that the lease has left.
func (h *holder) hearsOfClose(l *fsclient.WriteLease) bool {
	for until := l.Until(); l.Until() != 0 && h.clock.Now() < until; {
		time.Sleep(10 * time.Millisecond)
	}
	return l.Until() == 0 && !h.doomed.Load()
}

func (h *holder) dropPage() error {
	defer func() { h.mapping.page = nil }()
	return h.writeBack()
}

// usePage makes one use of the shared page.
func (h *holder) usePage(f *fsclient.File) error {
	m, shared, ctx := &h.mapping, &h.run.holdings.page, h.run.ctx
	choice := h.pageRandom.IntN(8)
	if choice == 0 {
		_, err := shared.read(ctx, f)
		return err
	}
	if choice == 1 { // a direct write, after the page is out of the way
		m.turn <- struct{}{}
		err := h.dropPage()
		m.value++
		value := m.value
		if <-m.turn; err != nil {
			return err
		}
		if _, err = f.Write(ctx, fsop.User{}, binary.BigEndian.AppendUint64(nil, value), uint64(h.number*entrySize)); err == nil {
			shared.acknowledged(h.number, value)
		}
		return err
	}
	lease, err := f.LeaseWrites(ctx, fsop.User{})
	if err != nil {
		return err
	}
	h.Renewed(lease)
	m.turn <- struct{}{}
	defer func() { <-m.turn }()
	if lease.Recalled() {
		return nil
	}
	if m.lease = lease; m.page == nil {
		if m.page, err = shared.read(ctx, f); err != nil {
			return err
		}
	}
	if floor := shared.floor(); lease.Until() <= h.clock.Now() {
		return nil
	} else if err := checkPage(m.page, floor); err != nil {
		return fmt.Errorf("in a mapping: %w", err)
	}
	m.value++
	binary.BigEndian.PutUint64(m.page[h.number*entrySize:], m.value)
	if m.dirty = true; choice == 2 {
		return h.writeBack()
	}
	return nil
}
