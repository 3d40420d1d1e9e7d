package fsclient

import (
	"context"
	"path"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A program's first start on a worker would wait for one name, one inode and one small file after another. So a folder's entries
// and inodes come in one message, and its small files follow once two of them have been opened. A wrong guess costs only time.

const (
	// foldersAhead is the most subfolders of an immutable folder that are listed unasked. One with more has none listed.
	foldersAhead = 48
	// Each time that the opens of a folder's uncached small files have doubled, so many more are fetched for each of them.
	filesPerMiss = 16
	// mostFilesAhead bounds one such round, and so does its share of the cache.
	mostFilesAhead, cacheShareAhead = 512, 32
)

// listImmutable lists an immutable folder at the first miss in it, since no change will ever revoke that. It reports whether it has.
func (c *Client) listImmutable(ctx context.Context, dir ident.Ino) bool {
	if access, _ := c.CachedAccess(dir); !access.IsImmutable() {
		return false
	}
	if l, _ := c.cachedListing(dir); l != nil {
		return false
	}
	_, listed := c.guessPage(ctx, dir, 0, settledInodes)
	return listed || c.awaitGuess(ctx, func(ctx context.Context) error { // The names alone keep each next miss from waiting again.
		_, err := c.fetchPage(ctx, dir, 0, noInodes)
		return err
	})
}

// listBelow follows the first use of an immutable folder's listing. Each subfolder is on a shard of its own.
func (c *Client) listBelow(l *listing) {
	var below []ident.Ino
	for _, line := range l.entries {
		if line.Type == syscall.S_IFDIR {
			below = append(below, line.Ino)
		}
	}
	if len(below) > foldersAhead {
		return
	}
	for _, dir := range below {
		c.spawn(func() {
			ctx, cancel := context.WithTimeout(c.life, fetchTimeout)
			defer cancel()
			if l, _ := c.cachedListing(dir); l == nil {
				_, _ = c.list(ctx, dir, 0, settledInodes) // A look-up meets any error again.
			}
		})
	}
}

// uncachedSmallFile returns the inode of a small file if the client has that, but none of its bytes.
func (c *Client) uncachedSmallFile(ino ident.Ino) (_ fsop.Inode, is bool) {
	packed, _ := c.cachedInode(ino)
	if packed == nil || packed.attr.size > smallFile || packed.only[0].Length == 0 || packed.attr.writer() != 0 {
		return fsop.Inode{}, false
	}
	if c.data.windows.get(windowID(chunk.Name{Ino: ino, Version: packed.only[0].Version}, 0)) != nil {
		return fsop.Inode{}, false
	}
	return packed.unpack(), true
}

// fetchNeighbours follows the open of a small file. It fetches others of its folder that have the same extension, in the background.
func (c *Client) fetchNeighbours(dir, opened ident.Ino) {
	if _, missed := c.uncachedSmallFile(opened); !missed {
		return
	}
	misses := 1
	c.meta.coldOpens.update(uint64(dir), func(old *entry[int]) *entry[int] {
		if old != nil {
			misses += old.value
		}
		return &entry[int]{value: misses}
	})
	l, _ := c.cachedListing(dir)
	if l == nil || misses == 1 || misses&(misses-1) != 0 {
		return
	}
	c.spawn(func() {
		at := slices.IndexFunc(l.entries, func(line fsop.DirEntry) bool { return line.Ino == opened })
		if at < 0 {
			return
		}
		var files []fsop.Inode
		room, kind := c.data.windows.limit/cacheShareAhead, path.Ext(l.entries[at].Name)
		for _, line := range l.entries {
			if room <= 0 || len(files) == min(misses*filesPerMiss, mostFilesAhead) {
				break
			} else if line.Ino == opened || path.Ext(line.Name) != kind {
				continue
			}
			if inode, is := c.uncachedSmallFile(line.Ino); is {
				files, room = append(files, inode), room-int64(inode.Size)
			}
		}
		for i := range files {
			_, _ = c.want(c.life, &files[i], 0, files[i].Size, forAhead, nil) // a read meets any error again
		}
	})
}
