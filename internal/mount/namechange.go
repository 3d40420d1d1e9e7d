package mount

import (
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/mount/thread"
)

// changeNames makes a change to names. A mount cannot drop a name under its own kernel's lock on the directory, so a
// change to a cached name would wait for the timeout. It is bounced with ESTALE instead: the kernel then looks the name
// up again, gets no timeout because the directory is hot by now, and repeats the change unseen.
// So is a change beside absent names, which others may be about to create: each would wait for the other's lock.
func (fs *fileSystem) changeNames(r *request, mayBounce bool, change func() error, places ...place) error {
	cached := false
	for _, p := range places {
		cached = p.dir.beginChange(p.name, r.Thread()) || cached
		defer p.dir.endChange()
	}
	key := fsop.NameKey(places[0].dir.ino, places[0].name)
	fs.mu.Lock()
	ended := fs.changingHere(places)
	defer ended()
	last, retried := fs.retries[r.Thread()]
	// The repeated call may have found another directory at the same path, so only the names are compared.
	bounces := cached && mayBounce && r.Thread() != 0 && leaseClock.Now() >= fs.repeatsUntil &&
		(!retried || last.bounced.Name != key.Name && last.bounced != fsop.Key{})
	if bounces {
		fs.retries[r.Thread()] = retry{bounced: key, at: leaseClock.Now()}
	} else {
		delete(fs.retries, r.Thread())
	}
	fs.mu.Unlock()
	if bounces {
		for _, p := range places {
			p.dir.pendingFor(p.name).await(r.Thread()) // or the repeated look-up could not end them
			fs.clearAbsent(p.dir, r.Thread())
		}
		return unix.ESTALE
	}
	return change()
}

func (n *node) pendingFor(name string) pendingTimeouts {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.names[fsop.CookieOf(name)].pending
}

// absentNames returns those that the kernel may hold. It needs n.mu.
func (n *node) absentNames() (names []cachedName) {
	now := leaseClock.Now()
	for _, cached := range n.names {
		if cached.ino == 0 && cached.expiry > now {
			names = append(names, cached)
		}
	}
	return names
}

// clearAbsent drops a directory's absent names as soon as the caller, who is being bounced, lets go of its lock. The
// repeated call looks the directory up, or checks its permissions, before it takes the lock again, and waits there.
func (fs *fileSystem) clearAbsent(dir *node, caller thread.ID) {
	dir.mu.Lock()
	names, cleared := dir.absentNames(), make(chan struct{})
	if len(names) == 0 || dir.clearingFor[caller] != nil {
		dir.mu.Unlock()
		return
	}
	if dir.clearingFor == nil {
		dir.clearingFor = map[thread.ID]chan struct{}{}
	}
	dir.clearingFor[caller] = cleared
	dir.mu.Unlock()
	fs.dropAttr(dir)
	fs.background.Go(func() {
		fs.dropNames(dir, fsop.Key{}, names)
		dir.mu.Lock()
		defer dir.mu.Unlock()
		delete(dir.clearingFor, caller)
		close(cleared)
	})
}

// awaitCleared waits no longer than the names last, even if the caller has the lock after all.
func (n *node) awaitCleared(caller thread.ID) {
	n.mu.Lock()
	cleared := n.clearingFor[caller]
	delete(n.clearingFor, caller)
	n.mu.Unlock()
	if cleared != nil {
		<-cleared
	}
}

// mayBeRepeated reports whether the caller may have had the one ESTALE that the kernel hides.
func (fs *fileSystem) mayBeRepeated(r *request) bool {
	fs.mu.RLock()
	defer fs.mu.RUnlock()
	return fs.mayRepeat(r.Thread())
}

// mayRepeat needs fs.mu.
func (fs *fileSystem) mayRepeat(caller thread.ID) bool {
	_, retried := fs.retries[caller]
	return retried || leaseClock.Now() < fs.repeatsUntil
}

// noteBounce records an ESTALE that a change answers by itself.
func (fs *fileSystem) noteBounce(r *request, at place) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if r.Thread() != 0 {
		fs.retries[r.Thread()] = retry{bounced: fsop.NameKey(at.dir.ino, at.name), at: leaseClock.Now()}
	}
}

// beginChange reports whether the kernel may still hold the name, or any absent one.
func (n *node) beginChange(name string, caller thread.ID) bool {
	cookie := fsop.CookieOf(name)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.changes++
	cached := n.names[cookie]
	if caller != 0 && cached.endedFor == caller && cached.name == name {
		delete(n.names, cookie)
		n.wake()
	}
	return n.names[cookie].expiry > leaseClock.Now() || len(n.absentNames()) > 0
}

func (n *node) endChange() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.changes--
	n.namesHot = leaseClock.Now().Add(hotFor)
}
