package mount

import (
	"context"
	"maps"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/fsclient"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/mount/thread"
	"github.com/shoal-fs/shoal/internal/rule"
)

// RuleDropNames is what makes a look-up on one mount see another's change.
var RuleDropNames = rule.Declare("a revocation drops the kernel's names")

const (
	// Two mounts that each change a name that the other has cached, in one directory, wait for one timeout. With the
	// lateness and the slack, that and a takeover stay within four seconds.
	nameTimeout = 500 * time.Millisecond
	// searchTimeout is for the absent names of a search path, of which each start of a program tries thousands. It needs
	// twice as long without a change to the directory or a takeover.
	searchTimeout = 1500 * time.Millisecond

	// settledAfter is how long a present name in a hot directory goes without timeouts.
	settledAfter = 200 * time.Millisecond

	rememberRetryFor = 10 * time.Minute
	namesAtOnce      = 32
)

// nameCache is what the kernel may hold of a directory's names, present or absent.
type nameCache struct {
	names    map[fsop.Cookie]cachedName
	namesHot clock.Instant // until it, there are no timeouts
	changes  int           // under way from this mount, whose kernel holds the directory's lock meanwhile
	// clearingFor has, for each caller whose change was bounced, what is closed once the kernel has no absent name here.
	clearingFor map[thread.ID]chan struct{}
}

type cachedName struct {
	name      string
	ino       ident.Ino // zero if absent
	expiry    clock.Instant
	byListing bool      // held under the directory's listing, not a lease of its own
	endedFor  thread.ID // was since given no timeout, so the kernel has none by this thread's next request
	isDir     bool
	serial    uint64          // tells this grant from a later one, which need not have a later expiry
	pending   pendingTimeouts // none for an absent name, which the kernel looks up under the directory's lock
}

var nameGrants atomic.Uint64

// replyToLookup is where tests hold a reply back.
var replyToLookup = (*request).ReplyCached

func (fs *fileSystem) lookup(r *request, dir *node) error {
	_, rest := fusedev.Parse[fuse.InHeader](r)
	name, _ := fusedev.CutName(rest)
	if len(name) > fsop.MaxName {
		return unix.ENAMETOOLONG
	}
	began := leaseClock.Now()
	_, trail := fs.takeTrail(r.Thread())
	at := place{dir, name}
	found, err := fs.client.Lookup(r.Context(), dir.ino, name)
	if err != nil {
		return err
	}
	before := trail.before(at)
	var (
		out   fuse.EntryOut // with no node, says that the name is absent
		child *node
		inode fsop.Inode
		lease fsclient.Lease
		age   time.Duration
	)
	if found.Ino != 0 {
		if inode, lease, err = fs.inodeOf(r.Context(), &found); err != nil {
			return err
		}
		held, err := fs.mayBeHeld(r, began, before, &found, at)
		if err != nil {
			return err
		}
		if held && !inode.IsDir() {
			fs.leaveTrail(r.Thread(), before, sighting{found.Ino, at})
			r.Reply(fusedev.Bytes(&fuse.EntryOut{NodeId: uint64(idOf(found.Ino) | standIn), Attr: kernelAttr(&inode.Attr)}))
			return nil
		}
		var lasting bool
		if held {
			child = fs.referenceTwin(&inode.Attr, at)
		}
		if child == nil {
			child, lasting = fs.reference(r.Thread(), &inode.Attr, at)
		}
		if !lasting {
			found.Lease, lease = fsclient.Lease{}, fsclient.Lease{}
		}
		lease = fs.showInLookup(child, &inode, lease)
		if child.isDir {
			child.awaitCleared(r.Thread())
			age, _ = fs.ageOfDir(at)
			fs.noteRecent(child)
		}
		out.NodeId, out.Attr = uint64(child.id), kernelAttr(&inode.Attr)
	}
	fs.leaveTrail(r.Thread(), before, sighting{found.Ino, at})
	var pending *pendingTimeout
	replyToLookup(r, fusedev.Bytes(&out), func(deadline clock.Instant) bool {
		var timeout time.Duration
		timeout, pending = fs.grantName(dir, name, &found, age, r.Thread(), deadline)
		out.SetEntryTimeout(timeout)
		if child != nil {
			out.SetAttrTimeout(child.grantAttr(lease, deadline))
			fs.noteShown(r.Thread(), child, at, deadline, out.EntryTimeout())
		}
		return out.EntryTimeout() > 0 || out.AttrTimeout() > 0
	})
	if pending != nil {
		pending.noteWritten()
	}
	return nil
}

