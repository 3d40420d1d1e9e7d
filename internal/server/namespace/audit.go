package namespace

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

// Auditor checks that the keys of one shard at one moment agree with each other. Give it all keys in order, with Take, and
// then call EachSpan and Finish.
type Auditor struct {
	// TableBytes bounds what it keeps for files, and ReportBytes the report's names and claims. Set them before the first key.
	TableBytes, ReportBytes int64
	// Unflushed has the files whose bytes are only in each record.
	Unflushed map[ident.Pos][]ident.Ino
	span

	shard     ident.Shard
	report    *audit.ShardReport
	reported  int64 // counts against ReportBytes
	tooLarge  bool
	findings  findings // disagreements, which mean nothing if keys are missing
	watched   map[ident.Pos][]ident.Ino
	surveying bool
	weights   weights
	lastDir   ident.Ino // of the last entry

	dirty    map[string]ident.Ino // by the key of the newest patch, until that is seen
	sparse   map[string]bool      // until seen
	packs    map[chunk.Object]packUse
	placed   map[chunk.Object]placedBytes
	counted  Summary
	summary  Summary
	heirs    map[ident.Ino]ident.Project // of the files that have left one project, and are about to join another
	projects map[ident.Ino]ident.Project // of the folders that are in one, and have a name
	shared   sharingAudit
	tally    tally
}

// placedBytes is what the spans have found in a pack, and one of the files that have them.
type placedBytes struct {
	ino  ident.Ino
	live int64
}

// findings keeps one more than a report lists.
type findings []audit.Finding

func (f *findings) add(ino ident.Ino, format string, args ...any) {
	if len(*f) <= audit.MaxFindings {
		*f = append(*f, audit.Finding{Ino: ino, What: fmt.Sprintf(format, args...)})
	}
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
		TableBytes: math.MaxInt64, ReportBytes: math.MaxInt64, shard: shard, report: report, watched: map[ident.Pos][]ident.Ino{}, surveying: true,
		dirty: map[string]ident.Ino{}, sparse: map[string]bool{}, packs: map[chunk.Object]packUse{}, placed: map[chunk.Object]placedBytes{},
		shared: sharingAudit{patches: map[string]bool{}}, heirs: map[ident.Ino]ident.Project{}, Unflushed: map[ident.Pos][]ident.Ino{},
		projects: map[ident.Ino]ident.Project{},
	}
	a.beginSpan(0, lastIno)
	for _, pos := range watched {
		a.watched[pos] = nil
	}
	return a
}

