package fsclient

import (
	"cmp"
	"context"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

var errVersionGone = wire.Errorf(wire.Stale, "the file has changed since that version")

// Read fills buf from offset, and is short only at the end of the file. Up to fsop.MaxIO bytes show one version.
func (f *File) Read(ctx context.Context, buf []byte, offset uint64) (int, error) {
	return f.inPieces(ctx, buf, offset, func(piece []byte, offset uint64, held *Held) ([]byte, error) {
		return f.readCurrent(ctx, piece, offset, held)
	})
}

// View is Read of up to fsop.MaxIO bytes. It returns the start of buf, or else the cache's own memory, which saves a copy.
// That lasts until held is released.
func (f *File) View(ctx context.Context, buf []byte, offset uint64, held *Held) ([]byte, error) {
	if offset >= fsop.MaxFileSize {
		return nil, nil
	}
	data, err := f.readCurrent(ctx, buf, offset, held)
	return data, cmp.Or(err, f.CheckLocks(ctx))
}

// ReadVersion is Read of the version that inode, from Stat, describes, leased or not. If that version's bytes are gone,
// it fails with a wire.Stale error, the only one here that is no errno.
func (f *File) ReadVersion(ctx context.Context, inode *fsop.Inode, buf []byte, offset uint64) (int, error) {
	if err := f.checkNotUndone(&inode.Attr); err != nil {
		return 0, err
	}
	return f.inPieces(ctx, buf, offset, func(piece []byte, offset uint64, held *Held) ([]byte, error) {
		if data, err := f.readCached(ctx, inode, piece, offset, held); err == nil {
			return data, nil
		}
		data, attr, err := f.readFromOwner(ctx, piece, offset)
		if err == nil && attr.DataVersion != inode.DataVersion {
			return nil, errVersionGone
		}
		return data, err
	})
}

func (f *File) inPieces(ctx context.Context, buf []byte, offset uint64, view func([]byte, uint64, *Held) ([]byte, error)) (int, error) {
	total, held := 0, new(Held)
	for total < len(buf) && offset < fsop.MaxFileSize {
		piece := buf[total:min(total+fsop.MaxIO, len(buf))]
		data, err := view(piece, offset+uint64(total), held)
		// A lock that is held after the read was held during it.
		if err = cmp.Or(err, f.CheckLocks(ctx)); err != nil {
			return total, err
		}
		total += copy(piece, data) // copying a slice onto itself costs nothing
		if held.Release(); len(data) < len(piece) {
			break
		}
	}
	return total, nil
}

func (f *File) readCurrent(ctx context.Context, buf []byte, offset uint64, held *Held) ([]byte, error) {
	if f.snapshot != 0 {
		return f.readPast(ctx, buf, offset, held)
	}
	c, end := f.client, offset+uint64(len(buf))
	if !f.changing.skipsCaches(c.clock) {
		inode, leased, err := c.Contents(ctx, f.ino)
		if err == nil {
			err = f.checkNotUndone(&inode.Attr)
		}
		switch {
		case err != nil:
			return nil, err
		case inode.IsDir():
			return nil, syscall.EISDIR
		case offset >= inode.Size:
			return nil, nil
		case leased != Lease{}:
			f.changing.noteLeased()
		}
		// An inode without a lease was current during this call, which is enough for one read.
		if leased != (Lease{}) || f.changing.cacheable(ctx, c, &inode, offset, end) {
			if data, err := f.readCached(ctx, &inode, buf, offset, held); err == nil {
				return data, nil
			}
		}
	}
	f.changing.next.Store(end)
	data, _, err := f.readFromOwner(ctx, buf, offset)
	return data, err
}

func (f *File) readFromOwner(ctx context.Context, buf []byte, offset uint64) (read []byte, attr fsop.Attr, err error) {
	c := f.client
	req := &fsop.ReadRequest{Ino: f.ino, Offset: offset, Length: uint32(len(buf)), Reader: c.id, Snapshot: f.snapshot}
	err = c.toOwner(ctx, f.ino.Shard(), func(ctx context.Context, addr string) error {
		reply, data, err := liveOrPast(f.snapshot, fsop.Read, fsop.PastRead).CallInto(ctx, c.wire, addr, req, buf)
		if err != nil {
			return err
		}
		if len(data) > len(buf) || chunk.Sum(data) != reply.Sum {
			return wire.Errorf(wire.Corrupt, "bytes of inode %d from %s fail their checksum", f.ino, addr)
		}
		read, attr = data, reply.Attr
		return nil
	})
	if err == nil {
		err = f.checkNotUndone(&attr)
	}
	return read, attr, err
}

// readCached views up to fsop.MaxIO bytes of one version through the caches. After any error, the owner is the way out.
func (f *File) readCached(ctx context.Context, inode *fsop.Inode, buf []byte, offset uint64, held *Held) ([]byte, error) {
	if offset >= inode.Size {
		return nil, nil
	}
	if f.client.mustRecall(&inode.Attr) {
		return nil, errVersionGone
	}
	buf = buf[:min(uint64(len(buf)), inode.Size-offset)]
	end := offset + uint64(len(buf))
	split := min(windowEnd(offset), end)

	// Both parts and the read-ahead are started before any is waited for.
	why := f.stream.purposeOf(offset)
	if why == forInOrder && len(buf) <= chunk.PageSize && f.stream.isPaged() {
		why = forPage
	}
	first, err := f.client.want(ctx, inode, offset, split, why, held)
	if err != nil {
		return nil, err
	}
	var second span
	if split < end {
		if second, err = f.client.want(ctx, inode, split, end, why, held); err != nil {
			return nil, err
		}
	}
	missed := first.missed || second.missed
	f.readAhead(ctx, inode, offset, end, missed)
	if missed || first.isComing() || second.isComing() {
		defer f.noteWait(f.client.clock.Now())
	}
	if len(first.extents) == 1 && first.to-first.from == len(buf) {
		return first.extents[0].view(ctx, first.from, first.to)
	}
	if err := first.copyTo(ctx, buf[:split-offset]); err != nil {
		return nil, err
	}
	return buf, second.copyTo(ctx, buf[split-offset:])
}

// chunkAt returns a version's chunk, with a Length of zero for a hole.
func (c *Client) chunkAt(ctx context.Context, inode *fsop.Inode, index uint64) (fsop.ChunkRef, error) {
	chunks := inode.Chunks
	if page := index / fsop.ChunksPerPage; page > 0 {
		var err error
		if chunks, err = c.chunkPage(ctx, inode, page); err != nil {
			return fsop.ChunkRef{}, err
		}
	}
	i, found := slices.BinarySearchFunc(chunks, index, func(ref fsop.ChunkRef, index uint64) int { return cmp.Compare(ref.Index, index) })
	if !found {
		return fsop.ChunkRef{}, nil
	}
	return chunks[i], nil
}

func (c *Client) chunkPage(ctx context.Context, file *fsop.Inode, page uint64) ([]fsop.ChunkRef, error) {
	ino, version, id := file.Ino, file.DataVersion, mix(uint64(file.Ino), page)
	cached := func() (chunkPage, bool) {
		if e := c.meta.chunkPages.get(id); e != nil && e.value.ino == ino && e.value.page == page && e.value.version == version {
			return e.value, true
		}
		return chunkPage{}, false
	}
	if got, hit := cached(); hit {
		return got.chunks, nil
	}
	got, err := merged(ctx, &c.flights, question{method: fsop.Chunks.ID, ino: ino, page: page, snapshot: file.Snapshot}, cached, func() (chunkPage, error) {
		req := &fsop.ChunksRequest{Ino: ino, Page: page, Snapshot: file.Snapshot}
		reply, err := call(ctx, c, liveOrPast(req.Snapshot, fsop.Chunks, fsop.PastChunks), ino.Shard(), req)
		if err != nil {
			return chunkPage{}, err
		}
		got := chunkPage{ino, reply.Attr.DataVersion, page, reply.Chunks}
		c.meta.chunkPages.put(id, &entry[chunkPage]{extra: uint32(sizeOf(got.chunks)), value: got})
		return got, nil
	})
	if err == nil && got.version != version {
		return nil, errVersionGone
	}
	return got.chunks, err
}
