package fsclient

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// LeastFrame is the size from which a file may be a frame of a sequence.
	LeastFrame = 256 << 10
	// A reader is ahead by framesGain frames for each that it has opened in step, up to both of these limits.
	framesGain      = 4
	mostFramesAhead = 24
	mostBytesAhead  = 384 << 20
	// mostStep is the most frames by which a reader may go at a time, or a player's threads may be out of order.
	mostStep = 10

	followedSequences = 64
)

// frameName splits a name at its last number, but for one in its extension.
var frameName = regexp.MustCompile(`^(.*?)(\d{1,9})(\D*(?:\.[[:alpha:]]\w*)*)$`)

// frames names the files of a folder that differ only in a number.
type frames struct {
	dir            ident.Ino
	prefix, suffix string
}

// sequence follows a reader through frames. Names are foreseen and not listed, so a folder's size does not matter.
type sequence struct {
	frames
	last, step int64
	run        int64 // frames opened in step
	asked      int64 // the furthest frame that has been fetched ahead
	buffered   int64 // the furthest that the client has fetched for itself
	// newest is the frames' latest opening, and streamed says whether the one before was read in sequence. Tiles of a
	// texture's numbered files are not.
	newest     *File
	newestSize uint64
	streamed   bool
	openedAt   clock.Instant
}

// sequences has the most recently used last.
type sequences struct {
	mu     sync.Mutex
	recent []*sequence
}

// find needs mu.
func (all *sequences) find(of frames) *sequence {
	found, drop := &sequence{frames: of}, len(all.recent)
	if drop == followedSequences {
		drop = 0
	}
	for i, s := range all.recent {
		if s.frames == of {
			found, drop = s, i
		}
	}
	all.recent = append(append(all.recent[:drop], all.recent[min(drop+1, len(all.recent)):]...), found)
	return found
}

// advance notes an opening, and returns the frames to fetch.
func (s *sequence) advance(f *File, number int64, size uint64) (ahead []int64) {
	before := s.newest
	if before != nil && number != s.last {
		// A player's threads open the next frame before the last is read.
		if through := before.stream.ran(s.newestSize / 2); through || before.closed.Load() {
			s.streamed = through
		}
	}
	s.newest, s.newestSize = f, size
	moved := number - s.last
	switch {
	case before == nil || !s.streamed || max(moved, -moved) > mostStep:
		s.last, s.run = number, 0
		return nil
	case moved == 0:
		return nil
	case s.run == 0 || moved%s.step != 0 || moved/s.step < 0 && before.closed.Load():
		s.step, s.run, s.asked = moved, 0, number-moved
	case moved/s.step < 0:
		return nil
	}
	s.last, s.run = number, s.run+1
	for far := min(s.run*framesGain, mostFramesAhead, int64(mostBytesAhead/size)); (s.asked-number)/s.step < far; {
		if s.asked += s.step; s.asked >= 0 && (s.asked-number)/s.step >= 0 {
			ahead = append(ahead, s.asked)
		}
	}
	return ahead
}

// OpenedAs gives the name by which a file of some size has been opened for reading. If numbered files are being read one
// after another, the nodes fetch those that come next, and the client the first few of those. It does not wait.
func (f *File) OpenedAs(dir ident.Ino, name string, size uint64) {
	f.client.scout.opened(dir, name, f.ino)
	if size <= smallFile {
		f.client.fetchNeighbours(dir, f.ino)
	}
	if size < LeastFrame || size > mostBytesAhead {
		return
	}
	parts := frameName.FindStringSubmatch(name)
	if parts == nil {
		return
	}
	c := f.client
	fresh := false // It is not in the bucket yet, and its owner serves this reader.
	if packed, _ := c.cachedInode(f.ino); packed != nil {
		chunks := packed.unpack().Chunks
		fresh = len(chunks) > 0 && chunks[0].Fresh
	}
	number, _ := strconv.ParseInt(parts[2], 10, 64) // it has at most nine digits
	c.sequences.mu.Lock()
	s, now := c.sequences.find(frames{dir, parts[1], parts[3]}), c.clock.Now()
	ahead := s.advance(f, number, size)
	interval, step := now.Sub(s.openedAt), s.step
	s.openedAt = now
	var buffered []int64
	if c.distance.roundTrip() == 0 {
		buffered = c.sequences.toBuffer(s, size, uint64(c.data.windows.limit), now)
	}
	c.sequences.mu.Unlock()
	nameOf := func(frame int64) string { return fmt.Sprintf("%s%0*d%s", parts[1], len(parts[2]), frame, parts[3]) }
	for _, next := range buffered {
		bytes := size/2 + min(size, c.data.habits.likelyRest(true, size/2))
		c.spawn(func() { c.bufferFrame(dir, nameOf(next), bytes, func() bool { return c.sequences.isToCome(s, next) }) })
	}
	if fresh {
		return
	}
	for _, next := range ahead {
		readIn := interval * time.Duration((next-number)/step)
		c.spawn(func() { c.loadFrame(dir, nameOf(next), 2*size, readIn) })
	}
}

// LookupUnlessChanging asks a name's owner, and takes no lease. It fails with EAGAIN if a transaction is changing the name.
func (c *Client) LookupUnlessChanging(ctx context.Context, dir ident.Ino, name string) (*fsop.LookupReply, error) {
	return call(ctx, c, fsop.Lookup, dir.Shard(), &fsop.LookupRequest{Dir: dir, Name: name, Impatient: true})
}

// loadFrame has the nodes fetch up to so many bytes of a file. Its reader meets any error again.
func (c *Client) loadFrame(dir ident.Ino, name string, bytes uint64, readIn time.Duration) {
	ctx, cancel := context.WithTimeout(c.life, fetchTimeout)
	defer cancel()
	reply, err := c.LookupUnlessChanging(ctx, dir, name)
	if err != nil || reply.Entry.Ino == 0 {
		return
	}
	ino, inode := reply.Entry.Ino, reply.Inode
	if inode == nil {
		stat, err := call(ctx, c, fsop.Stat, ino.Shard(), &fsop.InodeRequest{Ino: ino, Ahead: true})
		if err != nil {
			return
		}
		inode = &stat.Inode
	}
	var loading sync.WaitGroup
	for _, ref := range inode.Chunks {
		if ref.Index*chunk.Size < bytes {
			loading.Go(func() {
				c.expect(ctx, c.nameOf(ino, ref), ref, readIn)
			})
		}
	}
	loading.Wait()
}
