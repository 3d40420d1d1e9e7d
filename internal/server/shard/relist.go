package shard

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/proto/project/survey"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// The root's shard finds the names of the unlisted files of all shards, so that they share each search of the tree's entries.

const (
	// filesInASearch bounds the memory of a search, and namesInACall the size of a request.
	filesInASearch, namesInACall = 1 << 16, 1 << 14
	// mostSearches is how often one relisting looks for a file whose names keep changing. Its shard then asks for another.
	mostSearches = 4
)

// relisting is an accountant's state for that. The owner's mu guards it.
type relisting struct {
	asking, running atomic.Bool
	askedFor        ident.Pos // It is the Doubted for which the pauses count.
	askAt           clock.Instant
	pauses          *retry.Backoff
}

func (h *Host) serveRelisting() {
	handleAs(h, project.BeginRelisting, func(*wire.Empty) ident.Shard { return ident.Root.Shard() }, accountant.beginRelisting)
	handleAs(h, project.RelistAll, func(*wire.Empty) ident.Shard { return ident.Root.Shard() }, accountant.relistAll)
	handleAs(h, project.Unlisted, func(p *project.UnlistedPage) ident.Shard { return p.Shard }, accountant.tellUnlisted)
	handleAs(h, project.Relist, func(r *project.Relisting) ident.Shard { return r.Shard }, accountant.relist)
}

// askForRelisting asks ever more seldom while the shard has unlisted files. The caller holds o.mu.
func (o accountant) askForRelisting() {
	r, summary, now := &o.accounting.relisting, o.commits.Summary(), o.host.Clock.Now()
	if !summary.HasUnlisted() {
		return
	}
	if r.pauses == nil || r.askedFor != summary.Doubted {
		r.pauses, r.askedFor = &retry.Backoff{First: time.Second, Longest: 10 * time.Minute}, summary.Doubted
		r.askAt = min(r.askAt, now.Add(time.Second))
	}
	if now >= r.askAt {
		r.askAt = now.Add(r.pauses.Next())
		o.spawnUnlessRunning(&r.asking, "ask for the names of files in projects", func() error {
			_, err := ask(o.ctx, o.host, project.BeginRelisting, ident.Root.Shard(), &wire.Empty{})
			return err
		})
	}
}

func (o accountant) beginRelisting(context.Context, *wire.Empty) (*wire.Empty, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.host.quiesced.Load() {
		o.spawnUnlessRunning(&o.accounting.relisting.running, "find the names of files in projects", func() error {
			return (&relister{host: o.host, asOf: map[ident.Shard]ident.Pos{}}).run(o.ctx)
		})
	}
	return &wire.Empty{}, nil
}

// relistAll ends a repair. A salvage of a folder's shard leaves no doubt on the shards of its files.
func (o accountant) relistAll(ctx context.Context, _ *wire.Empty) (*wire.Empty, error) {
	wire.WillWait(ctx)
	r := &relister{host: o.host, asOf: map[ident.Shard]ident.Pos{}, all: true}
	pauses := retry.Backoff{First: 10 * time.Millisecond, Longest: time.Second}
	for until := o.host.Clock.Now().Add(time.Minute); o.host.Clock.Now() < until; {
		ready, err := r.survey(ctx)
		if err == nil && !ready {
			err = pauses.Wait(ctx)
		}
		if err != nil {
			return nil, err
		} else if ready {
			return &wire.Empty{}, r.run(ctx)
		}
	}
	return nil, wire.Errorf(wire.Invalid, "the files of projects cannot be checked while a project is being made: repeat the repair once that is over")
}

// relistIfSalvaged follows an adoption. A salvage may have undone an earlier one of the same folder, whose stakes other shards
// still have. The caller holds o.mu.
func (o accountant) relistIfSalvaged() {
	if o.commits.Summary().SalvagedAt == 0 || o.life.hasStopped() {
		return
	}
	o.spawn(func() {
		o.retryUntilDone("find the names of a new project's files", func() error {
			_, err := ask(o.ctx, o.host, project.RelistAll, ident.Root.Shard(), &wire.Empty{})
			return err
		})
	})
}

func (o accountant) tellUnlisted(ctx context.Context, req *project.UnlistedPage) (page *project.UnlistedPage, _ error) {
	err := o.updateCommitted(ctx, func(t *namespace.Txn) (err error) {
		page, err = t.Unlisted(req.From, req.All)
		return err
	})
	return page, err
}

func (o accountant) relist(ctx context.Context, req *project.Relisting) (*project.Relisting, error) {
	reply := &project.Relisting{}
	for files, more := req.Files, true; more; {
		var outdated, rest []project.File
		err := o.commits.Update(ctx, func(t *namespace.Txn) (err error) {
			t.NoteListed(req.AsOf)
			outdated, rest, err = t.Relist(files, req.Settled)
			return err
		})
		if err != nil {
			return nil, err
		}
		reply.Files, files, more = append(reply.Files, outdated...), rest, len(rest) > 0
	}
	return reply, nil
}

