package fsop

import (
	"cmp"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple CountJobs JobReport Job
//msgp:limit arrays:1024

// ReportJobs answers CountJobs.
var ReportJobs = wire.Method[JobReport, wire.Empty]{ID: 678, Name: "report-jobs", Role: creds.ReadOnly, Confined: wire.ByHandler}

// MaxJobs bounds a JobReport.
const MaxJobs = 64

// CountJobs is a notice, by which a node asks a mount to count its programs' calls for a while. It begins with a string, so
// it cannot be taken for a SyncReport.
type CountJobs struct {
	ReportTo string
	For      time.Duration
	Window   uint64 // is the same from all nodes that one operator has asked
}

// JobReport has the busiest jobs of one mount.
type JobReport struct {
	Jobs   []Job
	Window uint64 // of the CountJobs, or zero from release 0.5.0
}

// Job is what one user's program has asked of a mount in one folder.
type Job struct {
	Client  string // which the node fills in
	User    uint32
	Program string
	PID     uint32    // of one of its processes
	Folder  ident.Ino // or zero if that is not known
	// Changes are among the Calls. Read and Written are bytes.
	Calls, Changes, Read, Written uint64
}

// Add adds another's counts to the job's.
func (j *Job) Add(other *Job) {
	j.Calls, j.Changes, j.Read, j.Written = j.Calls+other.Calls, j.Changes+other.Changes, j.Read+other.Read, j.Written+other.Written
}

// busiestFirst orders jobs. A change costs about as much as 32 calls that a mount answers alone.
func busiestFirst(a, b Job) int {
	work := func(j Job) uint64 { return j.Calls + 32*j.Changes + j.Read>>14 + j.Written>>10 }
	return cmp.Or(cmp.Compare(work(b), work(a)), cmp.Compare(a.Client, b.Client), cmp.Compare(a.PID, b.PID), cmp.Compare(a.Folder, b.Folder))
}

// MergeJobs adds up the jobs that have the same key. Each sum is named as its busiest part is, and the busiest comes first.
func MergeJobs(jobs []Job, key func(rank int, j Job) Job) (sums []Job) {
	places := map[Job]int{}
	for rank, job := range slices.SortedFunc(slices.Values(jobs), busiestFirst) {
		if i, found := places[key(rank, job)]; found {
			sums[i].Add(&job)
			sums[i].Folder = cmp.Or(sums[i].Folder, job.Folder)
		} else {
			places[key(rank, job)], sums = len(sums), append(sums, job)
		}
	}
	slices.SortFunc(sums, busiestFirst)
	return sums
}
