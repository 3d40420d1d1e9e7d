package fsclient

import (
	"cmp"
	"context"
	"math"
	"path"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A first walk would wait a round trip for each folder and each small file. The scout sees where a program goes, and has sweeps
// fetch the like of that side by side, under ordinary leases. A wrong guess costs time, and guesses.go keeps that from
// adding up for writers. See journal/fetching-ahead.md.
//
// A sweep spends only credit, which it earns from evidence about its own folder. So what is fetched in vain stays in
// proportion to what programs have used, and to the round trip.

// credit counts requests. So many inodes of a listing, or bytes of a file, cost as much as one.
type credit float64

const (
	inodesPerCredit, bytesPerCredit = 32, 16 << 10
	// A far client earns one credit for each farCreditTime of a round trip that it may save, within its cache's means.
	farCreditTime      = 250 * time.Microsecond
	mostFarCredit      = 1024
	cacheShareOfCredit = 32
	// A far client looks below each folder that it enters, with this part of that.
	shareBelow = 8
	// It looks there for the files that are wanted below any of so many folders above.
	levelsAlike = 3
	// A near client earns nearCredit for each sibling, from the nearSiblings-th on.
	nearCredit, nearSiblings = 0.5, 3
	// A sweep earns back so many times the cost of whatever is used.
	usedGain = 2

	// The scout begins afresh after so long, or once it knows so many folders.
	scoutMemory, mostPlaces = time.Minute, 1 << 15
	mostKinds               = 32 // in one folder
	mostDepth               = 64 // which also ends a loop that renames have left in the scout's picture
)

// kind is what a sweep is after.
type kind struct {
	goal      goal
	extension string // of the files, for the last two goals
}

type goal uint8

const (
	listings goal = iota
	inodes
	contents
	mappings // the spare leases that those take
)

type scout struct {
	client   *Client
	forMount bool
	// unused has what the sweeps have fetched and no program has touched. Its readers take no lock.
	unused table[purchase]
	// guesses has those of them, and of the inodes that came with listings, that a far client holds leases on.
	guesses guesses
	// libraries has those that a far mount has opened. loading says that the last of them has been mapped too.
	libraries table[struct{}]
	loading   atomic.Bool
	// opens has the files that a far mount has lately opened, in case it goes on to map them.
	opens table[opening]
	// outputs has the folders in whose subfolders this client has changed names. Others probably write in the rest of those.
	outputs table[struct{}]

	mu      sync.Mutex
	places  map[ident.Ino]*place
	began   clock.Instant
	ready   []*sweep // the most urgent last
	flying  int      // fetches
	inbound int64    // their bytes
}

type purchase struct {
	by   *sweep
	cost credit
}

type opening struct {
	dir       ident.Ino
	extension string
}

var libraryName = regexp.MustCompile(`\.so(\.\d+)*$`)

func (s *scout) init(c *Client, forMount bool) {
	s.client, s.forMount, s.unused.limit, s.opens.limit = c, forMount, c.meta.names.limit/4, c.meta.coldOpens.limit/4
	s.guesses.limit = math.MaxInt64 // mostGuesses bounds them.
	s.outputs.limit, s.libraries.limit = s.opens.limit, s.opens.limit
}

// place is what the scout knows of a folder.
type place struct {
	dir     ident.Ino
	parent  *place // nil until it is known
	entered bool
	asked   bool          // The scout lists a folder only once, so that one which keeps changing is left alone.
	listing chan struct{} // set while that is under way, and then closed
	waiting []*sweep      // for it
	sweeps  []*sweep
}

// farCredit is zero for a near client.
func (s *scout) farCredit() credit {
	c := s.client
	return credit(min(int64(c.distance.roundTrip()/farCreditTime), mostFarCredit, c.data.windows.limit/cacheShareOfCredit/bytesPerCredit))
}

// learn runs a change to the scout's picture, and starts what that has made due.
func (s *scout) learn(change func()) {
	if s.client.background != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.places == nil || s.client.clock.Now().Sub(s.began) > scoutMemory || len(s.places) > mostPlaces {
		s.forget()
	}
	change()
	s.advance()
}

// forget needs mu.
func (s *scout) forget() {
	s.places, s.ready, s.began = map[ident.Ino]*place{}, nil, s.client.clock.Now()
	s.unused.clear()
}

// missed is told of a folder whose listing would have answered a call. A far client lists it at once, and waits a while for that.
func (s *scout) missed(ctx context.Context, dir ident.Ino) (waited bool) {
	var listing chan struct{}
	roundTrip := s.client.distance.roundTrip()
	s.learn(func() {
		p := s.place(dir)
		if s.enter(p); roundTrip > 0 {
			if !p.asked {
				s.list(p, nil)
			}
			listing = p.listing
		}
	})
	if listing == nil {
		return false
	}
	// The listing may be held up by a change to some other name.
	ctx, cancel := context.WithTimeout(ctx, 2*roundTrip)
	defer cancel()
	_, _ = await(ctx, listing)
	return true
}

// approach is told what a look-up has found. A far client lists a folder in the round trip that its Stat would take.
func (s *scout) approach(ctx context.Context, parent ident.Ino, found fsop.Entry) {
	if found.Type != syscall.S_IFDIR || s.client.distance.roundTrip() == 0 {
		return
	}
	if _, held := s.client.CachedAccess(found.Ino); held == (Lease{}) {
		s.learn(func() { s.place(found.Ino).parent = s.place(parent) })
		s.missed(ctx, found.Ino)
	}
}

// used is told of each folder whose cached listing answers a call.
func (s *scout) used(dir ident.Ino) {
	if s.unused.get(uint64(dir)) != nil {
		s.learn(func() { s.enter(s.place(dir)) })
	}
}

// changed is told of each folder in which this client has changed a name.
func (s *scout) changed(dir ident.Ino) {
	if access, _ := s.client.CachedAccess(dir); access.Parent != 0 && access.Parent != dir && s.outputs.get(uint64(access.Parent)) == nil {
		s.outputs.put(uint64(access.Parent), &entry[struct{}]{})
	}
}

// missedInode is told of a folder whose files' inodes are wanted, and not cached.
func (s *scout) missedInode(dir ident.Ino) {
	s.learn(func() { s.found(s.place(dir), kind{goal: inodes}, true) })
}

// opened is told of each file that is opened for reading. Its name may be missing.
func (s *scout) opened(dir ident.Ino, name string, file ident.Ino) {
	foreseen, farMount := s.unused.get(uint64(file)) != nil, s.forMount && s.client.distance.roundTrip() > 0
	packed, _ := s.client.cachedInode(file)
	cold := !foreseen && packed != nil && s.isWorthFetching(new(packed.unpack()))
	if !foreseen && !cold && !farMount {
		return
	}
	if name = cmp.Or(name, s.nameIn(dir, file)); name == "" {
		return
	}
	extension := path.Ext(name)
	if foreseen || cold {
		s.learn(func() {
			s.repay(file)
			s.found(s.place(dir), kind{contents, extension}, cold)
		})
	}
	if !farMount {
		return
	}
	s.opens.put(uint64(file), &entry[opening]{value: opening{dir, extension}, extra: uint32(len(name))})
	if libraryName.MatchString(name) {
		most := uint64(farFile)
		if s.loading.Swap(false) { // A loader maps each library before it opens the next.
			most = mostOfLibrary
		}
		s.libraries.put(uint64(file), &entry[struct{}]{})
		s.learn(func() { s.expectMapping(file, most, true) })
	}
}

// faulted is told of each file that is mapped, or whose pages are filled out of order.
func (s *scout) faulted(file ident.Ino) {
	if s.libraries.get(uint64(file)) != nil {
		s.libraries.remove(uint64(file))
		s.loading.Store(true)
		s.learn(func() { s.expectMapping(file, mostOfLibrary, false) })
	}
}

// nameIn goes by the folder's listing, since a mount keeps no name of a small file.
func (s *scout) nameIn(dir, file ident.Ino) string {
	if l, _ := s.client.cachedListing(dir); l != nil {
		if at := slices.IndexFunc(l.entries, func(line fsop.DirEntry) bool { return line.Ino == file }); at >= 0 {
			return l.entries[at].Name
		}
	}
	return ""
}

// mapped is told of each file whose pages are leased.
func (s *scout) mapped(file ident.Ino, missed bool) {
	s.faulted(file)
	if open := s.opens.get(uint64(file)); open != nil {
		s.opens.remove(uint64(file))
		s.learn(func() {
			s.expectMapping(file, mostOfMapping, false)
			s.found(s.place(open.value.dir), kind{mappings, open.value.extension}, missed)
		})
	}
}

// place needs mu, as does all that follows.
func (s *scout) place(dir ident.Ino) *place {
	p := s.places[dir]
	if p == nil {
		p = &place{dir: dir}
		s.places[dir] = p
	}
	return p
}

func (s *scout) parentOf(p *place) *place {
	if p.parent == nil && p.dir != s.client.facts.Root {
		if access, _ := s.client.CachedAccess(p.dir); access.Parent != 0 {
			p.parent = s.place(access.Parent)
		}
	}
	return p.parent
}

// sweepOf returns nil if the folder has too many kinds.
func (p *place) sweepOf(k kind) *sweep {
	if at := slices.IndexFunc(p.sweeps, func(w *sweep) bool { return w.kind == k }); at >= 0 {
		return p.sweeps[at]
	} else if len(p.sweeps) >= mostKinds && k.goal != listings {
		return nil
	}
	p.sweeps = append(p.sweeps, &sweep{kind: k, top: p, folders: []*place{p}})
	return p.sweeps[len(p.sweeps)-1]
}

func (s *scout) repay(ino ident.Ino) {
	if bought := s.unused.get(uint64(ino)); bought != nil {
		s.unused.remove(uint64(ino))
		s.grant(bought.value.by, usedGain*bought.value.cost)
	}
}

// enter notes a program's use of a folder.
func (s *scout) enter(p *place) {
	s.guesses.confirm(p.dir)
	if s.repay(p.dir); p.entered {
		return
	}
	p.entered = true
	if parent := s.parentOf(p); parent != nil {
		s.addSibling(parent.sweepOf(kind{goal: listings}), p.dir)
	}
	if below := s.farCredit() / shareBelow; below > 0 {
		for _, k := range append(s.kindsAbove(p), kind{goal: listings}) {
			if own := p.sweepOf(k); own != nil {
				own.deep = true
				s.grant(own, below)
			}
		}
	}
}

// kindsAbove returns the kinds of files that programs have wanted in several branches of the nearest folders above.
func (s *scout) kindsAbove(p *place) (kinds []kind) {
	for range levelsAlike {
		if p = s.parentOf(p); p == nil {
			break
		}
		for _, w := range p.sweeps {
			if w.goal >= contents && w.siblings >= 2 && !slices.Contains(kinds, w.kind) {
				kinds = append(kinds, w.kind)
			}
		}
	}
	return kinds
}

// found notes a program's use of a kind of file. Each folder above counts the branches in which that has happened.
func (s *scout) found(p *place, k kind, missed bool) {
	own := p.sweepOf(k)
	if own == nil {
		return
	}
	branch := own
	for depth := 0; branch != nil && !branch.counted && depth < mostDepth; depth++ {
		parent := s.parentOf(branch.top)
		if parent == nil {
			break
		}
		below := branch.top.dir
		branch.counted = true
		if branch = parent.sweepOf(k); branch != nil {
			s.addSibling(branch, below)
		}
	}
	if missed {
		s.grant(own, s.farCredit())
	}
}

// addSibling notes one more branch of a sweep's folder in which a program has wanted its kind.
func (s *scout) addSibling(w *sweep, branch ident.Ino) {
	if w.siblings++; len(w.first) < nearSiblings {
		w.first = append(w.first, branch)
	}
	if far := s.farCredit(); far > 0 && w.siblings >= 2 {
		w.deep = true
		s.grant(w, far)
	} else if w.siblings >= nearSiblings && s.outputs.get(uint64(w.top.dir)) == nil {
		w.deep = true
		s.grant(w, nearCredit)
	}
}
