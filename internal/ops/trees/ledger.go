package trees

import (
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
)

// folder is one of the source, with its copy. Its mutable fields belong to whoever asks for its arrivals.
type folder struct {
	path       string
	from, made fsop.Attr
	xattrs     []fsop.Xattr
	in         ident.Ino // It is the folder of the source in which it was met.
	name       string    // It is that of the copy in the parent's.
	parent     *folder   // It is nil for the top.
	since      ident.Pos // All that had arrived by this version is known.
	// fromBirth is set if it is a newcomer, and all that has ever arrived in it is known.
	fromBirth bool
	// partlyKnown says that the last answer has lacked only arrivals that do not matter while its copy is kept.
	partlyKnown bool
	// left says that its copy cannot be kept, and dropped that the copy has been removed.
	left, dropped bool
	// handedOver says that its owner or its ACL has changed since it was listed.
	handedOver bool
	// has gives the inode of the source that was copied for each name, by nameHash. ledger.mu guards it.
	has map[uint64]ident.Ino
	// copied sums up the folder and all that has been copied below it. ledger.mu guards it while it is listed.
	copied state
	// amended says that the catch-up has found something below it since its place was last checked.
	amended atomic.Bool
}

func (f *folder) amend() {
	for ; f != nil; f = f.parent {
		f.amended.Store(true)
	}
}

// state is a hash of an inode's contents, rights, times and extended attributes. A rename leaves it alone.
type state uint64

func stateOf(a *fsop.Attr, xattrs ...fsop.Xattr) state {
	sum := maphash.Comparable(nameSeed, fsop.Attr{
		Ino: a.Ino, DataVersion: a.DataVersion, Mode: a.Mode, UID: a.UID, GID: a.GID, ACL: a.ACL, DefaultACL: a.DefaultACL, Atime: a.Atime, Mtime: a.Mtime,
	})
	for _, x := range xattrs {
		sum += maphash.Comparable(nameSeed, [3]uint64{uint64(a.Ino), nameHash(x.Name), maphash.Bytes(nameSeed, x.Value)})
	}
	return state(sum)
}

// original is an inode of the source, with the extended attributes that its copy is to get.
type original struct {
	*fsop.Inode
	xattrs []fsop.Xattr
}

func (o original) state() state { return stateOf(&o.Attr, o.xattrs...) }

// sighting is the state in which an inode was found when its copy could not be kept, and the first round in which it was so.
type sighting struct {
	state state
	round int
}

type copyName struct {
	dir  ident.Ino
	name string
}

var nameSeed = maphash.MakeSeed()

func nameHash(name string) uint64 { return maphash.String(nameSeed, name) }

// isKept reports whether the copy is part of the clone.
func (f *folder) isKept() bool { return f == nil || !f.dropped && f.parent.isKept() }

func (f *folder) place(entry fsop.DirEntry) place {
	return place{f.path + "/" + entry.Name, &f.from, entry}
}

type arrival struct {
	in *folder
	fsop.DirEntry
	// early is set if it may be from before the folder was listed. Unless it has lasted, it may never have had the copy's path.
	early bool
}

// ledger is what a clone knows of its folders.
type ledger struct {
	mu       sync.Mutex
	met      []*folder             // A parent comes before its children.
	copies   map[ident.Ino]*folder // Its keys are the copies' inodes.
	named    map[copyName]*folder
	arrivals map[ident.Ino][]arrival
	seen     map[ident.Ino]sighting
	// made has the folders that are known to have been made since the walk began.
	made map[ident.Ino]bool
	// metOlder says that this round has met a folder that may have been in the source all along.
	metOlder bool
	// census, unless nil, has every folder that was in the source when some earlier round began.
	census map[ident.Ino]bool
	// walked is set once the first walk is over.
	walked bool
	// unsettled says that the present round is not enough.
	unsettled atomic.Bool
	// round counts the rounds that have begun.
	round int
	// Once onlyOwed is set, the clone has all that it must, apart from what is in owed. missed says that this round has missed one of those.
	owed             map[ident.Ino]bool
	onlyOwed, missed bool
	// condemned is the mark that the top had at the start. Its job was over by then.
	condemned treejob.Ref
}

func (l *ledger) addFolder(f *folder, in ident.Ino) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.copies == nil {
		l.copies, l.arrivals, l.made = map[ident.Ino]*folder{}, map[ident.Ino][]arrival{}, map[ident.Ino]bool{}
		l.named, l.seen, l.owed = map[copyName]*folder{}, map[ident.Ino]sighting{}, map[ident.Ino]bool{}
	}
	if f.parent, f.since, f.has = l.copies[in], f.from.DataVersion, map[uint64]ident.Ino{}; l.walked {
		f.since, f.fromBirth = f.from.Ino.Born(), true
	}
	l.met, l.copies[f.made.Ino], l.named[copyName{in, f.name}] = append(l.met, f), f, f
}

// child returns the folder whose copy has a name, or nil.
func (l *ledger) child(in ident.Ino, name string) *folder {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.named[copyName{in, name}]
}

func (l *ledger) noteDropped(in ident.Ino, name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if f := l.named[copyName{in, name}]; f != nil {
		f.dropped = true
		delete(l.named, copyName{in, name})
	}
	if f := l.copies[in]; f != nil {
		delete(f.has, nameHash(name))
	}
}

