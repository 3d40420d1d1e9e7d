package volume

import (
	"errors"
	"fmt"
	"time"
)

// proofEvery bounds the share of a busy disk's syncs that go to proofs.
const proofEvery = 10 * time.Millisecond

// prover is the state of the goroutine that keeps the proof up to date.
type prover struct {
	outdated chan struct{} // wakes it

	// Volume.mu guards these two.
	wanted  bool                   // the folder has, or is to get, a proof
	freeing [recycledAtOnce]uint64 // as in proof

	// storing is a lock that is held from making a proof until it is stored. It guards file and Volume.version.
	storing chan struct{}
	file    File // nil until it is opened
}

// wake has the proof brought up to date, if the folder keeps one. The caller holds Volume.mu.
func (p *prover) wake() {
	if !p.wanted {
		return
	}
	select {
	case p.outdated <- struct{}{}:
	default:
	}
}

// KeepProof gives the folder a proof file, and the version that promises one, which release 0.3.0 refuses. It does not wait.
func (v *Volume) KeepProof() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.prover.wanted {
		v.prover.wanted = true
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
	v.KeepProof()
	return found, nil
}

// giveUp stores a proof that does not count the files, so that they may be freed. Those of the call before must be free by
// now, or still untouched. The caller holds mu, which is released around the I/O.
func (v *Volume) giveUp(files []*logFile) error {
	clear(v.prover.freeing[:])
	for i, file := range files {
		v.prover.freeing[i] = file.sequence + 1
	}
	if !v.prover.wanted || !RuleProveBeforeFreeing.Kept() {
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
			return
		case <-v.prover.outdated:
		}
		rested := time.After(proofEvery)
		if err := v.storeProof(); err != nil && !noSpace(err) { // on a full disk the older proof stays true
			v.mu.Lock()
			v.stop(err)
			v.mu.Unlock()
		}
		select {
		case <-v.failed:
			return
		case <-rested:
		}
	}
}

// storeProof writes the proof. After the first it raises the folder's version. The first can wait for a disk with room.
func (v *Volume) storeProof() error {
	v.prover.storing <- struct{}{}
	defer func() { <-v.prover.storing }()
	v.mu.Lock()
	current := proof{next: v.nextSequence, freeing: v.prover.freeing}.counting(v.files)
	v.mu.Unlock()
	if err := v.writeProof(current.encode()); err != nil || v.version == proofVersion {
		if noSpace(err) && v.version < proofVersion {
			return nil
		}
		return err
	}
	identity, err := v.disk.Open(identityFile)
	if err != nil {
		return err
	}
	return errors.Join(v.storeIdentity(identity, proofVersion), identity.Close())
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
