package mount

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// With --save-on-close a write is answered once its bytes are in memory that the keeper holds. That takes a write lease which
// any other client's look at the file recalls, and the lease is given up only once all is saved. This mount's own calls wait
// for the writes instead. The owner makes them in the order of their numbers, so the file always holds a prefix of them.

const (
	// mostUnsaved bounds the unsaved bytes of all files. Past it, a write waits for its commit as usual.
	mostUnsaved = 64 << 20

	// These bound the writes that wait for their commits before a lease is asked for.
	leastWaited, mostWaited = 2, 1024
	// A write of streamedWrite bytes is seldom a file's last, and takes longer than a lease.
	streamedWrite = 128 << 10
	// A lease has paid for itself and for its recall if it has covered so many writes.
	worthALease = 16
)

// saver keeps and sends the unsaved writes of a mount. What it knows of one file is that node's unsaved, under n.mu.
type saver struct {
	layer  *openFiles
	limit  int64        // It is zero unless the mount has the option. A predecessor's writes are saved all the same.
	bytes  atomic.Int64 // Each run also counts for a page.
	files  atomic.Int64 // This many have a record.
	places runPlaces
	pace   outflow
	// coming counts the bytes of the writes that have no answer yet, which share the link with the unsaved ones.
	coming atomic.Int64
}

func (s *saver) enable(opts *Options) {
	if opts.SaveOnClose {
		s.limit = min(cmp.Or(opts.WriteBytes/2, mostUnsaved), mostUnsaved)
	}
}

// prepare is for a write that has the inode's lock. It reports whether the write may be answered before it is saved, and
// gets the lease for that when it is time.
func (s *saver) prepare(r *request, h *handle, flags uint32, length int) (bool, error) {
	if s.limit == 0 || flags&unix.O_DSYNC != 0 || r.Replayed() {
		return false, nil
	}
	n, u := h.node, &h.node.unsaved
	n.mu.Lock()
	defer n.mu.Unlock()
	if u.lease != nil && u.lease != n.writeLease {
		if u.lease, u.mustWait = nil, min(2*max(u.mustWait, leastWaited), mostWaited); u.taken >= worthALease {
			u.mustWait = 0
		}
	}
	if u.Short || h.lostWrite() != nil || len(n.storing) > 0 || s.layer.stopping.Load() {
		return false, nil
	} else if n.writeLease != nil {
		return u.lease != nil, nil
	}
	if u.waited++; u.waited <= max(u.mustWait, leastWaited) && (u.mustWait > 0 || length < streamedWrite) {
		return false, nil
	}
	n.askedAt = leaseClock.Now()
	n.mu.Unlock()
	lease, err := h.LeaseUnsaved(r.Context(), userOf(r))
	if n.mu.Lock(); err != nil {
		return false, err
	}
	u.lease, u.taken, u.waited = lease, 0, 0
	if s.layer.takeWriteLease(n, lease); !lease.AllowsUnsaved() {
		s.layer.endWriteLease(n, lease)
		return false, nil
	}
	if n.noteAttr(new(lease.AttrAtGrant())); u.record == nil {
		s.layer.referenceAgain(n.id)
		s.files.Add(1)
		u.unsavedRecord = unsavedRecord{Node: n.id}
		u.record = unsavedRecords.Add(s.layer.state.ledger, u.unsavedRecord)
	}
	u.SavedAt = lease.AttrAtGrant().DataVersion
	return true, nil
}

// isAlone reports whether nothing but unsaved writes can be changing the file's bytes, apart from so many changes. It needs n.mu.
func (n *node) isAlone(changes int) bool {
	lease := n.unsaved.lease
	leased := lease != nil && lease == n.writeLease && lease.AllowsUnsaved() && !lease.Recalled() && lasts(lease.Until()) && n.ending == 0
	return leased && n.changing == changes && len(n.storing) == 0 && !n.unsaved.Short
}

// inodeForSeek returns an inode whose size is right, if that needs neither the owner nor a wait for unsaved writes. Its times may be old.
func (n *node) inodeForSeek() (_ fsop.Inode, known bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	inode := fsop.Inode{Attr: n.inode.Attr}
	inode.Size = n.size.Newest()
	return inode, n.isAlone(0) && !n.size.MayBeLess() && !n.size.MayBeMore()
}