// relister is one relisting of the tree.
type relister struct {
	host    *Host
	all     bool // It is as in project.UnlistedPage.
	settled []ident.Project
	asOf    map[ident.Shard]ident.Pos // It has the shards that will be done once the files in pending are.
	pending []project.File
}

// run does nothing while a project is being adopted, since a folder may then be in it before it says so.
func (r *relister) run(ctx context.Context) error {
	if ready, err := r.survey(ctx); !ready {
		return err
	}
	for shard := range ident.Shard(r.host.Router.Table().Shards()) {
		var asOf ident.Pos
		r.asOf[shard] = 0
		for page, more := (&project.UnlistedPage{}), true; more && !r.host.quiesced.Load(); more = page.From != 0 {
			var err error
			if page, err = ask(ctx, r.host, project.Unlisted, shard, &project.UnlistedPage{Shard: shard, From: page.From, All: r.all}); err != nil {
				return err
			}
			if asOf == 0 {
				asOf = page.AsOf
			}
			if r.pending = append(r.pending, page.Files...); len(r.pending) >= filesInASearch {
				if err := r.settle(ctx); err != nil {
					return err
				}
			}
		}
		if r.host.quiesced.Load() {
			return nil
		} else if _, sound := r.asOf[shard]; sound {
			r.asOf[shard] = asOf
		}
	}
	return r.settle(ctx)
}

func (r *relister) survey(ctx context.Context) (ready bool, _ error) {
	totals, err := r.host.shards().Survey(ctx, 0)
	if r.settled = nil; err != nil {
		return false, err
	}
	for _, account := range totals.Accounts {
		if account.Adopting || account.Queued != account.Visited {
			return false, nil
		} else if account.Exists {
			r.settled = append(r.settled, account.Project)
		}
	}
	return true, nil
}

// settle tells the pending files their names, and each shard that is done so.
func (r *relister) settle(ctx context.Context) error {
	files := r.pending
	r.pending = nil
	for searches := 0; len(files) > 0 && searches < mostSearches; searches++ {
		ready, err := r.survey(ctx)
		if ready {
			files, err = r.search(ctx, files, searches > 0)
		}
		if err != nil {
			return err
		}
	}
	for _, file := range files {
		delete(r.asOf, file.Ino.Shard())
	}
	for _, shard := range slices.Sorted(maps.Keys(r.asOf)) {
		if asOf := r.asOf[shard]; asOf != 0 {
			if _, err := ask(ctx, r.host, project.Relist, shard, &project.Relisting{Shard: shard, AsOf: asOf}); err != nil {
				return err
			}
			delete(r.asOf, shard)
		}
	}
	return nil
}

// search finds the names of some files, and returns the files that have not accepted them. Most have theirs on their own shards.
func (r *relister) search(ctx context.Context, files []project.File, everywhere bool) (left []project.File, _ error) {
	inos, byShard := make([]ident.Ino, len(files)), map[ident.Shard][]ident.Ino{}
	for i, file := range files {
		inos[i], byShard[file.Ino.Shard()] = file.Ino, append(byShard[file.Ino.Shard()], file.Ino)
	}
	for shard := 0; everywhere && shard < r.host.Router.Table().Shards(); shard++ {
		byShard[ident.Shard(shard)] = inos
	}
	var mu sync.Mutex // It guards names.
	names := map[ident.Ino][]project.Name{}
	calls, callsCtx := errgroup.WithContext(ctx)
	calls.SetLimit(survey.CallsAtOnce)
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		calls.Go(func() error {
			return r.eachName(callsCtx, shard, byShard[shard], func(ino ident.Ino, name project.Name) {
				mu.Lock()
				defer mu.Unlock()
				names[ino] = append(names[ino], name)
			})
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	for len(files) > 0 {
		req := &project.Relisting{Shard: files[0].Ino.Shard(), Settled: r.settled}
		for size := 0; len(files) > 0 && files[0].Ino.Shard() == req.Shard && size < namesInACall; files = files[1:] {
			file := files[0]
			file.Names = names[file.Ino]
			req.Files, size = append(req.Files, file), size+1+len(file.Names)
		}
		reply, err := ask(ctx, r.host, project.Relist, req.Shard, req)
		if err != nil {
			return nil, err
		}
		left = append(left, reply.Files...)
	}
	return left, nil
}

// eachName visits the entries of a shard that lead to some inodes. A file of which it misses one accepts none.
func (r *relister) eachName(ctx context.Context, shard ident.Shard, inos []ident.Ino, visit func(ident.Ino, project.Name)) error {
	found, err := ask(ctx, r.host, audit.Names, shard, &audit.NamesRequest{Shard: shard, Inos: inos})
	if err != nil {
		return err
	}
	folder := &project.Member{}
	for _, name := range found.Names {
		if folder.Ino != name.Dir {
			if folder, err = ask(ctx, r.host, project.Of, shard, &project.Member{Ino: name.Dir}); err != nil {
				return err
			}
		}
		if !slices.Contains(found.Unsettled, name.Ino) {
			visit(name.Ino, project.Name{ID: project.IDOfName(name.Dir, name.Name), In: folder.Project, Found: name.Name == strconv.FormatUint(uint64(name.Ino), 10)})
		}
	}
	return nil
}
