// Package fsck checks a running file system. Each shard's owner checks a snapshot of it, and this package settles what
// spans shards. Snapshots are from different moments, so a disagreement between them is only a suspicion: it is reported
// if a second look still finds it, and the inode has not changed from before that look until after it.
package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

const (
	shardsPerNode = 16
	// ownerTimeout is how long a shard may be without an owner before it is reported as unchecked.
	ownerTimeout = 30 * time.Second
)

// Options configures a check.
type Options struct {
	Client *wire.Client // with an admin credential
	Router *route.Router
	// SkipPacks leaves out the files' bytes in the bucket, which are nearly all that a check reads. The time saved has not been measured.
	// It is off because damage to those bytes then goes unseen. Turn it on to check only names and inodes. See journal/damage-and-fsck.md.
	SkipPacks bool
	// Sample, unless it is zero, is the share of the packs that are read. They are drawn at random.
	Sample float64
	// Paths, if there are any, start at the root. Only packs with bytes of files under them are read.
	Paths []string
	// Resume, if set, is a folder that keeps each shard's result until the check is complete.
	Resume string
	// MaxAge, unless it is zero, has the shards whose kept results are older checked again.
	MaxAge time.Duration
	// Progress, if set, is called as the check advances, one call at a time.
	Progress func(Progress)
	// Repaired, if set, is told of each change as soon as Repair has made it.
	Repaired func(Problem)
}

// Progress is how far a check has come.
type Progress struct {
	Step        string
	Done, Total int
	audit.Counts
}

// Report is the result of a check.
type Report struct {
	audit.Counts
	Problems []Problem `json:"problems"`
	// AsOf is when the oldest part of the check began. Damage that has come since may have been missed.
	AsOf time.Time `json:"as_of"`
	// Resumed counts the shards for which the results of an interrupted check stand.
	Resumed int `json:"resumed_shards"`
	// Changing counts the inodes whose names could not be checked, because they kept changing.
	Changing int `json:"changing"`
	// Unreached lists the nodes that did not answer, so that their journals were not read.
	Unreached []ident.NodeName `json:"unreached_nodes"`
}

// Problem is one thing that is wrong.
type Problem struct {
	// Path is empty unless it concerns a file or directory. It starts with an inode's number where no name leads further up.
	Path string `json:"path"`
	What string `json:"what"`
	// Harmless is set if programs still get right answers.
	Harmless bool `json:"harmless"`
}

type checker struct {
	Options
	shards int
	kind   string                      // as in kindOf
	chosen map[ident.Shard][]ident.Ino // the files under Paths

	mu       sync.Mutex // guards the rest
	report   Report
	findings []audit.Finding
	damaged  map[ident.Shard][]audit.Record
	unserved map[ident.Shard]bool
	tree     tree
	// steady has the suspects that did not change while their names were looked for.
	steady      map[ident.Ino]sighting
	changing    []ident.Ino // the other suspects
	namesHidden bool
	untagged    []audit.Untagged
}

func inspect(ctx context.Context, options Options) (*checker, error) {
	if err := options.Router.Ready(ctx); err != nil {
		return nil, err
	}
	c := &checker{
		Options: options, shards: options.Router.Table().Shards(),
		damaged: map[ident.Shard][]audit.Record{}, unserved: map[ident.Shard]bool{}, tree: newTree(),
		kind: kindOf(&options), chosen: map[ident.Shard][]ident.Ino{}, report: Report{AsOf: time.Now()},
	}
	if options.Resume != "" {
		if err := os.MkdirAll(options.Resume, 0o700); err != nil {
			return nil, err
		}
	}
	for _, step := range []func(context.Context) error{c.chooseFiles, c.checkJournals, c.checkShards, c.checkProjects, c.settle} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// Check returns an error only if it could not finish.
func Check(ctx context.Context, options Options) (*Report, error) {
	c, err := inspect(ctx, options)
	if err != nil {
		return nil, err
	}
	past, err := c.findPastPaths(ctx)
	if err != nil {
		return nil, err
	}
	c.report.Problems, c.report.Unreached = []Problem{}, append([]ident.NodeName{}, c.report.Unreached...) // JSON gets no null
	for _, f := range c.findings {
		paths, what := c.place(f, past)
		for _, path := range paths {
			c.report.Problems = append(c.report.Problems, Problem{Path: path, What: what, Harmless: f.Harmless})
		}
	}
	slices.SortFunc(c.report.Problems, func(a, b Problem) int { return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.What, b.What)) })
	c.report.Problems = slices.Compact(c.report.Problems)
	return &c.report, c.dropSaved()
}

// found needs mu, unless nothing else is running.
func (c *checker) found(ino ident.Ino, format string, args ...any) {
	c.findings = append(c.findings, audit.Finding{Ino: ino, What: fmt.Sprintf(format, args...)})
}

