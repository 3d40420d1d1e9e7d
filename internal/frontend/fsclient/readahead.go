package fsclient

import (
	"context"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// minRun is how much is read in sequence before anything is read ahead: more than a few neighbouring tiles.
	minRun = 64 << 10
	// Read-ahead is a multiple of the run so far: slowGain at first, and fastGain from longRun on, which fetches the
	// rest of a frame at once.
	slowGain = 4
	fastGain = 24
	longRun  = 1 << 20
	// maxReadAhead sustains about 900 MB/s when the slowest fetches take 300 ms.
	maxReadAhead = 256 << 20
	// A stream gets only nearAhead, so that it reuses little memory, until a read has waited for farWait.
	nearAhead = 16 << 20
	farWait   = 30 * time.Millisecond
	// One halving of the read-ahead is undone for each regrowAfter bytes read without another.
	regrowAfter = 512 << 20
	// pagedRun takes the place of minRun for a kernel's pages. The kernel reads a megabyte around each fault in a library.
	pagedRun = 6 << 20
	// maxSkew is how far out of order a sequential reader's requests may arrive.
	maxSkew = 4 << 20
)

// stream follows the reads of one File.
type stream struct {
	mu      sync.Mutex
	version ident.Pos
	next    uint64 // where a sequential reader goes on
	run     uint64 // bytes read in sequence
	// Read-ahead has asked for the range from aheadFrom to aheadTo.
	aheadFrom, aheadTo uint64
	loadedTo           uint64 // the first chunk that the nodes have not been told to load
	// halvings shrinks the read-ahead each time that some of it is evicted unread.
	halvings uint
	noted    bool   // The run is among the client's habits.
	paged    bool   // the reads fill a kernel's pages
	halvedAt uint64 // where halvings last changed
}

// advance notes a read, and returns the range to read ahead. limit is the most that the cache can spare.
func (s *stream) advance(past *habits, file *fsop.Attr, offset, end, limit uint64, missed bool) (from, to uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.version != file.DataVersion {
		s.version, s.aheadFrom, s.aheadTo, s.loadedTo = file.DataVersion, 0, 0, 0
	}
	if skew := min(s.run, maxSkew); offset > s.next+skew || offset+skew < s.next {
		s.noteEnd(past, true)
		s.noted = false
		s.next, s.run, s.aheadFrom, s.aheadTo, s.loadedTo, s.halvings = end, 0, 0, 0, 0, 0
		return 0, 0
	}
	if end > s.next {
		s.run += end - max(offset, s.next)
		s.next = end
	}
	if s.next >= file.Size {
		s.noteEnd(past, false)
	}
	if missed && offset >= s.aheadFrom && end <= s.aheadTo {
		s.halvings = min(s.halvings+1, 4)
		s.aheadTo, s.halvedAt = 0, s.next
	} else if s.halvings > 0 && s.next > s.halvedAt+regrowAfter {
		s.halvings, s.halvedAt = s.halvings-1, s.next
	}
	if !s.isLong() {
		return 0, 0
	}
	gain := uint64(slowGain)
	if s.run >= longRun {
		gain = fastGain
	}
	size := min(s.run*gain, min(limit, maxReadAhead)>>s.halvings)
	last := s.next + min(file.Size-min(s.next, file.Size), past.likelyRest(s.run == s.next, s.run))
	from, to = max(s.aheadTo, s.next), min(s.next+size, last)
	if size >= 2*windowSize && to < last {
		to -= to % windowSize
	}
	// Requests are worth sending only once they are large.
	if from >= to || to < last && to-from < min(size/2, windowSize) {
		return 0, 0
	}
	if s.aheadTo < s.next {
		s.aheadFrom = from
	}
	s.aheadTo = to
	return from, to
}

// isLong reports whether the run is long enough to read ahead of. It needs mu.
func (s *stream) isLong() bool { return s.run >= minRun && (!s.paged || s.run >= pagedRun) }

// noteEnd tells of the run once. It needs mu.
func (s *stream) noteEnd(past *habits, stopped bool) {
	if s.isLong() && !s.noted {
		past.note(s.run == s.next, pastRun{s.run, stopped})
		s.noted = true
	}
}

// endStream follows a file's last read.
func (f *File) endStream() {
	s, data := &f.stream, &f.client.data
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.noteEnd(&data.habits, true); s.isLong() {
		data.streamers.leave(s)
	}
}

func (s *stream) ran(bytes uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.run >= bytes
}

func (s *stream) isPaged() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.paged
}

// purposeOf returns that of the next read.
func (s *stream) purposeOf(offset uint64) purpose {
	s.mu.Lock()
	defer s.mu.Unlock()
	if offset == 0 || offset <= s.next && s.run == s.next {
		return forInOrder
	}
	return forTile
}

// dropWindow evicts the window that has an offset of a file.
func (c *Client) dropWindow(ctx context.Context, inode *fsop.Inode, offset uint64) {
	if ref, err := c.chunkAt(ctx, inode, offset/chunk.Size); err == nil {
		c.data.windows.remove(windowID(chunk.Name{Ino: inode.Ino, Index: ref.Index, Version: ref.Version}, int(offset%chunk.Size)))
	}
}

