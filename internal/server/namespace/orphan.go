package namespace

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// A shard keeps orphans for silent clients up to leastSilentBytes, or one part in silentShare of its live bytes if
	// that is more. Each counts as at least leastOrphanBytes, which bounds their number too.
	leastSilentBytes = 16 << 30
	silentShare      = 16
	leastOrphanBytes = 1 << 20
	// pastTheBound is what one counts as that does not fit, and stays since it is known to be open.
	pastTheBound = 1

	maxSilentUsers = 8
)

// Users knows which clients are silent.
type Users interface {
	// SilentUsers returns the silent clients that may have a file open, as far as that is known.
	SilentUsers(file ident.Ino) []ident.Client
	// Untold returns those of which nothing is known, and that were there when the file was made.
	Untold(file ident.Ino) []ident.Client
	Silent(client ident.Client) bool
	// HasNamed reports whether a client said that it had a file open just before it fell silent.
	HasNamed(client ident.Client, file ident.Ino) bool
}

// orphan queues an inode that has no name. It stays readable until it is purged. removedIn is as in LinksStep.
func (t *Txn) orphan(node *inode, removedIn ident.Ino) {
	t.queueOrphan(node.Ino, t.pos)
	var shards []byte
	for _, shard := range t.formerShards(node, removedIn) {
		shards = binary.BigEndian.AppendUint16(shards, uint16(shard))
	}
	if shards != nil {
		t.draft.set(key(classOrphan, uint64(t.pos), uint64(node.Ino)), shards)
	}
}

// RuleRememberFormerShards covers a file that is linked or moved to a backup folder, replaced, and then removed from there.
var RuleRememberFormerShards = rule.Declare("a purge waits for every shard on which the file has lost a name")

// noteFormerShard remembers where a file that still has a name has lost one, since a salvage can bring that back too.
func (t *Txn) noteFormerShard(node *inode, removedIn ident.Ino) {
	if !node.IsDir() && RuleRememberFormerShards.Kept() {
		node.FormerShards = t.formerShards(node, removedIn)
	}
}

// formerShards returns the inode's FormerShards once it has lost a name in a directory.
func (t *Txn) formerShards(node *inode, removedIn ident.Ino) []ident.Shard {
	shard := removedIn.Shard()
	if removedIn == 0 || shard == t.shard {
		return node.FormerShards
	}
	return append(slices.DeleteFunc(node.FormerShards, func(s ident.Shard) bool { return s == shard }), shard)
}

func (t *Txn) queueOrphan(ino ident.Ino, at ident.Pos) {
	t.draft.set(key(classOrphan, uint64(at), uint64(ino)), marker)
	t.Summary.Orphans++
}

// nameOrphan gives a file that has never had a name its first link.
func (t *Txn) nameOrphan(node *inode) error {
	last, found, err := get[kept](t.Map, keptKey(node.Ino))
	if err != nil {
		return err
	}
	if found {
		t.delete(keptKey(node.Ino))
		t.Summary.SilentBytes -= last.Bytes
	}
	t.delete(key(classOrphan, uint64(node.Queued), uint64(node.Ino)))
	t.Summary.Orphans--
	node.Nlink, node.Queued = 1, 0
	return nil
}

// noteQueued keeps an orphan that can still get a name told of its place. At zero it no longer can.
func (t *Txn) noteQueued(ino ident.Ino, at ident.Pos) error {
	node, _, err := get[inode](t.Map, inodeKey(ino))
	if err != nil || node.Queued == 0 {
		return err
	}
	if err := t.unheld(fsop.AttrKey(ino)); err != nil {
		return err
	}
	node.Queued = at
	t.putInode(&node)
	return nil
}

// Keep notes that a client has inodes open. It waits for the bucket only for what has been written about an orphan: an
// inode that it cannot read, it takes for one.
func (t *Txn) Keep(client ident.Client, open []ident.Ino) error {
	// An inode that still has a name is safe until long after the client's next Keep.
	if t.Summary.Orphans == 0 || len(open) == 0 {
		return nil
	}
	clock, _, _ := get[listened](t.Map, key(classListened))
	for _, ino := range open {
		if ino.Shard() != t.shard || ino >= ident.NewIno(t.shard, t.pos) {
			continue
		}
		if node, found, err := get[inode](t.Map, inodeKey(ino)); err == nil && (!found || node.Nlink > 0) {
			continue
		}
		last, _, err := get[kept](t.Map, keptKey(ino))
		if err != nil && t.Summary.SilentBytes > 0 {
			return err
		}
		// All that is said between two marks of the clock is equally old.
		if n := len(clock.Marks); n == 0 || last.At <= clock.Marks[n-1].Pos {
			last.At, last.By = t.pos, client
			t.put(keptKey(ino), &last)
		}
	}
	return nil
}

