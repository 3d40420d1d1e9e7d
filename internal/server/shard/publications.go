package shard

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

const (
	// notesRestFor is how old a publication note gets before anybody asks about its new file. The replaced file could not
	// be purged sooner, and by then the new one has usually been flushed.
	notesRestFor = fsop.KeepOpenFor
	// notesAtOnce bounds the notes that one round of questions covers.
	notesAtOnce = 8192
)

// RuleNotesOutlastDoubt keeps the checkpoint of a salvage, which needs no journal, from passing for a flush.
var RuleNotesOutlastDoubt = rule.Declare("no publication note is dropped between a salvage and its repair")

var storedMethod = wire.Method[storedRequest, storedReply]{ID: 642, Name: "files-stored", Role: creds.Node}

// publisher is an owner as it deals with publication notes, which namespace/publication.go explains.
type publisher struct{ *owner }

func (h *Host) servePublications() {
	handle(h, storedMethod, func(r *storedRequest) ident.Shard { return r.Shard }, asPublisher(publisher.stored))
	handle(h, fallbacksMethod, func(r *fallbackList) ident.Shard { return r.Shard }, asPublisher(publisher.fallbacks))
	handle(h, fsop.CheckDrafts, func(r *fsop.DraftsRequest) ident.Shard { return r.Shard }, asPublisher(publisher.checkDrafts))
	handle(h, audit.Publications, func(r *audit.PublicationsRequest) ident.Shard { return r.Shard }, asPublisher(publisher.list))
	handle(h, audit.FallsShort, func(r *fsop.FileVersion) ident.Shard { return r.Ino.Shard() }, asPublisher(publisher.fallsShort))
}

func asPublisher[Req, Resp any](method func(publisher, context.Context, *Req) (*Resp, error)) func(*owner, context.Context, *Req) (*Resp, error) {
	return func(o *owner, ctx context.Context, req *Req) (*Resp, error) { return method(publisher{o}, ctx, req) }
}

// dropStored drops the notes whose new files are in the bucket.
func (p publisher) dropStored() error {
	var due []audit.Publication
	for after := (*audit.Publication)(nil); ; {
		var notes []audit.Publication
		err := p.commits.View(p.ctx, func(v commit.View) (err error) {
			notes, err = v.Publications(after)
			return err
		})
		if err != nil {
			return err
		}
		for i := range notes {
			// A note from the future was written by an owner whose clock was wrong.
			if after = &notes[i]; time.Since(time.Unix(0, int64(after.At))).Abs() >= notesRestFor {
				due = append(due, *after)
			}
		}
		if len(notes) > 0 && len(due) < notesAtOnce {
			continue
		}
		if err := p.drop(p.askStored(due)); err != nil || len(notes) == 0 {
			return err
		}
		due = nil
	}
}

// askStored returns those of the notes whose new files are in the bucket. A shard that fails is asked again next time.
func (p publisher) askStored(notes []audit.Publication) (stored []audit.Publication) {
	ctx, cancel := context.WithTimeout(p.ctx, storeNamesTimeout)
	defer cancel()
	byShard := map[ident.Shard][]int{}
	for i := range notes {
		byShard[notes[i].Ino.Shard()] = append(byShard[notes[i].Ino.Shard()], i)
	}
	isStored := make([]bool, len(notes))
	var calls sync.WaitGroup
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		calls.Go(func() {
			req := &storedRequest{Shard: shard}
			for _, i := range byShard[shard] {
				req.Files = append(req.Files, notes[i].File())
			}
			if reply, err := ask(ctx, p.host, storedMethod, shard, req); err == nil {
				for at, i := range byShard[shard] {
					isStored[i] = reply.Stored[at]
				}
			}
		})
	}
	calls.Wait()
	for i := range notes {
		if isStored[i] {
			stored = append(stored, notes[i])
		}
	}
	return stored
}

func (p publisher) drop(notes []audit.Publication) error {
	for len(notes) > 0 {
		var rest []audit.Publication
		err := p.commits.Update(p.ctx, func(t *namespace.Txn) (err error) {
			rest, err = t.DropPublications(notes)
			return err
		})
		if err != nil {
			return err
		}
		notes = rest
	}
	return nil
}

// stored says of each file whether a checkpoint has all that it had at a version, or has it purged. The trimmed position
// alone would not do: a flush leaves out replaced files, and those wait for this answer to be purged.
func (p publisher) stored(ctx context.Context, req *storedRequest) (*storedReply, error) {
	wire.WillWait(ctx)
	reply := &storedReply{Stored: make([]bool, len(req.Files))}
	if p.host.namesInDoubt.Load() && RuleNotesOutlastDoubt.Kept() {
		return reply, nil
	}
	trimmed, packedAt := p.log.LastCheckpoint().TrimThrough, ident.Pos(0)
	for i, file := range req.Files {
		if reply.Stored[i] = file.Version <= trimmed; reply.Stored[i] {
			continue
		}
		err := p.commits.View(ctx, func(v commit.View) (err error) {
			if reply.Stored[i], err = v.IsPacked(file); err == nil && reply.Stored[i] {
				packedAt = p.commits.Last()
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return reply, p.checkpointSoon(ctx, packedAt)
}

// fallbacks first waits for the shard's intents, since the rename that made an orphan may be one of them.
func (p publisher) fallbacks(ctx context.Context, req *fallbackList) (*fallbackList, error) {
	if err := p.awaitIntents(ctx); err != nil {
		return nil, err
	}
	needed := &fallbackList{}
	return needed, p.commits.View(ctx, func(v commit.View) (err error) {
		if p.commits.Summary().Publications > 0 {
			needed.Files, err = v.Fallbacks(req.Files)
		}
		return err
	})
}

func (p publisher) list(ctx context.Context, req *audit.PublicationsRequest) (*audit.PublicationsReply, error) {
	if err := p.awaitIntents(ctx); err != nil {
		return nil, err
	}
	var page *audit.PublicationsReply
	err := p.commits.View(ctx, func(v commit.View) (err error) {
		page, err = v.PublicationsPage(req.After)
		return err
	})
	return page, err
}

func (p publisher) fallsShort(ctx context.Context, file *fsop.FileVersion) (*audit.Shortfall, error) {
	answer := &audit.Shortfall{}
	return answer, p.commits.View(ctx, func(v commit.View) (err error) {
		answer.Short, err = v.FallsShort(*file)
		return err
	})
}
