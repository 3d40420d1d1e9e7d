package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"reflect"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Secret makes a process one client. Whoever has it and the same credential is that client too.
type Secret [16]byte

func (s Secret) token() string { return hex.EncodeToString(s[:]) }

// clientID is one-way, so to know an id does not help to take it.
func clientID(serial uint64, token string) ident.Client {
	sum := sha256.Sum256(append(binary.LittleEndian.AppendUint64(nil, serial), token...))
	return ident.Client(binary.LittleEndian.Uint64(sum[:]) | 1)
}

// ID returns the only client that this one's requests may name, unless it is a node or the method is an operator's.
func (c *Client) ID() ident.Client { return clientID(c.identity.Serial, c.token) }

// Serial returns that of the client's credential.
func (c *Client) Serial() uint64 { return c.identity.Serial }

// namesOther reports whether a value holds a client's id that is neither zero nor own.
type namesOther func(v reflect.Value, own ident.Client) bool

// checkOfIDs returns the check for values of a type, or nil if they can hold no id. It goes by type, so that no field
// which is added to a request can be left out.
func checkOfIDs(t reflect.Type) namesOther {
	if t == reflect.TypeFor[ident.Client]() {
		return func(v reflect.Value, own ident.Client) bool { return v.Uint() != 0 && v.Uint() != uint64(own) }
	}
	switch t.Kind() {
	case reflect.Pointer:
		if check := checkOfIDs(t.Elem()); check != nil {
			return func(v reflect.Value, own ident.Client) bool { return !v.IsNil() && check(v.Elem(), own) }
		}
	case reflect.Slice, reflect.Array, reflect.Map:
		return checkOfElements(t)
	case reflect.Struct:
		return checkOfFields(t)
	default:
	}
	return nil
}

func checkOfElements(t reflect.Type) namesOther {
	var checkKey namesOther
	if t.Kind() == reflect.Map {
		checkKey = checkOfIDs(t.Key())
	}
	check := checkOfIDs(t.Elem())
	if check == nil && checkKey == nil {
		return nil
	}
	return func(v reflect.Value, own ident.Client) bool {
		for key, element := range v.Seq2() {
			if checkKey != nil && checkKey(key, own) || check != nil && check(element, own) {
				return true
			}
		}
		return false
	}
}

func checkOfFields(t reflect.Type) namesOther {
	var fields []int
	var checks []namesOther
	for i := range t.NumField() {
		if check := checkOfIDs(t.Field(i).Type); check != nil {
			fields, checks = append(fields, i), append(checks, check)
		}
	}
	if checks == nil {
		return nil
	}
	return func(v reflect.Value, own ident.Client) bool {
		for i, check := range checks {
			if check(v.Field(fields[i]), own) {
				return true
			}
		}
		return false
	}
}
