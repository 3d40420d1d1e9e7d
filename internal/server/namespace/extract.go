package namespace

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tinylib/msgp/msgp"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// ErrNoSnapshot means that a state does not have its part of a snapshot.
var ErrNoSnapshot = errors.New("the snapshot has been deleted, or a salvage has given up part of it")

// Walk passes on the keys of a range, all from one moment.
type Walk func(from, to string, fn func(key string, raw []byte)) error

// extraction makes the state of a new shard from one snapshot. Its first failure ends all later walks.
type extraction struct {
	walk Walk
	set  func(key string, value []byte) // It is nil if nobody wants the state.
	err  error

	mark     Mark
	salvaged ident.Pos // It is that of the last salvage before the mark, or zero.
	summary  Summary
	named    map[ident.Ino]bool
	projects map[ident.Project]bool // It has those whose top folders the snapshot has here.
	tally    tally
	queued   map[ident.Project]uint64
	users    map[string]int64      // It counts those of each piece, by its key.
	layered  map[Address]ident.Pos // It has the firstOwnLayer of each chunk that has any.
	bases    map[chunk.Object][]Placement
}

// Extract passes to set the state of a shard that has just the tree of one snapshot, and returns what that needs in each
// pack. The state has no snapshots, locks, write leases, answers or orphans. The snapshot must need nothing of the log.
// If set is nil, all is read and checked alike, and only the encoding is spared.
func Extract(walk Walk, number ident.Epoch, set func(key string, value []byte)) (map[chunk.Object][]Placement, error) {
	x := &extraction{
		walk: walk, set: set, named: map[ident.Ino]bool{}, projects: map[ident.Project]bool{}, users: map[string]int64{},
		layered: map[Address]ident.Pos{}, bases: map[chunk.Object][]Placement{}, queued: map[ident.Project]uint64{},
	}
	x.each(markKey(number), markKey(number)+"\x00", decoded(x, func(_ string, m Mark) { x.mark = m }))
	if x.err == nil && (x.mark.Pos == 0 || x.mark.Dropped || x.mark.Torn) {
		return nil, ErrNoSnapshot
	}
	x.eachOf(classSummary, decoded(x, func(_ string, s Summary) {
		x.summary = Summary{LastChange: s.LastChange, SalvagedAt: s.SalvagedAt, Level: s.Level, CountedBelow: allCounted, MetersAll: true}
	}))
	x.eachOf(classLost, func(key string, _ []byte) { x.salvaged = max(x.salvaged, salvageBefore(&x.mark, key)) })
	x.eachSeen(classInode, decoded(x, x.inode))
	x.eachSeen(classEntry, x.keep)
	x.eachSeen(classXattrs, x.keep)
	x.eachSeen(classChunk, decoded(x, x.chunk))
	x.eachOf(classLayer, decoded(x, x.layer))
	x.eachOf(classPiece, decoded(x, x.piece))
	x.eachOf(classPack, decoded(x, x.pack))
	x.eachOf(classAccount, decoded(x, x.account))
	x.eachOf(classBank, x.bank)
	x.eachOf(classClaim, x.claim)
	x.summary.Used, x.summary.HasPieces = x.tally.tree, len(x.users) > 0
	putRow(x, key(classSummary), x.summary)
	return x.bases, x.err
}

func decoded[T any, P stored[T]](x *extraction, fn func(key string, value T)) func(string, []byte) {
	var value, zero T // Each row would otherwise put one on the heap.
	return func(key string, raw []byte) {
		value = zero
		if _, err := P(&value).UnmarshalMsg(raw); err != nil {
			x.err = cmp.Or(x.err, unreadable(key, err))
		} else {
			fn(key, value)
		}
	}
}

func (x *extraction) each(from, to string, fn func(key string, raw []byte)) {
	if x.err == nil {
		err := x.walk(from, to, fn)
		x.err = cmp.Or(err, x.err)
	}
}

func (x *extraction) eachOf(class byte, fn func(key string, raw []byte)) {
	x.each(key(class), key(class+1), fn)
}

// eachSeen visits, in no order, the rows of a class that the snapshot has. Of an inode without a name it visits only that.
func (x *extraction) eachSeen(class byte, fn func(key string, raw []byte)) {
	rows, late := snapshotMap{mark: &x.mark}, map[string]bool{}
	visit := func(row string, raw []byte) {
		if len(raw) > 0 && !late[row] && row[0] == class && (class == classInode || x.named[ident.Ino(number(row, 0))]) {
			fn(row, raw)
		}
	}
	for _, w := range x.mark.Late {
		visit(w.Key, w.Value)
		late[w.Key] = true
	}
	visitIfSeen := func(row string, raw []byte) {
		raw, err := rows.seen(row, raw)
		x.err = cmp.Or(x.err, err)
		visit(row, raw)
	}
	x.eachOf(class, visitIfSeen)
	x.each(pastBound(key(class)), pastBound(key(class+1)), func(key string, raw []byte) {
		if r := parsePastKey(key); r.pos > x.mark.Pos {
			visitIfSeen(r.row, raw)
		}
	})
}

