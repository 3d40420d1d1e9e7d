package mount

import (
	"sync"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/ledger"
)

// witnessedRecords has one record for each shard that the mount has used, so that a successor still notices journals that
// have gone back behind what its programs have written or read.
const witnessedRecords ledger.Kind[witnessedRecord] = 19

type witnessedRecord struct {
	fsclient.Witnessed
	Shard ident.Shard
}

// witnessed returns what predecessors have witnessed.
func (s *State) witnessed() map[ident.Shard]fsclient.Witnessed {
	found := map[ident.Shard]fsclient.Witnessed{}
	for _, r := range witnessedRecords.All(s.ledger) {
		found[r.Shard] = r.Witnessed
	}
	return found
}

// witnessing returns the function that keeps the records up to date.
func (s *State) witnessing() fsclient.Witnessing {
	var mu sync.Mutex
	records := map[ident.Shard]*ledger.Record[witnessedRecord]{}
	for record, r := range witnessedRecords.All(s.ledger) {
		records[r.Shard] = record
	}
	return func(shard ident.Shard, update func(*fsclient.Witnessed)) {
		mu.Lock()
		defer mu.Unlock()
		if records[shard] == nil {
			records[shard] = witnessedRecords.Add(s.ledger, witnessedRecord{Shard: shard})
		}
		records[shard].Update(func(r *witnessedRecord) { update(&r.Witnessed) })
	}
}
