package mount

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/ledger"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The kernel keeps the absent names of a quiet folder for ever. A walk checks a folder's attributes before it uses any name there,
// and those end with their lease. So they are a gate: a walk gets no other version of them until the names have expired.
//
// A revocation only drops the attributes, which takes no lock, so two mounts never wait for each other. An expiry waits for the
// folder's lock, which a look-up that finds nothing holds until it has started its timeout. So no late caller can undo it.

var (
	// RuleGate is what makes a new file show where a job has missed it before.
	RuleGate = rule.Declare("a walk gets no other version of a folder until its absent names have expired")
	// RuleGateTimeout is for the replies that do not wait at the gate.
	RuleGateTimeout = rule.Declare("no other version of a folder gets a timeout until its absent names have expired")
	// RuleAbsentUnderLease keeps an answer from before a change out of the names of the version after it.
	RuleAbsentUnderLease = rule.Declare("an absent name is kept only if its folder's lease has stood throughout the look-up")
	// RulePassHolder keeps a change from waiting for an expiry that waits for its lock.
	RulePassHolder = rule.Declare("a caller that may hold a folder's lock does not wait at its gate for good")
	// RuleInheritNames is for a restart, after which the kernel still has the names.
	RuleInheritNames = rule.Declare("a successor knows the names that the kernel keeps")
)

const (
	// quietFor is how long a folder must not have changed for its absent names to be kept.
	quietFor = time.Second
	// These bound the absent names of one folder, which a walk may have to wait for, and of the mount.
	mostAbsentInFolder, mostAbsent = 1 << 13, 1 << 16
	// lockedAfter is when an expiry is taken to be waiting for the folder's lock.
	lockedAfter = 5 * time.Millisecond
)

// edition tells a folder's versions apart, also across a salvage, which uses positions again. The zero one is unknown.
type edition struct {
	version ident.Pos
	ctime   fsop.Time
}

func editionOf(attr *fsop.Attr, lease fsclient.Lease) edition {
	if lease.Until() == 0 { // A walk may be given old attributes then.
		return edition{}
	}
	return edition{attr.Version, attr.Ctime}
}

// gate has the absent names that the kernel may keep in one folder.
type gate struct {
	holders atomic.Int32 // requests that may have the folder's lock

	mu     sync.Mutex // may be taken under any other lock
	of     edition    // of which they are all true
	names  map[string][]*ledger.Record[absentRecord]
	expiry *expiry // nil unless they are being expired

	vacancies []*vacancy // oldest first; it is copied for each change
}

func (g *gate) addVacancy(v *vacancy) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.vacancies = append(slices.Clip(g.vacancies), v)
}

func (g *gate) endVacancies(pick func(*vacancy) bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.vacancies = slices.DeleteFunc(slices.Clone(g.vacancies), pick)
}

func (g *gate) allVacancies() []*vacancy {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.vacancies
}

// hold and release enclose the handling of a request that may have the folder's lock.
func (g *gate) hold()    { g.holders.Add(1) }
func (g *gate) release() { g.holders.Add(-1) }

// absentRecords has each name from before the kernel is told until it has expired.
const absentRecords ledger.Kind[absentRecord] = 80

// absentRecord is a part of a name.
type absentRecord struct {
	Dir    fusedev.NodeID
	Serial uint32 // of the name
	Part   uint8
	Text   [43]byte // padded with zeros
}

// gates keeps those of all folders.
type gates struct {
	*services
	voucher *voucher
	ledger  *ledger.Ledger
	serial  atomic.Uint32
	count   atomic.Int64 // of names
	bytes   atomic.Int64 // that they take
	room    atomic.Int64 // for those bytes, or zero for no limit
	used    sync.Map     // has each *node whose gate has names

	droppers sync.Map // has a *droppingWalk for each thread.ID that is in one
}

// bytesToKeep is about what a name takes in the map, and in the ledger with each record's handle.
func bytesToKeep(name string) int64 {
	const perName, perRecord = 96, 96
	return int64(perName + len(name) + perRecord*(1+(len(name)-1)/len(absentRecord{}.Text)))
}

