package check

import (
	"context"

	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
)

// targets returns the mounts and new Go clients, for a workload of the benchmarks.
func (r *rig) targets() []target.FS {
	targets := target.Mounts(r.access.mounts)
	for i := range r.clients {
		fsys, err := r.dial(i)
		if err != nil {
			r.abort(err)
			break
		}
		targets = append(targets, target.Client{FS: fsys})
		context.AfterFunc(r.life, func() { fsys.Close() })
	}
	return targets
}

func (r *rig) auditors() ([]target.FS, error) {
	fsys, err := r.dial(0)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(r.life, func() { fsys.Close() })
	return []target.FS{target.Client{FS: fsys}}, nil
}

// failAt fails the scenario for each of these gates that a benchmark's workload has failed.
func (r *rig) failAt(what string, verdict referee.Verdict, gates ...referee.Gate) {
	for _, gate := range gates {
		if failed := verdict.Failed[gate]; failed.Count > 0 {
			r.run.Fail("%s failed the gate %s %d times: %q", what, gate, failed.Count, failed.Examples)
		}
	}
}
