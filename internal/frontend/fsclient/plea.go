package fsclient

import (
	"context"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// An owner cannot tell a dead holder from one whose way to it is blocked, or whose connection is slow to recover from a short
// cut. So a holder of unsaved writes whose renewals are late pleads through a node of each zone, over new connections.
const (
	// pleadAfter is counted from when the last renewal that was answered was sent. That is up to a second ago if all is well.
	pleadAfter = 1250 * time.Millisecond
	goBetweens = 3
)

// untilLate returns how long it is until the holder must plead.
func (l *WriteLease) untilLate() time.Duration {
	return l.Until().Add(pleadAfter - trustWritesFor).Sub(l.client.clock.Now())
}

// pleadWhenLate returns once the lease is released or closed.
func (l *WriteLease) pleadWhenLate() {
	for l.Until() != 0 && clock.Sleep(l.released, max(l.untilLate(), renewAgainAfter/10)) == nil {
		if l.untilLate() > 0 {
			continue
		}
		nodes := l.client.router.Contacts()
		var pleading sync.WaitGroup
		for _, via := range nodes[:min(len(nodes), goBetweens)] {
			pleading.Go(func() { l.pleadThrough(via) })
		}
		pleading.Wait()
	}
}

func (l *WriteLease) pleadThrough(via string) {
	c := l.client
	defer c.writeLeases.shareWay(c.wire, via)()
	for l.Until() != 0 && l.untilLate() <= 0 && l.released.Err() == nil {
		ctx, cancel := context.WithTimeout(l.released, 2*renewAgainAfter) // A dial outlasts this, and serves the next try.
		sent := c.clock.Now()
		_, _, _ = fsop.Plead.Call(ctx, c.wire, via, &fsop.Plea{Client: c.id, Shard: l.name.Ino.Shard()}) // Another may get through.
		cancel()
		_ = clock.Sleep(l.released, renewAgainAfter-c.clock.Now().Sub(sent))
	}
}

// shareWay closes the connection to a go-between after its last plea. An old one would repeat its packets late after the next cut.
func (t *writeLeases) shareWay(client *wire.Client, via string) (done func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.pleading == nil {
		t.pleading = map[string]int{}
	}
	t.pleading[via]++
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.pleading[via]--; t.pleading[via] == 0 {
			delete(t.pleading, via)
			client.Disconnect(via, wire.Probe)
		}
	}
}