// wrong notes a disagreement that needs no span. A further pass would only repeat it.
func (a *Auditor) wrong(ino ident.Ino, format string, args ...any) {
	if a.surveying {
		a.findings.add(ino, format, args...)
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
		if a.surveying {
			a.counted.Orphans++
		}
		if a.keeps(ino, 0) && !a.unlinked[ino] {
			a.disagreements.add(ino, "it is queued to be purged, but is missing or has a link")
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
		ino := ident.Ino(number(key, 0))
		if _, found := slices.BinarySearch(a.inodes, ino); !found && a.keeps(ino, 0) {
			a.disagreements.add(ino, "it has extended attributes but no inode")
		}
	}
}

func (a *Auditor) chunk(key string, c chunkState) {
	ino, index := ident.Ino(number(key, 0)), number(key, 1)
	if a.surveying && c.needs(c.Version) {
		a.dirty[patchKey(c.Version, index)] = ino
	}
	a.use(ino, index, &c, nil)
	own := int(c.Layers) - len(c.Shared)
	if !a.keeps(ino, fileWeight+baseWeight+int64(min(own, 1))*mappedWeight) {
		return
	}
	if len(a.contents) == 0 || a.contents[len(a.contents)-1].ino != ino {
		a.contents = append(a.contents, contents{ino: ino})
	}
	file := &a.contents[len(a.contents)-1]
	file.allocated, file.end = file.allocated+uint64(c.Length), index*chunk.Size+uint64(c.Length)
	file.newest = max(file.newest, c.Version)
	if c.Base != (chunk.Location{}) && c.Origin == 0 {
		a.Bases[c.Base.Pack] = append(a.Bases[c.Base.Pack], Placement{chunk.Name{Ino: ino, Index: index, Version: c.BaseVersion}, c.Base})
	}
	if own != 0 {
		a.layers[Address{ino, index}] = ownLayers{own, c.firstOwnLayer()}
	}
}

func (a *Auditor) layer(key string, l Layer) {
	name := chunk.Name{Ino: ident.Ino(number(key, 0)), Index: number(key, 1), Version: l.Version}
	if !a.keeps(name.Ino, mappedWeight) {
		return
	}
	at := Address{name.Ino, name.Index}
	own, awaited := a.layers[at]
	if !awaited || l.Version < own.first {
		a.sharedLayers[name.Layer()] = lostIn(name, &l)
		return
	}
	a.Bases[l.Location.Pack] = append(a.Bases[l.Location.Pack], Placement{name.Layer(), l.Location})
	if lost := lostIn(name, &l); lost != "" {
		a.losses.add(name.Ino, "%s", lost)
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
	dir, weight := ident.Ino(number(key, 0)), int64(0)
	if dir != a.lastDir {
		a.lastDir, weight = dir, entryWeight
	}
	if a.keeps(dir, weight) {
		if len(a.children) == 0 || a.children[len(a.children)-1].dir != dir {
			a.children = append(a.children, children{dir: dir})
		}
		if entry.Type == syscall.S_IFDIR {
			a.children[len(a.children)-1].subdirs++
		}
	}
	if a.surveying && rowKey(key) != entryKey(dir, entryName(key)) {
		a.wrong(dir, "its entry %q is filed where no look-up finds it", entryName(key))
	}
	if entry.Type != syscall.S_IFDIR && entry.Ino.Shard() == a.shard {
		if a.keeps(entry.Ino, entryWeight) {
			a.local = append(a.local, localEntry{entry, dir})
		}
	} else if a.surveying && a.reports(len(entryName(key))) {
		a.report.Names = append(a.report.Names, nameOf(key, entry))
	}
}

func (a *Auditor) claim(claim audit.Claim) {
	if a.reports(0) {
		a.report.Claims = append(a.report.Claims, claim)
	}
}

// passMissing deals with all that waits for an inode before ino, which does not exist.
func (a *Auditor) passMissing(ino ident.Ino) {
	for ; len(a.contents) > 0 && a.contents[0].ino < ino; a.contents = a.contents[1:] {
		a.disagreements.add(a.contents[0].ino, "it has data but no inode")
	}
	for ; len(a.children) > 0 && a.children[0].dir < ino; a.children = a.children[1:] {
		a.disagreements.add(a.children[0].dir, "it has entries but no inode")
	}
	for ; len(a.local) > 0 && a.local[0].Ino < ino; a.local = a.local[1:] {
		a.claim(audit.Claim{Entry: a.local[0].Entry, Names: -1})
	}
}

// surveyInode counts an inode, which is in a project or in none, and checks what needs no other key.
func (a *Auditor) surveyInode(ino ident.Ino, node *inode, in ident.Project) {
	a.tally.add(node)
	a.touch(node.Version, ino)
	a.touch(ident.Pos(ino/ident.MaxShards-1), ino)
	if node.Ino != ino || ino.Shard() != a.shard {
		a.wrong(ino, "shard %d holds inode %d in its place", a.shard, node.Ino)
	}
	if node.Nlink != 0 && node.isUndone() {
		a.report.Add(audit.Finding{Ino: ino, What: "a salvage found some of its writes lost: write it again, or accept it as it is with `touch`"})
	}
	if !node.IsDir() {
		a.report.Files++
	} else if a.report.Directories++; in != 0 && NamesDue(&node.Attr) != 0 && a.reports(0) {
		a.projects[ino] = in
	}
}

func (a *Auditor) inode(key string, node inode) {
	ino, weight := ident.Ino(number(key, 0)), int64(inodeWeight)
	in := cmp.Or(node.Project, a.heirs[ino])
	if a.surveying {
		a.surveyInode(ino, &node, in)
	}
	untagged := in == 0 && len(a.tally.projects) > 0
	if node.Nlink == 0 || untagged {
		weight += entryWeight * int64(max(node.Nlink, 1))
	}
	if !a.keeps(ino, weight) {
		return
	}
	if len(a.inodes) == 0 {
		slices.SortFunc(a.local, func(x, y localEntry) int { return cmp.Compare(x.Ino, y.Ino) })
	}
	a.inodes = append(a.inodes, ino)
	if a.passMissing(ino); node.Nlink == 0 {
		a.unlinked[ino] = true
	}

	var file contents
	if len(a.contents) > 0 && a.contents[0].ino == ino {
		file, a.contents = a.contents[0], a.contents[1:]
	}
	if file.allocated != node.Allocated || file.end > max(node.Size, node.Leftovers.End*chunk.Size) {
		a.disagreements.add(ino, "its chunks hold %d bytes and end at %d, but its inode says %d and %d", file.allocated, file.end, node.Allocated, node.Size)
	}
	if node.hasChangedSinceFixed(file) {
		a.disagreements.add(ino, "it has been written since it became immutable, so workers may read older bytes: publish a copy")
	}
	var dir children
	if len(a.children) > 0 && a.children[0].dir == ino {
		if dir, a.children = a.children[0], a.children[1:]; !node.IsDir() || node.Nlink == 0 {
			a.disagreements.add(ino, "it has entries, but has been removed or is no directory")
		}
	}
	claim := audit.Claim{Entry: fsop.Entry{Ino: ino, Type: node.Type()}, Names: NamesDue(&node.Attr), Parent: node.Parent, Project: in}
	claim.Publishes, claim.Linked = node.Fixed&fsop.WhenReadOnly != 0, !node.IsDir() && node.Nlink > 1
	if node.IsDir() && node.Nlink != 0 && node.Nlink != 2+dir.subdirs {
		a.disagreements.add(ino, "its link count is %d, but it has %d subdirectories", node.Nlink, dir.subdirs)
	}
	for ; len(a.local) > 0 && a.local[0].Ino == ino; a.local = a.local[1:] {
		if untagged {
			a.untagged = append(a.untagged, a.local[0])
		}
		if claim.Names--; a.local[0].Type != node.Type() {
			a.disagreements.add(ino, "an entry gives it the type %o, but its inode has %o", a.local[0].Type, node.Type())
		}
	}
	if claim.Names != 0 {
		a.claim(claim)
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
	for _, ino := range slices.Sorted(maps.Values(a.dirty)) {
		a.findings.add(ino, "the description of a write to it is missing")
	}
	a.finishSharing()
	if len(a.sparse) > 0 {
		a.findings.add(0, "%d sparse packs are not queued for compaction", len(a.sparse))
	}
	for pack, found := range a.placed {
		if use := a.packs[pack]; use.Live != found.live || use.Stored < found.live {
			a.findings.add(found.ino, "its pack %+v has %d live bytes, but counts %d of %d", pack, found.live, use.Live, use.Stored)
		}
		delete(a.packs, pack)
	}
	if len(a.packs) > 0 {
		a.findings.add(0, "%d packs are kept that no chunk is in", len(a.packs))
	}
	a.checkUsage()
	c, s := a.counted, a.summary
	if c.Patches != s.Patches || c.DirtyBytes != s.DirtyBytes || c.Orphans != s.Orphans || c.LockedInodes != s.LockedInodes || c.Tagging != s.Tagging || c.Events != s.Events ||
		c.PackedBytes != s.PackedBytes || c.LiveBytes != s.LiveBytes || c.SilentBytes != s.SilentBytes || c.Publications != s.Publications || c.Claims != s.Claims {
		a.findings.add(0, "its summary is %+v, but its keys add up to %+v", s, c)
	}
	a.report.LiveBytes = c.LiveBytes
	for i := 0; hadEveryKey && i < len(a.findings); i++ {
		a.report.Add(a.findings[i])
	}
}

// Described returns the span's inodes that may have a key from first to last, as far as the auditor knows them.
func (a *Auditor) Described(first, last string) (inos []ident.Ino) {
	within := func(class byte, ino ident.Ino) bool {
		return key(class, uint64(ino)) <= last && first < key(class, uint64(ino)+1)
	}
	dirs := map[ident.Ino]bool{ident.Root: true}
	known := slices.Clone(a.inodes)
	for _, claim := range a.report.Claims[a.firstClaim:] {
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
