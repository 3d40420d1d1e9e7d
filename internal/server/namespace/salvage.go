package namespace

import (
	"cmp"
	"maps"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
)

// A salvage may find writes described whose bytes are lost. It undoes them, so that they take no older byte with them:
//
//   - Where the file had other bytes or a hole before, it has those again.
//   - A file that they lengthened is cut short before them, unless that would leave nothing.
//   - A chunk that is left with nothing but lost bytes reads as an error. No smaller part can, since caches check whole chunks.
//
// A file without a name is not listed, so whoever has it open gets an error from each chunk that has lost a write.

// LostRecords is the set of records whose payloads are gone.
type LostRecords map[ident.Pos]bool

// Payloads returns, in order, the records whose payloads a patch refers to.
func (v View) Payloads() (records []ident.Pos, err error) {
	err = each(v.Map, key(classPatch), key(classPatch+1), func(key string, p patch) bool {
		if !p.Zero {
			records = append(records, ident.Pos(number(key, 0)))
		}
		return true
	})
	return slices.Compact(records), err
}

// Loss is what one file has lost.
type Loss struct {
	Attr fsop.Attr // before anything is undone
	// First is the oldest write of which some byte is lost.
	First ident.Pos
	// Size is what is left of the file.
	Size uint64
	// Reverted and Unreadable are set if some part has older bytes again, or will read as an error.
	Reverted, Unreadable bool

	chunks []uint64 // that lose a write, in order
}

// Loss returns what a file loses, or nil. dirty has the indexes of its dirty chunks, in order. nameless is as in RecipeWithout.
func (v View) Loss(ino ident.Ino, dirty []uint64, lost LostRecords, nameless bool) (*Loss, error) {
	attr, err := v.Attr(ino)
	if err != nil {
		return nil, err
	}
	loss := &Loss{Attr: attr, Size: attr.Size}
	var recipes []*Recipe
	for _, index := range dirty {
		r, err := v.RecipeWithout(ino, index, lost, nameless)
		if err != nil {
			return nil, err
		}
		for _, span := range r.Undone {
			loss.First = min(cmp.Or(loss.First, span.Record), span.Record)
		}
		if len(r.Undone) > 0 {
			recipes, loss.chunks = append(recipes, r), append(loss.chunks, index)
		}
	}
	if len(recipes) == 0 {
		return nil, nil
	}
	for _, r := range slices.Backward(recipes) {
		if start := r.Name.Index * chunk.Size; loss.Size > start && loss.Size <= start+chunk.Size && !r.nameless {
			loss.Size = start + uint64(r.withoutLostEnd(uint32(loss.Size-start)))
		}
	}
	loss.Size = cmp.Or(loss.Size, attr.Size)
	for _, r := range recipes {
		if slices.ContainsFunc(r.Undone, func(span Span) bool { return r.Name.Index*chunk.Size+uint64(span.Offset) < loss.Size }) {
			loss.Unreadable, loss.Reverted = loss.Unreadable || r.unreadable(), loss.Reverted || !r.unreadable()
		}
	}
	return loss, nil
}

