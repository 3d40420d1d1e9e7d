// Package crowd has thousands of clients do the same thing at the same moment, as a farm does each evening.
package crowd

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
)

const (
	textureBytes, tileBytes, frameBytes = 4 << 20, 8 << 10, 4 << 10
	// patience is long enough to see whether an overloaded cluster recovers.
	patience = 2 * time.Minute
)

// Action is what each client does in one step.
type Action int

// The first step must be Start, which connects and reads a tile. List must come after Create.
const (
	Start Action = iota
	Tile
	Create
	List
)

// Step is an action, and the version of the texture that has been published before it.
type Step struct {
	Action  Action
	Texture uint64
}

// Plan is what all the processes of a run agree on.
type Plan struct {
	Tree    string
	Seed    uint64
	Clients int
}

func (p Plan) texture() string { return path.Join(p.Tree, "texture") }

// Frames is the folder in which each client makes a file.
func (p Plan) Frames() string { return path.Join(p.Tree, "frames") }

// Publish writes a version of the texture, and returns how long it took to rename that into place.
func (p Plan) Publish(tree referee.Tree, version uint64) time.Duration {
	tree.Put(p.texture()+".new", pattern.For(p.Seed, p.texture(), version), textureBytes)
	tree.Take()
	tree.Rename(p.texture()+".new", p.texture())
	return tree.Take().Wait
}

// Outcome has the wait of each client that has finished a step, and the verdict on the step.
type Outcome struct {
	Waits   []time.Duration
	Verdict referee.Verdict
}

// Crowd is the clients of one process.
type Crowd struct {
	plan  Plan
	first int
	dial  func(number int) (target.FS, error)
	names []string // of all the frames, in order

	mu      sync.Mutex // guards clients, and a step's waits
	clients []target.FS
}

// New returns count clients, numbered from first, that have yet to connect.
func New(plan Plan, first, count int, dial func(number int) (target.FS, error)) *Crowd {
	c := &Crowd{plan: plan, first: first, dial: dial, clients: make([]target.FS, count), names: make([]string, plan.Clients)}
	for i := range c.names {
		c.names[i] = fmt.Sprintf("beauty.%07d.exr", i)
	}
	return c
}

// Clients returns the clients, with nil for each that has not connected.
func (c *Crowd) Clients() []target.FS {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.clients)
}

// Do has all the clients take a step at once.
func (c *Crowd) Do(ctx context.Context, step Step) Outcome {
	judge, clients, began := &referee.Referee{Timeout: patience}, c.Clients(), time.Now()
	var waits []time.Duration
	judge.Run(ctx, len(clients), func(i int, caller *referee.Caller) {
		client := clients[i]
		if client == nil {
			var err error
			if client, err = c.dial(c.first + i); err != nil {
				caller.Fail(referee.Error, "connecting: %v", err)
				return
			}
		}
		c.act(caller.On(client), c.first+i, step)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.clients[i], waits = client, append(waits, time.Since(began))
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	return Outcome{slices.Clone(waits), judge.Verdict()}
}

func (c *Crowd) act(tree referee.Tree, number int, step Step) {
	switch p := c.plan; step.Action {
	case Start, Tile:
		if file, ok := tree.Open(p.texture()); ok { // never near the start, which would begin a read-ahead
			file.Check(pattern.For(p.Seed, p.texture(), step.Texture), textureBytes/4+rand.Int64N(textureBytes/2), tileBytes)
			file.Close()
		}
	case Create:
		name := path.Join(p.Frames(), c.names[number])
		tree.Put(name, pattern.For(p.Seed, name, 0), frameBytes)
	case List:
		entries, ok := tree.List(p.Frames())
		if ok && !slices.EqualFunc(entries, c.names, func(entry target.Entry, name string) bool { return entry == target.Entry{Name: name} }) {
			tree.Fail(referee.Stale, "a listing of %s has %d names, which are not those of the %d frames", p.Frames(), len(entries), p.Clients)
		}
	}
}
