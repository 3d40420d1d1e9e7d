package namespace

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

// Auditor checks that the keys of one shard at one moment agree with each other. It takes them all in order, and keeps
// about 100 bytes for each file.
type Auditor struct {
	// Bases lists the chunks in each pack.
	Bases map[chunk.Object][]Placement
	// Unflushed has the files whose bytes are only in each record.
	Unflushed map[ident.Pos][]ident.Ino

	shard    ident.Shard
	report   *audit.ShardReport
	findings []audit.Finding // disagreements, which mean nothing if keys are missing
	watched  map[ident.Pos][]ident.Ino

	// These wait for their inodes, in order.
	contents []contents
	children []children
	local    []localEntry // the entries that are not among the report's names; sorted at the first inode

	inodes   []ident.Ino
	unlinked map[ident.Ino]bool   // until their place in the queue is seen
	dirty    map[string]ident.Ino // by the key of the newest patch, until that is seen
	sparse   map[string]bool      // until seen
	packs    map[chunk.Object]packUse
	counted  Summary
	summary  Summary
	layers   map[Address]ownLayers       // until they have been seen
	heirs    map[ident.Ino]ident.Project // of the files that have left one project, and are about to join another
	shared   sharingAudit
	tally    tally
}

type localEntry struct {
	fsop.Entry
	dir ident.Ino
}

type contents struct {
	ino            ident.Ino
	allocated, end uint64
	newest         ident.Pos
}

// ownLayers counts those of a chunk that are yet to come. None is older than first.
type ownLayers struct {
	count int
	first ident.Pos
}

type children struct {
	dir     ident.Ino
	subdirs uint32
}

// NewAuditor starts an audit that fills in report. Touched will answer for the records at watched.
func NewAuditor(shard ident.Shard, report *audit.ShardReport, watched []ident.Pos) *Auditor {
	a := &Auditor{
		Bases: map[chunk.Object][]Placement{}, shard: shard, report: report, watched: map[ident.Pos][]ident.Ino{},
		unlinked: map[ident.Ino]bool{}, dirty: map[string]ident.Ino{}, sparse: map[string]bool{}, packs: map[chunk.Object]packUse{},
		layers: map[Address]ownLayers{}, shared: newSharingAudit(), heirs: map[ident.Ino]ident.Project{}, Unflushed: map[ident.Pos][]ident.Ino{},
	}
	for _, pos := range watched {
		a.watched[pos] = nil
	}
	return a
}

func (a *Auditor) wrong(ino ident.Ino, format string, args ...any) {
	if len(a.findings) <= audit.MaxFindings {
		a.findings = append(a.findings, audit.Finding{Ino: ino, What: fmt.Sprintf(format, args...)})
	}
}

func (a *Auditor) touch(pos ident.Pos, ino ident.Ino) {
	if inos, ok := a.watched[pos]; ok && !slices.Contains(inos, ino) {
		a.watched[pos] = append(inos, ino)
	}
}

// Touched returns the inodes that a record is known to have written, made or last changed.
func (a *Auditor) Touched(pos ident.Pos) []ident.Ino { return a.watched[pos] }

func withValue[T any, P stored[T]](a *Auditor, key string, raw []byte, take func(key string, value T)) {
	if value, err := decode[T, P](key, raw); err != nil {
		a.wrong(0, "%v", err)
	} else {
		take(key, value)
	}
}