// inodeOf returns attributes for a LOOKUP reply. Unleased ones get no timeout there, so stat will not see them.
func (fs *fileSystem) inodeOf(ctx context.Context, found *fsclient.Found) (fsop.Inode, fsclient.Lease, error) {
	if found.Inode != nil {
		return *found.Inode, found.InodeLease, nil
	}
	for _, n := range fs.nodesOf(found.Ino) {
		if attr, hot := fs.hotDir(n); hot {
			attr, err := fs.withFreshAccess(ctx, attr)
			return fsop.Inode{Attr: attr}, fsclient.Lease{}, err
		}
	}
	return fs.client.Stat(ctx, found.Ino)
}

// grantName returns the timeout for a reply to the caller's look-up, and records it. age is how long the name has stood
// for this directory, if it stands for one.
func (fs *fileSystem) grantName(dir *node, name string, found *fsclient.Found, age time.Duration, caller thread.ID, deadline clock.Instant) (time.Duration, *pendingTimeout) {
	cookie := fsop.CookieOf(name)
	dir.mu.Lock()
	defer dir.mu.Unlock()
	cached, known := dir.names[cookie]
	cached.pending = cached.pending.withoutStarted(caller)
	limit := nameTimeout
	if found.Ino == 0 && found.Lease.Key.Kind == fsop.KindListing {
		quiet := deadline.Sub(max(dir.namesHot.Add(-hotFor), clock.Instant(fs.termEnded.Load())))
		limit = min(max(quiet/2, nameTimeout), searchTimeout)
	}
	timeout := timeoutUnder(found.Lease, deadline, limit)
	if deadline < dir.namesHot {
		// Every path through a subdirectory would pay for its parent's heat, and one that has stayed put seldom moves.
		// A file that is there is judged by how long the directory has been quiet, so that a burst finds little to drop.
		if found.Ino != 0 && found.Type != unix.S_IFDIR {
			age = leaseClock.Now().Sub(dir.namesHot.Add(-hotFor))
		}
		if timeout = min(timeout, age/2); age < settledAfter || found.Lease.Key.Kind != fsop.KindName {
			timeout = 0
		}
	}
	if timeout == 0 || dir.changes > 0 || known && cached.name != name {
		if cached.name == name && len(cached.pending) == 0 {
			cached.endedFor = caller
			dir.names[cookie] = cached
		}
		return 0, nil
	}
	var pending *pendingTimeout
	if found.Ino != 0 {
		pending = newPendingTimeout(caller, deadline)
		cached.pending = append(cached.pending, pending)
	}
	if dir.names == nil {
		dir.names = map[fsop.Cookie]cachedName{}
		fs.markBusy(dir)
	}
	dir.names[cookie] = cachedName{
		name: name, ino: found.Ino, byListing: found.Lease.Key.Kind == fsop.KindListing,
		expiry: max(cached.expiry, deadline.Add(timeout+timeoutSlack)),
		isDir:  found.Type == unix.S_IFDIR, serial: nameGrants.Add(1), pending: cached.pending,
	}
	return timeout, pending
}

// forgetExpiredNames needs n.mu.
func (n *node) forgetExpiredNames(now clock.Instant) {
	maps.DeleteFunc(n.names, func(_ fsop.Cookie, cached cachedName) bool { return cached.expiry <= now })
	if len(n.names) == 0 {
		n.names = nil
	}
}