// wasSeenAs reports whether an inode has been in its present state since before it had the name that is being copied, and
// otherwise remembers that state. What a round learns has happened since the round before it began.
func (l *ledger) wasSeenAs(ino ident.Ino, now state, inPlace bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	first, seen := l.seen[ino]
	if seen = seen && first.state == now; !seen && l.seen != nil {
		l.seen[ino] = sighting{now, l.round}
	}
	return seen && (inPlace || l.round >= first.round+2)
}

// beginsRound reports whether all folders must be asked again. No visit may be running.
func (l *ledger) beginsRound(lastIsOver bool) bool {
	switch {
	case l.unsettled.Swap(false):
		l.onlyOwed = false
	case lastIsOver && l.metOlder:
		if l.onlyOwed = false; l.census == nil {
			l.takeCensus()
		}
	case lastIsOver && l.missed:
		for ino := range l.arrivals { // Its copy may be in a new folder, whose drop unsettles nothing.
			l.owed[ino] = l.owed[ino] || !l.onlyOwed
		}
		l.onlyOwed = true
	default:
		return false
	}
	l.round, l.missed, l.metOlder = l.round+1, false, false
	return true
}

func (l *ledger) takeCensus() {
	l.census = map[ident.Ino]bool{}
	for _, f := range l.met {
		l.census[f.from.Ino] = true
	}
}

// isNewcomer reports whether a folder is known to have been outside the source, or not yet made, since the walk began.
func (l *ledger) isNewcomer(folder ident.Ino) bool {
	return l.made[folder] || l.census != nil && !l.census[folder]
}

func (l *ledger) noteCopied(from ident.Ino, copied state, in ident.Ino, name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if f := l.copies[in]; f != nil {
		f.has[nameHash(name)], f.copied = from, f.copied+copied
	}
}

func (l *ledger) noteArrived(in *folder, entries []fsop.DirEntry, made []ident.Ino, early bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, entry := range entries {
		entry.Inode = nil
		if a := (arrival{in, entry, early}); !fsop.IsPrivateName(entry.Name) && !slices.Contains(l.arrivals[entry.Ino], a) {
			l.arrivals[entry.Ino] = append(l.arrivals[entry.Ino], a)
		}
	}
	for _, ino := range made {
		l.made[ino] = l.made[ino] || !in.fromBirth || l.made[in.from.Ino] // Otherwise the answer reaches back before the walk.
	}
}

// miss gives up the known arrivals of an inode that has moved on. A folder must be among those met, since others may be in it.
func (l *ledger) miss(entry fsop.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if delete(l.arrivals, entry.Ino); entry.Type != syscall.S_IFDIR && (!l.onlyOwed || l.owed[entry.Ino]) {
		l.owed[entry.Ino], l.missed = true, true
	}
}

// forget gives up an inode that has no place. If it lives, it may arrive again. If it is a folder, others may have passed through it.
func (l *ledger) forget(at arrival, inode *fsop.Attr) {
	if inode.Nlink > 0 {
		l.miss(at.Entry)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch delete(l.arrivals, inode.Ino); {
	case !inode.IsDir():
	case inode.Nlink > 0 && !l.isNewcomer(inode.Ino):
		l.unsettled.Store(true)
	default:
		l.met = append(l.met, &folder{path: at.in.path, from: *inode, parent: at.in, since: inode.Ino.Born(), fromBirth: true, dropped: true})
	}
}

// passOver gives up some arrivals of a file with hard links, which the clone does not need.
func (l *ledger) passOver(gone []arrival) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, at := range gone {
		l.arrivals[at.Ino] = slices.DeleteFunc(l.arrivals[at.Ino], func(other arrival) bool { return other == at })
		if len(l.arrivals[at.Ino]) == 0 {
			delete(l.arrivals, at.Ino)
		}
	}
}

func (l *ledger) copiedAs(in *folder, name string) ident.Ino {
	l.mu.Lock()
	defer l.mu.Unlock()
	return in.has[nameHash(name)]
}

// lacking returns the arrivals of each inode that the clone has under no name. For a file with hard links one name does not
// stand for another, so it returns each arrival that the clone lacks. No visit may be running.
func (l *ledger) lacking(hasLinks func(ident.Ino) bool) (all [][]arrival) {
	left := maps.Clone(l.arrivals)
	for ino, arrivals := range l.arrivals {
		if !hasLinks(ino) {
			continue
		}
		delete(left, ino)
		unplaced := slices.DeleteFunc(slices.Clone(arrivals), func(at arrival) bool { return at.in.has[nameHash(at.Name)] == ino })
		if len(unplaced) > 0 {
			all = append(all, unplaced)
		}
	}
	for _, f := range l.met {
		if len(left) > 0 && f.isKept() {
			for _, ino := range f.has {
				delete(left, ino)
			}
		}
	}
	return slices.AppendSeq(all, maps.Values(left))
}

// noteDrops unsettles the round if a dropped copy had more than is known to have arrived in it. No visit may be running.
func (l *ledger) noteDrops() {
	for _, f := range l.met {
		if len(f.has) > 0 && !f.isKept() {
			if clear(f.has); !f.fromBirth {
				l.unsettled.Store(true)
			}
		}
	}
}
