package mount

import (
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/mount/ledger"
)

// lifeRecords has one record: the life of the file system from which the kernel has its nodes and handles.
const lifeRecords ledger.Kind[ident.CacheID] = 16

// life keeps every process of the mount to the same copy of the file system.
func (s *State) life() *wire.Life {
	var kept *ledger.Record[ident.CacheID]
	life := new(wire.Life)
	for record, id := range lifeRecords.All(s.ledger) {
		kept, life.ID = record, id
	}
	if kept == nil {
		kept = lifeRecords.Add(s.ledger, 0)
	}
	life.Changed = func(next ident.CacheID) { kept.Update(func(id *ident.CacheID) { *id = next }) }
	return life
}
