package shard

import (
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/proto/project/survey"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// foldersInARound is how much of its queue a shard reads at once.
const foldersInARound = 64

// tag puts inodes of this shard into a project for as long as that lasts.
func (o accountant) tag(ctx context.Context, req *project.TagRequest) (*wire.Empty, error) {
	nameless := &project.MetNames{Project: req.Project}
	for _, ino := range req.Inos {
		nameless.Met = append(nameless.Met, project.Met{Ino: ino, Named: project.Undoubted})
	}
	_, err := o.tagNames(ctx, nameless)
	return &wire.Empty{}, err
}

// tagNames answers project.TagNames.
func (o accountant) tagNames(ctx context.Context, req *project.MetNames) (*project.MetNames, error) {
	defer o.startTagging()
	reply := &project.MetNames{}
	var doubtful, rest []project.Met
	for all := req.Met; len(all) > 0; all = rest {
		err := o.commits.Update(tier.AsScan(ctx), func(t *namespace.Txn) (err error) {
			var missing *tier.Cold // one by one, each block would cost a request's wait and a fresh start
			for _, met := range all {
				if _, err := t.Attr(met.Ino); err != nil {
					if cold, isCold := errors.AsType[*tier.Cold](err); isCold {
						missing = missing.Join(cold)
					}
				}
			}
			if missing != nil {
				return missing
			}
			doubtful, rest, err = t.Tag(req.Project, req.Folder, all)
			return err
		})
		if err != nil {
			return nil, err
		}
		reply.Met = append(reply.Met, doubtful...)
	}
	return reply, busyUnlessFinal(o.settleClaims())
}

func (o accountant) startTagging() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.resumeWork()
}

// hasTagging reports whether the queue has anything that is not being watched. The caller holds o.mu.
func (o accountant) hasTagging() bool {
	return o.commits.Summary().Tagging > int64(len(o.accounting.watched))
}

// tagQueued works until the queue has no folder left. After a failure, the next tick starts it again.
func (o accountant) tagQueued() {
	for more := true; more; {
		err := o.tagRound()
		o.logFailure("adopt a folder", err)
		o.mu.Lock()
		more = err == nil && o.hasTagging() && !o.host.quiesced.Load()
		o.accounting.tagging = more
		o.mu.Unlock()
	}
}

func (o accountant) tagRound() error {
	var queued []namespace.QueuedFolder
	err := o.commits.Inspect(o.ctx, func() (err error) {
		queued, err = namespace.View{Map: o.commits.Store()}.TaggingQueue(foldersInARound)
		for ; len(queued) > 0 && queued[0].Ino == 0; queued = queued[1:] {
			o.watch(queued[0])
		}
		return err
	})
	for i := 0; err == nil && i < len(queued); i++ {
		err = o.inTurn(func() error { return o.tagEntries(queued[i]) })
	}
	return err
}

// tagEntries tags all that is in a queued folder, and takes it off the queue.
func (o accountant) tagEntries(folder namespace.QueuedFolder) error {
	for after, more := fsop.Cookie(0), true; more; {
		var page *fsop.ListReply
		err := o.commits.Update(o.ctx, func(t *namespace.Txn) (err error) {
			page, err = t.List(folder.Ino, after, dirPage.Cap(fsop.MaxDirPage))
			return err
		})
		if errors.Is(err, syscall.ESTALE) {
			break
		} else if err != nil {
			return err
		}
		byShard := map[ident.Shard][]project.Met{}
		for _, entry := range page.Entries {
			byShard[entry.Ino.Shard()], after = append(byShard[entry.Ino.Shard()], project.Met{Ino: entry.Ino, Name: entry.Name}), fsop.CookieOf(entry.Name)
		}
		var calls errgroup.Group
		calls.SetLimit(survey.CallsAtOnce)
		for _, shard := range slices.Sorted(maps.Keys(byShard)) {
			calls.Go(func() error { return o.tagOnShard(folder, shard, byShard[shard]) })
		}
		if err := calls.Wait(); err != nil {
			return err
		}
		more = page.More
	}
	return o.commits.Update(o.ctx, func(t *namespace.Txn) error { return t.Dequeue(folder) })
}

// mostDoubts keeps a file whose other names never rest from holding an adoption up.
const mostDoubts = 8

// tagOnShard tags the inodes of some entries, unless they lose those names first.
func (o accountant) tagOnShard(folder namespace.QueuedFolder, shard ident.Shard, all []project.Met) error {
	for doubts := 1; len(all) > 0; doubts++ {
		doubtful, err := ask(o.ctx, o.host, project.TagNames, shard, &project.MetNames{Shard: shard, Project: folder.Project, Folder: folder.Ino, Met: all})
		if err != nil {
			return err
		}
		all = nil
		for _, met := range doubtful.Met {
			var entry fsop.Entry
			err := o.commits.Update(o.ctx, func(t *namespace.Txn) (err error) {
				_, entry, err = t.Lookup(folder.Ino, met.Name)
				return err
			})
			if err != nil && !errors.Is(err, syscall.ESTALE) {
				return err
			}
			if doubts == mostDoubts {
				met.Named = project.Undoubted
			}
			if entry.Ino == met.Ino {
				all = append(all, met)
			}
		}
	}
	return nil
}

// watch sees to it that the end of an adoption is recorded. The caller holds o.mu.
func (o accountant) watch(adoption namespace.QueuedFolder) {
	if o.accounting.watched[adoption.Project] {
		return
	}
	o.accounting.watched[adoption.Project] = true
	o.spawn(func() {
		o.retryUntilDone("finish an adoption", func() error {
			if err := o.awaitTagged(adoption.Project); err != nil {
				return err
			}
			return o.commits.Update(o.ctx, func(t *namespace.Txn) error { return t.Dequeue(adoption) })
		})
		o.mu.Lock()
		defer o.mu.Unlock()
		delete(o.accounting.watched, adoption.Project)
		o.relistIfSalvaged()
	})
}

// awaitTagged returns once one round over the shards finds no more work begun than the round before found finished. There
// was then a moment with no work under way, and only work makes more.
func (o accountant) awaitTagged(id ident.Project) error {
	var untagged bool // A proposal that has failed holds moves up, so its end waits for no other shard.
	err := o.commits.Update(o.ctx, func(t *namespace.Txn) (err error) {
		untagged, err = t.HasEnded(id)
		return err
	})
	if err != nil || untagged {
		return err
	}
	pauses := retry.Backoff{First: 10 * time.Millisecond, Longest: time.Second}
	for visited := uint64(0); ; {
		totals, err := o.host.shards().Survey(o.ctx, id)
		if err != nil || totals.Of(id).Queued == visited {
			return err
		}
		if visited = totals.Of(id).Visited; visited < totals.Of(id).Queued {
			if err := clock.Sleep(o.ctx, pauses.Next()); err != nil {
				return err
			}
		}
	}
}
