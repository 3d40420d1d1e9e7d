package trees

import (
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
)

// folder is one of the source, with its copy. Its mutable fields belong to whoever asks for its arrivals.
type folder struct {
	path       string
	from, made fsop.Attr
	in         ident.Ino // It is the folder of the source in which it was met.
	name       string    // It is that of the copy in the parent's.
	parent     *folder   // It is nil for the top.
	since      ident.Pos // All that had arrived by this version is known.
	// fromBirth is set if it was made after the walk began, and all that has ever arrived in it is known.
	fromBirth bool
	// left says that it is no longer in the source, and dropped that the copy has been removed.
	left, dropped bool
	// has gives the inode of the source that was copied for each name, by nameHash. ledger.mu guards it.
	has map[uint64]ident.Ino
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
}

// ledger is what a clone knows of its folders.
type ledger struct {
	mu       sync.Mutex
	met      []*folder             // A parent comes before its children.
	copies   map[ident.Ino]*folder // Its keys are the copies' inodes.
	arrivals map[ident.Ino][]arrival
	// made has the folders that are known to have been made since the walk began.
	made map[ident.Ino]bool
	// walked is set once the first walk is over.
	walked bool
	// unsettled says that the present round is not enough.
	unsettled atomic.Bool
	// condemned is the mark that the top had at the start. Its job was over by then.
	condemned treejob.Ref
}

func (l *ledger) addFolder(f *folder, in ident.Ino) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.copies == nil {
		l.copies, l.arrivals, l.made = map[ident.Ino]*folder{}, map[ident.Ino][]arrival{}, map[ident.Ino]bool{}
	}
	if f.parent, f.since, f.has = l.copies[in], f.from.DataVersion, map[uint64]ident.Ino{}; l.walked {
		f.since, f.fromBirth = f.from.Ino.Born(), true
	}
	l.met, l.copies[f.made.Ino] = append(l.met, f), f
}

func (l *ledger) noteCopied(from ident.Ino, in ident.Ino, name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if f := l.copies[in]; f != nil {
		f.has[nameHash(name)] = from
	}
}

func (l *ledger) noteArrived(in *folder, entries []fsop.DirEntry, made []ident.Ino) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, entry := range entries {
		entry.Inode = nil
		if a := (arrival{in, entry}); !fsop.IsPrivateName(entry.Name) && !slices.Contains(l.arrivals[entry.Ino], a) {
			l.arrivals[entry.Ino] = append(l.arrivals[entry.Ino], a)
		}
	}
	for _, ino := range made {
		l.made[ino] = true
	}
}

// forget gives up an inode that has no place. If it lives, it may arrive again. If it was a folder, others may have passed through it.
func (l *ledger) forget(at arrival, inode *fsop.Attr) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if delete(l.arrivals, inode.Ino); inode.Nlink > 0 {
		l.unsettled.Store(true)
	} else if inode.IsDir() {
		l.met = append(l.met, &folder{path: at.in.path, from: *inode, parent: at.in, since: inode.Ino.Born(), fromBirth: true, dropped: true})
	}
}

func (l *ledger) copiedAs(in *folder, name string) ident.Ino {
	l.mu.Lock()
	defer l.mu.Unlock()
	return in.has[nameHash(name)]
}

// lacking returns the arrivals of each inode that the clone has under no name. No visit may be running.
func (l *ledger) lacking() [][]arrival {
	left := maps.Clone(l.arrivals)
	for _, f := range l.met {
		if len(left) > 0 && f.isKept() {
			for _, ino := range f.has {
				delete(left, ino)
			}
		}
	}
	return slices.Collect(maps.Values(left))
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
