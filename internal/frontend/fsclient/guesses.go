package fsclient

import (
	"context"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Each lease of a far client costs the next writer of its key a long round trip. So once a writer has met one that was only a
// guess, the client gives back all such leases together. The bytes stay, since they need none.

// mostGuesses are kept, and then given back too.
const mostGuesses = 1 << 15

// guesses has the inodes that a far client has leased though no program has looked them up, and whether each is a folder.
type guesses struct{ table[bool] }

// confirm takes no lock unless the inode is a guess.
func (g *guesses) confirm(ino ident.Ino) {
	if g.get(uint64(ino)) != nil {
		g.remove(uint64(ino))
	}
}

// takeAll returns the keys that the guesses may be leased under, if there are at least so many.
func (g *guesses) takeAll(least int) (keys []fsop.Key) {
	for _, e := range g.drain(least) {
		if ino := ident.Ino(e.id); e.value {
			keys = append(keys, fsop.AttrKey(ino), fsop.AccessKey(ino), fsop.ListingKey(ino), fsop.SizeKey(ino))
		} else {
			keys = append(keys, fsop.AttrKey(ino), fsop.DataKey(ino))
		}
	}
	return keys
}

// guess precedes the lease. Neither it nor what follows takes mu.
func (s *scout) guess(ino ident.Ino, folder bool) {
	if s.client.distance.roundTrip() > 0 {
		s.giveBack(mostGuesses)
		s.guesses.put(uint64(ino), &entry[bool]{value: folder})
	}
}

func (s *scout) guessUnlessCached(found fsop.Entry) {
	if s.client.distance.roundTrip() > 0 {
		if packed, _ := s.client.cachedInode(found.Ino); packed == nil {
			s.guess(found.Ino, found.Type == syscall.S_IFDIR)
		}
	}
}

// drop is the holder's.
func (c *Client) drop(keys []fsop.Key) {
	c.meta.drop(keys)
	if slices.ContainsFunc(keys, func(key fsop.Key) bool { return c.scout.guesses.get(uint64(key.Ino)) != nil }) {
		c.scout.giveBack(1)
	}
}

// giveBack does nothing with fewer guesses than least. The scout then begins afresh, since it would not list a folder twice.
func (s *scout) giveBack(least int) {
	c, keys := s.client, s.guesses.takeAll(least)
	if len(keys) == 0 || !c.begin() {
		return
	}
	go func() {
		defer c.running.Done()
		s.learn(s.forget)
		ctx, cancel := context.WithTimeout(c.life, fetchTimeout)
		defer cancel()
		c.holder.GiveBack(ctx, keys)
	}()
}
