package volume

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/rule"
)

// Damage at the end of a log looks like a write that a crash has torn. The proof tells the two apart: it is one sector, in a
// file of its own, that says how far the latest log files had been synced. It is written just after a sync, and nobody waits
// for it. So it never claims what a crash can tear, and it may lack the last few milliseconds.
const (
	proofFile  = "proof"
	proofMagic = 0x666f7270_6c6f6873 // "sholprof"
	// provenFiles is how many files the proof names. The older ones have long had an index, which proves as much.
	provenFiles = 24
	// proofEvery bounds the share of a busy disk's syncs that go to proofs.
	proofEvery = 10 * time.Millisecond
)

// RuleProveSyncs keeps damage to the last acknowledged writes from passing for a torn tail.
var RuleProveSyncs = rule.Declare("a flaw in a log file before the end that the proof gives is damage")

// syncedEnd says that one use of a log file, which its sequence and salt name, has been synced up to end.
type syncedEnd struct {
	sequence  uint64
	salt, end uint32
}

// proof is what the proof file says, or is about to. It is in order of sequence.
type proof []syncedEnd

// note enters where a file now ends. No later file may have been entered.
func (p *proof) note(file *logFile) {
	ends := *p
	if last := len(ends) - 1; last >= 0 && ends[last].sequence == file.sequence {
		ends = ends[:last]
	} else if len(ends) == provenFiles {
		ends = slices.Delete(ends, 0, 1)
	}
	*p = append(ends, syncedEnd{file.sequence, file.salt, uint32(file.end)})
}

// end returns how far a file is proven to have been synced, or zero.
func (p proof) end(file *logFile) int64 {
	at := slices.IndexFunc(p, func(e syncedEnd) bool { return e.sequence == file.sequence && e.salt == file.salt })
	if at < 0 || !RuleProveSyncs.Kept() {
		return 0
	}
	return int64(p[at].end)
}

func (p proof) encode() []byte {
	words := make([]uint64, 1+2*provenFiles)
	words[0] = proofMagic
	for i, e := range p {
		words[1+2*i], words[2+2*i] = e.sequence, uint64(e.salt)<<32|uint64(e.end)
	}
	return encodeWords(0, words...)
}

func decodeProof(stored []byte) (p proof, intact bool) {
	words := make([]*uint64, 1+2*provenFiles)
	for i := range words {
		words[i] = new(uint64)
	}
	if !decodeWords(0, stored, words...) || *words[0] != proofMagic {
		return nil, false
	}
	for pair := range slices.Chunk(words[1:], 2) {
		if end := uint32(*pair[1]); end != 0 {
			p = append(p, syncedEnd{*pair[0], uint32(*pair[1] >> 32), end})
		}
	}
	return p, true
}

// prover is the state of the goroutine that writes the proof.
type prover struct {
	outdated chan struct{} // wakes it
	ends     proof         // guarded by Volume.mu
	wanted   bool          // guarded by Volume.mu: the folder has, or is to get, a proof
	file     File          // nil until it is opened
}

func (p *prover) wake() {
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

// noteSynced has the proof brought up to date with a file. The caller holds mu.
func (v *Volume) noteSynced(file *logFile) {
	if v.prover.ends.note(file); v.prover.wanted {
		v.prover.wake()
	}
}

// loadProof tells each log file how far it had been synced. A proof that is gone may have shown any loss.
func (v *Volume) loadProof() (err error) {
	if v.version < proofVersion {
		return nil
	}
	if v.prover.file, err = v.disk.Open(proofFile); err != nil {
		return explainNoSpace(err)
	}
	stored, err := readSector(v.prover.file, 0)
	if err != nil {
		return err
	}
	found, intact := decodeProof(stored)
	if !intact && RuleProveSyncs.Kept() {
		v.lose(fmt.Errorf("%w: the proof file is missing or fails its checksum", ErrDamaged))
	}
	for _, file := range v.files {
		file.proven = found.end(file)
	}
	v.prover.wanted = true
	return nil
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

// storeProof writes the proof. After the first it raises the folder's version.
func (v *Volume) storeProof() error {
	v.mu.Lock()
	encoded := v.prover.ends.encode()
	v.mu.Unlock()
	if v.prover.file == nil {
		file, err := v.disk.Open(proofFile)
		if err != nil {
			return err
		}
		v.prover.file = file
	}
	if err := v.prover.file.Write(0, encoded); err != nil || v.version == proofVersion {
		return err
	}
	identity, err := v.disk.Open(identityFile)
	if err != nil {
		return err
	}
	return errors.Join(v.storeIdentity(identity, proofVersion), identity.Close())
}