// Listened moves the orphans' clock on. It returns the position up to which records are as old as fsop.KeepOpenFor.
func (t *Txn) Listened(sinceLastMark time.Duration) (through ident.Pos, err error) {
	clock, _, err := get[listened](t.Map, key(classListened))
	if err != nil {
		return 0, err
	}
	clock.Marks = append(clock.Marks, listenedUntil{t.pos, sinceLastMark})
	var age time.Duration
	for i, mark := range slices.Backward(clock.Marks) {
		if age >= fsop.KeepOpenFor {
			clock.Marks, through = clock.Marks[i:], mark.Pos
			break
		}
		age += mark.For
	}
	t.put(key(classListened), &clock)
	return through, nil
}

// Aside lists orphans that cannot be purged yet, as when their metadata cannot be read. They stay in the queue, and a purge passes over them.
type Aside struct {
	inos    map[ident.Ino]bool
	reading ident.Ino // by the last purge
	// The queue before from is passed over too, and the last batch began at batchFrom.
	from, batchFrom string
}

// Onward returns an Aside for a purge that goes on where this one has got to.
func (a *Aside) Onward() Aside { return Aside{from: a.batchFrom} }

func (a *Aside) has(ino ident.Ino) bool { return a.inos[ino] }

// AddLast adds the orphan at which the last purge stopped, and returns it. It returns zero if there was none.
func (a *Aside) AddLast() ident.Ino {
	a.Add(a.reading)
	return a.reading
}

// Add adds orphans.
func (a *Aside) Add(inos ...ident.Ino) {
	if a.inos == nil {
		a.inos = map[ident.Ino]bool{}
	}
	for _, ino := range inos {
		a.inos[ino] = true
	}
}

// eachDue yields the batch that the next Purge will take.
func (v View) eachDue(through ident.Pos, aside *Aside, yield func(key string, value []byte)) error {
	count := 0
	return v.Map.Scan(max(key(classOrphan), aside.from), key(classOrphan, uint64(through)+1), func(key string, value []byte) bool {
		if !aside.has(ident.Ino(number(key, 1))) {
			if count++; count == 1 {
				aside.batchFrom = key
			}
			yield(key, value)
		}
		return !batchSize.Reached(count)
	})
}

func (v View) dueOrphans(through ident.Pos, aside *Aside) (due []string, err error) {
	err = v.eachDue(through, aside, func(key string, _ []byte) { due = append(due, key) })
	return due, err
}

// Due returns the next Purge's orphans, and those of them that have had names on other shards, under each such shard.
func (v View) Due(through ident.Pos, aside *Aside) (all []ident.Ino, namedOn map[ident.Shard][]ident.Ino, _ error) {
	namedOn = map[ident.Shard][]ident.Ino{}
	aside.reading = 0
	err := v.eachDue(through, aside, func(key string, shards []byte) {
		ino := ident.Ino(number(key, 1))
		for all = append(all, ino); len(shards) >= 2; shards = shards[2:] {
			shard := ident.Shard(binary.BigEndian.Uint16(shards))
			namedOn[shard] = append(namedOn[shard], ino)
		}
	})
	return all, namedOn, err
}

// PreviewPurge reads the inodes and first chunks that the next Purge will, and passes each failure to failed.
func (v View) PreviewPurge(through ident.Pos, aside *Aside, failed func(error)) {
	due, err := v.dueOrphans(through, aside)
	if err != nil {
		failed(err)
		return
	}
	for _, queued := range due {
		if _, err := v.Inode(ident.Ino(number(queued, 1))); err != nil {
			failed(err)
		}
	}
}

// purgeBytes ends a batch well before its record is too large. Each orphan can add the past row of its extended attributes.
const purgeBytes = 1 << 20

// Purge removes a batch of the orphans queued at or before through. Those kept since go back in the queue, as of then,
// and so do those that stay for silent users. It reports whether there may be more.
func (t *Txn) Purge(through ident.Pos, users Users) (more bool, err error) {
	return t.PurgeExcept(through, users, &Aside{})
}

