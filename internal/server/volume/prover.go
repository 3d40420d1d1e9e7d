package volume

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"time"
)

// prover is the state of the goroutine that keeps the proof up to date. Until a proof or stamps cover a write, damage to that
// would pass for a torn write. So nobody learns that it is durable before then, though the next write goes on meanwhile.
type prover struct {
	outdated chan struct{} // wakes it
	timer    *time.Timer   // wakes it later

	// Volume.mu guards these.
	wanted    uint64                 // the version that the folder has or is to get, or zero if that keeps no proof
	following bool                   // a timer is about to wake it
	freeing   [recycledAtOnce]uint64 // as in proof
	// Of the changes that Volume.synced counts, the first so many need a proof, and have one.
	owed, proven uint64
	// shown has the proven state of each stream whose durable one is later. It is nil until the goroutine runs.
	shown   map[*stream]State
	waiters []waiter  // whose changes are synced
	began   time.Time // of the proof that is being stored, or zero

	// storing is a lock that is held from making a proof until it is stored. It guards file and Volume.version.
	storing chan struct{}
	file    File // nil until it is opened
}

// wake has the proof brought up to date, if the folder keeps one. The caller holds Volume.mu.
func (p *prover) wake() {
	if p.wanted == 0 {
		return
	}
	select {
	case p.outdated <- struct{}{}:
	default:
	}
}

// followWithin is how long the proof may lag behind writes that stamps vouch for. Meanwhile a sector that loses a synced write,
// and reads as before, would pass for a torn one.
const followWithin = 50 * time.Millisecond

// follow is wake for a proof that nobody waits for. The caller holds Volume.mu.
func (p *prover) follow() {
	if !p.following && RuleProofFollows.Kept() {
		p.following = true
		p.timer.Reset(followWithin)
	}
}

// names reports whether the stored proof counts a file that is in use. The caller holds Volume.mu.
func (p *prover) names(file *logFile) bool { return file.firstOwed != 0 && file.firstOwed <= p.proven }

func (v *Volume) raise(version uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.prover.wanted < version {
		v.prover.wanted = version
		v.prover.wake()
	}
}

// loadProof reads the proof, and tells each log file how far it had been synced. A proof that is gone may have shown any loss.
func (v *Volume) loadProof() (_ proof, err error) {
	if v.version < proofVersion {
		return proof{}, nil
	}
	if v.prover.file, err = v.disk.Open(proofFile); err != nil {
		return proof{}, explainNoSpace(err)
	}
	stored, err := readSector(v.prover.file, 0)
	if err != nil {
		return proof{}, err
	}
	found, intact := decodeProof(stored)
	if !intact && RuleProveSyncs.Kept() {
		v.lose(fmt.Errorf("%w: the proof file is missing or fails its checksum", ErrDamaged))
	}
	for _, file := range v.files {
		file.proven = found.end(file)
	}
	v.nextSequence = max(v.nextSequence, found.next) // The newest files may be free, and no new one must pass for an old one.
	v.stamping = v.version >= stampVersion
	v.raise(v.version)
	return found, nil
}

// giveUp stores a proof that does not count the files, so that they may be freed. Those of the call before must be free by
// now, or still untouched. The caller holds mu, which is released around the I/O.
func (v *Volume) giveUp(files []*logFile) error {
	clear(v.prover.freeing[:])
	for i, file := range files {
		v.prover.freeing[i] = file.sequence + 1
	}
	if v.prover.wanted == 0 || !RuleProveBeforeFreeing.Kept() {
		return nil
	}
	v.mu.Unlock()
	defer v.mu.Lock()
	return v.storeProof()
}

// runProver starts once Open has recorded any loss that the old proof shows.
func (v *Volume) runProver() {
	for {
		select {
		case <-v.failed:
		case <-v.prover.outdated:
		case <-v.prover.timer.C:
		}
		if v.prove() != nil {
			return
		}
	}
}

// prove stores a proof, and tells those who waited for it. It fails once the volume has stopped.
func (v *Volume) prove() error {
	p := &v.prover
	v.mu.Lock()
	p.following = false
	p.timer.Stop()
	synced, states := v.synced, make(map[*stream]State, len(p.shown))
	for s := range p.shown {
		states[s] = s.durable
	}
	if v.err == nil {
		p.began = time.Now()
		v.mu.Unlock()
		err := v.storeProof()
		v.mu.Lock()
		if p.began = (time.Time{}); err != nil && !noSpace(err) { // on a full disk the older proof stays true
			v.stop(err)
		}
	}
	err := v.err
	if err == nil {
		p.proven = synced
		maps.Copy(p.shown, states)
		maps.DeleteFunc(p.shown, func(s *stream, _ State) bool { return s.changed <= synced })
	}
	told := takeDue(&p.waiters, synced, err)
	v.mu.Unlock()
	for _, w := range told {
		w.done(err)
	}
	return err
}

// owe notes a change that has been synced, and is about to be applied, as the last of so many. The caller holds Volume.mu.
func (p *prover) owe(file *logFile, s *stream, changes uint64) {
	if p.wake(); p.wanted == 0 || p.shown == nil {
		return
	}
	file.firstOwed = cmp.Or(file.firstOwed, changes)
	if _, lags := p.shown[s]; !lags {
		p.shown[s] = s.durable
	}
	s.changed, p.owed = changes, changes
}

// storeProof writes the proof. Then it raises the folder's version, if need be. The first can wait for a disk with room.
func (v *Volume) storeProof() error {
	v.prover.storing <- struct{}{}
	defer func() { <-v.prover.storing }()
	v.mu.Lock()
	current := proof{next: v.nextSequence, freeing: v.prover.freeing}.counting(v.files)
	wanted := v.prover.wanted
	v.mu.Unlock()
	if err := v.writeProof(current.encode()); err != nil || v.version >= wanted {
		if noSpace(err) && v.version < proofVersion {
			return nil
		}
		return err
	}
	identity, err := v.disk.Open(identityFile)
	if err != nil {
		return err
	}
	if err := errors.Join(v.storeIdentity(identity, wanted), identity.Close()); err != nil || wanted < stampVersion {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.stamping = true
	v.wakeJanitor()
	return nil
}

func (v *Volume) writeProof(encoded []byte) error {
	if v.prover.file == nil {
		file, err := v.disk.Open(proofFile)
		if err != nil {
			return err
		}
		v.prover.file = file
	}
	return v.prover.file.Write(0, encoded)
}
