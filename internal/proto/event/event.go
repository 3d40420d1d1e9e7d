// Package event defines the entries of the audit log.
package event

import (
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Event Actor Place

// Op is a kind of event.
type Op string

// These are all the kinds.
const (
	Connect  Op = "connect"
	Refuse   Op = "refuse" // a connection
	Command  Op = "command"
	Remove   Op = "remove"
	Rename   Op = "rename"
	Exchange Op = "exchange"
	Chmod    Op = "chmod"
	Chown    Op = "chown"
	SetACL   Op = "setacl"
)

// Ops lists them.
var Ops = []Op{Connect, Refuse, Command, Remove, Rename, Exchange, Chmod, Chown, SetACL}

// Event is one thing that somebody did. A shard stores it as it is, and the bucket has it as JSON.
type Event struct {
	Time time.Time `json:"time"`
	Op   Op        `json:"op"`
	Actor
	User *uint32 `json:"user,omitempty"` // of a change to the tree
	// Shard and Pos name the record of such a change. The bucket may have its event twice.
	Shard ident.Shard `json:"shard,omitempty"`
	Pos   ident.Pos   `json:"position,omitempty"`

	Ino   ident.Ino `json:"inode,omitempty"`
	IsDir bool      `json:"is_folder,omitempty"`
	// From is the name that the inode has lost, and To the one that it has got. A change of a file's rights has only the
	// folder in which it is likely to be.
	From Place `json:"from,omitzero"`
	To   Place `json:"to,omitzero"`
	// Other is the inode that had the name To before.
	Other  ident.Ino `json:"other_inode,omitempty"`
	Detail Text      `json:"detail,omitempty"`
}

// Actor is the sender of a call. The nodes vouch for all of it but the Client, which is its own word.
type Actor struct {
	Credential Text   `json:"credential"`
	Serial     string `json:"serial"`
	Client     Text   `json:"client,omitempty"` // as host:process:tag
	Addr       string `json:"address"`
}

// Place is a name in a folder.
type Place struct {
	Dir  ident.Ino `json:"folder"`
	Name Text      `json:"name,omitempty"`
}

// Text is any bytes that a user has chosen. As text, whatever cannot be printed is escaped as in Go.
type Text string

func (t Text) String() string {
	quoted := strconv.QuoteToGraphic(string(t))
	return quoted[1 : len(quoted)-1]
}

// MarshalText implements encoding.TextMarshaler.
func (t Text) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Text) UnmarshalText(escaped []byte) error {
	plain, err := strconv.Unquote(`"` + string(escaped) + `"`)
	*t = Text(plain)
	return err
}

// ActorOf describes the far end of a connection.
func ActorOf(peer wire.Peer) Actor {
	actor := Actor{Credential: Text(peer.Identity.Name), Serial: fmt.Sprintf("%016x", peer.Identity.Serial), Client: Text(peer.Name)}
	if peer.Addr != nil {
		actor.Addr, _, _ = net.SplitHostPort(peer.Addr.String()) // every network here has ports
	}
	return actor
}