// Take takes the next key.
func (a *Auditor) Take(key string, raw []byte) {
	switch key[0] {
	case classChunk:
		withValue(a, key, raw, a.chunk)
	case classLayer:
		withValue(a, key, raw, a.layer)
	case classEntry:
		withValue(a, key, raw, a.entry)
	case classInode:
		withValue(a, key, raw, a.inode)
	case classPack:
		withValue(a, key, raw, a.pack)
	case classKept:
		withValue(a, key, raw, func(_ string, last kept) { a.counted.SilentBytes += last.Bytes })
	case classAccount:
		withValue(a, key, raw, func(key string, stored account) {
			a.tally.addTo(ident.Project(number(key, 0)), project.Usage{}.Minus(stored.Used))
		})
	case classTagging:
		a.counted.Tagging++
		a.tally.queued = append(a.tally.queued, ident.Ino(number(key, 0)))
	case classClaim:
		a.counted.Claims++
		if c := parseClaim(key); c.holder == vacated {
			a.heirs[c.ino] = c.heir
		}
	case classEvent:
		a.counted.Events++
	case classLocks:
		a.counted.LockedInodes++
	case classPublication:
		a.counted.Publications++
	case classOrphan:
		ino := ident.Ino(number(key, 1))
		if a.counted.Orphans++; !a.unlinked[ino] {
			a.wrong(ino, "it is queued to be purged, but is missing or has a link")
		}
		delete(a.unlinked, ino)
	case classPatch:
		withValue(a, key, raw, func(key string, p patch) {
			a.counted.Patches++
			a.counted.DirtyBytes += p.payloadBytes()
			pos := ident.Pos(number(key, 0))
			if a.touch(pos, p.Ino); p.payloadBytes() > 0 && !slices.Contains(a.Unflushed[pos], p.Ino) {
				a.Unflushed[pos] = append(a.Unflushed[pos], p.Ino)
			}
			delete(a.dirty, key)
			a.shared.notePatch(key)
		})
	case classMark:
		withValue(a, key, raw, a.mark)
	case classPast:
		a.pastRow(key, raw)
	case classChange:
		a.shared.indexed ^= hashOf(key)
	case classPiece:
		withValue(a, key, raw, a.piece)
	case classSparse:
		if !a.sparse[key] {
			a.wrong(0, "a pack is wrongly queued for compaction")
		}
		delete(a.sparse, key)
	case classSummary:
		withValue(a, key, raw, func(_ string, s Summary) { a.summary = s })
	case classXattrs:
		if _, found := slices.BinarySearch(a.inodes, ident.Ino(number(key, 0))); !found {
			a.wrong(ident.Ino(number(key, 0)), "it has extended attributes but no inode")
		}
	}
}

func (a *Auditor) chunk(key string, c chunkState) {
	ino, index := ident.Ino(number(key, 0)), number(key, 1)
	if len(a.contents) == 0 || a.contents[len(a.contents)-1].ino != ino {
		a.contents = append(a.contents, contents{ino: ino})
	}
	file := &a.contents[len(a.contents)-1]
	file.allocated, file.end = file.allocated+uint64(c.Length), index*chunk.Size+uint64(c.Length)
	file.newest = max(file.newest, c.Version)
	a.shared.use(ino, index, &c, nil)
	if c.Base != (chunk.Location{}) && c.Origin == 0 {
		a.Bases[c.Base.Pack] = append(a.Bases[c.Base.Pack], Placement{chunk.Name{Ino: ino, Index: index, Version: c.BaseVersion}, c.Base})
	}
	if own := int(c.Layers) - len(c.Shared); own != 0 {
		a.layers[Address{ino, index}] = ownLayers{own, c.firstOwnLayer()}
	}
	if c.needs(c.Version) {
		a.dirty[patchKey(c.Version, index)] = ino
	}
}

func (a *Auditor) layer(key string, l Layer) {
	name := chunk.Name{Ino: ident.Ino(number(key, 0)), Index: number(key, 1), Version: l.Version}
	at := Address{name.Ino, name.Index}
	own, awaited := a.layers[at]
	if !awaited || l.Version < own.first {
		a.shared.layers[name.Layer()] = lostIn(name, &l)
		return
	}
	a.Bases[l.Location.Pack] = append(a.Bases[l.Location.Pack], Placement{name.Layer(), l.Location})
	if lost := lostIn(name, &l); lost != "" {
		a.report.Add(audit.Finding{Ino: name.Ino, What: lost})
	}
	if a.layers[at] = (ownLayers{own.count - 1, own.first}); own.count == 1 {
		delete(a.layers, at)
	}
}

