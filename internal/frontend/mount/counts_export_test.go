package mount

import (
	"fmt"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// CountsXattr reads as the mount's counts of the kernel's requests, and of its own to owners. From its first use no reply has a
// timeout, so the counts do not depend on time.
const CountsXattr = "user.counts"

// SettlesWithin is how long the mount takes to ask for its lasting leases on a file that has been opened.
const SettlesWithin = (settledWatches + 1) * watchEvery

func init() {
	var requests atomic.Uint64
	for op, handle := range operations {
		if handle == nil {
			continue
		}
		operations[op] = func(fs *fileSystem, r *request, n *node) error {
			if r.Op() == fusedev.Getxattr {
				if in, name := fusedev.Parse[fuse.GetXAttrIn](r); string(name) == CountsXattr+"\x00" {
					fs.conn.Retire()
					return replySized(r, in.Size, fmt.Append(nil, requests.Load(), fs.client.Stats().Requests))
				}
			}
			requests.Add(1)
			return handle(fs, r, n)
		}
	}
}
