package fsclient

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A player has a frame's time for each frame, so any slow call to a busy node would show. A client beside the cluster therefore
// keeps the next few frames of a long sequence itself.
const (
	// It is one frame ahead for each framesPerBuffered that it has opened in step, so a short sequence wastes little.
	framesPerBuffered, mostBuffered = 3, 6
	// All sequences that have moved within playingLasts share one part in cacheShareOfFrames of the cache.
	cacheShareOfFrames = 6
	playingLasts       = time.Second
	// A frame is fetched so many windows at a time, which leaves room for the one that is being read.
	bufferingWindows = 4
)

// toBuffer follows advance, and returns the frames that the client is to fetch. It needs mu.
func (all *sequences) toBuffer(s *sequence, size, cache uint64, now clock.Instant) (frames []int64) {
	if s.run == 0 {
		return nil
	}
	playing := uint64(0)
	for _, other := range all.recent {
		if other == s || other.run >= framesPerBuffered && now.Sub(other.openedAt) < playingLasts {
			playing++
		}
	}
	if ahead := (s.buffered - s.last) / s.step; ahead <= 0 || ahead > mostBuffered || (s.buffered-s.last)%s.step != 0 {
		s.buffered = s.last
	}
	far := min(s.run/framesPerBuffered, mostBuffered, int64(cache/cacheShareOfFrames/playing/size))
	for (s.buffered-s.last)/s.step < far && s.buffered+s.step >= 0 {
		s.buffered += s.step
		frames = append(frames, s.buffered)
	}
	return frames
}

// isToCome reports whether a sequence has yet to reach a frame.
func (all *sequences) isToCome(s *sequence, frame int64) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return s.run > 0 && (frame-s.last)/s.step > 0
}

// bufferFrame fetches up to so many bytes of a file, for as long as it is wanted. Its reader meets any error again.
func (c *Client) bufferFrame(dir ident.Ino, name string, bytes uint64, wanted func() bool) {
	ctx, cancel := context.WithTimeout(c.life, fetchTimeout)
	defer cancel()
	found, err := c.LookupUnlessChanging(ctx, dir, name)
	if err != nil || found.Entry.Ino == 0 {
		return
	}
	inode, held, err := c.inode(ctx, fsop.InodeRequest{Ino: found.Entry.Ino, Ahead: true})
	if err != nil || held == (Lease{}) || inode.Writer != 0 { // It may still be changing.
		return
	}
	var coming []*extent
	for from := uint64(0); from < min(inode.Size, bytes); from += windowSize {
		for len(coming) >= bufferingWindows || !c.data.inflow.HasRoom(c.data.windows.limit/2, c.clock.Now()) {
			if len(coming) == 0 { // The link is full.
				return
			}
			if _, err := await(ctx, coming[0].done); err != nil {
				return
			}
			coming = coming[1:]
		}
		if !wanted() {
			return
		}
		window, err := c.want(ctx, &inode, from, min(from+windowSize, inode.Size), forAhead, nil)
		if err != nil {
			return
		}
		coming = append(coming, window.extents...)
	}
}
