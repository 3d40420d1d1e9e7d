package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

const (
	// spareClosesWait lets the client's own word come first, which has many closes in one record.
	spareClosesWait = 200 * time.Millisecond
	closesAtOnce    = 128
	judgeEvery      = 5 * time.Second
)

// fileWriters tells which of a file's writers are still at work.
type fileWriters struct{ *owner }

// hasLeft implements namespace.HasLeft. A living client names an open file within 40 s, and then every 20 s. The caller holds o.mu.
func (f fileWriters) hasLeft(client ident.Client, file ident.Ino, wrote ident.Pos, since fsop.Time) bool {
	now := f.host.Clock.Now()
	if f.history.age(now, wrote) < listLasts {
		return false
	}
	lived := f.liveness.open.namedAt(client, file)
	if client == 0 {
		for other := range f.liveness.open {
			lived = max(lived, f.liveness.open.namedAt(other, file))
		}
	}
	if f.termRemaining(listLasts, lived) > 0 {
		return false
	}
	if missed := f.host.Grantor.Missed(client); missed > clock.LeaseTerm { // One that is still heard has closed the file.
		lived = max(lived, now.Add(-missed))
	}
	return lived == 0 || fsop.Time(f.host.Clock.Wall().Add(lived.Sub(now)).UnixNano()) <= since
}

// judgeLater takes what a watcher has been told. The watcher asks again after any change of owner, so nothing is handed over.
func (f fileWriters) judgeLater(told []fsop.Watched) {
	if !slices.ContainsFunc(told, func(file fsop.Watched) bool { return file.Unfinished }) {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.liveness.unfinished == nil {
		f.liveness.unfinished = map[ident.Ino]bool{}
		f.spawn(f.judge)
	}
	for _, file := range told {
		if file.Unfinished {
			f.liveness.unfinished[file.Ino] = true
		}
	}
}

// judge drops the writers that have left the unfinished files, for as long as those are watched and may have such writers.
func (f fileWriters) judge() {
	for clock.Sleep(f.ctx, judgeEvery) == nil {
		f.mu.Lock()
		files := slices.Sorted(maps.Keys(f.liveness.unfinished))
		if len(files) == 0 {
			f.liveness.unfinished = nil
			f.mu.Unlock()
			return
		}
		clear(f.liveness.unfinished)
		f.mu.Unlock()
		for batch := range slices.Chunk(files, closesAtOnce) {
			var again []ident.Ino
			err := f.commits.Propose(f.ctx, &commit.Proposal{Build: func(t *namespace.Txn) error {
				again = nil
				return tier.Together(len(batch), func(i int) error {
					more, err := t.DropLeftWriters(batch[i], f.hasLeft)
					if more {
						again = append(again, batch[i])
					}
					return err
				})
			}})
			if err != nil {
				again = batch
			}
			f.mu.Lock()
			for _, file := range again {
				if f.watches.has(file) {
					f.liveness.unfinished[file] = true
				}
			}
			f.mu.Unlock()
		}
	}
}

// keepSpare takes a request with Spare. It does not depend on the caller, who may have exited.
func (f fileWriters) keepSpare(req *fsop.DraftsRequest) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.liveness.spare == nil {
		f.liveness.spare = map[ident.Client]fsop.FileVersions{}
		f.spawn(f.useSpares)
	}
	f.liveness.spare[req.Client] = append(f.liveness.spare[req.Client], req.Doubted...)
}

// useSpares makes no record for the closes that their clients have told of meanwhile.
func (f fileWriters) useSpares() {
	if clock.Sleep(f.ctx, spareClosesWait) != nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for client, files := range f.liveness.spare {
		for batch := range slices.Chunk(files, closesAtOnce) {
			f.spawn(func() { _, _ = publisher(f).takeCloses(f.ctx, &fsop.DraftsRequest{Client: client, Doubted: batch}) })
		}
	}
	f.liveness.spare = nil
}
