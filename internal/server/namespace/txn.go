package namespace

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// RuleOutdateData keeps a reader that has leased only a file's contents from missing a change to them.
var RuleOutdateData = rule.Declare("a change to a file's bytes or size revokes the lease on its contents")

// Txn builds one log record. Nothing changes until the shard applies Writes, so a Txn that fails is just dropped.
// Its Gets see its own writes; its Scans do not.
type Txn struct {
	View
	// Summary is the shard's counts after the record.
	Summary Summary
	// Outdated lists what holders may have cached that the record changes.
	Outdated []fsop.Key
	// Resized says that the record changes the size of a file.
	Resized bool
	// GivenAway says that it changes a file's or a directory's user or group, which a kernel checks an fchmod against unasked.
	GivenAway bool
	// Named lists the names that the record changes.
	Named []fsop.Named
	// Deserted lists the folders in which any such name was a subfolder's.
	Deserted []ident.Ino
	// Creates says that any name in Named is that of a new inode.
	Creates bool
	// Emptied lists the packs that nothing needs after the record.
	Emptied []chunk.Object

	shard  ident.Shard
	pos    ident.Pos
	now    fsop.Time
	raised level.Level
	before Summary
	draft  draft
	// published is the DataVersion of the file that a rename puts in another's place, once that is known.
	published ident.Pos
	// promised is set if the steps are those of an intent, and so can no longer be refused.
	promised bool
	// closer is the inode.Closer of a file whose bytes the record changes.
	closer ident.Client
	// hasLeft is as in the record's Request.
	hasLeft HasLeft
	// born is the inode that the record makes, if any.
	born   ident.Ino
	growth growth
	// unused has the keys that no earlier record can have written.
	unused map[string]bool
	// failure is the first error of a read that was made on the side of a write.
	failure error
	// marks has the shard's, once a purge has needed them.
	marks []Mark
}

// Begin starts the record at pos, on top of every record before it.
func Begin(base View, summary Summary, shard ident.Shard, pos ident.Pos, now time.Time) *Txn {
	t := &Txn{Summary: summary, before: summary, shard: shard, pos: pos, now: fsop.Time(now.UnixNano())}
	t.draft.Map = base.Map
	t.draft.writes = t.draft.room[:0]
	t.View = View{Map: &t.draft, Holds: base.Holds, SalvagedAt: summary.SalvagedAt, LastMark: summary.LastMark, Together: base.Together}
	return t
}

// draft is a Map with a Txn's writes on top.
type draft struct {
	Map
	writes []write
	index  map[string]int // of writes, once there are more than fit in room
	room   [8]write
	bytes  int // of all the values that have been set
}

func (d *draft) find(key string) int {
	if d.index == nil {
		return slices.IndexFunc(d.writes, func(w write) bool { return w.Key == key })
	}
	if i, ok := d.index[key]; ok {
		return i
	}
	return -1
}

func (d *draft) Get(key string) ([]byte, error) {
	if i := d.find(key); i >= 0 {
		return d.writes[i].Value, nil
	}
	return d.Map.Get(key)
}

func (d *draft) set(key string, value []byte) {
	d.bytes += len(value)
	if i := d.find(key); i >= 0 {
		d.writes[i].Value = value
		return
	}
	d.writes = append(d.writes, write{Key: key, Value: value})
	if len(d.writes) > len(d.room) {
		if d.index == nil {
			d.index = map[string]int{}
		}
		for i := len(d.index); i < len(d.writes); i++ {
			d.index[d.writes[i].Key] = i
		}
	}
}

// encodeBytes is more than an encoder asks for, unless its value has a long list.
const encodeBytes = 4 << 10

var encodeRoom = sync.Pool{New: func() any { return new([encodeBytes]byte) }}

// encode returns the stored form in a slice with no room to spare, since the overlay keeps it.
func encode(value msgp.Marshaler) []byte {
	room := encodeRoom.Get().(*[encodeBytes]byte)
	defer encodeRoom.Put(room)
	raw, err := value.MarshalMsg(room[:0])
	if err != nil {
		panic(fmt.Sprintf("namespace: cannot encode %T: %v", value, err))
	}
	return slices.Clone(raw)
}