// lostIn says which bytes a layer has given up, if any.
func lostIn(name chunk.Name, l *Layer) string {
	i := slices.IndexFunc(l.Extents, func(e Extent) bool { return e.Lost })
	if i < 0 {
		return ""
	}
	return fmt.Sprintf("some of its bytes from %d on are lost: every journal's copy of them was damaged", name.Index*chunk.Size+uint64(l.Extents[i].Offset))
}

func (a *Auditor) entry(key string, entry fsop.Entry) {
	dir := ident.Ino(number(key, 0))
	if len(a.children) == 0 || a.children[len(a.children)-1].dir != dir {
		a.children = append(a.children, children{dir: dir})
	}
	if rowKey(key) != entryKey(dir, entryName(key)) {
		a.wrong(dir, "its entry %q is filed where no look-up finds it", entryName(key))
	}
	if entry.Type == syscall.S_IFDIR {
		a.children[len(a.children)-1].subdirs++
	}
	if entry.Type == syscall.S_IFDIR || entry.Ino.Shard() != a.shard {
		a.report.Names = append(a.report.Names, nameOf(key, entry))
	} else {
		a.local = append(a.local, localEntry{entry, dir})
	}
}

// passMissing deals with all that waits for an inode before ino, which does not exist.
func (a *Auditor) passMissing(ino ident.Ino) {
	for ; len(a.contents) > 0 && a.contents[0].ino < ino; a.contents = a.contents[1:] {
		a.wrong(a.contents[0].ino, "it has data but no inode")
	}
	for ; len(a.children) > 0 && a.children[0].dir < ino; a.children = a.children[1:] {
		a.wrong(a.children[0].dir, "it has entries but no inode")
	}
	for ; len(a.local) > 0 && a.local[0].Ino < ino; a.local = a.local[1:] {
		a.report.Claims = append(a.report.Claims, audit.Claim{Entry: a.local[0].Entry, Names: -1})
	}
}

func (a *Auditor) inode(key string, node inode) {
	ino := ident.Ino(number(key, 0))
	if len(a.inodes) == 0 {
		slices.SortFunc(a.local, func(x, y localEntry) int { return cmp.Compare(x.Ino, y.Ino) })
	}
	a.inodes = append(a.inodes, ino)
	a.passMissing(ino)
	a.tally.add(&node)
	a.touch(node.Version, ino)
	a.touch(ident.Pos(ino/ident.MaxShards-1), ino)
	if node.Ino != ino || ino.Shard() != a.shard {
		a.wrong(ino, "shard %d holds inode %d in its place", a.shard, node.Ino)
	}
	if node.Nlink == 0 {
		a.unlinked[ino] = true
	} else if node.isUndone() {
		a.report.Add(audit.Finding{Ino: ino, What: "a salvage found some of its writes lost: write it again, or accept it as it is with `touch`"})
	}

	var file contents
	if len(a.contents) > 0 && a.contents[0].ino == ino {
		file, a.contents = a.contents[0], a.contents[1:]
	}
	if file.allocated != node.Allocated || file.end > max(node.Size, node.Leftovers.End*chunk.Size) {
		a.wrong(ino, "its chunks hold %d bytes and end at %d, but its inode says %d and %d", file.allocated, file.end, node.Allocated, node.Size)
	}
	if node.hasChangedSinceFixed(file) {
		a.wrong(ino, "it has been written since it became immutable, so workers may read older bytes: publish a copy")
	}
	var dir children
	if len(a.children) > 0 && a.children[0].dir == ino {
		if dir, a.children = a.children[0], a.children[1:]; !node.IsDir() || node.Nlink == 0 {
			a.wrong(ino, "it has entries, but has been removed or is no directory")
		}
	}
	claim := audit.Claim{Entry: fsop.Entry{Ino: ino, Type: node.Type()}, Names: NamesDue(&node.Attr), Parent: node.Parent, Project: cmp.Or(node.Project, a.heirs[ino])}
	claim.Publishes, claim.Linked = node.Fixed&fsop.WhenReadOnly != 0, !node.IsDir() && node.Nlink > 1
	if !node.IsDir() {
		a.report.Files++
	} else if a.report.Directories++; node.Nlink != 0 && node.Nlink != 2+dir.subdirs {
		a.wrong(ino, "its link count is %d, but it has %d subdirectories", node.Nlink, dir.subdirs)
	}
	for ; len(a.local) > 0 && a.local[0].Ino == ino; a.local = a.local[1:] {
		if claim.Project == 0 && len(a.tally.projects) > 0 {
			a.tally.untagged = append(a.tally.untagged, a.local[0])
		}
		if claim.Names--; a.local[0].Type != node.Type() {
			a.wrong(ino, "an entry gives it the type %o, but its inode has %o", a.local[0].Type, node.Type())
		}
	}
	if claim.Names != 0 {
		a.report.Claims = append(a.report.Claims, claim)
	}
}