// mayTake reports whether a write could be answered now. One that might clear a set-id bit is not. It needs n.mu.
func (s *saver) mayTake(h *handle) bool {
	n := h.node
	plain := n.inode.Mode&(unix.S_ISUID|unix.S_ISGID) == 0
	return n.isAlone(1) && plain && h.lostWrite() == nil && !h.Fenced() && s.bytes.Load() < s.limit
}

// begin counts a write until it is taken, saved or refused.
func (s *saver) begin(length int) (end func(saved bool)) {
	if s.limit == 0 {
		return func(bool) {}
	}
	bytes, began := int64(length)+int64(pageSize), leaseClock.Now()
	s.coming.Add(bytes)
	return func(saved bool) {
		if s.coming.Add(-bytes); saved {
			s.pace.note(bytes, began, leaseClock.Now())
		}
	}
}

// keepsPace reports whether all that is unsaved or coming will soon be saved.
func (s *saver) keepsPace() bool {
	return s.bytes.Load()+s.coming.Load() <= max(s.pace.bound(leaseClock.Now()), surelyPromised()) || !RuleKeepPace.Kept()
}

// surelyPromised lets a test count on unsaved writes, however slow its machine is.
var surelyPromised = func() int64 { return 0 }

// take keeps a write for which prepare has said yes, and starts to save it. If it reports false, the write must be made as usual.
func (s *saver) take(r *request, h *handle, w *writeCall, data []byte, offset uint64) (_ fsop.Attr, taken bool, _ error) {
	n, u, state := h.node, &h.node.unsaved, s.layer.state
	n.mu.Lock()
	defer n.mu.Unlock()
	paced := s.keepsPace()
	for ; s.mayTake(h) && (u.isFull() || len(u.runs) > 0 && !paced); paced = s.keepsPace() {
		if err := n.await(r.Context()); err != nil {
			return fsop.Attr{}, false, err
		}
	}
	if w.appends { // The lease keeps the size still.
		offset = n.size.Newest()
	}
	length := uint64(len(data))
	if !s.mayTake(h) || !paced || w.onlyAtEnd && offset != n.size.Newest() || offset+length > fsop.MaxFileSize {
		return fsop.Attr{}, false, nil
	}
	if r.Unique < u.newest { // The owner would take it for a repeat. Only an asynchronous request can be overtaken.
		return fsop.Attr{}, false, nil
	}
	u.newest = r.Unique
	into := u.tail(r, offset, length)
	if into == nil {
		into = &run{fresh: true, runRecord: runRecord{Node: n.id, Serial: s.places.take(state), Number: r.Unique, Offset: offset, UID: r.Uid, GID: r.Gid}}
	}
	if _, err := state.kept.WriteAt(data, into.place()+int64(into.length())); err != nil {
		return fsop.Attr{}, false, nil //nolint:nilerr // A write that waits needs no such memory.
	}
	if into.Extent = uint64(tagOf(r)) + into.length() + length; into.record == nil {
		into.record = runRecords.Add(state.ledger, into.runRecord)
		s.add(n, into)
	} else {
		into.record.Update(func(saved *runRecord) { saved.Extent = into.Extent })
	}
	u.taken, u.ShortAt = u.taken+1, 0
	s.noteWrite(n, into, length)
	s.sendDue(n)
	return n.inode.Attr, true, nil
}

// add needs n.mu.
func (s *saver) add(n *node, added *run) {
	n.unsaved.runs = append(n.unsaved.runs, added)
	n.unsaved.any.Store(true)
	s.bytes.Add(int64(pageSize))
}

// noteWrite takes in the last bytes of the last run. It needs n.mu.
func (s *saver) noteWrite(n *node, last *run, length uint64) {
	u := &n.unsaved
	u.Last, u.bytes, u.reach = last.last(), u.bytes+length, max(u.reach, last.end())
	u.VersionsAfter = u.Last
	u.save()
	s.bytes.Add(int64(length))
}

// sendDue needs n.mu.
func (s *saver) sendDue(n *node) {
	u, lease := &n.unsaved, n.writeLease
	for due := u.next(); due != nil; due = u.next() {
		write := fsclient.Numbered{Offset: due.Offset, Number: due.Number, Fresh: due.fresh, User: fsop.User{UID: due.UID, GID: due.GID, Checked: true}}
		var behind <-chan struct{}
		if u.sending > 0 {
			write.After, behind = u.runs[u.sending-1].Number, u.runs[u.sending-1].sent
		}
		sent := make(chan struct{})
		due.sealed, due.sent, write.Sent = true, sent, sync.OnceFunc(func() { close(sent) })
		u.sending++
		s.layer.background.Go(func() { s.send(n, lease, due, write, behind) })
	}
}

