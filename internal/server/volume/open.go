package volume

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

const (
	identityFile  = "identity"
	identityMagic = 0x6c6f766c616f6873 // "shoalvol"
)

// Options says which volume to open.
type Options struct {
	// Disk is a Dir, a GuardedDir or a SimulatedDir, except in tests.
	Disk    Disk
	Cluster ident.Cluster
	// Limit is the most bytes that the folder holds, but for an overdraft. Zero means DefaultLimit. The volume keeps
	// to less while its disk has no room for that.
	Limit  int64
	Random *rand.Rand
	Log    *slog.Logger
}

// Open opens the volume on a disk. An empty disk becomes a new volume.
func Open(o Options) (*Volume, error) {
	o.Limit = cmp.Or(o.Limit, DefaultLimit)
	if o.Limit < MinLimit {
		return nil, fmt.Errorf("a journal of %d bytes is too small; give it at least %d MiB", o.Limit, MinLimit>>20)
	}
	lock, err := o.Disk.Lock()
	if err != nil {
		return nil, fmt.Errorf("journal folder %s: %w", o.Disk, err)
	}
	v := &Volume{
		cluster: o.Cluster, disk: o.Disk, lock: lock, random: o.Random, log: o.Log, allowed: o.Limit, sizes: sizesFor(o.Limit),
		commits: make(chan struct{}), chores: make(chan struct{}, 1), failed: make(chan struct{}), damageFound: make(chan struct{}, 1),
		streams: map[StreamID]*stream{}, files: map[uint32]*logFile{},
		prover: prover{outdated: make(chan struct{}, 1), storing: make(chan struct{}, 1), timer: time.NewTimer(followWithin)},
	}
	v.prover.timer.Stop()
	v.written.L = &v.mu
	if err := v.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("journal folder %s: %w", o.Disk, err), v.Close())
	}
	v.mu.Lock()
	v.prover.shown = map[*stream]State{}
	v.mu.Unlock()
	v.wakeJanitor()
	v.background.Go(v.runJanitor)
	v.background.Go(v.runProver)
	return v, nil
}

