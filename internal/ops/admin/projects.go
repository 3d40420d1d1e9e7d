package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"
	"unicode/utf8"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/proto/project/survey"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

// MaxProjects bounds a survey, which reads one row for each project on each shard.
const MaxProjects = 1024

// Project is a project at one moment.
type Project struct {
	Path string `json:"path"`
	// PathBytes is set if Path is not UTF-8, which JSON cannot hold.
	PathBytes []byte        `json:"path_bytes,omitempty"`
	ID        ident.Project `json:"id"`
	project.Usage
	// QuotaBytes and QuotaFiles are nil where there is no limit.
	QuotaBytes *int64 `json:"quota_bytes"`
	QuotaFiles *int64 `json:"quota_files"`
	// Adopting means that the usage does not yet cover all that was in the folder.
	Adopting bool `json:"adopting"`
	// Shared is as in project.Account.
	Shared int64 `json:"adopted_with_several_names"`
}

// Projects manages a running cluster's projects. Its calls wait for any shard that is not served.
type Projects struct{ shards survey.Shards }

// Projects fails unless a node answers. The caller closes the result.
func (c *Cluster) Projects(ctx context.Context) (*Projects, error) {
	router, err := c.Router(ctx)
	if err != nil {
		return nil, err
	}
	return &Projects{survey.Shards{Router: router, Client: c.Client}}, nil
}

// Close stops following the cluster.
func (p *Projects) Close() { p.shards.Router.Close() }

func describeProject(a *project.Account, at string) Project {
	limit := func(n int64) *int64 {
		if n == project.Unlimited {
			return nil
		}
		return &n
	}
	var exact []byte
	if !utf8.ValidString(at) {
		exact = []byte(at)
	}
	return Project{at, exact, a.Project, a.Used, limit(a.Limit.Bytes), limit(a.Limit.Files), a.Adopting, a.Shared}
}

// List returns the projects, in the order of their paths.
func (p *Projects) List(ctx context.Context) ([]Project, error) {
	totals, err := p.shards.Survey(ctx, 0)
	if err != nil {
		return nil, err
	}
	list, namer := []Project{}, survey.Namer{Shards: p.shards}
	for _, account := range totals.Existing() {
		at, err := namer.Path(ctx, account.Project.Top())
		if err != nil {
			return nil, err
		}
		list = append(list, describeProject(&account, at))
	}
	slices.SortFunc(list, func(a, b Project) int { return cmp.Compare(a.Path, b.Path) })
	return list, nil
}

// account returns that of the project which a folder is the top of. It does not exist if there is none.
func (p *Projects) account(ctx context.Context, folder string) (project.Account, error) {
	top, err := fsop.Resolve(folder, func(r *fsop.LookupRequest) (*fsop.LookupReply, error) {
		return route.Call(ctx, p.shards.Router, p.shards.Client, fsop.Lookup, r.Dir.Shard(), r)
	})
	if err == nil && top.Type != syscall.S_IFDIR {
		err = syscall.ENOTDIR
	}
	if err != nil {
		return project.Account{}, fmt.Errorf("%q: %w", folder, err)
	}
	return p.accountOf(ctx, ident.Project(top.Ino))
}

func (p *Projects) accountOf(ctx context.Context, id ident.Project) (project.Account, error) {
	totals, err := p.shards.Survey(ctx, id)
	if err != nil {
		return project.Account{}, err
	}
	return totals.Of(id), nil
}

// Create makes a project of a folder, or finds that it is one, and returns once all that is in it has been counted. The
// cluster goes on with that if ctx ends. It tells counted how far it has come.
func (p *Projects) Create(ctx context.Context, folder string, counted func(project.Usage)) (Project, error) {
	folder = path.Join("/", folder)
	account, err := p.account(ctx, folder)
	if err == nil && !account.Exists {
		if err = p.beginAdoption(ctx, folder, account.Project.Top()); err == nil {
			account.Adopting = true
		}
	}
	for pauses := (retry.Backoff{First: watchEvery / 10, Longest: 5 * watchEvery}); err == nil && account.Adopting; {
		counted(account.Used)
		if err = clock.Sleep(ctx, pauses.Next()); err == nil {
			account, err = p.accountOf(ctx, account.Project)
		}
	}
	return describeProject(&account, folder), err
}

