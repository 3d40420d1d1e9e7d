package tier

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A wide load, such as that of the inodes in a page of a listing, reserves its bytes in a room before it holds a block, and
// holds none while it waits for that. One that needs the bucket has the room of its priority. So however many wait for the
// bucket, and however long, they take a bounded part of the memory, and delay no narrow load and none that the disk can answer.
const (
	// A load is narrow if it has no more needs than narrowNeeds, or no more bytes than narrowBytes.
	narrowNeeds, narrowBytes = 8, 256 << 10

	// Each room has one part in roomsPerMemory of the memory for blocks, or leastRoomBytes.
	roomsPerMemory, leastRoomBytes = 8, 16 << 20
	// A load that can do with less takes one part in loadsPerRoom of a room, so that the queue moves.
	loadsPerRoom = 8
	// roomGets leaves half of a lane to narrow loads.
	roomGets = bytesInFlight / leastWeight / 2
)

var errNotNearby = errors.New("a block is not on this node")

// room serves first come, first served.
type room struct {
	size        int64
	bytes, gets *semaphore.Weighted
	// widened bounds the bytes of GETs that also bring neighbours, for the narrow loads of the room's priority too.
	widened *semaphore.Weighted
}

type rooms struct {
	nearby   *room // Its loads ask nothing but this node's memory and disk.
	fetching [priorities]*room
}

func newRooms(memoryBytes int64) (all rooms) {
	size := max(memoryBytes/roomsPerMemory, leastRoomBytes)
	newRoom := func() *room {
		return &room{size, semaphore.NewWeighted(size), semaphore.NewWeighted(roomGets), semaphore.NewWeighted(size)}
	}
	all.nearby = newRoom()
	for i := range all.fetching {
		all.fetching[i] = newRoom()
	}
	return all
}

// moveTo empties the hold, and waits for its bytes in a room. One that needs more than the room has gets all of it.
func (h *Hold) moveTo(ctx context.Context, r *room, bytes int64) error {
	h.Release()
	bytes = min(bytes, r.size)
	if r.bytes.Acquire(ctx, bytes) != nil {
		return context.Cause(ctx)
	}
	h.room, h.reserved = r, bytes
	return nil
}

// survey notes the blocks that a load would hold.
type survey struct {
	mu     sync.Mutex
	blocks map[BlockID]surveyed
}

type surveyed struct {
	firstNeed int
	bytes     int64
}

func (s *survey) note(need int, id BlockID, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if other, found := s.blocks[id]; !found || need < other.firstNeed {
		s.blocks[id] = surveyed{need, int64(bytes) + cachedOverhead}
	}
}

// totals returns for each need the bytes of it and of all before it.
func (s *survey) totals(needs int) []int64 {
	totals := make([]int64, needs)
	for _, b := range s.blocks {
		totals[b.firstNeed] += b.bytes
	}
	for i := 1; i < needs; i++ {
		totals[i] += totals[i-1]
	}
	return totals
}