// namesUnder makes the directory hot, and returns the names that the kernel may hold under a revoked key.
func (n *node) namesUnder(key fsop.Key) (names []cachedName) {
	n.mu.Lock()
	defer n.mu.Unlock()
	now := leaseClock.Now()
	n.namesHot = now.Add(hotFor)
	if key.Kind == fsop.KindName {
		if cached := n.names[key.Name]; cached.expiry > now {
			names = append(names, cached)
		}
		return names
	}
	for _, cached := range n.names {
		if cached.byListing && cached.expiry > now {
			names = append(names, cached)
		}
	}
	return names
}

// dropNames returns once the kernel has dropped the names, or they have expired. Waiting only for the former would
// deadlock two mounts that change one directory.
func (fs *fileSystem) dropNames(dir *node, key fsop.Key, names []cachedName) {
	if !RuleDropNames.Kept() {
		return
	}
	var last clock.Instant
	for _, cached := range names {
		last = max(last, cached.expiry)
	}
	ctx, done := context.WithTimeout(context.Background(), last.Sub(leaseClock.Now()))
	defer done()
	dealtWith := make([]bool, len(names)) // under dir.mu
	fs.background.Go(func() {
		var group errgroup.Group
		group.SetLimit(namesAtOnce)
		for i, cached := range names {
			group.Go(func() error {
				alone := key.Kind == fsop.KindListing && fs.leaseAlone(ctx, dir, cached)
				if !alone {
					if err := fs.dropName(ctx, dir, cached); err != nil {
						return err
					}
				}
				dir.mu.Lock()
				defer dir.mu.Unlock()
				dealtWith[i] = true
				dir.wake()
				return nil
			})
		}
		if err := group.Wait(); err != nil && ctx.Err() == nil {
			fs.log.Warn("the kernel did not drop a name, so a change waits for its timeout", "directory", dir.ino, "error", err)
		}
	})
	// Another call may drop a name first, while this one's drop waits for a lock that is taken just afterwards.
	next := 0
	dir.mu.Lock()
	defer dir.mu.Unlock()
	dir.awaitFor(ctx, last.Sub(leaseClock.Now()), func() bool {
		for next < len(names) && (dealtWith[next] || dir.names[fsop.CookieOf(names[next].name)].expiry == 0) {
			next++
		}
		return next == len(names)
	})
}

func (fs *fileSystem) dropName(ctx context.Context, dir *node, cached cachedName) error {
	if cached.isDir { // the kernel never uses a file's entry again
		cached.pending.await(0)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err := fs.conn.DropName(dir.id, cached.name); err == nil {
		fs.nameDropped(place{dir, cached.name}, cached.ino)
	} else if !fusedev.Gone(err) {
		return err
	}
	dir.mu.Lock()
	defer dir.mu.Unlock()
	if cookie := fsop.CookieOf(cached.name); dir.names[cookie].serial == cached.serial {
		delete(dir.names, cookie)
	}
	return nil
}

// leaseAlone tries to move a name from under a revoked listing to a lease of its own. Most such names are not the one
// that changes, and dropping a present name is not harmless: it detaches mounts below it, and getcwd fails there until
// the next look-up. An absent name is simply dropped, unless this mount holds the directory's lock.
func (fs *fileSystem) leaseAlone(ctx context.Context, dir *node, cached cachedName) bool {
	dir.mu.Lock()
	locked := dir.changes > 0
	dir.mu.Unlock()
	if cached.ino == 0 && !locked {
		return false
	}
	found, err := fs.client.LookupUnlessChanging(ctx, dir.ino, cached.name)
	if err != nil || found.Ino != cached.ino || found.Lease.Key.Kind != fsop.KindName {
		return false
	}
	dir.mu.Lock()
	defer dir.mu.Unlock()
	if found.Lease.Until() < cached.expiry {
		return false
	}
	if now, ok := dir.names[found.Lease.Key.Name]; ok && now.serial == cached.serial {
		now.byListing = false
		dir.names[found.Lease.Key.Name] = now
	}
	return true
}