var runBuffers = sync.Pool{New: func() any { return new([fusedev.MaxIO]byte) }}

// beforeSaving lets a test hold a run back.
var beforeSaving = func(*openFiles) {}

// send saves a run, which leaves behind the one before it: on a full link the owner would not wait for that. If the mount stops first, the run stays as it is.
func (s *saver) send(n *node, lease *fsclient.WriteLease, sent *run, write fsclient.Numbered, behind <-chan struct{}) {
	buffer, _ := runBuffers.Get().(*[fusedev.MaxIO]byte)
	defer runBuffers.Put(buffer)
	u, ctx, data := &n.unsaved, s.layer.ctx, buffer[:sent.length()]
	s.layer.state.readKept(data, sent.place())
	began := leaseClock.Now()
	if beforeSaving(s.layer); behind != nil {
		<-behind
	}
	attr, err := lease.WriteNumbered(ctx, write, data)

	n.mu.Lock()
	defer n.mu.Unlock()
	u.outOfTurn = u.outOfTurn || errors.Is(err, fsop.OutOfTurn)
	for u.runs[0] != sent && n.await(ctx) == nil {
		continue
	}
	if errors.Is(err, fsop.OutOfTurn) && !u.Short {
		n.mu.Unlock()
		attr, err = lease.WriteNumbered(ctx, write, data)
		n.mu.Lock()
	}
	shortAt := u.SavedAt
	// An evicted mount cannot ask. If the version is later after all, the owner has marked the file before it says so.
	if err != nil && !u.Short && (shortAt == 0 || !lease.Superseded() && !errors.Is(err, unix.EACCES)) {
		n.mu.Unlock()
		shortAt, _ = s.layer.client.SavedVersion(ctx, n.ino) // It is zero if that cannot be learnt.
		n.mu.Lock()
	}
	if ctx.Err() != nil {
		return
	}
	if err == nil {
		n.noteAttr(&attr)
		u.noteSaved(attr.DataVersion)
		s.pace.note(int64(sent.length()+pageSize), began, leaseClock.Now())
	} else if !u.Short {
		s.lose(n, sent, shortAt, err)
	}
	s.dropFirst(n)
	if u.sending--; u.sending == 0 {
		for u.outOfTurn = false; u.Short && len(u.runs) > 0; {
			s.dropFirst(n)
		}
	}
	if !u.Short {
		s.sendDue(n)
	}
	s.tidy(n)
}

// lose takes in that a run is refused. The later ones are then never made. It needs n.mu.
func (s *saver) lose(n *node, refused *run, shortAt ident.Pos, err error) {
	s.layer.log.Error("writes that had returned are lost, so the file's writers get an error", "inode", n.ino, "offset", refused.Offset, "error", err)
	errno, _ := errors.AsType[syscall.Errno](err)
	if errno != unix.EDQUOT && errno != unix.ENOSPC {
		errno = unix.EIO
	}
	n.lost++
	n.saveStores()
	n.unsaved.Failure, n.unsaved.ShortAt = errno, shortAt
	n.unsaved.save()
	n.unsaved.Short = true
	n.unsaved.save()
}

// dropFirst needs n.mu.
func (s *saver) dropFirst(n *node) {
	u := &n.unsaved
	first := u.runs[0]
	first.record.Delete()
	s.places.leave(s.layer.state, first.Serial)
	u.runs, u.bytes = slices.Delete(u.runs, 0, 1), u.bytes-first.length()
	s.bytes.Add(-int64(first.length() + pageSize))
	if len(u.runs) == 0 {
		if u.reach = 0; u.Short { // The size has counted the lost writes, so it must be learnt again.
			n.sizeLease = nil
			n.size.Relearn()
		}
		u.any.Store(false)
	}
	n.wake()
}

// noteChange follows a change of the file's bytes that was made as usual, and so by a handle that has lost nothing. It needs n.mu.
func (s *saver) noteChange(n *node) {
	if u := &n.unsaved; u.Short && len(u.runs) == 0 {
		u.Short = false
		u.save()
		s.tidy(n)
	}
}

