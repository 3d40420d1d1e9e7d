// Package live measures what a cluster is doing, for `shoal top` and its page.
package live

import (
	"cmp"
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/inventory"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project/survey"
	"github.com/shoal-fs/shoal/internal/proto/route"
	"github.com/shoal-fs/shoal/internal/server/control"
)

const (
	// namingTimeout bounds the search for the folders' paths in each round.
	namingTimeout = time.Second
	// The projects take a request to each shard, so they are surveyed only once in so many windows.
	projectsEvery, projectsTimeout = 10, 3 * time.Second
)

// Sample is what the cluster did in one window. Each table has the busiest first.
type Sample struct {
	Time    time.Time `json:"time"` // of the window's end
	Seconds float64   `json:"seconds"`
	// Rates is the sum over all clients, of what has reached the nodes.
	Rates
	Jobs    []Job    `json:"jobs"`
	Clients []Client `json:"clients"`
	Folders []Folder `json:"folders"`
	// Projects is nil until a survey has reached every shard. ProjectsTime is that of the last which did.
	Projects     []admin.Project `json:"projects"`
	ProjectsTime time.Time       `json:"projects_time,omitzero"`
	Status       *admin.Status   `json:"status"`
	// Answered has the nodes that have counted.
	Answered []admin.NodeStatus `json:"-"`
}

// Rates are for each second.
type Rates struct {
	Calls   int64 `json:"calls_per_second"`
	Read    int64 `json:"read_bytes_per_second"`
	Written int64 `json:"written_bytes_per_second"`
}

// Job is an fsop.Job. Its path is that of the folder in which it mostly works, or empty.
type Job struct {
	inventory.Owner
	Program string `json:"program"`
	PID     uint32 `json:"pid"`
	Client  string `json:"client"`
	inventory.Name
	Rates
	Changes int64 `json:"changes_per_second"`
}

// Client is a mount or another program.
type Client struct {
	Name       string `json:"name"`
	Credential string `json:"credential"`
	Rates
}

// Folder counts look-ups, listings and changes of names.
type Folder struct {
	inventory.Name
	Ops int64 `json:"ops_per_second"`
}

// JobColumns are the ways in which jobs can be told apart.
var JobColumns = map[string]func(key, job *fsop.Job){
	"user":    func(key, job *fsop.Job) { key.User = job.User },
	"program": func(key, job *fsop.Job) { key.Program = job.Program },
	"client":  func(key, job *fsop.Job) { key.Client = job.Client },
	"folder":  func(key, job *fsop.Job) { key.Folder = job.Folder },
}

// Sampler takes one sample at a time.
type Sampler struct {
	Cluster *admin.Cluster
	Window  time.Duration
	Rows    int
	By      []string // of JobColumns

	last                 *admin.Status // It has the nodes to ask, unless it is nil.
	projects             []admin.Project
	surveyed, lastSurvey time.Time
}

// Activity counts for a window. With onlySums it leaves the tables empty, which spares the mounts and the nodes nearly all the work.
// If no node counts, it fails, and the sample has only a Status, which is nil unless the bucket could give one.
func (s *Sampler) Activity(ctx context.Context, onlySums bool) (*Sample, error) {
	sample := &Sample{Seconds: s.Window.Seconds(), Jobs: []Job{}, Clients: []Client{}, Folders: []Folder{}}
	top, err := s.observe(ctx, control.Window{Length: s.Window, OnlySums: onlySums}, sample)
	if sample.Time = time.Now(); err != nil {
		s.last = nil
		return sample, err
	}
	s.last = sample.Status
	sample.Answered = top.Nodes
	var sum control.ClientActivity
	for _, c := range top.Clients {
		sum.Add(&c)
	}
	if sample.Rates = s.rates(sum.Calls, sum.BytesOut, sum.BytesIn); !onlySums {
		s.fillTables(ctx, sample, top)
	}
	return sample, nil
}

// observe takes the sample's status after the window, so that it is the newer of the two.
func (s *Sampler) observe(ctx context.Context, window control.Window, into *Sample) (top *admin.Top, err error) {
	if s.last == nil {
		if s.last, err = s.Cluster.Status(ctx); err != nil {
			return nil, err
		}
	}
	top, uncounted := s.Cluster.Observe(ctx, s.last, window)
	into.Status, err = s.Cluster.Status(ctx)
	return top, cmp.Or(err, uncounted)
}

func (s *Sampler) rate(count uint64) int64 { return int64(float64(count)/s.Window.Seconds() + 0.5) }

func (s *Sampler) rates(calls, read, written uint64) Rates {
	return Rates{s.rate(calls), s.rate(read), s.rate(written)}
}

func (s *Sampler) fillTables(ctx context.Context, sample *Sample, top *admin.Top) {
	ctx, cancel := context.WithTimeout(ctx, namingTimeout)
	defer cancel()
	var seeds []string
	for _, n := range top.Nodes {
		seeds = append(seeds, n.Addr)
	}
	router := route.NewRouter(route.Options{Client: s.Cluster.Client, Seeds: seeds, Random: ident.NewRandom()})
	defer router.Close()
	namer := survey.Namer{Shards: survey.Shards{Router: router, Client: s.Cluster.Client}}
	nameOf := func(dir ident.Ino) inventory.Name {
		if dir == 0 {
			return inventory.Name{}
		} else if found, err := namer.Path(ctx, dir); err == nil {
			return inventory.NameOf(found)
		}
		return inventory.NameOf(survey.Unnamed(dir))
	}

	jobs := fsop.MergeJobs(top.Jobs, func(_ int, job fsop.Job) (key fsop.Job) {
		for _, column := range s.By {
			JobColumns[column](&key, &job)
		}
		return key
	})
	var owners inventory.Owners
	for _, j := range jobs[:min(s.Rows, len(jobs))] {
		sample.Jobs = append(sample.Jobs, Job{owners.Of(j.User), j.Program, j.PID, j.Client, nameOf(j.Folder), s.rates(j.Calls, j.Read, j.Written), s.rate(j.Changes)})
	}
	top.Keep(s.Rows, s.Rows)
	for _, c := range top.Clients {
		sample.Clients = append(sample.Clients, Client{c.Name, c.Credential, s.rates(c.Calls, c.BytesOut, c.BytesIn)})
	}
	for _, f := range top.Folders {
		sample.Folders = append(sample.Folders, Folder{nameOf(f.Dir), s.rate(f.Ops)})
	}
}

// Whole is Activity with the slow calls and the projects.
func (s *Sampler) Whole(ctx context.Context, onlySums bool) (*Sample, error) {
	sample, err := s.Activity(ctx, onlySums)
	if err == nil {
		var slow admin.SlowCalls
		s.Cluster.GatherSlowCalls(ctx, sample.Answered, calltrace.KeptFor, &slow)
		sample.Status.SlowCalls = slow.List()
		if sample.Status.Serving && time.Since(s.lastSurvey) >= projectsEvery*s.Window {
			s.surveyProjects(ctx)
		}
	}
	sample.Projects, sample.ProjectsTime = s.projects, s.surveyed
	return sample, err
}

// surveyProjects keeps the last figures if a shard does not answer. It reads the root too, so damage there shows in the next status.
func (s *Sampler) surveyProjects(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, projectsTimeout)
	defer cancel()
	s.lastSurvey = time.Now()
	projects, err := s.Cluster.Projects(ctx)
	if err != nil {
		return
	}
	defer projects.Close()
	if list, err := projects.List(ctx); err == nil {
		s.projects, s.surveyed = list, time.Now()
	}
	_ = s.Cluster.TryRoot(ctx)
}