// PurgeExcept is Purge that leaves some orphans as they are.
func (t *Txn) PurgeExcept(through ident.Pos, users Users, aside *Aside) (more bool, err error) {
	aside.reading = 0
	due, err := t.dueOrphans(through, aside)
	if err != nil {
		return false, err
	}
	for _, queued := range due {
		ino := ident.Ino(number(queued, 1))
		aside.reading = ino
		if last, err := t.keepForSilent(ino, users); err != nil {
			return false, err
		} else if last.At > through {
			if err := t.noteQueued(ino, last.At); err != nil {
				return false, err
			}
			t.queueOrphan(ino, last.At)
		} else if err := t.purge(ino); errors.Is(err, ErrUnfinished) {
			return true, nil
		} else if err != nil {
			return false, err
		}
		t.delete(queued)
		t.Summary.Orphans--
		if maxRecordKeys.Exceeded(len(t.draft.writes)) || t.draft.bytes > purgeBytes {
			return true, nil
		}
	}
	if aside.reading = 0; batchSize.Reached(len(due)) {
		return true, nil
	}
	if aside.from != "" { // The orphans before it still need what says who keeps them.
		return false, nil
	}
	return t.forgetKept(through, aside)
}

// keepForSilent decides whether an orphan that is due stays for silent clients, and returns what then keeps it.
func (t *Txn) keepForSilent(ino ident.Ino, users Users) (kept, error) {
	last, _, err := get[kept](t.Map, keptKey(ino))
	if err != nil {
		return last, err
	}
	silent := slices.DeleteFunc(append(last.Silent, last.By), func(c ident.Client) bool { return c == 0 || !users.Silent(c) })
	silent = slices.Compact(slices.Sorted(slices.Values(append(silent, users.SilentUsers(ino)...))))
	room := max(leastSilentBytes, t.Summary.LiveBytes/silentShare)
	if len(silent) == 0 { // what is kept only in case must leave room for the rest
		silent, room = slices.Sorted(slices.Values(users.Untold(ino))), room/2
	}
	if len(silent) == 0 && last.Bytes == 0 {
		return last, nil
	}
	node, _, err := get[inode](t.Map, inodeKey(ino))
	if err != nil {
		return last, err
	}
	t.refund(&node) // A dead worker tells of no close.
	t.Summary.SilentBytes -= last.Bytes
	next := kept{At: t.pos, By: last.By, Silent: silent[:min(len(silent), maxSilentUsers)], Rounds: last.Rounds + 1}
	next.Bytes = max(int64(node.Allocated), leastOrphanBytes)
	fits := next.Bytes <= last.Bytes || t.Summary.SilentBytes+next.Bytes <= room
	if last.Bytes == pastTheBound || !fits && slices.ContainsFunc(silent, func(c ident.Client) bool { return users.HasNamed(c, ino) }) {
		next.Bytes, fits = pastTheBound, true
	}
	// Each round takes at least fsop.KeepOpenFor in which clients could reach the shard.
	if len(silent) == 0 || !fits || last.Rounds >= int(fsop.KeepSilentFor/fsop.KeepOpenFor) {
		next = kept{At: last.At, By: last.By}
	}
	t.Summary.SilentBytes += next.Bytes
	t.put(keptKey(ino), &next)
	return next, nil
}

func (t *Txn) forgetKept(through ident.Pos, aside *Aside) (more bool, err error) {
	var old []string
	err = each(t.Map, key(classKept), key(classKept+1), func(key string, last kept) bool {
		if last.At <= through && t.draft.find(key) < 0 && !aside.has(ident.Ino(number(key, 0))) {
			old = append(old, key)
		}
		return !batchSize.Reached(len(old))
	})
	for _, key := range old {
		t.delete(key)
	}
	return batchSize.Reached(len(old)), err
}

func (t *Txn) purge(ino ident.Ino) error {
	if err := t.noteQueued(ino, 0); err != nil { // it may take several records
		return err
	}
	node, err := t.inode(fsop.AttrKey(ino))
	if err != nil {
		return err
	}
	held, err := t.locks(ino)
	if err != nil {
		return err
	}
	node.Purging = true // which is stored if this record does not finish
	if err := t.zero(&node, 0, node.Size); err != nil {
		return err
	}
	t.putLocks(ino, len(held), nil)
	if node.HasXattrs {
		t.deleteRow(xattrsKey(ino))
	}
	t.deleteRow(inodeKey(ino))
	t.outdate(fsop.AttrKey(ino))
	t.outdate(fsop.OpenKey(ino))
	if node.IsDir() {
		t.outdate(fsop.AccessKey(ino))
		t.outdate(fsop.ListingKey(ino))
	} else {
		t.outdate(fsop.DataKey(ino))
	}
	return nil
}
