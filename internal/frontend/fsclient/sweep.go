package fsclient

import (
	"context"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// The scout's fetches on their way are bounded, so that a program's own miss waits behind little.
	mostFlying, mostInbound = 256, 6 << 20
	// farFile takes the place of smallFile for a far client.
	farFile = 2 << 20
	// A far mount fetches a library, or any other file, whole as it is mapped, up to these sizes.
	mostOfLibrary, mostOfMapping, cacheShareOfMapping = 64 << 20, 16 << 20, 4
	// Going through so many cached entries costs one credit.
	entriesPerCredit = 1024
	// mostReady bounds the sweeps that wait for room. The least urgent wait for new evidence instead.
	mostReady = 64
)

// sweep goes through the tree below a folder, in the order that the program seems to. A far client's goes breadth first, since that takes the
// fewest round trips. A near client's has little credit, and so goes depth first. The scout's mu guards it.
type sweep struct {
	kind
	top      *place
	siblings int         // branches of top in which programs have wanted the kind
	first    []ident.Ino // the first few of those
	counted  bool        // among the siblings of the sweep above
	deep     bool        // It may go below top.
	credit   credit

	folders []*place
	files   []ident.Ino
}

// grant also makes the sweep the most urgent. It needs mu, as does all in this file that does not take it.
func (s *scout) grant(w *sweep, earned credit) {
	if w.credit += earned; w.credit >= 1 && len(w.folders)+len(w.files) > 0 {
		s.ready = append(slices.DeleteFunc(s.ready, func(other *sweep) bool { return other == w }), w)
		s.ready = s.ready[max(0, len(s.ready)-mostReady):]
	}
}

func (s *scout) advance() {
	for len(s.ready) > 0 && s.flying < mostFlying && s.inbound < mostInbound {
		switch w := s.ready[len(s.ready)-1]; {
		case w.credit >= 1 && len(w.files) > 0:
			file := w.files[0]
			w.files = w.files[1:]
			s.fetchFile(w, file)
		case w.credit >= 1 && len(w.folders) > 0 && (w.deep || w.folders[0] == w.top):
			p := w.folders[0]
			w.folders = w.folders[1:]
			s.visit(w, p)
		default:
			s.ready = s.ready[:len(s.ready)-1]
		}
	}
}

// visit has a sweep take in a folder's entries, now or once they have come.
func (s *scout) visit(w *sweep, p *place) {
	near := s.client.distance.roundTrip() == 0
	if near && p.entered && p != w.top { // The program is there already, or has left.
		return
	}
	l, _ := s.client.cachedListing(p.dir)
	if l == nil {
		if !p.asked {
			s.list(p, w)
		}
		if p.listing != nil {
			p.waiting = append(p.waiting, w)
		}
		return
	}
	w.credit -= credit(1+len(l.entries)) / entriesPerCredit
	entries := l.entries
	if p == w.top {
		entries = w.inLikelyOrder(entries)
	}
	var subfolders []*place
	for _, line := range entries {
		switch {
		case line.Type == syscall.S_IFDIR && len(s.places) <= mostPlaces:
			below := s.place(line.Ino)
			below.parent, subfolders = p, append(subfolders, below)
		case line.Type == syscall.S_IFDIR:
		case w.goal == inodes && !near,
			w.goal >= contents && line.Type == syscall.S_IFREG && path.Ext(line.Name) == w.extension:
			w.files = append(w.files, line.Ino)
		}
	}
	if near {
		w.folders = slices.Insert(w.folders, 0, subfolders...)
	} else {
		w.folders = append(w.folders, subfolders...)
	}
}

// inLikelyOrder goes on from the first siblings by name, if they have come in that order and not in the listing's.
func (w *sweep) inLikelyOrder(entries []fsop.DirEntry) []fsop.DirEntry {
	var places []int
	var names []string
	for _, branch := range w.first {
		if at := slices.IndexFunc(entries, func(line fsop.DirEntry) bool { return line.Ino == branch }); at >= 0 {
			places, names = append(places, at), append(names, entries[at].Name)
		}
	}
	if slices.IsSorted(places) && (len(places) == 0 || places[len(places)-1] < 4*nearSiblings) || !slices.IsSorted(names) {
		return entries
	}
	entries = slices.SortedFunc(slices.Values(entries), func(a, b fsop.DirEntry) int { return strings.Compare(a.Name, b.Name) })
	next := slices.IndexFunc(entries, func(line fsop.DirEntry) bool { return line.Name == names[len(names)-1] })
	return slices.Concat(entries[next:], entries[:next])
}

// fly runs a fetch in the background, and then its result with mu held.
func (s *scout) fly(bytes int64, fetch func(context.Context) (landed func())) (started bool) {
	c := s.client
	if !c.begin() {
		return false
	}
	s.flying, s.inbound = s.flying+1, s.inbound+bytes
	go func() {
		defer c.running.Done()
		ctx, cancel := context.WithTimeout(c.life, fetchTimeout)
		defer cancel()
		landed := fetch(ctx)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.flying, s.inbound = s.flying-1, s.inbound-bytes
		landed()
		s.advance()
	}()
	return true
}

