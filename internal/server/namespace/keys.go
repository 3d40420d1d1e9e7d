// Package namespace is the state machine of one shard: the rules of a POSIX tree over an ordered map. It does no I/O
// and reads no clock. A Txn turns a request into the after-images that one log record holds.
package namespace

import (
	"encoding/binary"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The first byte of a key gives its class. Big-endian numbers follow, so keys sort as the numbers do.
const (
	classInode       = 'i' // inode → inode
	classEntry       = 'e' // directory, cookie, name → fsop.Entry
	classChunk       = 'c' // inode, index → chunkState
	classLayer       = 'd' // inode, index, version → Layer
	classXattrs      = 'x' // inode → xattrs
	classLocks       = 'l' // inode → locks
	classIntent      = 't' // transaction → Intent
	classDecision    = 'w' // transaction → Decision
	classPatch       = 'p' // position, index → patch. Also the queue of what is to be flushed
	classOrphan      = 'o' // position, inode → marker, or the other shards on which it has lost names. The queue of what is to be purged
	classKept        = 'h' // inode → kept. When a client last said that it had an orphan open
	classListened    = 'u' // → listened
	classAnswer      = 'r' // client, slot → Answer, or a mark that spares them
	classPack        = 'k' // pack → packUse
	classSparse      = 'q' // tenths still live, pack → marker. The queue of what is worth compacting
	classPublication = 'n' // replaced inode, position → audit.Publication
	classLost        = 'g' // first position, end → marker. The records that a salvage has given up
	classAccount     = 'a' // project → account
	classBank        = 'b' // project → bank; project, shard → allowance
	classTagging     = 'j' // folder, project → marker. The queue of adoption
	classClaim       = 'A' // project, inode, another project → marker
	classJob         = 'J' // id → treejob.Job
	classMark        = 'm' // number → Mark
	classPast        = 'v' // a row's key, position → the value that the record there replaced
	classChange      = 'y' // position, a row's key → marker. The index of the past rows
	classPiece       = 'z' // inode, index, version → piece
	classEvent       = 'f' // position → event.Event. The queue of the audit log
	classSummary     = 's' // → Summary
)

// marker is the value of a key that says everything itself.
var marker = []byte{1}

// Observable reports whether a request can learn anything from the key. A change to such a key is hidden until it is
// visible. The other keys are bookkeeping, for which the order of the log is enough.
func Observable(key string) bool {
	switch key[0] {
	case classInode, classEntry, classChunk, classLayer, classXattrs, classLocks, classIntent, classDecision, classPast, classPiece:
		return true
	}
	return false
}

// IsLocks reports whether the key holds an inode's file locks.
func IsLocks(key string) bool { return key[0] == classLocks }

func key(class byte, numbers ...uint64) string {
	var room [1 + 3*8]byte
	k := append(room[:0], class)
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, n)
	}
	return string(k)
}

// number returns the nth number of a key.
func number(key string, n int) uint64 { return binary.BigEndian.Uint64([]byte(key[1+8*n : 9+8*n])) }

func inodeKey(ino ident.Ino) rowKey  { return rowKey(key(classInode, uint64(ino))) }
func xattrsKey(ino ident.Ino) rowKey { return rowKey(key(classXattrs, uint64(ino))) }
func keptKey(ino ident.Ino) string   { return key(classKept, uint64(ino)) }
func locksKey(ino ident.Ino) string  { return key(classLocks, uint64(ino)) }

func entryKey(dir ident.Ino, name string) rowKey {
	return rowKey(key(classEntry, uint64(dir), uint64(fsop.CookieOf(name))) + name)
}

func entryName(key string) string { return key[1+2*8:] }

func chunkKey(ino ident.Ino, index uint64) rowKey { return rowKey(key(classChunk, uint64(ino), index)) }
func patchKey(pos ident.Pos, index uint64) string { return key(classPatch, uint64(pos), index) }

func layerKey(ino ident.Ino, index uint64, version ident.Pos) rowKey {
	return rowKey(key(classLayer, uint64(ino), index, uint64(version)))
}

func answerKey(ticket fsop.Ticket) string {
	return key(classAnswer, uint64(ticket.Client), uint64(ticket.Slot))
}

func packKey(pack chunk.Object) string { return key(classPack, uint64(pack.Epoch), uint64(pack.Seq)) }

func txKey(class byte, tx TxID) string {
	return key(class, uint64(tx.Coordinator), uint64(tx.Epoch), tx.Seq)
}