// DropLostPast removes the past versions of some chunks that need a lost record. No snapshot that is kept has a name for those.
func (t *Txn) DropLostPast(dirty []DirtyChunk, lost LostRecords) error {
	for _, d := range dirty {
		versions := map[string]chunkState{}
		err := t.eachPastChunk(d.Address, d.Since, func(key string, c chunkState) bool {
			versions[key] = c
			return true
		})
		for _, key := range slices.Sorted(maps.Keys(versions)) {
			r, failure := t.recipeOf(d.Ino, d.Index, new(versions[key]), 0, chunk.Size, lost)
			if err = cmp.Or(err, failure); err == nil && len(r.Undone) > 0 {
				err = t.dropPastAfter(parsePastKey(key), 0)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Recipe) unreadable() bool { return r.nameless || r.heldEnd() == 0 }

// heldEnd returns the end of the chunk's last byte that is not lost, or zero. A hole and a layer hold zeros without storing them.
func (r *Recipe) heldEnd() uint32 {
	end := max(r.layeredEnd, r.formerEnd)
	for _, span := range r.Spans {
		end = max(end, span.Offset+span.Length)
	}
	return end
}

// withoutLostEnd returns where a chunk ends once it is cut back to what it holds, if its last byte is lost.
func (r *Recipe) withoutLostEnd(end uint32) uint32 {
	if slices.ContainsFunc(r.Undone, func(span Span) bool { return span.Offset < end && end <= span.Offset+span.Length }) {
		return min(end, r.heldEnd())
	}
	return end
}

// UnreadableBlocks returns the blocks that the undone writes touch, if the chunk is to read as an error.
func (r *Recipe) UnreadableBlocks() (blocks []int) {
	if !r.unreadable() {
		return nil
	}
	for _, span := range r.Undone {
		for block, end := span.blocks(); block < end; block++ {
			blocks = append(blocks, block)
		}
	}
	return blocks
}

// Undo cuts a file to what is left, and gives new versions to the chunks that change, since caches may have the lost
// bytes under the old ones. The chunks must then be packed from RecipeWithout, before any owner sees them.
func (t *Txn) Undo(loss *Loss) error {
	node, err := t.inode(fsop.AttrKey(loss.Attr.Ino))
	if err != nil {
		return err
	}
	for _, index := range loss.chunks {
		c, found, err := get[chunkState](t.Map, chunkKey(node.Ino, index))
		if err != nil {
			return err
		}
		if found && index*chunk.Size+uint64(c.Length) <= loss.Size {
			t.patchChunk(&node, index, c, patch{Zero: true}, c.Length)
		}
	}
	if err := t.zero(&node, loss.Size, node.Size); err != nil {
		return err
	}
	t.touchData(&node)
	node.Size, node.Undone = loss.Size, node.Mtime
	node.Thaw() // so that it can be written again; no kernel trusts a file whose bytes the bucket lacked
	node.UndoneAt, node.UndoneFrom, node.Short = t.pos, loss.First, true
	t.putInode(&node)
	return nil
}

// Salvaged records that a salvage has made this state in an epoch, from the records up to kept.
func (t *Txn) Salvaged(epoch ident.Epoch, kept ident.Pos) {
	t.Summary.Salvaged, t.Summary.SalvagedAt, t.Summary.LastChange = epoch, t.pos, t.pos
	t.draft.set(key(classLost, uint64(kept)+1, uint64(t.pos)), marker)
}

// FallsShort reports whether a salvage has left a file without some of what it had at a version. A file that has been
// written since the last salvage does not count, since its writer has seen what was left. It fails with ESTALE if the file is gone.
func (v View) FallsShort(file fsop.FileVersion) (bool, error) {
	node, err := v.inode(fsop.AttrKey(file.Ino))
	if err != nil {
		return false, err
	}
	return v.fallsShort(&node, file.Version)
}

func (v View) fallsShort(node *inode, version ident.Pos) (short bool, _ error) {
	switch {
	case version >= v.SalvagedAt || node.DataVersion > v.SalvagedAt:
		return false, nil
	case node.UndoneFrom <= version && version < node.UndoneAt:
		return true, nil
	}
	err := v.Map.Scan(key(classLost), key(classLost, uint64(version)+1), func(key string, _ []byte) bool {
		short = uint64(version) < number(key, 1)
		return !short
	})
	return short, err
}

// RuleLateClose covers the word of a close that comes after its client has opened the file again, and written to it.
var RuleLateClose = rule.Declare("a close counts only for the writes before it")

// MarkShort takes in a client's last writes to some files, so that nobody can publish those that a salvage has left short.
// The others no longer wait for that client's close, unless it has written to them since.
func (t *Txn) MarkShort(by ident.Client, wrote fsop.FileVersions) error {
	for _, file := range wrote {
		node, found, err := get[inode](t.Map, inodeKey(file.Ino))
		if !found && err == nil { // An intent may be about to make it.
			err = t.unheld(fsop.AttrKey(file.Ino))
		}
		short := found && node.Type() == syscall.S_IFREG && !node.Short
		if short && err == nil {
			short, err = t.fallsShort(&node, file.Version)
		}
		if err != nil {
			return err
		}
		closed := t.dropWriter(&node, by, file)
		if short || closed {
			node.Short, t.Summary.LastChange = node.Short || short, t.pos
			t.putRow(inodeKey(node.Ino), &node)
		}
		if closed && node.Closer == 0 && node.Fixed == fsop.WhenReadOnly && node.DataVersion <= t.SalvagedAt {
			if err := t.publishUnbarred(node.Ino); err != nil {
				return err
			}
		}
	}
	return nil
}

// RuleNoShortPublication covers the writer whose close returned just before the journals were lost, and the one that exited.
var RuleNoShortPublication = rule.Declare("a rename or a link is refused if a salvage has given up its client's writes to the file")

// hasLostWrites is also true of a file whose writer was still at work in the last record that a salvage has kept. wrote is as
// in a LinksStep.
func (v View) hasLostWrites(node *inode, wrote ident.Pos) bool {
	unclosed := node.Fixed&fsop.Unclosed != 0 && node.DataVersion <= v.SalvagedAt
	return node.Short || !node.IsImmutable() && (unclosed || v.wasLeftOpen(node, wrote))
}

// checkFitToPublish fails with EIO if a step would give a name to a file that is short of a lost write, or put a
// lost file in the place of another. The node has no number if the file is gone.
func (t *Txn) checkFitToPublish(node *inode, step *LinksStep) (err error) {
	var unfit bool
	switch {
	case t.promised || !RuleNoShortPublication.Kept():
	case step.Hides && node.Ino != 0:
	case node.Queued != 0 && node.ClonedShort == node.DataVersion:
	case step.Add >= 0 && t.hasLostWrites(node, step.Wrote):
		unfit = true
	case t.SalvagedAt == 0:
	case node.Ino == 0:
		unfit = step.Publishes || step.Wrote != 0 && step.Wrote < t.SalvagedAt
	case step.Wrote != 0:
		unfit, err = t.fallsShort(node, step.Wrote)
	}
	if unfit {
		return syscall.EIO
	}
	return err
}

// DropLocks ends every lock of the shard. A salvage may have an older set than the holders, who can be told only that all
// their locks on an inode are lost.
func (t *Txn) DropLocks() error {
	if t.Summary.LockedInodes == 0 {
		return nil
	}
	var locked []string
	err := t.Map.Scan(key(classLocks), key(classLocks+1), func(key string, _ []byte) bool {
		locked = append(locked, key)
		return true
	})
	for _, key := range locked {
		t.delete(key)
	}
	t.Summary.LockedInodes = 0
	return err
}

// RunningJobs returns the clones and removals that are not over.
func (v View) RunningJobs() (running []treejob.Job, _ error) {
	err := each(v.Map, key(classJob), key(classJob+1), func(_ string, job treejob.Job) bool {
		if !job.Status.Over {
			running = append(running, job)
		}
		return true
	})
	return running, err
}

// EndJobs makes every running job fail. A lost record may have called it off, or may have held some of its work.
func (t *Txn) EndJobs() error {
	running, err := t.RunningJobs()
	for i := 0; err == nil && i < len(running); i++ {
		err = t.EditJob(running[i].ID, func(job *treejob.Job) {
			job.Status.Over, job.Status.Failure = true, "a salvage has ended the job: look at its path, and repeat the command if you still want it"
		})
	}
	return err
}

// EndAllowances has the shard ask each bank before it lets a project grow. A lost record may have answered a recall.
func (t *Txn) EndAllowances() error {
	if t.Summary.MetersAll = true; !t.Summary.HasAccounts {
		return nil
	}
	var ids []ident.Project
	err := t.Map.Scan(key(classAccount), key(classAccount+1), func(key string, _ []byte) bool {
		ids = append(ids, ident.Project(number(key, 0)))
		return true
	})
	for _, id := range ids {
		t.editAccount(id, func(a *account) { a.Allowed = a.Allowed.Min(a.held()) })
	}
	return err
}

// checkUnsalvaged refuses to go on with a file that was being written at a salvage. Nobody knows which of the earlier writes
// are lost, and later ones would make it look whole.
func (t *Txn) checkUnsalvaged(req *Request) error {
	began := req.Began
	if req.Write != nil {
		began = cmp.Or(req.Write.Grant, began)
	}
	if began != 0 && began < t.Summary.SalvagedAt {
		return syscall.EIO
	}
	return nil
}

// Restate writes a key afresh, so that the next checkpoint has a run to carry a seal.
func (t *Txn) Restate() { t.put(key(classSummary), &t.Summary) }

// isUndone reports whether a salvage has undone writes to the file, and nobody has written or touched it since.
func (n *inode) isUndone() bool { return n.Undone != 0 && n.Undone == n.Mtime }

// UndoneFiles reads every inode.
func (v View) UndoneFiles() (files []fsop.Attr, _ error) {
	err := each(v.Map, key(classInode), key(classInode+1), func(_ string, node inode) bool {
		if node.isUndone() {
			files = append(files, node.Attr)
		}
		return true
	})
	return files, err
}

// FilesInPacks returns, in order, the files that have a chunk in one of the packs that are picked.
func (v View) FilesInPacks(picked func(chunk.Object) bool) (inos []ident.Ino, _ error) {
	some := false
	err := v.Map.Scan(key(classPack), key(classPack+1), func(key string, _ []byte) bool {
		some = picked(chunk.Object{Epoch: ident.Epoch(number(key, 0)), Seq: uint32(number(key, 1))})
		return !some
	})
	if err != nil || !some {
		return nil, err
	}
	err = each(v.Map, key(classChunk), key(classChunk+1), func(key string, c chunkState) bool {
		if c.Base.Pack != (chunk.Object{}) && picked(c.Base.Pack) {
			inos = append(inos, ident.Ino(number(key, 0)))
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	var layers []chunk.Name
	err = each(v.Map, key(classLayer), key(classLayer+1), func(key string, l Layer) bool {
		if picked(l.Location.Pack) {
			layers = append(layers, nameIn(key).Layer())
		}
		return true
	})
	for i := 0; err == nil && i < len(layers); i++ {
		var shared []byte // Its row has the layer's present location.
		if shared, err = v.Map.Get(pieceKey(layers[i])); shared == nil {
			inos = append(inos, layers[i].Ino)
		}
	}
	if err != nil {
		return nil, err
	}
	sharers, err := v.filesWithPiecesIn(picked)
	inos = append(inos, sharers...)
	slices.Sort(inos)
	return slices.Compact(inos), err
}

// Place is a name in a directory.
type Place struct {
	Dir  ident.Ino
	Name string
}

// FindPlaces fills in a name for each inode among the keys of places, from one directory or with zero from all of the shard's.
func (v View) FindPlaces(dir ident.Ino, places map[ident.Ino]Place) error {
	from, to := key(classEntry), key(classEntry+1)
	if dir != 0 {
		from, to = key(classEntry, uint64(dir)), key(classEntry, uint64(dir)+1)
	}
	missing := len(places)
	return each(v.Map, from, to, func(key string, entry fsop.Entry) bool {
		if place, wanted := places[entry.Ino]; wanted && place.Dir == 0 {
			places[entry.Ino] = Place{ident.Ino(number(key, 0)), entryName(key)}
			missing--
		}
		return missing > 0
	})
}

// NamedShards returns the shards of the inodes that this one has names for.
func (v View) NamedShards() (map[ident.Shard]bool, error) {
	shards := map[ident.Shard]bool{}
	return shards, each(v.Map, key(classEntry), key(classEntry+1), func(_ string, entry fsop.Entry) bool {
		shards[entry.Ino.Shard()] = true
		return true
	})
}
