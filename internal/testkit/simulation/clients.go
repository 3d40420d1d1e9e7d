package simulation

import (
	"fmt"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/lab/check/view"
	"github.com/shoal-fs/shoal/internal/lab/check/workload"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// client is one of the load's machines.
type client struct {
	*workload.Client
	fs     view.FS
	holder *holder
	killed atomic.Bool
}

func (r *run) startLoad() error {
	setup, connected, err := r.dial(r.ctx, "setup", fsclient.Options{Zone: simcluster.Zones[0]})
	if err != nil {
		return err
	}
	defer setup.Close()
	if err := r.prepareHoldings(connected); err != nil {
		return err
	}
	if r.load, err = workload.Start(r.ctx, r.shape.load, setup); err != nil {
		return err
	}
	r.note("the history begins")
	for i := range r.shape.clients {
		name := fmt.Sprint("c", i)
		holder := r.newHolder(i, name)
		fs, connected, err := r.dial(r.ctx, name, fsclient.Options{Zone: simcluster.Zones[i%len(simcluster.Zones)], WriteObserver: holder})
		if err != nil {
			r.load.Stop()
			return err
		}
		holder.start(connected)
		r.clients = append(r.clients, &client{Client: r.load.Join(name, fs), fs: fs, holder: holder})
	}
	return nil
}

// kill cuts the power of a client, whose calls then have no answer.
func (r *run) kill(c *client) {
	if !c.killed.Swap(true) { // a sync.Once would stop virtual time while a second caller waits
		r.load.Excuse(c.Name(), "killed") // for good: its calls end only as it closes
		c.Doom()
		c.holder.doomed.Store(true)
		r.Net.Crash(c.Name(), false)
		_ = c.fs.Close() // nobody hears of it
		c.Leave()
	}
}
