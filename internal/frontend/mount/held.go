package mount

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The kernel opens a FIFO, a device or an O_PATH descriptor, and binds a file to a mount point, without a request. All that
// shows is that it keeps the inode. So the mount asks it to forget each file that has not been looked up lately, and holds
// open those that it does not forget. A removed file is looked up no more, so it is held long before it is purged.

const (
	findHeldEvery = 10 * time.Second
	// prunedAtOnce keeps each notification short.
	prunedAtOnce = 4096
)

// sweptFile is what the last sweep saw of a node.
type sweptFile struct {
	lookups uint64 // by a name
	pruned  bool   // the kernel has been asked to forget it since its last look-up
	release func() // nil unless it is held
}

// holdFiles runs for the life of the mount.
func (ops *nameOps) holdFiles() {
	before := ops.holdInherited()
	for clock.Sleep(ops.ctx, findHeldEvery) == nil {
		files, special := ops.filesInKernel()
		var idle []*node
		for n, now := range files {
			last, known := before[n]
			unused := known && last.lookups == now.lookups
			if now.release = last.release; now.release == nil && (special[n] || unused && last.pruned) {
				now.release = ops.client.Hold(n.ino)
			}
			if files[n] = now; unused {
				idle = append(idle, n)
			}
			delete(before, n)
		}
		for _, forgotten := range before {
			if forgotten.release != nil {
				forgotten.release()
			}
		}
		before = files
		for batch := range slices.Chunk(idle, prunedAtOnce) {
			ids := make([]fusedev.NodeID, len(batch))
			for i, n := range batch {
				ids[i] = n.id
			}
			// Before Linux 6.18 this fails, and a file that is held cannot be told from one that is only cached.
			if ops.askToForget(ids) != nil {
				break
			}
			for _, n := range batch {
				files[n] = sweptFile{lookups: files[n].lookups, pruned: true, release: files[n].release}
			}
		}
	}
}

// holdInherited holds every file that a predecessor may have held, at once: the next restart may come before a sweep has told them apart.
func (ops *nameOps) holdInherited() map[*node]sweptFile {
	if !ops.state.Inherited() {
		return nil
	}
	files, special := ops.filesInKernel()
	canPrune := ops.askToForget(nil) == nil
	for n, file := range files {
		if canPrune || special[n] {
			file.release = ops.client.Hold(n.ino)
			files[n] = file
		}
	}
	ops.client.KeepAdopted()
	return files
}

// filesInKernel leaves out folders. Special files have no bytes, so they can be held for as long as they are cached.
func (ops *nameOps) filesInKernel() (files map[*node]sweptFile, special map[*node]bool) {
	files, special = map[*node]sweptFile{}, map[*node]bool{}
	ops.mu.RLock()
	for _, n := range ops.nodes {
		if !n.isDir {
			files[n] = sweptFile{lookups: n.lookups.Load() - n.nameless}
		}
	}
	ops.mu.RUnlock()
	for n := range files {
		if attr := n.lastAttr(); attr.Fixed&fsop.FixedAttrs != 0 { // it is used without look-ups, and cannot be unlinked
			delete(files, n)
		} else if attr.Type() != unix.S_IFREG && attr.Type() != unix.S_IFLNK {
			special[n] = true
		}
	}
	return files, special
}
