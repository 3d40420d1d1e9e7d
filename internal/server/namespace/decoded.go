package namespace

import (
	"bytes"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// decodedInodes has the inodes that the process has lately decoded, since a change reads each several times, and every look-up
// reads its folder's. An entry counts only if its bytes equal the stored ones, so nothing need ever be invalidated.
var decodedInodes [1 << decodedBits]atomic.Pointer[decodedInode]

const decodedBits = 13

// decodedInode never changes once it is shared.
type decodedInode struct {
	inode
	raw  []byte
	room [112]byte // It holds raw, unless the inode has a long target or ACL.
}

// getInode is get for an inode.
func getInode(m Map, ino ident.Ino) (_ inode, found bool, _ error) {
	key := string(inodeKey(ino))
	raw, err := m.Get(key)
	if raw == nil || err != nil {
		return inode{}, false, err
	}
	place := &decodedInodes[uint64(ino)*0x9e3779b97f4a7c15>>(64-decodedBits)]
	d := place.Load()
	if d != nil && bytes.Equal(d.raw, raw) {
		return d.inode, true, nil
	}
	d = new(decodedInode)
	if _, err := d.UnmarshalMsg(raw); err != nil {
		return inode{}, true, unreadable(key, err)
	}
	if d.raw = append(d.room[:0], raw...); len(d.FormerShards) == 0 { // A caller may change those in place.
		place.Store(d)
	}
	return d.inode, true, nil
}

// ForgetDecoded frees the decoded inodes of the shards that are not in use.
func ForgetDecoded(inUse func(ident.Shard) bool) {
	for i := range decodedInodes {
		if d := decodedInodes[i].Load(); d != nil && !inUse(d.Ino.Shard()) {
			decodedInodes[i].Store(nil)
		}
	}
}