// fullness is the share of the nearer limit that the names take.
func (gs *gates) fullness() float64 {
	share := float64(gs.count.Load()) / mostAbsent
	if room := gs.room.Load(); room > 0 {
		share = max(share, float64(gs.bytes.Load())/float64(room))
	}
	return share
}

// quietEdition comes before a look-up. If the lease still stands after that, the answer is true of this edition.
func (gs *gates) quietEdition(dir *node) (edition, fsclient.Lease) {
	if !gs.voucher.isOn() || !gs.conn.ExpiresNames() || !dir.isQuiet() {
		return edition{}, fsclient.Lease{}
	}
	attr, lease := gs.client.CachedAttr(dir.ino)
	if attr.IsImmutable() || !(unchanging{gs.services}).keepsNames(&attr) {
		return edition{}, fsclient.Lease{}
	}
	return editionOf(&attr, lease), lease
}

// keep records a name before its reply, and reports whether that may have a timeout. A folder's first miss gets none, since most
// of those come just before a create.
func (gs *gates) keep(at place, of edition, lease fsclient.Lease) bool {
	if of == (edition{}) {
		return false
	}
	g := &at.dir.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.expiry != nil || lease.Until() <= leaseClock.Now() && RuleAbsentUnderLease.Kept() || !gs.voucher.isOn() {
		return false
	} else if g.of != of {
		if len(g.names) == 0 {
			g.of = of
		}
		return false
	} else if g.names[at.name] != nil { // The kernel has let it go.
		return true
	} else if len(g.names) >= mostAbsentInFolder || gs.fullness() >= 1 {
		return false
	}
	var records []*ledger.Record[absentRecord]
	serial := gs.serial.Add(1)
	for text := range slices.Chunk([]byte(at.name), len(absentRecord{}.Text)) {
		part := absentRecord{Dir: at.dir.id, Serial: serial, Part: uint8(len(records))}
		copy(part.Text[:], text)
		records = append(records, absentRecords.Add(gs.ledger, part))
	}
	gs.add(at, records)
	return true
}

// add needs the gate's lock.
func (gs *gates) add(at place, records []*ledger.Record[absentRecord]) {
	g := &at.dir.gate
	if g.names == nil {
		g.names = map[string][]*ledger.Record[absentRecord]{}
		gs.used.Store(at.dir, nil)
	}
	if g.names[at.name] == nil {
		gs.count.Add(1)
		gs.bytes.Add(bytesToKeep(at.name))
	}
	g.names[at.name] = append(g.names[at.name], records...)
}

// clear forgets a folder's names, which the kernel no longer has.
func (gs *gates) clear(dir *node) {
	g := &dir.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.names == nil {
		return
	}
	for name, records := range g.names {
		gs.bytes.Add(-bytesToKeep(name))
		for _, record := range records {
			record.Delete()
		}
	}
	gs.count.Add(-int64(len(g.names)))
	gs.used.Delete(dir)
	g.of, g.names = edition{}, nil
}

// restore takes in a predecessor's names, which are of no known edition. One that lacks a part was never given to the kernel.
func (gs *gates) restore(nodeOf func(fusedev.NodeID) *node) {
	type part struct {
		absentRecord
		record *ledger.Record[absentRecord]
	}
	bySerial := map[uint32][]part{}
	for record, saved := range absentRecords.All(gs.ledger) {
		if nodeOf(saved.Dir) == nil || !RuleInheritNames.Kept() {
			record.Delete()
			continue
		}
		bySerial[saved.Serial] = append(bySerial[saved.Serial], part{saved, record})
		gs.serial.Store(max(gs.serial.Load(), saved.Serial))
	}
	for _, parts := range bySerial {
		slices.SortFunc(parts, func(a, b part) int { return cmp.Compare(a.Part, b.Part) })
		at, records := place{dir: nodeOf(parts[0].Dir)}, []*ledger.Record[absentRecord]{}
		for _, p := range parts {
			at.name, records = at.name+unix.ByteSliceToString(p.Text[:]), append(records, p.record)
		}
		gs.add(at, records)
	}
}

// isOpenAt reports whether walks may go on unseen with an edition of the folder's attributes.
func (g *gate) isOpenAt(now edition) bool {
	return g.isTrueOf(now) && !slices.ContainsFunc(g.allVacancies(), (*vacancy).isShut)
}

