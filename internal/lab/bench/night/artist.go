package night

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
)

// artists take turns to republish textures, so that one slow publish does not hold up the next.
const artists = 4

// library is what the artists have published.
type library struct {
	textures []shelf
	plugins  atomic.Int64 // all below this number were acknowledged
}

type shelf struct {
	busy         atomic.Bool // an artist is at work on this texture, and owns begun
	begun        uint64
	acknowledged atomic.Uint64
}

func (c *Crew) republishTextures(artist int, caller *referee.Caller) {
	random := c.random("artist", artist)
	popular := rand.NewZipf(random, skew, 1, uint64(c.Plan.Textures-1))
	for turn := artist; c.sleepUntil(time.Duration(turn) * c.Plan.PublishEvery); turn += artists {
		pick := int(popular.Uint64())
		if shelf := &c.library.textures[pick]; shelf.busy.CompareAndSwap(false, true) {
			c.republish(caller.On(c.Targets[random.IntN(len(c.Targets))]), c.Plan.texture(pick), shelf)
			shelf.busy.Store(false)
		}
	}
}

func (c *Crew) republish(tree referee.Tree, name string, shelf *shelf) {
	shelf.begun++
	if !c.Plan.textures().Write(tree, name+".tmp", name, shelf.begun) || c.Plan.Immutable && !tree.Chmod(name+".tmp", readOnly) {
		return
	}
	began := c.now()
	if !tree.Rename(name+".tmp", name) {
		return
	}
	ended := c.now()
	c.ledger.saw(name, shelf.begun, began, ended)
	shelf.acknowledged.Store(shelf.begun)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.publishes = append(c.publishes, Publish{At: began, Took: ended - began})
}

// publishPlugins makes new names appear on a schedule that the workers know.
func (c *Crew) publishPlugins(_ int, caller *referee.Caller) {
	for i := 0; c.sleepUntil(time.Duration(i) * c.Plan.PublishEvery); i++ {
		tree := caller.On(c.Targets[i%len(c.Targets)])
		file := c.Plan.plugin(i)
		began := c.now()
		if !tree.Put(file.Name+".tmp", file.Stream, file.Size) || !tree.Rename(file.Name+".tmp", file.Name) {
			return
		}
		c.ledger.saw(file.Name, 1, began, c.now())
		c.library.plugins.Add(1)
	}
}
