package devcluster

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/lab/devcluster/tether"
	"github.com/shoal-fs/shoal/internal/ops/admin"
)

// controlTimeout is how long a process has to answer on its debug port before it is taken to be paused.
const controlTimeout = 3 * time.Second

// Mounts returns the mount points.
func (c *Cluster) Mounts() []string {
	s, err := c.load()
	if err != nil {
		return nil
	}
	return mountPoints(firstOf(s.Options.Mounts, c.mount))
}

func mountPoints(mounts []process) (points []string) {
	for _, p := range mounts {
		points = append(points, p.mountPoint())
	}
	return points
}

// MountPlace returns a mount's zone, and the network as it is from there on the given hardware.
func (c *Cluster) MountPlace(number int, hardware Hardware) (ident.Zone, wire.Network) {
	return c.mount(number).zone(), zonedNetwork{link: hardware.link(c.mount(number))}
}

type zonedNetwork struct {
	wire.TCP
	link tether.Link
}

func (n zonedNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return n.link.Dial(ctx, addr)
}

// Addrs returns where the nodes listen, followed by where those that are not running will listen again.
func (c *Cluster) Addrs() []string {
	var running, dead []string
	for _, p := range c.nodes() {
		switch g, _ := p.look(); {
		case g.addr == "":
		case g.running:
			running = append(running, g.addr)
		default:
			dead = append(dead, g.addr)
		}
	}
	return append(running, dead...)
}

// RunningNodes counts the node processes that are alive. It is cheap, and asks no node.
func (c *Cluster) RunningNodes() (count int) {
	for _, p := range c.nodes() {
		if g, _ := p.look(); g.running {
			count++
		}
	}
	return count
}

// Admin returns a way to the cluster with the admin credential. The caller closes its Client.
func (c *Cluster) Admin(ctx context.Context) (*admin.Cluster, error) {
	if err := c.RequireUp(); err != nil {
		return nil, err
	}
	return c.dialAdmin(ctx)
}

func (c *Cluster) dialAdmin(ctx context.Context) (*admin.Cluster, error) {
	credential, err := creds.Load(c.CredentialFile(creds.Admin))
	if err != nil {
		return nil, err
	}
	store, err := c.Bucket(ctx)
	if err != nil {
		return nil, err
	}
	client := wire.NewClient(wire.ClientOptions{Network: wire.TCP{}, Credential: credential})
	return &admin.Cluster{Client: client, Seeds: c.Addrs(), Bucket: store}, nil
}

// Status is the cluster as its nodes tell it, except that the bucket's counts are the object store's own.
type Status = admin.Status

// Status probes the cluster.
func (c *Cluster) Status(ctx context.Context) (*Status, error) {
	cluster, err := c.Admin(ctx)
	if err != nil {
		return nil, err
	}
	defer cluster.Client.Close()
	status, err := cluster.Status(ctx)
	if err != nil {
		return nil, err
	}
	counters, err := c.StoreCounters(ctx)
	if err != nil {
		status.Problems = append(status.Problems, err.Error())
	}
	status.Bucket = admin.BucketCounts{Puts: counters.Puts, Gets: counters.Gets, Throttled: counters.Throttled}
	status.Office, err = c.officeStatus()
	return status, err
}

// CPUTime is the processor time that the cluster's processes have used, exited ones included.
type CPUTime struct{ Nodes, Mounts, Store time.Duration }

// Total adds up the parts.
func (t CPUTime) Total() time.Duration { return t.Nodes + t.Mounts + t.Store }

// CPUTime never falls. Each process's part is up to a tenth of a second old.
func (c *Cluster) CPUTime() (CPUTime, error) {
	used := map[kind]time.Duration{}
	for _, p := range c.everStarted() {
		g, err := p.look()
		if err != nil {
			return CPUTime{}, err
		}
		used[p.kind] += g.cpuTime
	}
	return CPUTime{Nodes: used[nodeKind], Mounts: used[mountKind] + used[officeKind] + used[siteCacheKind], Store: used[storeKind]}, nil
}

// Profile returns a profile of one process (n3, mount-1 or bucket) for `go tool pprof`. The profile "cpu" takes the
// given time. The others, such as "heap" and "goroutine", are of one moment.
func (c *Cluster) Profile(ctx context.Context, name, profile string, length time.Duration) (data []byte, err error) {
	p, ok := c.named(name)
	if !ok {
		return nil, notAProcess(name)
	}
	if profile == "cpu" {
		profile = fmt.Sprint("profile?seconds=", max(int(length.Seconds()), 1))
	}
	ctx, cancel := context.WithTimeout(ctx, length+time.Minute)
	defer cancel()
	err = p.debug(ctx, "/debug/pprof/"+profile, func(body io.Reader) (err error) {
		data, err = io.ReadAll(body)
		return err
	})
	return data, err
}

// debug makes a request to the process's debug port.
func (p process) debug(ctx context.Context, path string, read func(io.Reader) error) error {
	g, err := p.look()
	if err != nil {
		return err
	}
	if !g.running || g.debugAddr == "" {
		return p.notRunning()
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+g.debugAddr+path, nil)
	if err != nil {
		return err
	}
	request.Close = true
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return fmt.Errorf("%v does not answer: if it is paused, run `shoal dev fault resume %[1]v` (%w)", p, err)
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		cause, _ := io.ReadAll(io.LimitReader(reply.Body, 1<<10)) // the status says enough without it
		return fmt.Errorf("%v answers %s: %s", p, reply.Status, cause)
	}
	return read(reply.Body)
}

func notAProcess(name string) error {
	return fmt.Errorf("%q is not a process: name one such as n3, mount-1 or bucket", name)
}

func (p process) notRunning() error {
	return fmt.Errorf("%v is not running: start it with `shoal dev fault start %[1]v --dir %s`", p, p.cluster.dir)
}