func (x *extraction) keep(key string, raw []byte) {
	if x.set != nil {
		x.set(strings.Clone(key), bytes.Clone(raw))
	}
}

// putRow takes a copy, so that the caller's stays off the heap.
func putRow[T any, P interface {
	*T
	msgp.Marshaler
}](x *extraction, key string, value T) {
	if x.set != nil {
		x.set(strings.Clone(key), encode(P(new(value))))
	}
}

func (x *extraction) need(name chunk.Name, at chunk.Location) {
	x.bases[at.Pack] = append(x.bases[at.Pack], Placement{name, at})
}

func (x *extraction) inode(key string, node inode) {
	if node.Nlink > 0 {
		node.Short = node.Short || node.isOpen() && node.DataVersion <= x.salvaged // The bar must outlast the writer's name.
		node.Writer, node.Grant, node.Unmapped, node.Unsaved, node.Written = 0, 0, false, false, 0
		node.Fixed, node.Closer, node.Writers = node.Fixed&^fsop.Unclosed, 0, nil // No writer reaches a restored tree.
		if x.named[node.Ino] = true; node.Project.Top() == node.Ino {
			x.projects[node.Project] = true
		}
		x.tally.add(&node)
		putRow(x, key, node)
		if node.IsDir() && node.Project != 0 {
			x.resumeAdoption(key, &node)
		}
	}
}

// resumeAdoption queues a project's folder if it may have been in the queue at the snapshot. Visiting one again does no harm.
func (x *extraction) resumeAdoption(key string, folder *inode) {
	if !x.mark.Tagging && !slices.ContainsFunc(x.mark.Late, func(w write) bool { return w.Key == key }) {
		return
	}
	x.keep(QueuedFolder{folder.Project, folder.Ino}.key(), marker)
	x.queued[folder.Project]++
	if x.summary.Tagging++; folder.Ino == folder.Project.Top() {
		x.keep(QueuedFolder{Project: folder.Project}.key(), marker)
		x.summary.Tagging++
	}
}

func (x *extraction) chunk(key string, c chunkState) {
	name := chunk.Name{Ino: ident.Ino(number(key, 0)), Index: number(key, 1), Version: c.BaseVersion}
	if c.needs(c.Version) {
		x.err = cmp.Or(x.err, fmt.Errorf("chunk %d of inode %d still needs the journal", name.Index, name.Ino))
	}
	if c.Origin == 0 && c.Base != (chunk.Location{}) {
		x.need(name, c.Base)
	}
	if int(c.Layers) > len(c.Shared) {
		x.layered[Address{name.Ino, name.Index}] = c.firstOwnLayer()
	}
	for _, shared := range c.pieces(name.Index) {
		x.users[pieceKey(shared)]++
	}
	putRow(x, key, c)
}

func (x *extraction) layer(key string, l Layer) {
	name := nameIn(key)
	if first, has := x.layered[Address{name.Ino, name.Index}]; has && l.Version >= first {
		x.need(name.Layer(), l.Location)
	} else if x.users[pieceKey(name.Layer())] == 0 {
		return
	}
	putRow(x, key, l)
}

func (x *extraction) piece(key string, p piece) {
	if p.Users = x.users[key]; p.Users > 0 {
		x.need(nameIn(key), p.Location)
		putRow(x, key, p)
	}
}

func (x *extraction) pack(key string, use packUse) {
	pack := chunk.Object{Epoch: ident.Epoch(number(key, 0)), Seq: uint32(number(key, 1))}
	use.Live = 0
	for _, p := range x.bases[pack] {
		use.Live += int64(p.Location.Length)
	}
	if use.Live == 0 {
		return
	}
	x.summary.PackedBytes, x.summary.LiveBytes = x.summary.PackedBytes+use.Stored, x.summary.LiveBytes+use.Live
	putRow(x, key, use)
	if queued := use.sparseKey(pack); queued != "" {
		x.keep(queued, marker)
	}
}

// The shards' states are from different moments, so their allowances need not add up. Each shard keeps just what it uses,
// and each bank starts with a recall, as after a salvage.
func (x *extraction) account(key string, a account) {
	id := ident.Project(number(key, 0))
	used := x.tally.projects[id]
	x.summary.HasAccounts = true
	putRow(x, key, account{Used: used, Metered: a.Metered, Allowed: used, Shared: a.Shared, Queued: x.queued[id]})
}

func (x *extraction) claim(key string, raw []byte) {
	if x.named[parseClaim(key).ino] {
		x.keep(key, raw)
		x.summary.Claims++
	}
}

func (x *extraction) bank(key string, raw []byte) {
	if id := ident.Project(number(key, 0)); key == bankKey(id) && x.projects[id] {
		decoded(x, func(key string, b bank) { putRow(x, key, bank{Limit: b.Limit, SalvagedAt: ^ident.Pos(0)}) })(key, raw)
	}
}