// stoppedAt notes that the read-ahead got no further than offset.
func (s *stream) stoppedAt(offset uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.aheadTo = min(s.aheadTo, offset)
}

// ReadInSequence reports whether the latest reads were a sequence of at least so many bytes.
func (f *File) ReadInSequence(bytes uint64) bool { return f.stream.ran(bytes) }

// ExpectStream says that the file will be read once, from end to end. Its start is fetched now, and nothing is kept.
func (f *File) ExpectStream(ctx context.Context) {
	f.readOnce.Store(true)
	if packed, _ := f.client.cachedInode(f.ino); packed != nil {
		inode := packed.unpack()
		for from := uint64(0); from < min(inode.Size, chunk.Size) && f.client.data.inflow.HasRoom(f.client.data.windows.limit, f.client.clock.Now()); from += windowSize {
			_, _ = f.client.want(ctx, &inode, from, min(from+windowSize, inode.Size), forAhead, nil) // the read meets any error again
		}
	}
}

func (f *File) noteWait(since clock.Instant) {
	if f.client.clock.Now().Sub(since) > farWait {
		f.sourceIsFar.Store(true)
	}
}

func (f *File) readAhead(ctx context.Context, inode *fsop.Inode, offset, end uint64, missed bool) {
	c := f.client
	if missed && f.sourceIsFar.Load() {
		for _, index := range f.scatter.advance(inode.Size, offset, end) {
			c.loadChunk(ctx, inode, index)
		}
	}
	room := c.data.windows.limit
	ahead, fetching := room/3, room/2
	// A stream through a file that does not fit keeps nothing behind it, and so may have most of the cache ahead.
	passing := inode.Size > uint64(room)
	if passing {
		ahead, fetching = room/4*3, room/4*3
	}
	far, most := f.sourceIsFar.Load(), uint64(ahead)
	if !far {
		most = min(most, nearAhead)
	}
	from, to := f.stream.advance(&c.data.habits, &inode.Attr, offset, end, most, missed)
	if f.readOnce.Load() && min(windowEnd(offset), inode.Size) <= end && f.stream.ran(end) {
		c.dropWindow(ctx, inode, offset)
	} else if passing && windowEnd(offset) <= end && f.stream.ran(2*maxSkew) {
		c.dropWindow(ctx, inode, offset-min(offset, maxSkew))
	}
	if end == inode.Size && end > minRun {
		c.data.streamers.leave(&f.stream)
	}
	if from >= to {
		return
	}
	shareEnd := end + c.data.streamers.share(&f.stream, from-end, to-end, uint64(ahead), c.clock.Now())
	for ; from < to; from = windowEnd(from) {
		if linkIsFull := !c.data.inflow.HasRoom(fetching, c.clock.Now()); linkIsFull || from >= shareEnd {
			if f.stream.stoppedAt(from); linkIsFull || far {
				f.loadAhead(ctx, inode, from, to)
			}
			return
		}
		if _, err := c.want(ctx, inode, from, min(windowEnd(from), to), forAhead, nil); err != nil {
			f.stream.stoppedAt(from)
			return
		}
	}
}

// loadAhead has the nodes fetch the chunks that begin in a range for which the link or the cache has no room yet. The wait for the bucket
// then passes meanwhile.
func (f *File) loadAhead(ctx context.Context, inode *fsop.Inode, from, to uint64) {
	s := &f.stream
	s.mu.Lock()
	first, end := max(s.loadedTo, (from+chunk.Size-1)/chunk.Size), (to+chunk.Size-1)/chunk.Size
	s.loadedTo = max(first, end)
	s.mu.Unlock()
	for index := first; index < end; index++ {
		f.client.loadChunk(ctx, inode, index)
	}
}

// loadChunk has the nodes fetch a chunk, in the background.
func (c *Client) loadChunk(ctx context.Context, inode *fsop.Inode, index uint64) {
	ref, _ := c.chunkAt(ctx, inode, index) // The read meets any error again.
	if name := c.nameOf(inode.Ino, ref); ref.Length > 0 && !ref.Fresh && !c.data.disk.HasSomeOf(name) {
		c.spawn(func() {
			ctx, cancel := context.WithTimeout(c.life, fetchTimeout)
			defer cancel()
			c.expect(ctx, name, ref, 0)
		})
	}
}

// expect has a site cache fetch a chunk, or else the nodes. Its reader meets any error again.
func (c *Client) expect(ctx context.Context, name chunk.Name, ref fsop.ChunkRef, readIn time.Duration) {
	if !c.via.Expect(ctx, name, ref) {
		_ = c.chunks.Load(ctx, name, readIn)
	}
}

// Fill is View for a kernel's pages.
func (f *File) Fill(ctx context.Context, buf []byte, offset uint64) ([]byte, error) {
	f.stream.mu.Lock()
	f.stream.paged = true
	f.stream.mu.Unlock()
	if f.stream.purposeOf(offset) == forTile {
		f.client.scout.faulted(f.ino)
	}
	return f.View(ctx, buf, offset, nil)
}