// checkWhole comes before a file gets a new name. It returns once its writes are durable, or fails if it is short of one.
func (s *saver) checkWhole(ctx context.Context, n *node) error {
	if err := n.awaitSaved(ctx); err != nil {
		return err
	}
	u := &n.unsaved
	n.mu.Lock()
	defer n.mu.Unlock()
	if shortAt := u.ShortAt; u.Short && shortAt != 0 {
		n.mu.Unlock()
		mended := s.layer.client.IsWrittenSince(ctx, fsop.FileVersion{Ino: n.ino, Version: shortAt})
		if n.mu.Lock(); mended && u.ShortAt == shortAt {
			s.noteChange(n)
		}
	}
	if u.Short {
		return u.Failure
	}
	return nil
}

// tidy forgets a file of which nothing is left to save or to tell. It needs n.mu.
func (s *saver) tidy(n *node) {
	u := &n.unsaved
	if n.writable > 0 || len(u.runs) > 0 || u.Short {
		return
	}
	if u.lease, u.waited, u.mustWait, u.Failure = nil, 0, 0, 0; u.record != nil {
		u.record.Delete()
		u.record = nil
		if s.files.Add(-1) == 0 {
			s.places.free(s.layer.state)
		}
		s.layer.Forget(n.id, 1)
	}
}

// wasTaken reports whether a predecessor has taken a write, and died before it answered.
func (n *node) wasTaken(r *request) bool {
	if !r.Replayed() {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.unsaved.record != nil && n.unsaved.Last == tagOf(r)
}

// publishes reports whether read-only files become immutable in a folder. It goes by the look-up that came before the change.
func (s *saver) publishes(dir *node) bool {
	access, _ := s.layer.client.CachedAccess(dir.ino)
	return (access.Fixed|dir.lastAttr().Fixed)&fsop.WhenReadOnly != 0
}

// prepareForName comes before a file gets a name in dir. It cannot become immutable there while the owner sees a write lease.
func (s *saver) prepareForName(ctx context.Context, n, dir *node) error {
	if err := s.checkWhole(ctx, n); err != nil || !s.publishes(dir) {
		return err
	}
	n.mu.Lock()
	s.layer.yieldPages(ctx, n)
	ended := n.ended
	if n.mu.Unlock(); ended == nil {
		return nil
	}
	return ended.Release(ctx) // A close does not wait for this.
}

// prepareMove is prepareForName for the file that a name stands for.
func (s *saver) prepareMove(ctx context.Context, at place, into *node) error {
	if s.files.Load() == 0 && !s.publishes(into) {
		return nil
	}
	found, err := s.layer.client.Lookup(ctx, at.dir.ino, at.name)
	if n := s.layer.node(s.layer.idOf(found.Ino)); err == nil && n != nil {
		return s.prepareForName(ctx, n, into)
	}
	return err
}

// inherit takes in what predecessors have left, and returns the files that resume must be called for. It comes before their
// write leases are adopted, since a recall must find the runs.
func (s *saver) inherit() (files []*node) {
	state := s.layer.state
	for record, lease := range maps.Collect(lossRecords.All(state.ledger)) {
		s.layer.client.OweLoss(lease)
		record.Delete()
	}
	for record, saved := range unsavedRecords.All(state.ledger) {
		n := s.layer.node(saved.Node)
		if saved.VersionsAfter != saved.Last {
			saved.VersionsAfter, saved.ShortAt, saved.SavedAt = saved.Last, 0, 0
		}
		n.unsaved.unsavedRecord, n.unsaved.record, files = saved, record, append(files, n)
		s.files.Add(1)
	}
	var runs []*run
	for record, saved := range runRecords.All(state.ledger) {
		runs = append(runs, &run{runRecord: saved, record: record, sealed: true})
	}
	slices.SortFunc(runs, func(a, b *run) int { return cmp.Compare(a.Number, b.Number) })
	for _, left := range runs {
		state.keptSoFar.Store(max(state.keptSoFar.Load(), left.Serial))
		s.add(s.layer.node(left.Node), left)
		s.noteWrite(s.layer.node(left.Node), left, left.length())
	}
	return files
}

// resume goes on saving an inherited file. The owner passes over the runs that it has made already.
func (s *saver) resume(n *node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.unsaved.Short && len(n.unsaved.runs) > 0 {
		s.dropFirst(n)
	}
	s.sendDue(n)
	s.tidy(n)
}
