package fsop

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Key Grant Stored
//msgp:limit arrays:65536

// Kind is the aspect of an inode that a lease covers.
type Kind uint8

const (
	// KindAttr covers an inode's attributes, link target, chunk map and extended attributes.
	KindAttr Kind = iota + 1
	// KindAccess covers only a directory's mode, owner, group, parent, fixity and existence, so creates in it revoke nothing.
	KindAccess
	// KindName covers what one name in a directory stands for, or that it is absent.
	KindName
	// KindListing covers the whole set of a directory's entries.
	KindListing
	// KindData covers only a regular file's size and chunk map, so its readers carry on while it is renamed or unlinked.
	KindData
	// KindOpen is never granted or revoked. Under it an owner notes who may have a file open.
	KindOpen
	// KindSize covers only a regular file's size and owners, or a directory's owners. It alone is revoked after a change has
	// become visible, though before that is acknowledged, so that its holder can learn the new ones and keep them.
	KindSize
	// KindRun is held by those who may be running a file as a program. No change revokes it, only a roll call.
	KindRun
)

// Key is one thing that can be leased. It belongs to the shard of Ino.
type Key struct {
	Ino  ident.Ino
	Kind Kind
	Name Cookie // with KindName
}

// Cookie is a hash of a name. A directory lists in order of cookie, so a cookie is also an offset in the listing that
// stays valid whatever else changes. Cookies fit an int64 and are above 2, which leaves room for "." and "..".
type Cookie uint64

// CookieOf returns the cookie of a name. It is part of the stored format.
func CookieOf(name string) Cookie { return Cookie(max(xxh3.HashString(name)>>2, 3)) }

// AttrKey returns the key of an inode's attributes.
func AttrKey(ino ident.Ino) Key { return Key{Ino: ino, Kind: KindAttr} }

// AccessKey returns the key of a directory's permissions.
func AccessKey(dir ident.Ino) Key { return Key{Ino: dir, Kind: KindAccess} }

// DataKey returns the key of a regular file's contents.
func DataKey(file ident.Ino) Key { return Key{Ino: file, Kind: KindData} }

// SizeKey returns the key of a regular file's size.
func SizeKey(file ident.Ino) Key { return Key{Ino: file, Kind: KindSize} }

// RunKey returns the key of a file's use as a program.
func RunKey(file ident.Ino) Key { return Key{Ino: file, Kind: KindRun} }

// WritingKey returns the key of those who may have a file open for writing. It is revoked and retaken as RunKey is.
func WritingKey(file ident.Ino) Key { return Key{Ino: file, Kind: KindRun, Name: 1} }

// OpenKey returns the key under which a file's users are noted.
func OpenKey(file ident.Ino) Key { return Key{Ino: file, Kind: KindOpen} }

// NameKey returns the key of one name in a directory.
func NameKey(dir ident.Ino, name string) Key {
	return Key{Ino: dir, Kind: KindName, Name: CookieOf(name)}
}

// ListingKey returns the key of a directory's listing.
func ListingKey(dir ident.Ino) Key { return Key{Ino: dir, Kind: KindListing} }

// Term identifies one unbroken stretch in which a holder has missed no revocation of a shard.
type Term uint64

// Grant says which parts of a reply the client may keep. With the zero Grant, it may use the reply once.
type Grant struct {
	// Term is the holder's term on the shard. Whatever it was granted in another term is void.
	Term Term
	// For is how long the holder's lease on the shard runs, counted from when it sent the request.
	For  time.Duration
	Keys []Key
	// Pos is how far the shard has come, for Ticket.Since. It is no part of the lease.
	Pos ident.Pos
	// Unvouched is set while the shard has yet to skip positions. A client that has seen it further than Pos should Testify.
	Unvouched bool
	// Stored is zero unless the reply may be about immutable inodes.
	Stored Stored
}

// Stored is the positions from a shard's last salvage on, as far as the bucket has all their records and bytes. Attributes
// whose ImmutableAt is among them stay immutable whatever journals are lost. Those with an earlier one are from before that salvage.
type Stored struct{ From, Through ident.Pos }

// Retaken reports whether a holder that still needs the key leases it again before it confirms a revocation.
func (k Key) Retaken() bool { return k.Kind == KindSize || k.Kind == KindRun }

// LetsOpen reports whether a client with a lease on the key may open the file without a message.
func (k Key) LetsOpen() bool { return k.Kind == KindAttr || k.Kind == KindData || k.Kind == KindSize }
