package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"reflect"
	"strconv"
	"strings"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Secret makes a process one client. Whoever has it and the serial of that client's first credential is that client too.
type Secret [16]byte

// firstSerialMark comes before ClientOptions.FirstSerial in a token.
const firstSerialMark = "+"

func (s Secret) token(firstSerial uint64) string {
	if firstSerial == 0 {
		return hex.EncodeToString(s[:])
	}
	return hex.EncodeToString(s[:]) + firstSerialMark + strconv.FormatUint(firstSerial, 16)
}

// clientID is one-way, so to know an id does not help to take it. What a client may do never depends on its id.
func clientID(serial uint64, token string) ident.Client {
	token, first, replaced := strings.Cut(token, firstSerialMark)
	if replaced {
		serial, _ = strconv.ParseUint(first, 16, 64) // Any number gives an id that needs the secret.
	}
	sum := sha256.Sum256(append(binary.LittleEndian.AppendUint64(nil, serial), token...))
	return ident.Client(binary.LittleEndian.Uint64(sum[:]) | 1)
}

// ID returns the only client that this one's requests may name, unless it is a node or the method is an operator's.
func (c *Client) ID() ident.Client { return clientID(c.identity.Serial, c.token) }

// Serial returns that of the client's credential.
func (c *Client) Serial() uint64 { return c.identity.Serial }

// CheckExpiry fails as a node would once the client's credential has expired.
func (c *Client) CheckExpiry() error {
	if refusal := CheckExpiry(c.identity, c.clock.Wall()); refusal != nil {
		return refusal
	}
	return nil
}

// Root returns the folder that the client's credential has as its root.
func (c *Client) Root() ident.Ino { return c.identity.Root() }

var errNamesOther = errors.New("it names a client other than its sender")

// checkOfIDs returns the check that a value holds no client's id but zero and its sender's, or nil if values of the type can
// hold no id. It goes by type, so that no field which is added to a request can be left out.
func checkOfIDs(t reflect.Type) check[ident.Client] {
	if t != reflect.TypeFor[ident.Client]() {
		return checkOfParts(t, checkOfIDs, func(field reflect.StructField) check[ident.Client] { return checkOfIDs(field.Type) })
	}
	return func(v reflect.Value, own ident.Client) error {
		if v.Uint() != 0 && v.Uint() != uint64(own) {
			return errNamesOther
		}
		return nil
	}
}