// isTrueOf reports whether all the names are true of an edition. An expiry counts against that, so that it finds the lock free.
func (g *gate) isTrueOf(now edition) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.names == nil || now == g.of && now != edition{} && g.expiry == nil
}

func (g *gate) kept() []string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Collect(maps.Keys(g.names))
}

// expire begins to end the timeouts of a folder's names, unless that is under way. No name is added meanwhile.
func (gs *gates) expire(dir *node) *expiry {
	g := &dir.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.expiry == nil {
		e := &expiry{done: make(chan struct{})}
		g.expiry = e
		go func() {
			if gs.expireAll(dir, e) {
				gs.clear(dir)
				g.mu.Lock()
				defer g.mu.Unlock()
				close(e.done)
				g.expiry = nil
			}
		}()
	}
	return g.expiry
}

// awaitGate comes between reading a folder's attributes and giving them to a program. It returns once each name that the caller may
// go on to use has been true at some time during its call.
func (ns *names) awaitGate(r *request, dir *node, now edition) error {
	if !dir.isDir || dir.gate.isTrueOf(now) || !RuleGate.Kept() {
		return nil
	}
	e := ns.gates.expire(dir)
	var sendBack <-chan time.Time
	for locked, steps := time.After(lockedAfter), e.steps.Load(); ; {
		select {
		case <-e.done:
			return nil
		case <-r.Context().Done():
			return unix.EINTR
		case <-locked:
			if latest := e.steps.Load(); latest > steps {
				locked, steps = time.After(lockedAfter), latest
				continue
			}
			call, err := r.Thread().AwaitCall(r.Context())
			use := thread.NameUseUnknown
			if RuleStacks.Kept() {
				use = r.Thread().NameUse()
			}
			if !RulePassHolder.Kept() {
				continue
			} else if use == thread.UsesNoName || ns.keepsNoFalseName(r, dir, e) {
				e.passedAt.Store(int64(leaseClock.Now()))
				return nil
			} else if use == thread.NameUseUnknown && (err != nil || call.MayLock()) || ns.isMover(r) {
				sendBack = time.After(followWait)
			}
		case <-sendBack: // The kernel repeats the call with none of its names, once the caller has let go of its locks.
			if sendBack = time.After(followWait); dir.lockedUntil.Load() != int64(never) { // or else another request has the lock
				ns.trailOf(r.Thread()).setRepeats(true)
				return unix.ESTALE
			}
		}
	}
}

// keepsNoFalseName spares a walk the wait for a slow change that has the folder's lock. A name's look-up may need the bucket, so the
// end of the expiry ends it.
func (ns *names) keepsNoFalseName(r *request, dir *node, e *expiry) bool {
	dir.gate.hold() // The caller may be about to take the lock.
	defer dir.gate.release()
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	go func() {
		select {
		case <-e.done:
			cancel()
		case <-ctx.Done():
		}
	}()
	for _, name := range dir.gate.kept() {
		if found, err := ns.client.Lookup(ctx, dir.ino, name); err != nil || ctx.Err() != nil || found.Ino != 0 && !ns.dropEarly(ctx, place{dir, name}, e) {
			return false
		}
	}
	return true
}

// shed expires the names of the folders that were used longest ago, until they would take no more than a share of their limits.
func (gs *gates) shed(share float64) {
	fullness := gs.fullness()
	if fullness <= share {
		return
	}
	excess := int64(math.Ceil(float64(gs.count.Load()) * (1 - share/fullness)))
	usedAt := map[*node]int64{}
	for key := range gs.used.Range {
		dir, _ := key.(*node)
		usedAt[dir] = dir.usedAt.Load()
	}
	oldest := slices.SortedFunc(maps.Keys(usedAt), func(a, b *node) int { return cmp.Compare(usedAt[a], usedAt[b]) })
	for _, dir := range oldest[:min(len(oldest), mostShed)] {
		if excess > 0 {
			excess -= int64(len(dir.gate.kept()))
			gs.expire(dir)
		}
	}
}

// mostShed bounds the folders that one round expires, since each may keep a thread waiting for a lock.
const mostShed = 512
