package cache

import (
	"github.com/shoal-fs/shoal/internal/base/directio"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// A short read of a disk has no goroutine of its own. The one that receives the request starts it, and the one that learns of
// its end checks it and replies. Each further turn would wake a thread, which costs as much as the rest does.

// RuleVerifyPages keeps a damaged disk's bytes from a reader, who gets a part of a block with a new checksum.
var RuleVerifyPages = rule.Declare("pages from a cache disk are checked against their checksums")

// diskPart is some bytes of a chunk, which need not be whole blocks.
type diskPart struct {
	data   []byte
	sum    uint32    // of data
	buffer wire.Lent // has data
}

// startPart begins to read and verify only the pages that have some bytes of a chunk, and then calls done, which must not
// block. It needs the chunk's guide and an open segment. If it does not start, or finds nothing, lend may still.
func (l *Local) startPart(name chunk.Name, from, to int, done func(part diskPart, found bool)) (started bool) {
	d := l.disk
	if d == nil || to-from > largestBatched {
		return false
	}
	g := d.guides.find(name)
	if g == nil || g.pageSums == nil {
		return false
	}
	record, to := d.recordAt(name, g.at), min(to, g.length())
	if record.segment == nil || from >= to {
		return false
	}
	file := record.segment.held(direct)
	if file == nil {
		return false
	}
	start, size := directio.Pages(int64(from), int64(to))
	read := record.pagesOf(int(start), min(int(start)+size, g.length()))
	end, started := d.reads.Begin(func(n int, err error) {
		pages, buffer, err := read.content(n, err)
		if err != nil {
			done(diskPart{}, false)
			return
		}
		// The new checksum comes first, so that no moment is covered by neither.
		part := diskPart{data: pages[from-int(start) : to-int(start)], buffer: buffer}
		part.sum = chunk.Sum(part.data)
		if RuleVerifyPages.Kept() && !chunk.PagesMatch(name, int(start), pages, g.pageSums) {
			done(diskPart{}, false)
			return
		}
		record.use()
		blocks := (to+chunk.BlockSize-1)/chunk.BlockSize - from/chunk.BlockSize
		if l.promotions.note(hashName(name), blocks*chunk.BlockSize, record.length()) {
			go l.promote(name, diskRead{record: record})
		}
		done(part, true)
	})
	if !started {
		file.Release()
		return false
	}
	d.batches.Start(file, read.into, read.offset, end)
	return true
}