// each runs jobs side by side. A job returns what to do with its result, which is done under mu.
func (c *checker) each(ctx context.Context, step string, jobs int, job func(ctx context.Context, i int) (keep func(), err error)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardsPerNode * max(1, len(c.Router.Table().Nodes)))
	done := 0
	show := func() {
		if c.Progress != nil {
			c.Progress(Progress{Step: step, Done: done, Total: jobs, Counts: c.report.Counts})
		}
	}
	show()
	for i := range jobs {
		group.Go(func() error {
			keep, err := job(ctx, i)
			if err != nil {
				return err
			}
			c.mu.Lock()
			defer c.mu.Unlock()
			keep()
			done++
			show()
			return nil
		})
	}
	return group.Wait()
}

var errUnserved = errors.New("no node serves the shard")

// ask calls a shard's owner, and follows the shard if it moves. It gives up on a shard that stays without one.
func ask[Req, Resp any](ctx context.Context, c *checker, method wire.Method[Req, Resp], shard ident.Shard, req *Req) (reply *Resp, _ error) {
	c.mu.Lock()
	unserved := c.unserved[shard]
	c.mu.Unlock()
	if unserved {
		return nil, errUnserved
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	left, resumed := ownerTimeout, time.Now()
	impatience := time.AfterFunc(left, func() { cancel(errUnserved) })
	defer impatience.Stop()
	err := c.Router.Do(ctx, shard, func(ctx context.Context, addr string) (err error) {
		impatience.Stop()
		began := time.Now()
		reply, _, err = method.Call(ctx, c.Client, addr, req)
		if report, paged := any(reply).(*audit.ShardReport); paged && err == nil {
			err = report.Complete(ctx, c.Client, addr)
		}
		if left, resumed = left-time.Since(resumed), time.Now(); time.Since(began) > ownerTimeout/3 { // it had an owner
			left = ownerTimeout
		}
		impatience.Reset(left)
		return err
	})
	if errors.Is(err, errUnserved) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if !c.unserved[shard] {
			c.unserved[shard] = true
			c.found(0, "shard %d was not checked, because no node serves it: see `shoal status`", shard)
		}
	}
	return reply, err
}

func (c *checker) checkJournals(ctx context.Context) error {
	nodes := slices.DeleteFunc(slices.Clone(c.Router.Table().Nodes), func(n route.Node) bool { return n.Spot }) // Those have no records.
	return c.each(ctx, "journals", len(nodes), func(ctx context.Context, i int) (func(), error) {
		report, _, err := audit.Journal.Call(ctx, c.Client, nodes[i].Addr, &wire.Empty{})
		if err != nil && (ctx.Err() != nil || wire.Is(err, wire.Denied)) {
			return nil, err
		}
		return func() {
			if err != nil {
				c.report.Unreached = append(c.report.Unreached, nodes[i].Name)
				return
			}
			c.report.Add(report.Counts)
			for _, record := range report.Damaged {
				record.Node = nodes[i].Name
				if len(c.damaged[record.Shard]) == audit.MaxFindings { // more would not fit in a request
					c.report.Unlisted++
					continue
				}
				c.damaged[record.Shard] = append(c.damaged[record.Shard], record)
			}
		}, nil
	})
}

// eachShard passes over the shards that have no owner.
func eachShard[Req, Resp any](ctx context.Context, c *checker, step string, method wire.Method[Req, Resp],
	request func(ident.Shard) *Req, keep func(ident.Shard, *Resp),
) error {
	return fromEachShard(ctx, c, step, func(ctx context.Context, shard ident.Shard) (*Resp, error) {
		return ask(ctx, c, method, shard, request(shard))
	}, keep)
}

func fromEachShard[Resp any](ctx context.Context, c *checker, step string,
	get func(context.Context, ident.Shard) (*Resp, error), keep func(ident.Shard, *Resp),
) error {
	return c.each(ctx, step, c.shards, func(ctx context.Context, i int) (func(), error) {
		shard := ident.Shard(i)
		reply, err := get(ctx, shard)
		if errors.Is(err, errUnserved) {
			return func() {}, nil
		} else if err != nil {
			return nil, fmt.Errorf("checking shard %d: %w", shard, err)
		}
		return func() { keep(shard, reply) }, nil
	})
}

func (c *checker) auditShard(ctx context.Context, shard ident.Shard) (*audit.ShardReport, error) {
	return ask(ctx, c, audit.Shard, shard, &audit.ShardRequest{
		Shard: shard, SkipPacks: c.SkipPacks || len(c.Paths) > 0 && len(c.chosen[shard]) == 0,
		Damaged: c.damaged[shard], Sample: c.Sample, Only: c.chosen[shard],
	})
}

func (c *checker) checkShards(ctx context.Context) error {
	check := c.auditShard
	if c.Resume != "" {
		check = c.resumeShard
	}
	return fromEachShard(ctx, c, "shards", check, func(shard ident.Shard, report *audit.ShardReport) {
		c.report.Add(report.Counts)
		c.tree.add(report)
		c.untagged = append(c.untagged, report.Untagged...)
		for _, f := range report.Findings {
			if f.Ino == 0 {
				f.What = fmt.Sprintf("shard %d: %s", shard, f.What)
			}
			c.findings = append(c.findings, f)
		}
	})
}
