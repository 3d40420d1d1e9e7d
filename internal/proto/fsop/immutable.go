package fsop

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// Fixity says what can never change again about an inode, or will not once it is read-only.
type Fixity = uint8

const (
	// FixedContents is for a file's bytes and size, and for a directory's entries. It makes the inode immutable.
	FixedContents Fixity = 1 << iota
	// FixedAttrs is for the mode, owners, times and extended attributes of what lies in an immutable directory. It gets no new link.
	FixedAttrs
	// WhenReadOnly gives a file FixedContents once it has no write permission, and is not Unclosed. A directory passes it on.
	WhenReadOnly
	// Unclosed marks a file that was born with WhenReadOnly, until its maker has closed it.
	Unclosed
)

// Store returns once the bucket has the record that made an inode immutable, and all before it.
var Store = wire.Method[InodeRequest, Stored]{ID: 460, Name: "store-immutable", Role: creds.ReadOnly, Confined: wire.ByInodes}

// StoreChanges returns once the bucket has an inode's last change, and all before it.
var StoreChanges = wire.Method[InodeRequest, Stored]{ID: 461, Name: "store-changes", Role: creds.Client, Confined: wire.ByInodes}

// IsImmutable reports whether a file's bytes, or a directory's entries, can no longer change.
func (a *Attr) IsImmutable() bool { return a.Fixed&FixedContents != 0 }

// Thaw makes a file mutable. In a folder for publishing it can then be published again.
func (a *Attr) Thaw() { a.Fixed, a.ImmutableAt = a.Fixed&WhenReadOnly, 0 }

// IsSettled guesses that a lease on the inode will hold up no writer.
func (a *Attr) IsSettled(now time.Time) bool {
	return a.IsImmutable() || now.Sub(time.Unix(0, int64(a.Ctime))).Abs() > clock.LeaseTerm
}