func (a *Auditor) pack(key string, use packUse) {
	pack := chunk.Object{Epoch: ident.Epoch(number(key, 0)), Seq: uint32(number(key, 1))}
	a.packs[pack] = use
	a.counted.PackedBytes += use.Stored
	a.counted.LiveBytes += use.Live
	if queued := use.sparseKey(pack); queued != "" {
		a.sparse[queued] = true
	}
}

// Finish completes the report. Unless the auditor has had every key, it leaves out the disagreements.
func (a *Auditor) Finish(hadEveryKey bool) {
	a.passMissing(^ident.Ino(0))
	for _, ino := range slices.Sorted(maps.Keys(a.unlinked)) {
		a.wrong(ino, "it has no link, but is not queued to be purged")
	}
	for _, ino := range slices.Sorted(maps.Values(a.dirty)) {
		a.wrong(ino, "the description of a write to it is missing")
	}
	for at := range a.layers {
		a.wrong(at.Ino, "its chunk %d does not have the layers that it counts", at.Index)
	}
	a.finishSharing()
	if len(a.sparse) > 0 {
		a.wrong(0, "%d sparse packs are not queued for compaction", len(a.sparse))
	}
	for pack, bases := range a.Bases {
		live := int64(0)
		for _, base := range bases {
			live += int64(base.Location.Length)
		}
		if use := a.packs[pack]; use.Live != live || use.Stored < live {
			a.wrong(bases[0].Name.Ino, "its pack %+v has %d live bytes, but counts %d of %d", pack, live, use.Live, use.Stored)
		}
		delete(a.packs, pack)
	}
	if len(a.packs) > 0 {
		a.wrong(0, "%d packs are kept that no chunk is in", len(a.packs))
	}
	a.checkUsage()
	a.checkTags()
	c, s := a.counted, a.summary
	if c.Patches != s.Patches || c.DirtyBytes != s.DirtyBytes || c.Orphans != s.Orphans || c.LockedInodes != s.LockedInodes || c.Tagging != s.Tagging || c.Events != s.Events ||
		c.PackedBytes != s.PackedBytes || c.LiveBytes != s.LiveBytes || c.SilentBytes != s.SilentBytes || c.Publications != s.Publications || c.Claims != s.Claims {
		a.wrong(0, "its summary is %+v, but its keys add up to %+v", s, c)
	}
	a.report.LiveBytes = c.LiveBytes
	for i := 0; hadEveryKey && i < len(a.findings); i++ {
		a.report.Add(a.findings[i])
	}
}

// Described returns the inodes that may have a key from first to last, as far as the auditor knows them. Call it after
// Finish.
func (a *Auditor) Described(first, last string) (inos []ident.Ino) {
	within := func(class byte, ino ident.Ino) bool {
		return key(class, uint64(ino)) <= last && first < key(class, uint64(ino)+1)
	}
	dirs := map[ident.Ino]bool{ident.Root: true}
	known := slices.Clone(a.inodes)
	for _, claim := range a.report.Claims {
		known, dirs[claim.Ino] = append(known, claim.Ino), claim.Type == syscall.S_IFDIR
	}
	slices.Sort(known)
	for _, ino := range slices.Compact(known) {
		if within(classInode, ino) || dirs[ino] && within(classEntry, ino) || !dirs[ino] && (within(classChunk, ino) || within(classLayer, ino)) {
			inos = append(inos, ino)
		}
	}
	return inos
}
