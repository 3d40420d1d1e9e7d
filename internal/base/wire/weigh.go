package wire

import (
	"errors"
	"reflect"

	"github.com/tinylib/msgp/msgp"
)

const (
	deepestNesting = 32
	// widestScalar is the size of a decoded element that is not a struct, apart from the bytes that it points to.
	widestScalar = 24
)

// census counts what a message holds.
type census struct{ values, containers, longest int64 }

// survey proves that a message is one value, that every element which an array or map announces is really there, and
// that nesting is bounded. Generated decoders allocate by the announced count, and recurse into unknown fields.
func survey(message []byte) (c census, err error) {
	rest, err := c.walk(message, deepestNesting)
	if err == nil && len(rest) > 0 {
		err = errors.New("bytes follow the message")
	}
	return c, err
}

// scalarSizes has the encoded size of the commonest values by their first byte, and zero for the others.
var scalarSizes = func() [256]uint8 {
	const null, no, yes, u8, u16, u32, u64, i64 = 0xc0, 0xc2, 0xc3, 0xcc, 0xcd, 0xce, 0xcf, 0xd3
	sizes := [256]byte{null: 1, no: 1, yes: 1, u8: 2, u16: 3, u32: 5, u64: 9, i64: 9}
	for smallInteger := range 0x80 {
		sizes[smallInteger] = 1
	}
	return sizes
}()

func (c *census) walk(b []byte, depth int) (rest []byte, err error) {
	var count uint32
	valuesEach := int64(1)
	switch msgp.NextType(b) {
	case msgp.ArrayType:
		count, b, err = msgp.ReadArrayHeaderBytes(b)
	case msgp.MapType:
		count, b, err = msgp.ReadMapHeaderBytes(b)
		valuesEach = 2
	default:
		return msgp.Skip(b)
	}
	if depth == 0 {
		return nil, errors.New("the message is nested too deeply")
	}
	values := int64(count) * valuesEach
	*c = census{c.values + values, c.containers + 1, max(c.longest, values)}
	for ; values > 0 && err == nil; values-- {
		if len(b) > 0 && scalarSizes[b[0]] > 0 && int(scalarSizes[b[0]]) <= len(b) {
			b = b[scalarSizes[b[0]]:]
			continue
		}
		b, err = c.walk(b, depth-1)
	}
	return b, err
}

// weight estimates from above the memory that decoding takes. Each container, even an empty one, may become the widest
// struct, and an array is allocated before its first element turns out to be of the wrong kind.
func (c census) weight(widestStruct int64) int64 {
	return (c.containers+c.longest)*widestStruct + c.values*widestScalar
}

// widestElement returns the size of the largest thing that a slice, map or pointer within type t may refer to.
func widestElement(t reflect.Type, seen map[reflect.Type]bool) (widest int64) {
	if seen[t] {
		return 0
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Slice, reflect.Map, reflect.Pointer:
		return max(int64(t.Elem().Size()), widestElement(t.Elem(), seen))
	case reflect.Array:
		return widestElement(t.Elem(), seen)
	case reflect.Struct:
		for field := range t.Fields() {
			widest = max(widest, widestElement(field.Type, seen))
		}
	default:
	}
	return widest
}