func (t *Txn) put(key string, value msgp.Marshaler) { t.draft.set(key, encode(value)) }
func (t *Txn) delete(key string)                    { t.draft.set(key, nil) }

// putNew writes a key that no earlier record can have written.
func (t *Txn) putNew(key string, value []byte) {
	if t.unused == nil {
		t.unused = map[string]bool{}
	}
	t.unused[key] = true
	t.draft.set(key, value)
}

// IsNew reports whether a key that the record writes is known to have had no value, which saves a read of the bucket.
func (t *Txn) IsNew(key string) bool { return t.unused[key] }

// fail spoils the Txn, unless err is nil.
func (t *Txn) fail(err error) { t.failure = cmp.Or(t.failure, err) }

// Err returns why the Txn is spoilt, if it is. That goes before whatever its methods have returned.
func (t *Txn) Err() error { return t.failure }

// undo forgets all that the Txn has done.
func (t *Txn) undo() {
	t.Named, t.Deserted, t.growth = nil, nil, growth{}
	t.draft.writes, t.draft.index = t.draft.writes[:0], nil
	t.Summary, t.Outdated, t.Emptied, t.Resized, t.GivenAway = t.before, nil, nil, false, false
}

func (t *Txn) outdate(k fsop.Key) {
	if t.Outdated == nil {
		t.Outdated = make([]fsop.Key, 0, len(t.draft.room))
	}
	t.Outdated = append(t.Outdated, k)
}

// touch marks an inode changed by this record. Its ctime always moves, also where the clocks of successive owners
// differ a little, since programs compare times to notice changes.
func (t *Txn) touch(node *inode) {
	const skew = fsop.Time(time.Minute)
	switch {
	case node.Version == t.pos:
	case t.now <= node.Ctime && node.Ctime < t.now+skew:
		node.Ctime++
	default:
		node.Ctime = t.now
	}
	node.Version, t.Summary.LastChange = t.pos, t.pos
}

// touchData also marks the inode's contents changed.
func (t *Txn) touchData(node *inode) {
	t.touch(node)
	if !node.IsDir() { // A folder's fingerprint says nothing of its entries.
		node.Original = 0
		t.passTo(node)
	}
	node.Mtime, node.DataVersion = node.Ctime, t.pos
	if node.Type() == syscall.S_IFREG && RuleOutdateData.Kept() {
		t.outdate(fsop.DataKey(node.Ino))
	}
}

func (t *Txn) putInode(node *inode) {
	t.putRow(inodeKey(node.Ino), node)
	t.outdate(fsop.AttrKey(node.Ino))
}

// Header finishes the Txn and returns its record, or nil if it changes nothing. The caller has checked Err.
func (t *Txn) Header() []byte {
	if t.failure != nil {
		panic(fmt.Sprintf("namespace: record %d is finished although a read has failed: %v", t.pos, t.failure))
	}
	if t.Summary == t.before && len(t.draft.writes) == 0 {
		return nil
	}
	if t.Summary.Level = t.Level(); t.Summary != t.before {
		t.put(key(classSummary), &t.Summary)
	}
	header, err := (&record{Format: t.Level().Number(), Writes: t.draft.writes}).MarshalMsg(nil)
	if err != nil {
		panic(fmt.Sprintf("namespace: cannot encode record %d: %v", t.pos, err))
	}
	return header
}

// Writes yields the record's after-images, after Header. A nil value deletes its key.
func (t *Txn) Writes(yield func(key string, value []byte) bool) {
	for _, w := range t.draft.writes {
		if !yield(w.Key, w.Value) {
			return
		}
	}
}

// Replay passes a record's after-images to set.
func Replay(header []byte, set func(key string, value []byte)) error {
	var r record
	if _, err := r.UnmarshalMsg(header); err != nil {
		return fmt.Errorf("the record is damaged: %w", err)
	}
	if r.Format == 0 || r.Format > formatVersion {
		return fmt.Errorf("the record has format %d, but this release reads up to format %d", r.Format, formatVersion)
	}
	for _, w := range r.Writes {
		if len(w.Value) == 0 {
			w.Value = nil
		}
		set(w.Key, w.Value)
	}
	return nil
}