// list fetches a folder's listing for a sweep, or for a program if that is nil. A program meets any error again.
func (s *scout) list(p *place, w *sweep) {
	c, with := s.client, noInodes
	if c.distance.roundTrip() > 0 || w != nil && (w.goal != listings || w.top.wantsFiles()) {
		with = settledInodes
	}
	if p.asked = true; w != nil {
		if s.buy(w, p.dir, 1); !p.entered {
			s.guess(p.dir, true)
		}
	}
	done := make(chan struct{})
	if s.fly(0, func(ctx context.Context) func() {
		var owners sync.WaitGroup
		if s.forMount && c.distance.roundTrip() > 0 {
			owners.Go(func() { c.takeSpareOwners(ctx, p.dir) })
		}
		page, _ := c.list(ctx, p.dir, 0, with)
		owners.Wait()
		return func() {
			close(done)
			p.listing = nil
			if w != nil {
				sent := 0
				for _, line := range page.Entries {
					if line.Inode != nil {
						sent++
					}
				}
				s.surcharge(w, p.dir, credit(sent)/inodesPerCredit)
			}
			for _, waiting := range p.waiting {
				s.visit(waiting, p)
				s.grant(waiting, 0)
			}
			p.waiting = nil
		}
	}) {
		p.listing = done
	}
}

// wantsFiles reports whether programs have gone on to the files in some of the folder's branches.
func (p *place) wantsFiles() bool {
	return slices.ContainsFunc(p.sweeps, func(w *sweep) bool { return w.goal != listings && w.siblings >= 2 })
}

func (s *scout) buy(w *sweep, ino ident.Ino, cost credit) {
	w.credit -= cost
	s.unused.put(uint64(ino), &entry[purchase]{value: purchase{w, cost}})
}

// surcharge adds to the cost of what has not been used yet.
func (s *scout) surcharge(w *sweep, ino ident.Ino, more credit) {
	if bought := s.unused.get(uint64(ino)); bought != nil && more > 0 {
		w.credit += bought.value.cost
		s.buy(w, ino, bought.value.cost+more)
	}
}

// isWorthFetching reports whether a file is small enough to fetch whole, and the client has none of it. It needs no lock.
func (s *scout) isWorthFetching(file *fsop.Inode) bool {
	c, most := s.client, uint64(smallFile)
	if c.distance.roundTrip() > 0 {
		most = farFile
	}
	if file.Size > most || len(file.Chunks) == 0 || file.Writer != 0 {
		return false
	}
	name := c.nameOf(file.Ino, file.Chunks[0])
	return c.data.windows.get(windowID(name, 0)) == nil && !c.data.disk.HasSomeOf(name)
}

// fetchFile fetches a file's inode, or else its bytes. A program meets any error again.
func (s *scout) fetchFile(w *sweep, ino ident.Ino) {
	c := s.client
	packed, _ := c.cachedInode(ino)
	if packed == nil {
		w.credit--
		s.guess(ino, false)
		s.fly(0, func(ctx context.Context) func() {
			_, held, _ := c.inode(ctx, fsop.InodeRequest{Ino: ino, Ahead: true})
			return func() {
				if w.goal != inodes && held != (Lease{}) {
					w.files = append(w.files, ino)
					s.grant(w, 0)
				}
			}
		})
		return
	}
	file := packed.unpack()
	switch {
	case !file.IsSettled(c.clock.Wall()):
	case w.goal == mappings && file.Writer == 0 && s.takeSparePages(ino):
		w.credit--
	case w.goal == contents && s.unused.get(uint64(ino)) == nil && s.isWorthFetching(&file):
		s.buy(w, ino, 1+credit(file.Size)/bytesPerCredit)
		s.fetchContents(&file)
	}
}

// expectMapping fetches all of a file that is not too large, since page faults come one at a time and in no order.
func (s *scout) expectMapping(ino ident.Ino, most uint64, withLease bool) {
	packed, _ := s.client.cachedInode(ino)
	if packed == nil || packed.attr.writer() != 0 {
		return
	}
	if withLease && packed.attr.fixed == 0 {
		s.takeSparePages(ino)
	}
	if file := packed.unpack(); file.Size <= min(most, uint64(s.client.data.windows.limit/cacheShareOfMapping)) && s.lacksSomeOf(&file) {
		s.fetchContents(&file)
	}
}

// lacksSomeOf goes by the file's windows. It keeps a file that is opened again from being read off the disk for nothing.
func (s *scout) lacksSomeOf(file *fsop.Inode) bool {
	return slices.ContainsFunc(file.Chunks, func(ref fsop.ChunkRef) bool {
		name := s.client.nameOf(file.Ino, ref)
		return s.client.data.windows.get(windowID(name, int(ref.Length)-1)) == nil && !s.client.data.disk.HasSomeOf(name)
	})
}

// takeSparePages reports whether it has had to ask.
func (s *scout) takeSparePages(ino ident.Ino) bool {
	return s.client.sparePages(ino) == Lease{} && s.fly(0, func(ctx context.Context) func() {
		_, _, _ = s.client.leaseContents(ctx, fsop.InodeRequest{Ino: ino, Data: true, Ahead: true})
		return func() {}
	})
}

func (s *scout) fetchContents(file *fsop.Inode) {
	s.fly(int64(file.Size), func(ctx context.Context) func() {
		var coming []*extent
		for from := uint64(0); from < file.Size; from += windowSize {
			wanted, _ := s.client.want(ctx, file, from, min(from+windowSize, file.Size), forAhead, nil)
			coming = append(coming, wanted.extents...)
		}
		for _, e := range coming {
			_, _ = await(ctx, e.done)
		}
		return func() {}
	})
}