// Peek reports whether a disk has any file, and whether it has the volume of an earlier release. It changes nothing.
func Peek(disk Disk) (used, older bool, err error) {
	lock, err := disk.Lock()
	if err != nil {
		return false, false, fmt.Errorf("journal folder %v: %w", disk, err)
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	names, err := disk.List()
	used = slices.ContainsFunc(names, func(name string) bool { return name != "lost+found" })
	if err != nil || !slices.Contains(names, identityFile) {
		return used, false, err
	}
	identity, err := disk.Open(identityFile)
	if err != nil {
		return used, false, fmt.Errorf("journal folder %v: %w", disk, err)
	}
	defer func() { err = errors.Join(err, identity.Close()) }()
	p, err := readSector(identity, 0)
	if err != nil {
		return used, false, fmt.Errorf("journal folder %v: %w", disk, err)
	}
	var magic, version, cluster, id uint64
	return used, decodeWords(0, p, &magic, &version, &cluster, &id) && version < lifeVersion, nil
}

func (v *Volume) load() (err error) {
	names, err := v.disk.List()
	if err != nil {
		return err
	}
	var numbers []uint32
	for _, name := range names {
		var number uint32
		if _, err := fmt.Sscanf(name, slotFormat, &number); err == nil && slotName(number) == name {
			numbers = append(numbers, number)
			v.nextNumber = max(v.nextNumber, number+1)
		}
	}
	identity, err := v.disk.Open(identityFile)
	if err != nil {
		return explainNoSpace(err)
	}
	defer func() { err = errors.Join(err, identity.Close()) }()
	if err := v.loadIdentity(identity, len(numbers) > 0); err != nil {
		return explainNoSpace(err)
	}
	if numbers, err = v.adoptReserved(numbers); err != nil {
		return err
	}
	second, err := readSector(identity, 1)
	if err != nil {
		return err
	}
	labelled := hasMagic(second, labelledMagic)
	unlabelled, err := v.loadLabels(numbers, labelled)
	if err != nil {
		return err
	}
	proven, err := v.loadProof()
	if err != nil {
		return err
	}
	if err := v.loadStreams(); err != nil {
		return explainNoSpace(err)
	}
	if err := proven.check(v.files); err != nil {
		v.lose(err)
	}
	if err := v.requireRoom(); err != nil {
		return err
	}
	if err := v.recordLoss(); err != nil {
		return err
	}
	return v.relabel(identity, labelled, unlabelled)
}

func (v *Volume) loadIdentity(file File, hasLog bool) error {
	p, err := readSector(file, 0)
	if err != nil {
		return err
	}
	var magic, version, cluster, id uint64
	intact := decodeWords(0, p, &magic, &version, &cluster, &id)
	switch {
	case allZero(p) && !hasLog:
		v.id = ident.Mint[ident.Volume](v.random)
	case magic == identityMagic && version > formatVersion:
		return fmt.Errorf("it has format version %d, and this release reads only versions up to %d", version, formatVersion)
	case magic != identityMagic || !intact:
		return errors.New("its identity file is missing or damaged; declare the node lost, and give it an empty folder")
	case ident.Cluster(cluster) != v.cluster:
		return fmt.Errorf("it belongs to another cluster (%v, not %v); use that cluster's bucket, or an empty folder",
			ident.Cluster(cluster), v.cluster)
	default:
		v.id = ident.Volume(id)
	}
	return v.storeIdentity(file, max(version, lifeVersion)) // also as in logFile.rewrite
}

func (v *Volume) storeIdentity(file File, version uint64) error {
	err := file.Write(0, encodeWords(0, identityMagic, version, uint64(v.cluster), uint64(v.id)))
	if err == nil {
		v.version = version
	}
	return err
}

// foundStream is what the files hold of a stream. Copying forward has left it out of order.
type foundStream struct {
	state   entry
	stateIn *logFile
	records []foundRecord
}

type foundRecord struct {
	pos ident.Pos
	place
}

func (v *Volume) loadStreams() error {
	found, damaged := map[StreamID]*foundStream{}, map[*logFile][]entry{}
	bySequence := func(a, b *logFile) int { return cmp.Compare(a.sequence, b.sequence) }
	for _, file := range slices.SortedFunc(maps.Values(v.files), bySequence) {
		held, err := file.list(file.size)
		if err != nil {
			return err
		}
		if file.end = held.end; held.scanned {
			file.index = held.index
			if err := file.rewrite(held.lastWrite, held.end); err != nil {
				return err
			}
		}
		damaged[file] = held.damaged
		for range held.unreadable {
			v.lose(fmt.Errorf("%w: a stretch of %s fails its checksum", ErrDamaged, slotName(file.number)))
		}
		v.finishFile(file)
		for e := range held.entries {
			if found[e.stream] == nil {
				found[e.stream] = &foundStream{}
			}
			if f := found[e.stream]; e.kind == kindState {
				f.state, f.stateIn = e, file
			} else {
				f.records = append(f.records, foundRecord{e.pos, place{file.number, e.extent}})
			}
		}
	}
	for id, f := range found {
		if err := v.restore(id, f); err != nil {
			return err
		}
	}
	for file, entries := range damaged {
		for _, e := range entries {
			_ = v.markDamaged(file, e, file.damage(e))
		}
	}
	return nil
}

// restore rebuilds a stream from its last state and the records above its floor. One that is missing between others counts
// as damaged, so the later ones stay. Without a state, records are what is left of a stream that was dropped.
func (v *Volume) restore(id StreamID, found *foundStream) error {
	if found.stateIn == nil {
		return nil
	}
	state, err := found.stateIn.read(found.state, Whole)
	if errors.Is(err, ErrDamaged) {
		v.lose(err) // its entry still gives the floor
	} else if err != nil {
		return err
	}
	s := &stream{id: id}
	v.streams[id] = s
	v.apply(queued{kind: kindState, stream: s, pos: found.state.pos, Record: state}, place{found.stateIn.number, found.state.extent})
	slices.SortStableFunc(found.records, func(a, b foundRecord) int { return cmp.Compare(a.pos, b.pos) })
	for _, r := range found.records {
		if r.pos > s.durable.Last+1 && !v.bridge(s, r.pos) {
			break
		}
		v.apply(queued{kind: kindData, stream: s, pos: r.pos, moved: r.pos <= s.durable.Last}, r.place)
	}
	s.queued = s.durable
	v.stats.CopiedBytes = 0
	return nil
}
