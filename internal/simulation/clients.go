package simulation

import (
	"fmt"
	"sync"

	"github.com/shoal-fs/shoal/internal/check/view"
	"github.com/shoal-fs/shoal/internal/check/workload"
	"github.com/shoal-fs/shoal/internal/simcluster"
)

// client is one of the load's machines.
type client struct {
	*workload.Client
	fs    view.FS
	dying sync.Once
}

func (r *run) startLoad() error {
	setup, err := r.dial(r.ctx, "setup", simcluster.Zones[0])
	if err != nil {
		return err
	}
	defer setup.Close()
	if r.load, err = workload.Start(r.ctx, r.shape.load, setup); err != nil {
		return err
	}
	r.note("the history begins")
	for i := range r.shape.clients {
		name := fmt.Sprint("c", i)
		fs, err := r.dial(r.ctx, name, simcluster.Zones[i%len(simcluster.Zones)])
		if err != nil {
			r.load.Stop()
			return err
		}
		r.clients = append(r.clients, &client{Client: r.load.Join(name, fs), fs: fs})
	}
	return nil
}

// kill cuts the power of a client, whose calls then have no answer.
func (r *run) kill(c *client) {
	c.dying.Do(func() {
		c.Doom()
		r.Net.Crash(c.Name(), false)
		_ = c.fs.Close() // nobody hears of it
		c.Leave()
	})
}
