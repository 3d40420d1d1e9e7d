package mount

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/ledger"
)

// A mount that is cut off answers write-backs before they are durable. It keeps their bytes in memory that the keeper holds,
// so whichever process next reaches the owner sends them.

// keptRecord is a write-back that the kernel takes for done. It counts as one of the kernel's references to its node.
type keptRecord struct {
	Node     fusedev.NodeID
	Serial   uint64 // gives their order, and the place of the bytes in State.kept
	Offset   uint64
	Length   uint32
	UID, GID uint32
}

type keptWriteBack struct {
	keptRecord
	record *ledger.Record[keptRecord]
}

func (r keptRecord) place() int64 { return int64(r.Serial) * fusedev.MaxIO }

func (s *State) readKept(data []byte, place int64) {
	if _, err := s.kept.ReadAt(data, place); err != nil {
		panic(fmt.Sprintf("mount: bytes that were kept in memory cannot be read: %v", err))
	}
}

func (s *State) freeKept(place int64) {
	_ = unix.Fallocate(int(s.kept.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, place, fusedev.MaxIO) // Memory can always be punched.
}

// keep makes a write-back outlast this process. It needs n.mu.
func (files *openFiles) keep(n *node, w *writeBack, data []byte) error {
	saved := keptRecord{n.id, files.state.keptSoFar.Add(1), w.from, uint32(len(data)), n.storer.UID, n.storer.GID}
	if _, err := files.state.kept.WriteAt(data, saved.place()); err != nil {
		return err
	}
	files.referenceAgain(n.id)
	w.kept = &keptWriteBack{saved, keptRecords.Add(files.state.ledger, saved)}
	n.kept.Add(1)
	return nil
}

// discardKept needs n.mu.
func (files *openFiles) discardKept(n *node, k *keptWriteBack) {
	k.record.Delete() // first, or a successor could send it after a later change
	files.state.freeKept(k.place())
	n.kept.Add(-1)
	files.Forget(n.id, 1)
}

// inheritKept returns what predecessors have kept of each file, oldest first.
func (files *openFiles) inheritKept() map[fusedev.NodeID][]*keptWriteBack {
	var all []*keptWriteBack
	for record, saved := range keptRecords.All(files.state.ledger) {
		all = append(all, &keptWriteBack{saved, record})
	}
	slices.SortFunc(all, func(a, b *keptWriteBack) int { return cmp.Compare(a.Serial, b.Serial) })
	byNode := map[fusedev.NodeID][]*keptWriteBack{}
	for _, k := range all {
		files.state.keptSoFar.Store(k.Serial)
		byNode[k.Node] = append(byNode[k.Node], k)
	}
	return byNode
}

// sendKept needs n.mu, and the write lease that the predecessor had.
func (files *openFiles) sendKept(n *node, k *keptWriteBack) {
	data := make([]byte, k.Length)
	files.state.readKept(data, k.place())
	files.beginWriteBack(n, data, k.Offset).kept = k
	n.kept.Add(1)
}

// awaitWriteBacks returns once the owner has all that the kernel takes for written.
func (n *node) awaitWriteBacks(ctx context.Context) error {
	if err := n.awaitSaved(ctx); err != nil || n.kept.Load() == 0 {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.kept.Load() > 0 {
		if err := n.await(ctx); err != nil {
			return err
		}
	}
	return nil
}
