package shard

import (
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// spareClosesWait lets the client's own word come first, which has many closes in one record.
	spareClosesWait = 200 * time.Millisecond
	sparesAtOnce    = 128
)

// fileWriters tells which of a file's writers are still at work.
type fileWriters struct{ *owner }

// hasLeft implements namespace.HasLeft. A living client names an open file within 40 s, and then every 20 s. The caller holds o.mu.
func (f fileWriters) hasLeft(client ident.Client, file ident.Ino, wrote ident.Pos) bool {
	return f.history.age(f.host.Clock.Now(), wrote) >= listLasts && f.termRemaining(listLasts, f.liveness.open.namedAt(client, file)) <= 0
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
		for batch := range slices.Chunk(files, sparesAtOnce) {
			f.spawn(func() { _ = publisher(f).takeCloses(f.ctx, &fsop.DraftsRequest{Client: client, Doubted: batch}) })
		}
	}
	f.liveness.spare = nil
}