var errNested = errors.New("projects cannot be nested")

func (p *Projects) beginAdoption(ctx context.Context, folder string, top ident.Ino) error {
	if top == ident.Root {
		return errors.New("the root cannot be a project: name a folder in it. `shoal status` gives the whole tree's usage")
	}
	if err := p.checkApart(ctx, folder); err != nil {
		return err
	}
	_, err := route.Call(ctx, p.shards.Router, p.shards.Client, project.Adopt, ident.Root.Shard(), &project.AdoptRequest{Top: top})
	if errors.Is(err, syscall.EEXIST) {
		return cmp.Or(p.checkApart(ctx, folder), fmt.Errorf("%w, and %q is inside one or contains one", errNested, folder))
	}
	return err
}

// checkApart fails if another project lies above or below a folder, or if there are too many others.
func (p *Projects) checkApart(ctx context.Context, folder string) error {
	others, err := p.List(ctx)
	others = slices.DeleteFunc(others, func(other Project) bool { return other.Path == folder })
	for _, other := range others {
		if strings.HasPrefix(folder, other.Path+"/") {
			return fmt.Errorf("%w, and %q is inside the project %q", errNested, folder, other.Path)
		} else if strings.HasPrefix(other.Path, folder+"/") {
			return fmt.Errorf("%w, and %q contains the project %q", errNested, folder, other.Path)
		}
	}
	if len(others) >= MaxProjects {
		return fmt.Errorf("the tree has %d projects, which is the most that it can have: remove the folder of one that is finished", len(others))
	}
	return err
}

// Find returns the project whose top is a folder, if its adoption is over.
func (p *Projects) Find(ctx context.Context, folder string) (Project, error) {
	folder = path.Join("/", folder)
	account, err := p.account(ctx, folder)
	switch {
	case err != nil:
	case !account.Exists:
		err = fmt.Errorf("%q is not the top folder of a project: see `shoal project list`, or make it one with `shoal project create`", folder)
	case account.Adopting:
		err = fmt.Errorf("the files of %q are still being counted: repeat `shoal project create` to wait for that", folder)
	}
	return describeProject(&account, folder), err
}

// SetQuota changes those of a project's limits that are not nil, and returns once they bind. project.Unlimited lifts one.
func (p *Projects) SetQuota(ctx context.Context, folder string, bytes, files *int64) (Project, error) {
	found, err := p.Find(ctx, folder)
	if err != nil {
		return found, err
	}
	limit := project.Usage{
		Bytes: min(*cmp.Or(bytes, found.QuotaBytes, &project.NoLimit.Bytes), project.Unlimited),
		Files: min(*cmp.Or(files, found.QuotaFiles, &project.NoLimit.Files), project.Unlimited),
	}
	quota := &project.Quota{Project: found.ID, Limit: limit, KeepBytes: bytes == nil, KeepFiles: files == nil}
	_, err = route.Call(ctx, p.shards.Router, p.shards.Client, project.SetQuota, found.ID.Top().Shard(), quota)
	return describeProject(&project.Account{Project: found.ID, Used: found.Usage, Limit: limit, Shared: found.Shared}, found.Path), err
}

// TreeUsage is the whole tree's part in a Status.
type TreeUsage struct {
	project.Usage
	// MissingShards are not served, or have yet to count the files that an older release left. Usage is too low meanwhile.
	MissingShards int `json:"shards_missing_from_usage"`
}

func (s *sight) treeUsage() TreeUsage {
	counted := map[ident.Shard]project.Usage{}
	for _, report := range s.view().Alive {
		for _, shard := range report.Shards {
			if shard.Serving && shard.Counted {
				counted[shard.Shard] = shard.Used
			}
		}
	}
	usage := TreeUsage{MissingShards: len(s.Shards) - len(counted)}
	for _, used := range counted {
		usage.Usage = usage.Plus(used)
	}
	return usage
}
